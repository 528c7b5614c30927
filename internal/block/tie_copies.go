package block

import (
	"cmp"
	"slices"

	"ringlog/internal/model"
)

const (
	// A tieOrigin.entries with at most keptEntriesPerAttempt elements for each attempt stays until the timestamp ends. Larger
	// ones that the current batch does not need are evicted when together they have over maxEvictableEntries.
	keptEntriesPerAttempt = 16
	maxEvictableEntries   = 1 << 16
)

// tieDigest is the first 128 bits of a SHA-256 digest, or a sum of such.
type tieDigest = model.IdentitySum

// tieOrigin describes the entries of one origin at the current stream and timestamp.
type tieOrigin struct {
	// blockIndexes holds ascending indexes in tieHistory.blocks.
	blockIndexes []int32
	// isShared is set if several sources have the origin. Otherwise it has no copies.
	isShared bool
	// compareAttempts sets the fields from attemptCount to hasUnequalAttempts. entryCount includes copies.
	attemptCount            int
	entryCount, maxPosition uint32
	isCompared              bool
	// summary is the earliest attempt, with the last arrival of all. It holds for every entry unless hasUnequalAttempts is set,
	// as for the origin 0, or if a source has only a part of a push. Then ranges or entries describes each, once loaded.
	summary            tieAttempt
	hasUnequalAttempts bool
	// loadTieRanges sets isComparedByPosition and ranges.
	isComparedByPosition bool
	ranges               tieRanges
	entries              map[tieDigest]tieCopies
}

// tieAttempt summarizes the entries of one cursor, arrival and origin.
type tieAttempt struct {
	arrival, lastArrival int64
	// identitySum is the sum of the entries' hashes. positionSum weights each hash by the entry's position.
	identitySum tieDigest
	positionSum uint64
}

// tieCopies locates the first copy of an entry, and holds the last arrival of all.
type tieCopies struct {
	arrival, lastArrival int64
	position             uint32
}

func (c *tieCopies) compareEntry(entry *model.Entry) int {
	return cmp.Or(cmp.Compare(c.arrival, entry.Arrival), cmp.Compare(c.position, entry.Position))
}

func (o *tieOrigin) addAttempt(attempt tieAttempt) {
	if o.attemptCount++; o.attemptCount == 1 {
		o.summary = attempt
		return
	}
	if attempt.identitySum != o.summary.identitySum || attempt.arrival == o.summary.arrival && attempt.positionSum != o.summary.positionSum {
		o.hasUnequalAttempts = true
	}
	lastArrival := max(o.summary.lastArrival, attempt.lastArrival)
	if attempt.arrival < o.summary.arrival {
		o.summary = attempt
	}
	o.summary.lastArrival = lastArrival
}

// compareAttempts sets the summary of origins. Once it has read as many blocks as the history has, it takes all remaining
// origins, because the pushes of each batch may have copies in every block.
func (it *Iterator) compareAttempts(origins map[uint64]*tieOrigin) error {
	history := &it.tieHistory
	if len(origins) > 0 && history.comparedBlockCount >= len(history.blocks) {
		for value, origin := range history.origins {
			if origin.isShared && !origin.isCompared {
				origins[value] = origin
			}
		}
	}
	var lastCursor *cursor
	var lastOrigin *tieOrigin
	var attempt tieAttempt
	blockCount, err := it.visitTieEntries(origins, true, func(c *cursor, origin *tieOrigin, entry *model.Entry) {
		if c != lastCursor || origin != lastOrigin || entry.Arrival != attempt.arrival {
			if lastOrigin != nil {
				lastOrigin.addAttempt(attempt)
			}
			lastCursor, lastOrigin, attempt = c, origin, tieAttempt{arrival: entry.Arrival, lastArrival: entry.GetLastArrival()}
		}
		origin.entryCount, origin.maxPosition = origin.entryCount+1, max(origin.maxPosition, entry.Position)
		if origin.hasUnequalAttempts {
			return
		}
		hash := it.tieHasher.HashEntry(entry)
		attempt.identitySum.Add(hash)
		attempt.positionSum += hash.Low * uint64(entry.Position)
		if entry.GetLastArrival() != attempt.lastArrival {
			origin.hasUnequalAttempts = true
		}
	})
	if lastOrigin != nil {
		lastOrigin.addAttempt(attempt)
	}
	for _, origin := range origins {
		origin.isCompared = true
	}
	history.comparedBlockCount += blockCount
	return err
}

// loadTieEntries sets tieOrigin.ranges or entries for those of the current batch's origins that have unequal attempts.
func (it *Iterator) loadTieEntries(origins map[uint64]*tieOrigin) error {
	history, missing, isNeeded := &it.tieHistory, map[uint64]*tieOrigin{}, map[*tieOrigin]bool{}
	for value, origin := range origins {
		isNeeded[origin] = true
		if origin.shouldLoadRanges() {
			if err := it.loadTieRanges(value, origin); err != nil {
				return err
			}
		}
		if origin.hasUnequalAttempts && origin.ranges == nil && origin.entries == nil {
			missing[value], origin.entries = origin, map[tieDigest]tieCopies{}
		}
	}
	if len(missing) > 0 && history.evictableEntryCount > maxEvictableEntries {
		history.evictable = slices.DeleteFunc(history.evictable, func(origin *tieOrigin) bool {
			if !isNeeded[origin] {
				history.evictableEntryCount -= len(origin.entries)
				origin.entries = nil
			}
			return !isNeeded[origin]
		})
	}
	_, err := it.visitTieEntries(missing, true, func(_ *cursor, origin *tieOrigin, entry *model.Entry) {
		hash := it.tieHasher.HashEntry(entry)
		copies, isKnown := origin.entries[hash]
		if !isKnown {
			copies.lastArrival = entry.Arrival
		}
		if !isKnown || copies.compareEntry(entry) > 0 {
			copies.arrival, copies.position = entry.Arrival, entry.Position
		}
		copies.lastArrival = max(copies.lastArrival, entry.GetLastArrival())
		origin.entries[hash] = copies
	})
	for _, origin := range missing {
		if len(origin.entries) > keptEntriesPerAttempt*origin.attemptCount {
			history.evictable = append(history.evictable, origin)
			history.evictableEntryCount += len(origin.entries)
		}
	}
	return err
}

// dropLaterCopies removes from it.ties each entry that has an earlier copy, and gives the rest the last arrival of theirs.
// Copies with the same arrival and position are in one batch, and remain for emitDistinct.
func (it *Iterator) dropLaterCopies() error {
	shared, uncompared := map[uint64]*tieOrigin{}, map[uint64]*tieOrigin{}
	for index, candidate := range it.ties {
		if index > 0 && candidate.origin == it.ties[index-1].origin {
			continue
		}
		if origin := it.tieHistory.origins[candidate.origin]; origin != nil && origin.isShared {
			if shared[candidate.origin] = origin; !origin.isCompared {
				uncompared[candidate.origin] = origin
			}
		}
	}
	if err := it.compareAttempts(uncompared); err != nil {
		return err
	}
	if err := it.loadTieEntries(shared); err != nil {
		return err
	}
	for index := range it.ties {
		if origin := shared[it.ties[index].origin]; origin != nil {
			if err := it.applyCopies(&it.ties[index], origin); err != nil {
				return err
			}
		}
	}
	it.ties = slices.DeleteFunc(it.ties, func(candidate tie) bool { return candidate.block == nil })
	return nil
}

// applyCopies clears the block of candidate if it has an earlier copy, and otherwise sets its resendDelay.
func (it *Iterator) applyCopies(candidate *tie, origin *tieOrigin) error {
	arrival := candidate.block.getPush(candidate.row).arrival
	isLater, lastArrival := origin.summary.arrival < arrival, origin.summary.lastArrival
	if origin.ranges != nil {
		copies := origin.ranges[origin.ranges.findRange(uint32(candidate.block.positions[candidate.row]))]
		isLater, lastArrival = copies.arrival < arrival, copies.lastArrival
	} else if origin.hasUnequalAttempts {
		entry, err := loadEntry(candidate.block, candidate.row)
		if err != nil {
			return err
		}
		copies, isKnown := origin.entries[it.tieHasher.HashEntry(&entry)]
		if !isKnown {
			return newCorruptionError("%s has other entries when it is read again", candidate.block.source.describeBlock(candidate.block.Block))
		}
		isLater, lastArrival = copies.compareEntry(&entry) < 0, copies.lastArrival
	}
	if !isLater {
		candidate.resendDelay = lastArrival - arrival
		return nil
	}
	if report := it.scanner.options.OnDuplicate; report != nil {
		entry, err := loadEntry(candidate.block, candidate.row)
		if err != nil {
			return err
		}
		report(it.run.Key, &entry)
	}
	it.scanner.stats.Duplicates++
	candidate.block = nil
	return nil
}
