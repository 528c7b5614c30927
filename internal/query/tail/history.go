package tail

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

const (
	// A history remembers up to maxGenerations generations of generationSize entries, in about 2.5 MB.
	generationSize = 7000
	maxGenerations = 16
	// streamBucketCount is the number of time ranges that summarize a set of entries.
	streamBucketCount = 256
)

// timeRanges bounds the timestamps of a set of entries, by the hash of their stream key.
type timeRanges [streamBucketCount]model.TimeRange

func newTimeRanges() *timeRanges {
	ranges := &timeRanges{}
	for index := range ranges {
		ranges[index] = model.EmptyTimeRange
	}
	return ranges
}

type generation struct {
	identities map[uint64]struct{}
	ranges     *timeRanges
}

// entryStatus is what a history knows about an entry.
type entryStatus uint8

const (
	entryIsNew entryStatus = iota
	entryIsRepeated
	// entryIsUndecided means that the entry is either new or a copy of one that the history has evicted.
	entryIsUndecided
)

// history recognizes copies of entries in bounded memory. Of evicted entries it keeps only the time ranges, so that it
// never takes a copy for a new entry.
type history struct {
	generationSize int
	// generations is oldest first.
	generations []generation
	evicted     *timeRanges
	// The history has evicted the first evictedCount of addedCount entries.
	addedCount, evictedCount int64
	// backlog holds the sorted identities of the entries that a query found. No logged push has them, so they are never evicted.
	backlog []uint64
}

func newHistory(generationSize int) *history {
	return &history{generationSize: generationSize, evicted: newTimeRanges()}
}

func (h *history) setBacklog(backlog []logs.StoredEntry) {
	for _, entry := range backlog {
		h.backlog = append(h.backlog, entry.HashIdentity())
	}
	slices.Sort(h.backlog)
}

// entryID is what a history needs of an entry.
type entryID struct {
	streamBucket, identity uint64
	timestamp              int64
}

func computeEntryID(entry *logs.SourcedEntry) entryID {
	return entryID{xxh3.Hash(entry.Key) % streamBucketCount, entry.Identity, entry.Timestamp}
}

func (h *history) getStatus(id entryID) entryStatus {
	for _, remembered := range h.generations {
		if remembered.ranges[id.streamBucket].Contains(id.timestamp) {
			if _, isPresent := remembered.identities[id.identity]; isPresent {
				return entryIsRepeated
			}
		}
	}
	if containsIdentity(h.backlog, id.identity) {
		return entryIsRepeated
	}
	if !h.evicted[id.streamBucket].Contains(id.timestamp) {
		return entryIsNew
	}
	return entryIsUndecided
}

func (h *history) addEntry(id entryID) {
	h.addedCount++
	newest := h.getWritableGeneration()
	newest.identities[id.identity] = struct{}{}
	newest.ranges[id.streamBucket] = newest.ranges[id.streamBucket].Union(model.TimeRange{Min: id.timestamp, Max: id.timestamp})
}

func (h *history) getWritableGeneration() generation {
	if count := len(h.generations); count == 0 || len(h.generations[count-1].identities) == h.generationSize {
		if count == maxGenerations {
			for bucket, timeRange := range h.generations[0].ranges {
				h.evicted[bucket] = h.evicted[bucket].Union(timeRange)
			}
			h.evictedCount += int64(h.generationSize)
			h.generations = slices.Delete(h.generations, 0, 1)
		}
		h.generations = append(h.generations, generation{map[uint64]struct{}{}, newTimeRanges()})
	}
	return h.generations[len(h.generations)-1]
}
