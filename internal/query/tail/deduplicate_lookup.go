package tail

import (
	"context"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

// copyLookup decides the entries of one page that the history may have evicted.
type copyLookup struct {
	follower *Follower
	// pushes caches pushLog.listPushes, and passedEntries caches findPassedEntries.
	pushes        map[model.TimeRange][]loggedPush
	passedEntries map[int64][]uint64
}

// decideFromStore sets the status of entries. The store has the first and the last arrival of an entry's copies, but not
// which of them became visible first. So an entry is new only if no read of an arrival between them can have passed it on.
func (f *Follower) decideFromStore(ctx context.Context, entries []*pageEntry) error {
	lookup := copyLookup{f, map[model.TimeRange][]loggedPush{}, map[int64][]uint64{}}
	for chunk := range slices.Chunk(entries, logs.MaxLimit) {
		stored, err := f.querier.Logs.FindFirstCopies(ctx, f.request, listStoredEntries(chunk))
		if err != nil {
			return err
		}
		arrivalsByIdentity := make(map[uint64]model.TimeRange, len(stored))
		for _, entry := range stored {
			arrivalsByIdentity[entry.HashIdentity()] = model.TimeRange{Min: entry.Arrival, Max: entry.GetLastArrival()}
		}
		for _, entry := range chunk {
			arrivals := model.TimeRange{Min: entry.Arrival, Max: entry.GetLastArrival()}
			if storedArrivals, isStored := arrivalsByIdentity[entry.Identity]; isStored {
				arrivals = arrivals.Union(storedArrivals)
			}
			entry.status = lookup.decideEntry(ctx, entry, arrivals)
		}
	}
	return ctx.Err()
}

func (l *copyLookup) listPushes(arrivals model.TimeRange) []loggedPush {
	if _, isCached := l.pushes[arrivals]; !isCached {
		l.pushes[arrivals] = l.follower.duplicates.pushes.listPushes(arrivals)
	}
	return l.pushes[arrivals]
}

func (l *copyLookup) decideEntry(ctx context.Context, entry *pageEntry, arrivals model.TimeRange) entryStatus {
	filter, part := &l.follower.duplicates, entry.parts[0]
	mayHavePassed := func(logged loggedPush) bool {
		isDisjoint := logged.arrival == part.arrival && logged.readID == part.readID
		return !isDisjoint && logged.historyIndex < filter.history.evictedCount && logged.passedRange.Contains(entry.Timestamp)
	}
	if filter.pushes.isComplete(arrivals.Min) && !slices.ContainsFunc(l.listPushes(arrivals), mayHavePassed) {
		return entryIsNew
	}
	for _, arrival := range [...]int64{arrivals.Min, arrivals.Max} {
		if slices.ContainsFunc(l.listPushes(newPointRange(arrival)), mayHavePassed) && containsIdentity(l.findPassedEntries(ctx, arrival), entry.Identity) {
			return entryIsRepeated
		}
	}
	return entryIsUndecided
}

// findPassedEntries returns the sorted identities of the stored entries with arrival, if their digest proves that all of them were
// passed on. Otherwise, also after an error, it returns nil.
func (l *copyLookup) findPassedEntries(ctx context.Context, arrival int64) []uint64 {
	if identities, isCached := l.passedEntries[arrival]; isCached {
		return identities
	}
	request := l.follower.request
	request.TimeRange, request.Arrivals = model.EmptyTimeRange, new(newPointRange(arrival))
	request.Direction, request.Limit = logs.Forward, logs.MaxLimit
	var difference uint64
	for _, logged := range l.listPushes(newPointRange(arrival)) {
		request.TimeRange = request.TimeRange.Union(logged.passedRange)
		difference += logged.passedDigest
	}
	identities, err := l.follower.querier.Logs.FindIdentities(ctx, request)
	for _, identity := range identities {
		difference -= identity
	}
	if err != nil || difference != 0 {
		identities = nil
	} else {
		l.follower.duplicates.lastPassedPush = identities
	}
	l.passedEntries[arrival] = identities
	return identities
}

func containsIdentity(sorted []uint64, identity uint64) bool {
	_, isPresent := slices.BinarySearch(sorted, identity)
	return isPresent
}
