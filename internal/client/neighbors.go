package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/model"
)

// maxNeighborDistance is how far from an entry its neighbors are searched.
const maxNeighborDistance = 24 * time.Hour

// QueryNeighbors returns entry as it is stored, between up to count entries of its stream on each side, oldest first.
func (c *Client) QueryNeighbors(ctx context.Context, entry Entry, count int) ([]Entry, error) {
	start, end := max(entry.Timestamp-int64(maxNeighborDistance), 0), entry.Timestamp+int64(maxNeighborDistance)
	names, err := c.ListLabelNames(ctx, Query{Expression: entry.Labels.String(), Start: start, End: end})
	if err != nil {
		return nil, err
	}
	// Empty values exclude the streams that have further labels.
	matchers := entry.Labels.Map()
	for _, name := range names {
		matchers[name] = entry.Labels.Get(name)
	}
	var parts [3][]Entry
	for index, query := range [...]Query{
		{Start: start, End: entry.Timestamp, Limit: count},
		{Start: entry.Timestamp, End: entry.Timestamp + 1, Forward: true},
		{Start: entry.Timestamp + 1, End: end, Limit: count, Forward: true},
	} {
		query.Expression = model.LabelsFromMap(matchers).String()
		for page, err := range c.QueryPages(ctx, query, MaxPageSize) {
			if err != nil {
				return nil, err
			}
			parts[index] = append(parts[index], page.Entries...)
		}
	}
	earlier, simultaneous, later := parts[0], parts[1], parts[2]
	index := slices.IndexFunc(simultaneous, func(stored Entry) bool { return stored.Line == entry.Line })
	if index < 0 {
		return nil, fmt.Errorf("stream %s has no such line at %s; context needs a query that changes neither lines nor labels",
			entry.Labels, formatTimestamp(entry.Timestamp))
	}
	slices.Reverse(earlier)
	entries := slices.Concat(earlier, simultaneous, later)
	index += len(earlier)
	return entries[max(index-count, 0):min(index+count+1, len(entries))], nil
}
