package block

import (
	"bytes"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// blockContent holds the entries of one block as columns.
type blockContent struct {
	keys frame.Strings
	// Stream i has the rows from streamOffsets[i] to streamOffsets[i+1].
	streamOffsets                              []uint32
	timestamps, positions, occurrences, levels []int64
	pushes                                     []push
	lines, metadata                            shred.Strings
}

// truncate keeps the first streamCount streams.
func (c *blockContent) truncate(streamCount int) {
	if len(c.streamOffsets) == 0 {
		c.streamOffsets, c.lines.Offsets, c.metadata.Offsets = []uint32{0}, []uint32{0}, []uint32{0}
	}
	c.keys.Truncate(streamCount)
	c.streamOffsets = c.streamOffsets[:streamCount+1]
	rowCount := c.streamOffsets[streamCount]
	for _, column := range [...]*[]int64{&c.timestamps, &c.positions, &c.occurrences, &c.levels} {
		*column = (*column)[:rowCount]
	}
	c.pushes = c.pushes[:rowCount]
	for _, column := range [...]*shred.Strings{&c.lines, &c.metadata} {
		column.Data = column.Data[:column.Offsets[rowCount]]
		column.Offsets = column.Offsets[:rowCount+1]
	}
}

func (c *blockContent) addStream(key []byte) {
	c.keys.Append(key)
	c.streamOffsets = append(c.streamOffsets, uint32(len(c.timestamps)))
}

// addEntry adds entry to the last stream.
func (c *blockContent) addEntry(entry *model.Entry) {
	c.streamOffsets[len(c.streamOffsets)-1]++
	c.pushes = append(c.pushes, push{entry.Arrival, entry.Origin, entry.ResendDelay})
	c.timestamps = append(c.timestamps, entry.Timestamp)
	c.positions = append(c.positions, int64(entry.Position))
	c.occurrences = append(c.occurrences, int64(entry.Occurrence))
	c.levels = append(c.levels, int64(entry.Level))
	appendString(&c.lines, entry.Line)
	appendString(&c.metadata, entry.Metadata)
}

// appendString grows list in large steps. Growth by append would copy a large block five times.
func appendString(list *shred.Strings, value []byte) {
	if size := len(value) + shred.SpareBytes; len(list.Data)+size > cap(list.Data) {
		list.Data = slices.Grow(list.Data, size+min(len(list.Data), maxPooledBytes/8))
	}
	list.Append(value)
}

// addStreams adds the streams of source from firstStream on.
func (c *blockContent) addStreams(source *blockContent, firstStream int) {
	for stream := firstStream; stream < source.keys.Len(); stream++ {
		c.addStream(source.keys.Get(stream))
		for row := int(source.streamOffsets[stream]); row < int(source.streamOffsets[stream+1]); row++ {
			c.addEntry(&model.Entry{
				Timestamp: source.timestamps[row], Line: source.lines.Get(row), Metadata: source.metadata.Get(row),
				Origin: source.pushes[row].origin, Arrival: source.pushes[row].arrival, Level: model.Level(source.levels[row]),
				Position: uint32(source.positions[row]), Occurrence: uint32(source.occurrences[row]), ResendDelay: source.pushes[row].resendDelay,
			})
		}
	}
}

func (c *blockContent) isEmpty() bool { return len(c.timestamps) == 0 }

func (c *blockContent) getRawBytes() int { return len(c.lines.Data) + len(c.metadata.Data) }

func (c *blockContent) getSize() int { return c.getRawBytes() + c.keys.Size() }

// getInfo summarizes the non-empty block, without its frames. The keys alias c.
func (c *blockContent) getInfo() Info {
	timeRange := model.EmptyTimeRange
	for stream := range c.keys.Len() {
		first, last := c.streamOffsets[stream], c.streamOffsets[stream+1]-1
		timeRange = timeRange.Union(model.TimeRange{Min: c.timestamps[first], Max: c.timestamps[last]})
	}
	return Info{
		FirstKey: c.keys.Get(0), LastKey: c.keys.Get(c.keys.Len() - 1), TimeRange: timeRange,
		EntryCount: int64(len(c.timestamps)), RawBytes: int64(c.getRawBytes()),
	}
}

// builder checks the order of entries, and divides them into blocks.
type builder struct {
	blockContent
	options WriterOptions
	// writeBlock encodes the content, which is not empty.
	writeBlock func(*blockContent) error

	// lastKey is the last stream, also of an earlier block. lastTimestamp is a lower bound on its next entry.
	lastKey       []byte
	lastTimestamp int64
	// serviceStream is the first stream of the last service of the block, and serviceOffset the size before it.
	serviceStream, serviceOffset int
	// isServiceLarge means that the last service has reached options.MinServiceBytes, possibly in earlier blocks.
	isServiceLarge bool
	// keyColumnCount is an upper bound on the columns of the block's keyTable.
	keyColumnCount int
	// movedService is the scratch buffer of isolateService.
	movedService blockContent
}

var builders pool[builder]

func newBuilder(options WriterOptions, writeBlock func(*blockContent) error) *builder {
	b := builders.get(options.BlockBytes)
	b.options = options
	b.writeBlock = writeBlock
	b.startSection()
	return b
}

func (b *builder) release() {
	b.writeBlock = nil
	builders.put(b, max(cap(b.lines.Data), cap(b.metadata.Data), b.options.BlockBytes))
}

// startSection lets the next key be any key.
func (b *builder) startSection() {
	b.lastKey = b.lastKey[:0]
	b.isServiceLarge = false
	b.keyColumnCount = 0
	b.startBlock()
}

func (b *builder) startBlock() {
	b.truncate(0)
	b.serviceStream, b.serviceOffset = 0, 0
}

// flush writes the block, unless it is empty, and starts the next one.
func (b *builder) flush() error {
	if b.isEmpty() {
		return nil
	}
	err := b.writeBlock(&b.blockContent)
	b.startBlock()
	return err
}

func (b *builder) addRun(run model.Run) error {
	if len(run.Entries) == 0 {
		return nil
	}
	if err := b.beginStream(run.Key); err != nil {
		return err
	}
	for index := range run.Entries {
		entry := &run.Entries[index]
		if err := b.checkEntry(entry); err != nil {
			return fmt.Errorf("stream %s: %w", run.Key.Labels(), err)
		}
		if b.keys.Len() == 0 {
			b.addStream(run.Key)
		}
		b.lastTimestamp = entry.Timestamp
		b.addEntry(entry)
		if err := b.flushIfDue(); err != nil {
			return err
		}
	}
	return nil
}

func (b *builder) checkEntry(entry *model.Entry) error {
	if entry.Timestamp < b.lastTimestamp {
		return fmt.Errorf("timestamp %d precedes the previous timestamp %d", entry.Timestamp, b.lastTimestamp)
	}
	if size := len(b.lastKey) + len(entry.Line) + len(entry.Metadata); size > MaxEntryBytes {
		return fmt.Errorf("entry has %d bytes; the limit is %d", size, MaxEntryBytes)
	}
	return nil
}

// beginStream makes key the last stream.
func (b *builder) beginStream(key model.StreamKey) error {
	order := bytes.Compare(key, b.lastKey)
	if order < 0 || len(key) == 0 {
		return fmt.Errorf("stream key %q is empty or precedes the previous key %q", key, b.lastKey)
	}
	if order == 0 {
		return nil
	}
	columnCount := countKeyColumns(key)
	if columnCount > maxKeyCodes {
		return fmt.Errorf("stream key has %d labels; the limit is %d", columnCount, maxKeyCodes)
	}
	b.keyColumnCount = max(b.keyColumnCount, columnCount)
	isNewService := !bytes.Equal(getService(key), getService(b.lastKey))
	// A nearly full block ends with its stream. A query can then cut its work there without scanning a block twice.
	isNearlyFull := b.getSize() > max(b.options.BlockBytes-b.options.BlockBytes/8, getMinBlockBytes(len(b.lastKey)))
	if isNearlyFull || isNewService && b.isServiceLarge || (b.keys.Len()+1)*b.keyColumnCount > maxKeyCodes {
		if err := b.flush(); err != nil {
			return err
		}
		b.keyColumnCount = columnCount
	}
	if isNewService {
		b.serviceStream, b.serviceOffset = b.keys.Len(), b.getSize()
		b.isServiceLarge = false
	}
	b.lastKey = append(b.lastKey[:0], key...)
	b.lastTimestamp = model.AllTime.Min
	b.addStream(key)
	return nil
}

// getMinBlockBytes returns the size below which a block does not end at a key of keyBytes. An index has two keys of each
// block, and its readers hold them all, so they must be a small part of the block.
func getMinBlockBytes(keyBytes int) int {
	const longKeyBytes, keysPerBlock, maxBytes = 1 << 10, 32, 2 << 20
	if keyBytes < longKeyBytes {
		return 0
	}
	return min(keysPerBlock*keyBytes, maxBytes)
}

func (b *builder) flushIfDue() error {
	minBlockBytes := getMinBlockBytes(len(b.lastKey))
	if minBytes := b.options.MinServiceBytes; minBytes > 0 && !b.isServiceLarge && b.getSize()-b.serviceOffset >= max(minBytes, minBlockBytes) {
		b.isServiceLarge = true
		if err := b.isolateService(); err != nil {
			return err
		}
	}
	if b.getSize() >= max(b.options.BlockBytes, minBlockBytes) || len(b.timestamps) == getMaxEntries(b.options.BlockBytes) {
		return b.flush()
	}
	return nil
}

// getMaxEntries returns the entries at which a block ends. A reader holds some 50 bytes of columns for each entry, however short,
// and reserves twice blockBytes.
func getMaxEntries(blockBytes int) int {
	const bytesPerEntry = 32
	return min(max(blockBytes, DefaultBlockBytes)/bytesPerEntry, maxBlockEntries)
}

// isolateService writes the services that precede the last one as a block of their own.
func (b *builder) isolateService() error {
	if b.serviceStream == 0 {
		return nil
	}
	b.movedService.truncate(0)
	b.movedService.addStreams(&b.blockContent, b.serviceStream)
	b.truncate(b.serviceStream)
	err := b.flush()
	b.addStreams(&b.movedService, 0)
	return err
}
