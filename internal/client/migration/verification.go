package migration

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/client"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// verifier queries the imported entries, and compares them with the input.
type verifier struct {
	reader    rangeReader
	isStopped bool
	// pending holds the entries whose timestamp continues in the next batch.
	pending []importedEntry
	parser  rowParser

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
		{v.missingCount, "are missing or changed; check the tenant's ingestion_rules, retention_stream, delete requests and metadata limits"},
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
	if v.isStopped {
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
	var fields []byte
	var metadata model.Labels
	return ties, v.reader.visitRange(ctx, entries, func(entry client.Entry) (err error) {
		key, isImported := findTieKey(ties, entry)
		if !isImported {
			return nil
		}
		if !bytes.Equal(entry.Fields, fields) {
			fields = entry.Fields
			metadata, _, err = v.parser.parseFields(fields)
		}
		found := ties[key]
		found.actual = append(found.actual, found.addLevelToHash(hashEntry(entry.Line, metadata), findLevel(metadata)))
		return err
	})
}

func (v *verifier) verifyEntries(ctx context.Context, entries []importedEntry) error {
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
