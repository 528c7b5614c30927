package push

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// runBuffers is the memory that buildRuns reuses.
type runBuffers struct {
	runs []model.Run
	// regrouped holds the entries of streams that the client sent as several stream objects.
	regrouped []model.Entry
	// indexes is the buffer of numberOccurrences, and digests that of hashContent.
	indexes []int32
	digests []byte
}

// buildRuns groups the entries by stream, sorts them, assigns their identity and removes the rejected ones. contentHash is a
// result of decodeMessage.
func (b *builder) buildRuns(request *Request, contentHash uint64) []model.Run {
	b.sortRuns()
	switch {
	case b.hasEntryIDs:
	case b.isImport:
		b.assignImportOrigins(request.KeyHash)
	case request.usesCurrentRules() && request.Format != SplunkRaw && request.KeyHash == 0:
		b.assignDocumentOrigins(request, contentHash)
	default:
		b.assignOrigins(request, contentHash)
	}
	if b.batch.Rejection.EntryCount > 0 {
		b.removeRejectedEntries()
	}
	b.fillMissingTimestamps(request)
	return b.runs
}

func (b *builder) sortRuns() {
	b.groupStreams()
	for _, run := range b.runs {
		sortByTimestamp(run.Entries)
		b.numberEqualTimestamps(run.Entries)
	}
}

// assignOrigins replaces the result of getLevelOrigin by the content hash where that is needed. origin is the content hash, or 0 if it
// is that of b.runs.
//
// The origin 0 makes equal entries of different pushes one entry. That is safe only if the client's clock tells its
// events apart: it has sub-millisecond digits, and has not given this timestamp to another entry of the run. A key never
// replaces the content, since some clients send the same key with every push.
func (b *builder) assignOrigins(request *Request, origin uint64) {
	for _, run := range b.runs {
		entries := run.Entries
		hasFineTimestamp := request.KeyHash == 0 && slices.ContainsFunc(entries, hasSubMillisecondDigits)
		// The digits of an unset time, or of one in the wrong unit, say nothing about the clock of the plausible timestamps.
		hasFineClock := hasFineTimestamp && slices.ContainsFunc(entries, func(entry model.Entry) bool {
			return plausibleTimestamps.Contains(entry.Timestamp) && hasSubMillisecondDigits(entry)
		})
		for i := range entries {
			needsOrigin := !hasFineClock && (!hasFineTimestamp || plausibleTimestamps.Contains(entries[i].Timestamp))
			if !needsOrigin && !isTimestampShared(entries, i) {
				continue
			}
			if origin == 0 {
				origin = b.hashContent(request.KeyHash)
			}
			entries[i].Origin = origin
		}
	}
}

// isTimestampShared reports whether another element of entries, which have their positions, has the timestamp of entries[index].
func isTimestampShared(entries []model.Entry, index int) bool {
	return entries[index].Position > 0 || index+1 < len(entries) && entries[index+1].Position > 0
}

// plausibleTimestamps ends in 2096. It is fixed, since an origin must not depend on the retention or on the current time.
var plausibleTimestamps = model.TimeRange{Min: minPlausibleTimestamp, Max: int64(4e9 * time.Second)}

// missingTimestamp stands for the arrival time until the origins are assigned. A resent push has another arrival time,
// which must change neither the content hash nor the clock resolution of the other entries.
const missingTimestamp = 0

// fillMissingTimestamps replaces missingTimestamp with b.defaultTimestamp, applies request.Nonce to those entries, and sets Batch.UntimedHash.
func (b *builder) fillMissingTimestamps(request *Request) {
	if !b.acceptsMissingTimestamp {
		return
	}
	for _, run := range b.runs {
		missingCount := 0
		for ; missingCount < len(run.Entries) && run.Entries[missingCount].Timestamp == missingTimestamp; missingCount++ {
			entry := &run.Entries[missingCount]
			entry.Timestamp, entry.Origin = b.defaultTimestamp, cmp.Or(request.Nonce, entry.Origin)
		}
		if missingCount > 0 {
			if request.KeyHash != 0 {
				b.batch.UntimedHash = run.Entries[0].Origin
			}
			sortByTimestamp(run.Entries)
			b.numberEqualTimestamps(run.Entries)
		}
	}
}

func (b *builder) removeRejectedEntries() {
	for i := range b.runs {
		b.runs[i].Entries = slices.DeleteFunc(b.runs[i].Entries, func(entry model.Entry) bool { return entry.Level == levelRejected })
	}
	b.runs = slices.DeleteFunc(b.runs, func(run model.Run) bool { return len(run.Entries) == 0 })
}

func hasSubMillisecondDigits(entry model.Entry) bool {
	return entry.Timestamp%int64(time.Millisecond) != 0
}

// groupStreams fills b.runs in key order, concatenating stream objects with equal keys in request order.
func (b *builder) groupStreams() {
	slices.SortFunc(b.streams, func(x, y streamObject) int {
		if order := bytes.Compare(x.key, y.key); order != 0 {
			return order
		}
		return cmp.Compare(x.start, y.start)
	})
	b.runs, b.regrouped = b.runs[:0], b.regrouped[:0]
	for streams := b.streams; len(streams) > 0; {
		first, count, isContiguous := streams[0], 1, true
		for ; count < len(streams) && bytes.Equal(streams[count].key, first.key); count++ {
			isContiguous = isContiguous && streams[count].start == streams[count-1].end
		}
		var entries []model.Entry
		if isContiguous {
			entries = b.entries[first.start:streams[count-1].end]
		} else {
			start := len(b.regrouped)
			b.regrouped = slices.Grow(b.regrouped, len(b.entries)-start)
			for _, stream := range streams[:count] {
				b.regrouped = append(b.regrouped, b.entries[stream.start:stream.end]...)
			}
			entries = b.regrouped[start:]
		}
		b.runs = append(b.runs, model.Run{Key: first.key, Entries: slices.Clip(entries)})
		streams = streams[count:]
	}
}

// sortByTimestamp sorts entries, keeping the order of equal timestamps.
func sortByTimestamp(entries []model.Entry) {
	isSorted := true
	for i := 1; i < len(entries) && isSorted; i++ {
		isSorted = entries[i-1].Timestamp <= entries[i].Timestamp
	}
	if isSorted {
		return
	}
	for i := range entries {
		entries[i].Position = uint32(i)
	}
	slices.SortFunc(entries, func(x, y model.Entry) int {
		return cmp.Or(cmp.Compare(x.Timestamp, y.Timestamp), cmp.Compare(x.Position, y.Position))
	})
}

// numberEqualTimestamps sets Position and Occurrence in entries, which is sorted by timestamp.
func (b *builder) numberEqualTimestamps(entries []model.Entry) {
	for len(entries) > 0 {
		count := 0
		for ; count < len(entries) && entries[count].Timestamp == entries[0].Timestamp; count++ {
			entries[count].Position = uint32(count)
		}
		if count > 1 && b.hasNamedIdentities {
			b.checkNamedIdentities(entries[:count])
		} else if count > 1 {
			b.numberOccurrences(entries[:count])
		}
		entries = entries[count:]
	}
}

// numberOccurrences sorts the indexes of entries by content, so that identical entries are adjacent.
func (b *builder) numberOccurrences(entries []model.Entry) {
	b.indexes = b.indexes[:0]
	for i := range entries {
		b.indexes = append(b.indexes, int32(i))
	}
	compare := compareContent
	if b.isImport {
		compare = compareImportedContent
	}
	slices.SortFunc(b.indexes, func(x, y int32) int {
		return cmp.Or(compare(&entries[x], &entries[y]), cmp.Compare(x, y))
	})
	for i := 1; i < len(b.indexes); i++ {
		if previous, entry := &entries[b.indexes[i-1]], &entries[b.indexes[i]]; compare(previous, entry) == 0 {
			entry.Occurrence = previous.Occurrence + 1
		}
	}
}

// compareContent orders by line length first, which usually decides without reading the lines.
func compareContent(x, y *model.Entry) int {
	if len(x.Line) != len(y.Line) {
		return cmp.Compare(len(x.Line), len(y.Line))
	}
	return cmp.Or(bytes.Compare(x.Line, y.Line), bytes.Compare(x.Metadata, y.Metadata))
}

// hashContent returns a non-zero hash of b.runs and of keyHash, if that is not 0. Stored entries carry it, so changing
// this function would make a push that is resent across an upgrade appear twice.
func (b *builder) hashContent(keyHash uint64) uint64 {
	const maxDigestBytes = 16 << 10
	appendWord := binary.LittleEndian.AppendUint64
	digests := b.digests[:0]
	for _, run := range b.runs {
		digests = appendWord(appendWord(digests, xxh3.Hash(run.Key)), uint64(len(run.Entries)))
		for i := range run.Entries {
			entry := &run.Entries[i]
			digests = appendWord(appendWord(appendWord(digests, uint64(entry.Timestamp)), xxh3.Hash(entry.Line)), xxh3.Hash(entry.Metadata))
			if entry.Origin != 0 {
				digests = appendWord(digests, entry.Origin)
			}
			if len(digests) >= maxDigestBytes {
				digests = appendWord(digests[:0], xxh3.Hash(digests))
			}
		}
	}
	if keyHash != 0 {
		digests = appendWord(digests, keyHash)
	}
	b.digests = digests
	return max(xxh3.Hash(digests), 1)
}
