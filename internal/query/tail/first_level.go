package tail

import (
	"context"
	"slices"

	"ringlog/internal/push"
	"ringlog/internal/query/logs"
)

// applyFirstLevels gives each new entry the level of its earliest stored copy, as a query does, and omits it if the query rejects that
// level. Only a line that an earlier release detects differently needs a lookup. After an error, such lines are undecided.
func (f *Follower) applyFirstLevels(ctx context.Context, entries []*pageEntry) error {
	var suspects []*pageEntry
	for _, entry := range entries {
		if entry.status == entryIsNew && push.HasChangedLevel(entry.Key, entry.Entry) {
			entry.status, suspects = entryIsUndecided, append(suspects, entry)
		}
	}
	for chunk := range slices.Chunk(suspects, logs.MaxLimit) {
		firstCopies, err := f.querier.Logs.FindEarlierLevels(ctx, f.request, listStoredEntries(chunk))
		if err != nil {
			return err
		}
		for _, entry := range chunk {
			entry.status = entryIsNew
			if first, hasOtherLevel := firstCopies[entry.Identity]; first != nil {
				entry.Level = first.Level
			} else if hasOtherLevel || entry.IsRejected {
				entry.status = entryIsRepeated
			}
		}
	}
	return nil
}

func listStoredEntries(entries []*pageEntry) []logs.StoredEntry {
	stored := make([]logs.StoredEntry, len(entries))
	for index, entry := range entries {
		stored[index] = entry.StoredEntry
	}
	return stored
}
