package client

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"ringlog/internal/status"
)

// minSplitDuration is the length of the shortest range that SplitRange divides.
const minSplitDuration = int64(time.Minute)

var rangeLimitPattern = regexp.MustCompile(`time range exceeds the limit|would read too many bytes|max_query_(length|range|bytes)`)

func needsShorterRange(err error) bool {
	return status.GetCode(err) == status.Timeout || status.GetCode(err) == status.InvalidArgument && rangeLimitPattern.MatchString(err.Error())
}

// SplitRange returns a whole millisecond between start and end, if the two parts may succeed after the range has failed with err.
func SplitRange(start, end int64, err error) (middle int64, isSplit bool) {
	middle = start + (end-start)/2
	return middle - middle%int64(time.Millisecond), err != nil && end-start >= minSplitDuration && needsShorterRange(err)
}

// fetchInParts returns the results of fetch for query, in its direction and up to its limit. It divides a range that exceeds a limit
// of the server.
func fetchInParts[Element any](query Query, fetch func(Query) ([]Element, error)) ([]Element, error) {
	found, err := fetch(query)
	middle, isSplit := SplitRange(query.Start, query.End, err)
	if !isSplit {
		return found, err
	}
	first, second := query, query
	if first.End, second.Start = middle, middle; !query.Forward {
		first, second = second, first
	}
	if found, err = fetchInParts(first, fetch); err != nil || query.Limit > 0 && len(found) == query.Limit {
		return found, err
	}
	second.Limit = max(query.Limit-len(found), 0)
	others, err := fetchInParts(second, fetch)
	return append(found, others...), err
}

// CountEntries returns the number of entries of a log query with start <= timestamp < end. It divides a range that exceeds a limit of
// the server. expression is a result of logql.ParseSelectingQuery.
func (c *Client) CountEntries(ctx context.Context, expression string, start, end int64) (count int64, _ error) {
	if start >= end {
		return 0, nil
	}
	// Loki has no unit below a millisecond.
	window := fmt.Sprintf("%dns", end-start)
	if (end-start)%int64(time.Millisecond) == 0 {
		window = fmt.Sprintf("%dms", time.Duration(end-start).Milliseconds())
	}
	counted := expression
	if !strings.HasSuffix(expression, "}") {
		counted += " | drop __error__"
	}
	config := c.config
	config.Retry.isFinal = func(err error) bool {
		_, isSplit := SplitRange(start, end, err)
		return isSplit
	}
	// A window includes its end, and excludes its start.
	result, err := (&Client{config}).QueryInstant(ctx, fmt.Sprintf("sum(count_over_time(%s [%s]))", counted, window), end-1)
	if middle, isSplit := SplitRange(start, end, err); isSplit {
		if count, err = c.CountEntries(ctx, expression, start, middle); err != nil {
			return 0, err
		}
		laterCount, err := c.CountEntries(ctx, expression, middle, end)
		return count + laterCount, err
	}
	for _, series := range result.Series {
		for _, sample := range series.Samples {
			count += int64(sample.Value)
		}
	}
	return count, err
}
