package block

import (
	"bytes"
	"fmt"
	"sync"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

const pushCacheBits = 12

// builder collects sorted entries as columns, and encodes them as the head and the body of one block.
type builder struct {
	codec      Codec
	blockBytes int

	keys frame.Strings
	// streamStarts holds the first row of each stream.
	streamStarts                               []uint32
	timestamps, positions, occurrences, levels []int64
	lines, metadata                            []byte
	lineOffsets, metadataOffsets               []uint32
	timeRange                                  model.TimeRange

	// pushes, arrivalLags and origins are parallel. pushReferences has an element for each entry.
	pushes                               []push
	currentPush                          push
	pushReferences, arrivalLags, origins []int64
	// pushCache maps the hash of a push to a probable index in pushes. A miss only stores a push twice.
	pushCache [1 << pushCacheBits]uint16

	// lastKey is the last key of the previous block. lastTimestamp is a lower bound on the next entry of the last stream.
	lastKey       []byte
	lastTimestamp int64

	encoder                frame.Encoder
	firstTimes, timeDeltas []int64
	body                   bodyEncoder
	// record is the scratch buffer of AppendRecord.
	record []byte
}

var builders = sync.Pool{New: func() any { return new(builder) }}

func newBuilder(codec Codec, blockBytes int) *builder {
	b := builders.Get().(*builder)
	b.codec, b.blockBytes, b.lastKey = codec, blockBytes, b.lastKey[:0]
	b.reset()
	return b
}

func (b *builder) release() {
	if cap(b.lines)+cap(b.metadata) <= maxPooledBytes {
		builders.Put(b)
	}
}

func (b *builder) reset() {
	b.keys.Reset()
	b.streamStarts, b.timestamps, b.levels = b.streamStarts[:0], b.timestamps[:0], b.levels[:0]
	b.positions, b.occurrences = b.positions[:0], b.occurrences[:0]
	b.lines, b.lineOffsets = b.lines[:0], append(b.lineOffsets[:0], 0)
	b.metadata, b.metadataOffsets = b.metadata[:0], append(b.metadataOffsets[:0], 0)
	b.pushes, b.pushReferences = b.pushes[:0], b.pushReferences[:0]
	b.arrivalLags, b.origins = b.arrivalLags[:0], b.origins[:0]
	b.timeRange = model.EmptyTimeRange
}

func (b *builder) isEmpty() bool { return len(b.timestamps) == 0 }

// getLastKey returns the key of the last stream of the block, which must not be empty.
func (b *builder) getLastKey() []byte { return b.keys.Get(b.keys.Len() - 1) }

func (b *builder) getSize() int { return len(b.lines) + len(b.metadata) + b.keys.Size() }

func (b *builder) isFull() bool {
	return b.getSize() >= b.blockBytes || len(b.timestamps) == maxBlockEntries
}

// addRun adds the entries of run, and calls flush, which must encode the block, whenever the block is full.
func (b *builder) addRun(run model.Run, flush func()) error {
	// A nearly full block ends with its stream. A query can then cut its work there without scanning a block twice.
	if b.getSize() > b.blockBytes-b.blockBytes/8 && !bytes.Equal(run.Key, b.getLastKey()) {
		flush()
	}
	for entries := run.Entries; len(entries) > 0; {
		if err := b.beginStream(run.Key); err != nil {
			return err
		}
		for len(entries) > 0 {
			if err := b.addEntry(len(run.Key), &entries[0]); err != nil {
				return fmt.Errorf("stream %s: %w", run.Key.Labels(), err)
			}
			entries = entries[1:]
			if b.isFull() {
				flush()
				break
			}
		}
	}
	return nil
}

func (b *builder) beginStream(key model.StreamKey) error {
	previous := b.lastKey
	if !b.isEmpty() {
		previous = b.getLastKey()
	}
	order := bytes.Compare(key, previous)
	if order < 0 || len(key) == 0 {
		return fmt.Errorf("stream key %q is empty or precedes the previous key %q", key, previous)
	}
	if order > 0 {
		b.lastTimestamp = model.AllTime.Min
	}
	if order > 0 || b.isEmpty() {
		b.keys.Append(key)
		b.streamStarts = append(b.streamStarts, uint32(len(b.timestamps)))
	}
	return nil
}

func (b *builder) addEntry(keyLength int, entry *model.Entry) error {
	if entry.Timestamp < b.lastTimestamp {
		return fmt.Errorf("timestamp %d precedes the previous timestamp %d", entry.Timestamp, b.lastTimestamp)
	}
	if size := keyLength + len(entry.Line) + len(entry.Metadata); size > MaxEntryBytes {
		return fmt.Errorf("entry has %d bytes; the limit is %d", size, MaxEntryBytes)
	}
	b.lastTimestamp = entry.Timestamp
	b.timeRange = b.timeRange.Union(model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
	b.pushReferences = append(b.pushReferences, b.referencePush(entry))
	b.timestamps = append(b.timestamps, entry.Timestamp)
	b.positions = append(b.positions, int64(entry.Position))
	b.occurrences = append(b.occurrences, int64(entry.Occurrence))
	b.levels = append(b.levels, int64(entry.Level))
	b.lines = append(b.lines, entry.Line...)
	b.lineOffsets = append(b.lineOffsets, uint32(len(b.lines)))
	b.metadata = append(b.metadata, entry.Metadata...)
	b.metadataOffsets = append(b.metadataOffsets, uint32(len(b.metadata)))
	return nil
}

// referencePush returns the entry's value in the push reference column, and stores its push if that is new.
func (b *builder) referencePush(entry *model.Entry) int64 {
	current := push{entry.Arrival, entry.Origin}
	if current == b.currentPush && !b.isEmpty() {
		return referenceSamePush
	}
	b.currentPush = current
	slot := &b.pushCache[(uint64(current.arrival)^current.origin)*mixMultiplier>>(64-pushCacheBits)]
	if int(*slot) < len(b.pushes) && b.pushes[*slot] == current {
		return referenceFirstPush + int64(*slot)
	}
	*slot = uint16(len(b.pushes))
	b.pushes = append(b.pushes, current)
	b.arrivalLags = append(b.arrivalLags, current.arrival-entry.Timestamp/nanosecondsPerMicrosecond)
	b.origins = append(b.origins, int64(current.origin))
	if b.isEmpty() {
		return referenceSamePush // Row 0 always has push 0, which keeps the column of a record constant.
	}
	return referenceNewPush
}

// getInfo summarizes the block, without its extents. The keys alias b.
func (b *builder) getInfo() Info {
	return Info{
		FirstKey: b.keys.Get(0), LastKey: b.getLastKey(), TimeRange: b.timeRange,
		EntryCount: int64(len(b.timestamps)), RawBytes: int64(len(b.lines) + len(b.metadata)),
	}
}

// appendHead appends the head of the block to dst.
func (b *builder) appendHead(dst []byte) []byte {
	streamOffsets := append(b.streamStarts, uint32(len(b.timestamps)))
	encoder := &b.encoder
	encoder.Begin(dst, b.codec.getFrameCodec())
	encoder.WriteCount(b.keys.Len())
	encoder.WriteStrings(&b.keys)
	encoder.WriteOffsets(streamOffsets)
	b.writeTimestamps(streamOffsets)
	encoder.WriteColumn(b.levels)
	encoder.WriteOffsets(b.lineOffsets)
	encoder.WriteOffsets(b.metadataOffsets)
	encoder.WriteCount(len(b.pushes))
	encoder.WriteColumn(b.arrivalLags)
	encoder.WriteColumn(b.origins)
	encoder.WriteColumn(b.pushReferences)
	encoder.WriteColumn(b.positions)
	encoder.WriteColumn(b.occurrences)
	return encoder.End()
}

// writeTimestamps writes the first timestamp of each stream and the gaps within streams, in the coarsest exact unit.
func (b *builder) writeTimestamps(streamOffsets []uint32) {
	unit := int64(maxTimestampUnit)
	for i := 0; i < len(b.timestamps) && unit > 1; i++ {
		for b.timestamps[i]%unit != 0 {
			unit /= 10
		}
	}
	b.firstTimes, b.timeDeltas = b.firstTimes[:0], b.timeDeltas[:0]
	for stream, start := range b.streamStarts {
		previous := b.timestamps[start] / unit
		b.firstTimes = append(b.firstTimes, previous)
		for _, timestamp := range b.timestamps[start+1 : streamOffsets[stream+1]] {
			if unit > 1 {
				timestamp /= unit
			}
			b.timeDeltas, previous = append(b.timeDeltas, timestamp-previous), timestamp
		}
	}
	b.encoder.WriteCount(int(unit))
	b.encoder.WriteColumn(b.firstTimes)
	b.encoder.WriteColumn(b.timeDeltas)
}

// startNextBlock empties the builder after its block was encoded.
func (b *builder) startNextBlock() {
	b.lastKey = append(b.lastKey[:0], b.getLastKey()...)
	b.reset()
}
