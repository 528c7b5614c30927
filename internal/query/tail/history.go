package tail

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/query/querier"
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
	// generations is oldest first.
	generations []generation
	evicted     *timeRanges
}

func newHistory() *history { return &history{evicted: newTimeRanges()} }

// add records entry, and returns what was known about it before.
func (h *history) add(entry querier.StoredEntry) entryStatus {
	keyHash := xxh3.Hash(entry.Key)
	bucket, identity := keyHash%streamBucketCount, hashIdentity(keyHash, entry.Entry)
	for _, remembered := range h.generations {
		if remembered.ranges[bucket].Contains(entry.Timestamp) {
			if _, isPresent := remembered.identities[identity]; isPresent {
				return entryIsRepeated
			}
		}
	}
	result := entryIsNew
	if h.evicted[bucket].Contains(entry.Timestamp) {
		result = entryIsUndecided
	}
	newest := h.getWritableGeneration()
	newest.identities[identity] = struct{}{}
	newest.ranges[bucket] = newest.ranges[bucket].Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
	return result
}

func (h *history) getWritableGeneration() generation {
	if count := len(h.generations); count == 0 || len(h.generations[count-1].identities) == generationSize {
		if count == maxGenerations {
			for bucket, timeRange := range h.generations[0].ranges {
				h.evicted[bucket] = h.evicted[bucket].Union(timeRange)
			}
			h.generations = slices.Delete(h.generations, 0, 1)
		}
		h.generations = append(h.generations, generation{map[uint64]struct{}{}, newTimeRanges()})
	}
	return h.generations[len(h.generations)-1]
}

// hashIdentity hashes the fields that model.Entry.HasSameIdentity compares.
func hashIdentity(keyHash uint64, entry *model.Entry) uint64 {
	fields := [...]uint64{
		keyHash, uint64(entry.Timestamp), entry.Origin, uint64(entry.Occurrence), xxh3.Hash(entry.Line), xxh3.Hash(entry.Metadata),
	}
	var encoded [8 * len(fields)]byte
	for index, field := range fields {
		binary.LittleEndian.PutUint64(encoded[8*index:], field)
	}
	return xxh3.Hash(encoded[:])
}
