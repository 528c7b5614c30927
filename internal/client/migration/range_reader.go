package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/client"
	"ringlog/internal/model"
)

// A rangeReader reads at most baseReadCount lines, and readsPerEntry more for each imported one. A query cannot exclude all of the
// tenant's other lines, which may be far more than the imported ones.
const baseReadCount, readsPerEntry = 1_000_000, 10

var errTooManyOtherLines = errors.New("the tenant has too many other lines in that range")

// rangeReader queries the streams and time ranges of imported entries.
type rangeReader struct {
	server                *client.Client
	entryCount, readCount int64
}

// visitRange visits a superset of the stored entries that have the stream and the timestamp of one of entries.
func (r *rangeReader) visitRange(ctx context.Context, entries []importedEntry, visit func(client.Entry) error) error {
	r.entryCount += int64(len(entries))
	timeRange := getTimeRange(entries)
	return r.readRange(ctx, formatCommonSelector(entries), timeRange.Min, timeRange.Max+1, visit)
}

// formatCommonSelector returns a selector with labels that all entries have.
func formatCommonSelector(entries []importedEntry) string {
	labels := slices.Clone(entries[0].stream.labels)
	for _, entry := range entries {
		labels = slices.DeleteFunc(labels, func(label model.Label) bool { return label.Value == "" || !slices.Contains(entry.stream.labels, label) })
	}
	// A stream's labels may exceed the limit on the length of a query.
	const maxSelectorBytes = 8 << 10
	for len(labels) > 1 && len(labels.String()) > maxSelectorBytes {
		labels = labels[1:]
	}
	if len(labels) == 0 {
		// Every stored stream has a service name.
		return fmt.Sprintf(`{%s!=""}`, model.ServiceNameLabel)
	}
	return labels.String()
}

// readRange visits the stored entries with start <= timestamp < end.
func (r *rangeReader) readRange(ctx context.Context, selector string, start, end int64, visit func(client.Entry) error) error {
	previousCount, maxCount := r.readCount, baseReadCount+readsPerEntry*r.entryCount
	if previousCount > maxCount {
		return errTooManyOtherLines
	}
	err := r.server.VisitEntries(ctx, selector, start, end, func(entries []client.Entry) error {
		if r.readCount += int64(len(entries)); r.readCount > maxCount {
			return errTooManyOtherLines
		}
		for _, entry := range entries {
			if err := visit(entry); err != nil {
				return err
			}
		}
		return nil
	})
	if middle, isSplit := client.SplitRange(start, end, err); isSplit && r.readCount == previousCount {
		if err := r.readRange(ctx, selector, start, middle, visit); err != nil {
			return err
		}
		return r.readRange(ctx, selector, middle, end, visit)
	}
	return err
}

// findTieKey returns the key of ties to which the stored entry belongs.
func findTieKey[Value any](ties map[tieKey]Value, entry client.Entry) (key tieKey, isFound bool) {
	// The server adds a service name to a row without one.
	for _, omittedName := range [...]string{"", model.ServiceNameLabel} {
		key = tieKey{hashLabels(entry.Labels, omittedName), entry.Timestamp}
		if _, isFound = ties[key]; isFound {
			break
		}
	}
	return key, isFound
}
