package tail

import (
	"context"
	"maps"
	"slices"
	"time"

	"ringlog/internal/query/logs"
)

// newVisitor returns the visitor of one read of the source. It enqueues each entry once, and waits at most maxClientWait
// in all for the client.
func (t *Tail) newVisitor(ctx context.Context) Visitor {
	remainingWait := maxClientWait
	enqueue := func(entries []logs.StoredEntry, decision entryStatus) ([]logs.StoredEntry, error) {
		start := time.Now()
		defer func() { remainingWait -= time.Since(start) }()
		waitContext, cancel := context.WithTimeout(ctx, remainingWait)
		defer cancel()
		return t.enqueueEntries(waitContext, entries, decision)
	}
	return func(entries []logs.StoredEntry, isReread bool) error {
		undecided, err := enqueue(entries, entryIsUndecided)
		if err == nil && len(undecided) > 0 && !isReread {
			var originals []logs.StoredEntry
			originals, undecided = t.findOriginals(ctx, undecided)
			_, err = enqueue(originals, entryIsNew)
		}
		if err == nil && len(undecided) > 0 {
			_, err = enqueue(undecided, entryIsUndecidable)
		}
		return err
	}
}

// findOriginals decides entries that were not read before, but whose timestamps are older than the history. Each is
// either late or resent, and the store knows which: a resent entry has a copy with an earlier Arrival.
func (t *Tail) findOriginals(ctx context.Context, entries []logs.StoredEntry) (originals, undecided []logs.StoredEntry) {
	// The entries of one push are close in time, so each search reads little.
	pushes := map[int64][]logs.StoredEntry{}
	for _, entry := range entries {
		pushes[entry.Arrival] = append(pushes[entry.Arrival], entry)
	}
	for _, arrival := range slices.Sorted(maps.Keys(pushes)) {
		stored, _ := t.source.FindFirstCopies(ctx, pushes[arrival]) // After an error, the entries stay undecided.
		firstArrivals := make(map[uint64]int64, len(stored))
		for _, entry := range stored {
			firstArrivals[entry.HashIdentity()] = entry.Arrival
		}
		for _, entry := range pushes[arrival] {
			if firstArrival, isFound := firstArrivals[entry.HashIdentity()]; !isFound {
				undecided = append(undecided, entry)
			} else if firstArrival >= arrival {
				originals = append(originals, entry)
			}
		}
	}
	return originals, undecided
}

// enqueueEntries queues the entries that are new. Once waitContext has ended, it drops those that do not fit. The entries
// that the history cannot decide get the status decision; if that is entryIsUndecided, it returns them.
func (t *Tail) enqueueEntries(
	waitContext context.Context, entries []logs.StoredEntry, decision entryStatus,
) (undecided []logs.StoredEntry, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range entries {
		id := computeEntryID(entry)
		known := t.history.getStatus(id)
		if known == entryIsUndecided {
			known = decision
		}
		switch {
		case known == entryIsRepeated:
			continue
		case known == entryIsUndecided:
			undecided = append(undecided, entry)
			continue
		case known == entryIsNew && t.queue.waitForSpace(waitContext):
			t.processor.SetStream(entry.Key)
			t.queue.addEntry(t.processor.Materialize(entry.Entry), entry.Arrival)
		default:
			if err := t.queue.addDropped(entry); err != nil {
				return nil, err
			}
			t.service.droppedEntries.Inc()
		}
		t.history.addEntry(id)
	}
	return undecided, nil
}
