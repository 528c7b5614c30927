package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// A verification reads at most baseReadCount lines, and readsPerEntry more for each imported one. A query cannot exclude all of the
// tenant's other lines, which may be far more than the imported ones.
const baseReadCount, readsPerEntry = 1_000_000, 10

var errTooManyOtherLines = errors.New("the tenant has too many other lines in that range")

// verifier queries the imported entries, and compares them with the input.
type verifier struct {
	server    *client.Client
	isStopped bool
	// skipsComparison leaves only omitAgentEntries.
	skipsComparison bool
	// pending holds the entries whose timestamp continues in the next batch.
	pending               []importedEntry
	entryCount, readCount int64
	parser                rowParser

	missingCount, repeatedCount, reorderedCount int
	// firstDifference names a stream and a timestamp.
	firstDifference string
	unverifiedCause string
	queryError      error
}

// tieKey identifies the entries of one stream with one timestamp.
type tieKey struct {
	streamHash uint64
	timestamp  int64
}

// tie holds the hashes of the entries with one tieKey, in their order.
type tie struct {
	expected, actual []uint64
	// ignoresLevels is set if an entry of the input has noLevel. Otherwise the hashes include the levels.
	ignoresLevels bool
}

func (t *tie) addLevelToHash(hash uint64, level model.Level) uint64 {
	if t.ignoresLevels {
		return hash
	}
	return hash + uint64(level)
}

func (v *verifier) getError() error {
	if v.queryError != nil {
		return fmt.Errorf("all pushes were acknowledged, but reading their lines failed: %w", v.queryError)
	} else if v.firstDifference == "" {
		return nil
	}
	var err error
	for _, difference := range []struct {
		count int
		text  string
	}{
		{v.missingCount, "are missing or changed; check the tenant's retention_stream, delete requests and metadata limits"},
		{v.repeatedCount, "are stored more often than the input has them; an agent or the import of another file has stored them too"},
		{v.reorderedCount, "with equal timestamps have another order than in the input"},
	} {
		if difference.count > 0 {
			err = errors.Join(err, fmt.Errorf("%d lines %s", difference.count, difference.text))
		}
	}
	return fmt.Errorf("all pushes were acknowledged, but the stored lines differ from the input, first in %s:\n%w", v.firstDifference, err)
}

// verifyBatch checks batch, which is stored. next is the entry that follows it, or nil.
func (v *verifier) verifyBatch(ctx context.Context, batch []importedEntry, next *importedEntry) {
	if v.isStopped || v.skipsComparison {
		return
	}
	v.pending = append(v.pending, batch...)
	end := len(v.pending)
	for next != nil && end > 0 && v.pending[end-1].timestamp == next.timestamp {
		end--
	}
	// Each section is checked by itself, since two of them may have the same lines, or distant timestamps.
	for entries := v.pending[:end]; len(entries) > 0 && !v.isStopped; {
		count := slices.IndexFunc(entries, func(entry importedEntry) bool { return entry.sectionIndex != entries[0].sectionIndex })
		if count < 0 {
			count = len(entries)
		}
		switch err := v.verifyEntries(ctx, entries[:count]); {
		case errors.Is(err, errTooManyOtherLines):
			v.unverifiedCause = errTooManyOtherLines.Error()
		case err != nil && status.GetCode(err) == status.PermissionDenied:
			v.unverifiedCause, v.isStopped = "the token lacks the scope read", true
		case err != nil:
			v.queryError, v.isStopped = err, true
		}
		entries = entries[count:]
	}
	v.pending = slices.Delete(v.pending, 0, end)
}

// omitAgentEntries returns batch without the stored entries that have a whole millisecond in a stream with a fine clock. An agent's
// push gives those the identity of a fine clock, but an import, whose identities must not depend on other rows, does not.
func (v *verifier) omitAgentEntries(ctx context.Context, batch []importedEntry) []importedEntry {
	hasFineClock := map[uint64]bool{}
	for _, entry := range batch {
		hasFineClock[entry.stream.hash] = hasFineClock[entry.stream.hash] || entry.hasFineTimestamp()
	}
	var candidates []importedEntry
	for _, entry := range batch {
		if !entry.hasFineTimestamp() && hasFineClock[entry.stream.hash] {
			candidates = append(candidates, entry)
		}
	}
	if v.isStopped || len(candidates) == 0 {
		return batch
	}
	ties, err := v.readTies(ctx, candidates)
	if err != nil {
		v.isStopped = v.skipsComparison && status.GetCode(err) == status.PermissionDenied
		return batch // The verification reports a lasting error, and repeated lines.
	}
	return slices.DeleteFunc(slices.Clone(batch), func(entry importedEntry) bool {
		stored := ties[entry.getTieKey()]
		return stored != nil && slices.Equal(stored.expected, stored.actual)
	})
}

// readTies returns the ties of entries, with the stored entries.
func (v *verifier) readTies(ctx context.Context, entries []importedEntry) (map[tieKey]*tie, error) {
	ties := map[tieKey]*tie{}
	for _, entry := range entries {
		key := entry.getTieKey()
		if ties[key] == nil {
			ties[key] = new(tie)
		}
		ties[key].ignoresLevels = ties[key].ignoresLevels || entry.level == noLevel
	}
	for _, entry := range entries {
		found := ties[entry.getTieKey()]
		found.expected = append(found.expected, found.addLevelToHash(entry.hash, entry.level))
	}
	timeRange := getTimeRange(entries)
	return ties, v.readRange(ctx, formatCommonSelector(entries), timeRange.Min, timeRange.Max+1, ties)
}

func (v *verifier) verifyEntries(ctx context.Context, entries []importedEntry) error {
	v.entryCount += int64(len(entries))
	ties, err := v.readTies(ctx, entries)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		key := entry.getTieKey()
		if compared := ties[key]; compared != nil && v.countDifferences(compared) > 0 && v.firstDifference == "" {
			v.firstDifference = fmt.Sprintf("the stream %.1000s at %s", entry.stream.labels, formatTime(entry.timestamp))
		}
		delete(ties, key)
	}
	return nil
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

// readRange adds the stored entries with start <= timestamp < end to ties.
func (v *verifier) readRange(ctx context.Context, selector string, start, end int64, ties map[tieKey]*tie) error {
	previousCount, maxCount := v.readCount, baseReadCount+readsPerEntry*v.entryCount
	if previousCount > maxCount {
		return errTooManyOtherLines
	}
	err := v.server.VisitEntries(ctx, selector, start, end, func(entries []client.Entry) error {
		if v.readCount += int64(len(entries)); v.readCount > maxCount {
			return errTooManyOtherLines
		}
		return v.addStoredEntries(entries, ties)
	})
	if middle, isSplit := client.SplitRange(start, end, err); isSplit && v.readCount == previousCount {
		if err := v.readRange(ctx, selector, start, middle, ties); err != nil {
			return err
		}
		return v.readRange(ctx, selector, middle, end, ties)
	}
	return err
}

func (v *verifier) addStoredEntries(entries []client.Entry, ties map[tieKey]*tie) error {
	var fields []byte
	var metadata model.Labels
	for _, entry := range entries {
		// The server adds a service name to a row without one.
		found := cmp.Or(ties[tieKey{hashLabels(entry.Labels, ""), entry.Timestamp}], ties[tieKey{hashLabels(entry.Labels, model.ServiceNameLabel), entry.Timestamp}])
		if found == nil {
			continue
		}
		if !bytes.Equal(entry.Fields, fields) {
			var err error
			if metadata, err = v.parser.parseMetadata(entry.Fields); err != nil {
				return err
			}
			fields = entry.Fields
		}
		found.actual = append(found.actual, found.addLevelToHash(hashEntry(entry.Line, metadata), findLevel(metadata)))
	}
	return nil
}

// countDifferences adds the differences of compared to the counts of v, and returns their number. Lines that the input lacks are none.
func (v *verifier) countDifferences(compared *tie) (count int) {
	if slices.Equal(compared.expected, compared.actual) {
		return 0
	}
	excessCounts := map[uint64]int{}
	for _, hash := range compared.expected {
		excessCounts[hash]--
	}
	actual := slices.DeleteFunc(compared.actual, func(hash uint64) bool { return excessCounts[hash] == 0 })
	for _, hash := range actual {
		excessCounts[hash]++
	}
	for _, excess := range excessCounts {
		v.missingCount, v.repeatedCount, count = v.missingCount+max(-excess, 0), v.repeatedCount+max(excess, 0), count+max(excess, -excess)
	}
	if count == 0 && !slices.Equal(compared.expected, actual) {
		count = len(actual)
		v.reorderedCount += count
	}
	return count
}
