package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"ringlog/internal/status"
)

const (
	// lokiPageSize is the largest limit that Loki accepts by default.
	lokiPageSize = 5000
	// maxTiePageSize is the largest limit with which the entries of one timestamp are requested.
	maxTiePageSize = 1_000_000
	// maxSplitValueCount bounds the length of a matcher that divides the streams of a timestamp.
	maxSplitValueCount = 32
)

// VisitEntries passes all entries of a log query to visitPage, oldest first. The server may be any with the Loki API. expression is a
// result of logql.ParseSelectingQuery.
//
// Without cursors, a page ends before its last timestamp, at which the next one begins: Loki does not define which of the entries
// with equal timestamps a limit selects.
func (c *Client) VisitEntries(ctx context.Context, expression string, start, end int64, visitPage func([]Entry) error) (err error) {
	checker := &streamChecker{client: c, expression: expression}
	visit := func(entries []Entry) error {
		if err := checker.checkLabels(ctx, entries); err != nil {
			return err
		}
		return visitPage(entries)
	}
	query := Query{Expression: expression, Start: start, End: end, Forward: true}
	pageCount := 0
	for page, pageError := range c.QueryPages(ctx, query, MaxPageSize) {
		if err = pageError; err != nil {
			break
		}
		pageCount++
		if err := visit(page.Entries); err != nil {
			return err
		}
	}
	if pageCount > 0 || !errors.Is(err, errMissingCursor) {
		return err
	}
	fetcher := pageFetcher{client: c, nextSize: firstPageSize, sizeLimit: lokiPageSize, maxSize: lokiPageSize}
	for query.Limit = math.MaxInt; query.Start < query.End; {
		page, isFull, err := fetcher.fetchPrefix(ctx, query)
		if err != nil {
			return err
		}
		entries := page.Entries
		if len(entries) > 0 && (entries[0].Timestamp < query.Start || entries[len(entries)-1].Timestamp >= query.End) {
			return fmt.Errorf("the server returned a line outside the range from %s to %s", formatTimestamp(query.Start), formatTimestamp(query.End))
		}
		if !isFull {
			return visit(entries)
		}
		index := findLastTimestamp(entries)
		query.Start = entries[index].Timestamp
		if index > 0 {
			err = visit(entries[:index])
		} else {
			err = c.visitTimestamp(ctx, Query{Expression: expression, Start: query.Start, End: query.Start + 1, Limit: len(entries), Forward: true}, checker, visit)
			query.Start++
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// visitTimestamp visits the entries of a query of one timestamp, which may exceed query.Limit. It first raises the limit, and
// then divides the streams between two queries.
func (c *Client) visitTimestamp(ctx context.Context, query Query, checker *streamChecker, visit func([]Entry) error) error {
	config := c.config
	config.Retry.isFinal = func(err error) bool { return IsTooLarge(err) || lokiPageLimitPattern.MatchString(err.Error()) }
	var fullPage []Entry
	for _, limit := range slices.Compact([]int{query.Limit, max(query.Limit, lokiPageSize), MaxPageSize, maxTiePageSize}) {
		query.Limit = limit
		page, err := (&Client{config}).QueryRange(ctx, query)
		if err != nil && fullPage != nil && (config.Retry.isFinal(err) || status.GetCode(err) == status.InvalidArgument) {
			break
		}
		if err != nil {
			return err
		}
		if len(page.Entries) < limit {
			return visit(page.Entries)
		}
		fullPage = page.Entries[:limit]
	}
	if err := checker.checkLabels(ctx, fullPage); err != nil {
		return err
	}
	name, pattern := chooseSplit(fullPage)
	if name == "" {
		return fmt.Errorf("the stream %s has at least %d lines with the timestamp %s, and the server neither returns more nor has a cursor; "+
			"raise its max_entries_limit_per_query to %d", fullPage[0].Labels, len(fullPage), formatTimestamp(query.Start), maxTiePageSize)
	}
	for _, operator := range []string{"=~", "!~"} {
		part := query
		part.Expression, part.Limit = fmt.Sprintf("{%s%s%q, %s", name, operator, pattern, query.Expression[1:]), len(fullPage)
		if err := c.visitTimestamp(ctx, part, checker, visit); err != nil {
			return err
		}
	}
	return nil
}

// chooseSplit returns a label name and a regular expression that matches its value in some of entries, but not in all. The name is
// empty if entries have one stream.
func chooseSplit(entries []Entry) (name, pattern string) {
	names := map[string]bool{}
	for _, entry := range entries {
		for _, label := range entry.Labels {
			names[label.Name] = true
		}
	}
	var fewestValues []string
	for _, candidate := range slices.Sorted(maps.Keys(names)) {
		values := map[string]bool{}
		for _, entry := range entries {
			values[regexp.QuoteMeta(entry.Labels.Get(candidate))] = true
		}
		if len(values) > 1 && (name == "" || len(values) < len(fewestValues)) {
			name, fewestValues = candidate, slices.Sorted(maps.Keys(values))
		}
	}
	return name, strings.Join(fewestValues[len(fewestValues)-min(len(fewestValues)/2, maxSplitValueCount):], "|")
}
