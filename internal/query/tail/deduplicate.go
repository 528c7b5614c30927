package tail

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
)

// duplicateFilter knows which entries a Follower has passed on.
//
// Invariant: each such entry is in the history, or else in the passedRange of an element of pushes that has the arrival of
// one of its copies, unless pushes has evicted that element.
type duplicateFilter struct {
	// mutex serializes visitPage, and guards history, lastReadID and lastPassedPush.
	mutex      sync.Mutex
	history    *history
	pushes     pushLog
	lastReadID uint32
	// lastPassedPush is the last result of findPassedEntries, which serves the further pages of that push.
	lastPassedPush []uint64
}

// pushPart is a loggedPush whose entries are being decided.
type pushPart struct {
	loggedPush
	isRead bool
	// lastEntry is the last one that digest includes.
	lastEntry *pageEntry
}

// pageEntry is an entry of a page with one last arrival, which may be in several parts.
type pageEntry struct {
	*logs.SourcedEntry
	parts  []*pushPart
	id     entryID
	status entryStatus
}

// visitPage passes on the entries of page that were not passed on before. source is nil unless page belongs to a replay.
// An error that is not from visit changes no state.
func (f *Follower) visitPage(ctx context.Context, page *logs.ArrivalPage, source *replay, visit Visitor) error {
	filter := &f.duplicates
	filter.mutex.Lock()
	defer filter.mutex.Unlock()
	filter.lastReadID++
	readID := filter.lastReadID
	if source != nil {
		if source.readID == 0 {
			source.readID = readID
		}
		readID = source.readID
	}
	entries, parts := filter.groupEntries(page, readID)
	undecided := filter.decideFromMemory(entries, f.getProgress().completeArrival)
	// A replay can wait for the store. Otherwise the entries stay undecided, so that they do not delay current ones.
	if err := cmp.Or(f.decideFromStore(ctx, undecided), f.applyFirstLevels(ctx, entries)); err != nil && (source != nil || ctx.Err() != nil) {
		return err
	}

	retained := f.querier.Coordinator.ApplyRetention(f.request.Tenant, model.AllTime)
	batch, isPassed := Batch{IsReplay: source != nil}, map[uint64]bool{}
	for _, entry := range entries {
		if entry.status == entryIsRepeated || isPassed[entry.Identity] {
			continue
		}
		isPassed[entry.Identity] = true
		if entry.status == entryIsNew && retained.Contains(entry.Timestamp) {
			batch.Entries = append(batch.Entries, entry.StoredEntry)
		} else {
			batch.Undecided = append(batch.Undecided, entry.StoredEntry)
		}
		filter.history.addEntry(entry.id)
		part := entry.parts[0]
		part.passedDigest += entry.Identity
		part.passedRange = part.passedRange.Union(newPointRange(entry.Timestamp))
	}
	pushes := make([]loggedPush, len(parts))
	for index, part := range parts {
		pushes[index] = part.loggedPush
	}
	filter.pushes.addPushes(pushes...)
	return visit(batch)
}

// groupEntries returns the entries of page, and a part for each last arrival and source. All tenant objects are one source.
func (d *duplicateFilter) groupEntries(page *logs.ArrivalPage, readID uint32) (entries []*pageEntry, parts []*pushPart) {
	for rest := page.Entries; len(rest) > 0; {
		arrival, firstPart, partsBySource := rest[0].GetLastArrival(), len(parts), map[*plan.Source]*pushPart{}
		var entry *pageEntry
		var pushDigest uint64
		for ; len(rest) > 0 && rest[0].GetLastArrival() == arrival; rest = rest[1:] {
			if entry == nil || entry.Identity != rest[0].Identity {
				entry = &pageEntry{SourcedEntry: &rest[0]}
				entries = append(entries, entry)
				pushDigest += entry.Identity
			}
			source := rest[0].Source
			if source.Section != nil && source.Section.Object != nil {
				source = nil
			}
			part := partsBySource[source]
			if part == nil {
				part = d.newPart(arrival, source, readID, page.HasWholePush(arrival))
				partsBySource[source] = part
				parts = append(parts, part)
			}
			if part.lastEntry != entry {
				part.lastEntry = entry
				part.digest += entry.Identity
				entry.parts = append(entry.parts, part)
			}
		}
		isPushRead := d.pushes.hasRead(publishedPartition, arrival, pushDigest)
		for _, part := range parts[firstPart:] {
			part.isRead = isPushRead || d.pushes.hasRead(part.partition, arrival, part.digest)
		}
	}
	return entries, parts
}

// newPart returns a part without entries. source is nil for tenant objects.
func (d *duplicateFilter) newPart(arrival int64, source *plan.Source, readID uint32, isWhole bool) *pushPart {
	part := &pushPart{loggedPush: loggedPush{
		arrival: arrival, passedRange: model.EmptyTimeRange, historyIndex: d.history.addedCount, partition: publishedPartition, readID: readID,
	}}
	switch {
	case source == nil:
	case source.Section != nil:
		part.partition = source.Section.Partition
	default:
		part.partition, part.isUnflushed = source.Record.Partition, true
		if isWhole {
			part.readID = wholeRecordReadID
		}
	}
	return part
}

// decideFromMemory sets the status of entries, and returns those that stay undecided.
func (d *duplicateFilter) decideFromMemory(entries []*pageEntry, completeArrival int64) (undecided []*pageEntry) {
	isDigestPassed := map[uint64]bool{}
	for _, entry := range entries {
		entry.status = entryIsRepeated
		if slices.ContainsFunc(entry.parts, func(part *pushPart) bool { return part.isRead }) {
			continue
		}
		entry.id = computeEntryID(entry.SourcedEntry)
		if entry.status = d.history.getStatus(entry.id); entry.status != entryIsUndecided {
			continue
		}
		part := entry.parts[0]
		// An attempt before completeArrival is either read, or was never acknowledged.
		if part.arrival < completeArrival || containsIdentity(d.lastPassedPush, entry.Identity) {
			entry.status = entryIsRepeated
		} else {
			undecided, isDigestPassed[part.digest] = append(undecided, entry), false
		}
	}
	if len(undecided) == 0 {
		return nil
	}
	d.pushes.markPassedDigests(isDigestPassed)
	evictedRanges := d.pushes.listPassedRanges(d.history.evictedCount)
	return slices.DeleteFunc(undecided, func(entry *pageEntry) bool {
		index := sort.Search(len(evictedRanges), func(index int) bool { return evictedRanges[index].Max >= entry.Timestamp })
		if isDigestPassed[entry.parts[0].digest] {
			entry.status = entryIsRepeated
		} else if index == len(evictedRanges) || !evictedRanges[index].Contains(entry.Timestamp) {
			entry.status = entryIsNew
		}
		return entry.status != entryIsUndecided
	})
}
