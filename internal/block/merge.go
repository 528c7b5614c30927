package block

import (
	"bytes"
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
	"ringlog/internal/prefetch"
)

// targetRunEntries is the length at which a run ends, so that its entries stay in the CPU cache.
const targetRunEntries = 1024

// minWideMergeSources is the number of sources from which many are at the same key, and their blocks exceed the CPU cache.
const minWideMergeSources = 32

// MinMergeSources is the number of sources that a merge takes whatever their size, so that merging always progresses.
const MinMergeSources = 2

// Iterator yields the merged entries of its sources as runs, in the order of key and model.CompareEntries. A stream
// may span several consecutive runs.
type Iterator struct {
	scanner *Scanner
	cursors []cursor
	// active holds the cursors at the stream of run, by timestamp. waiting holds those at later streams, by key.
	active, waiting cursorHeap
	// waitingByHash holds the last cursor that entered waiting for each hash of a key. Only a wide merge has it.
	waitingByHash []*cursor
	isStarted     bool
	run           model.Run
	// consumed holds blocks that no cursor is in, but to which run may still refer.
	consumed     []*Rows
	ties         []tie
	tieTimestamp int64
	tieHistory   tieHistory
	tieHasher    model.IdentityHasher
	// keyBytes is the sum of cursor.keyBytes.
	keyBytes int64
	// stats is set by Close, which releases scanner.
	stats Stats
	err   error
}

// Merge returns an iterator over the entries of sources that options select. Of several entries with one identity
// it yields only the first by model.CompareEntries. The caller must call Close.
//
// A block of a section is read only when the merge reaches its first key and timestamp, and a body only when one of
// its entries is needed. Memory is one block for each source that overlaps the current position, plus the blocks
// of one batch of ties if several sources have the current timestamp of the current stream.
func Merge(sources []Source, options ScanOptions) *Iterator {
	it := &Iterator{scanner: NewScanner(options), cursors: make([]cursor, len(sources))}
	for i, source := range sources {
		it.cursors[i] = cursor{source: source, frames: options.getMergeFrames()}
	}
	return it
}

// Next advances to the next run, which is never empty. It returns false at the end or after an error.
func (it *Iterator) Next() bool {
	it.advance(nil)
	return len(it.run.Entries) > 0
}

// Run returns the current run. It is valid until the next call of Next or Close. The caller may modify the elements
// of Entries, but not the bytes to which they refer.
func (it *Iterator) Run() model.Run { return it.run }

// Err returns the error that ended the iteration, if any.
func (it *Iterator) Err() error { return it.err }

// GetKeyBytes returns the memory of the stream keys of the open blocks.
func (it *Iterator) GetKeyBytes() int64 { return it.keyBytes }

// GetBodyBytes returns the size of the decoded lines, metadata and columns of the open blocks. It must not be called after Close.
func (it *Iterator) GetBodyBytes() int64 { return it.scanner.bodyBytes }

// Stats returns the work done so far. It may be called after Close.
func (it *Iterator) Stats() Stats {
	if it.scanner != nil {
		return it.scanner.stats
	}
	return it.stats
}

// Close releases the iterator's buffers. It may be called more than once.
func (it *Iterator) Close() {
	if it.scanner == nil {
		return
	}
	for i := range it.cursors {
		if it.cursors[i].block != nil {
			it.cursors[i].block.release()
		}
		it.cursors[i].source.close()
	}
	it.releaseConsumed()
	stats := it.scanner.stats
	it.scanner.Close()
	*it = Iterator{isStarted: true, stats: stats, err: it.err}
}

func (it *Iterator) releaseConsumed() {
	for _, b := range it.consumed {
		b.release()
	}
	it.consumed = it.consumed[:0]
}

// advance builds the next run. If the next entries are a whole block that a writer with the given options, which
// may be nil, can copy, it leaves the run empty and returns that block's cursor, which the caller passes to skipBlock.
func (it *Iterator) advance(writer *WriterOptions) *cursor {
	it.releaseConsumed()
	it.run.Entries = it.run.Entries[:0]
	if !it.isStarted {
		it.isStarted, it.err = true, it.start()
	}
	for it.err == nil && len(it.run.Entries) < targetRunEntries && len(it.consumed) == 0 {
		if len(it.active) == 0 {
			if len(it.run.Entries) > 0 || len(it.waiting) == 0 {
				break
			}
			it.startStream()
		}
		switch top := it.active[0].cursor; {
		case top.block == nil && writer != nil && it.isCopyable(top, writer):
			if len(it.run.Entries) > 0 {
				return nil
			}
			return top
		case top.block == nil:
			it.err = it.openTop()
		case it.tieHistory.origins != nil, len(it.active) > 1 && it.active.getSecondRank() == top.timestamp:
			it.err = it.mergeTies(top.timestamp)
		default:
			it.err = it.emitRows(top)
		}
	}
	if it.err != nil {
		it.run.Entries = it.run.Entries[:0]
	}
	return nil
}

func (it *Iterator) start() (err error) {
	it.waiting = make(cursorHeap, 0, len(it.cursors))
	if len(it.cursors) >= minWideMergeSources {
		it.waitingByHash = make([]*cursor, 2<<bits.Len(uint(len(it.cursors))))
	}
	for i := range it.cursors {
		c := &it.cursors[i]
		if err = c.openSource(c.source); err != nil {
			return err
		}
		if err = it.seekBlock(c, false); err != nil {
			return err
		}
		if c.index < c.blockCount {
			it.addWaiting(c)
		}
	}
	return nil
}

// startStream moves the cursors with the smallest key from waiting to active.
func (it *Iterator) startStream() {
	it.run.Key = append(it.run.Key[:0], it.waiting[0].key...)
	for len(it.waiting) > 0 && bytes.Equal(it.waiting[0].key, it.run.Key) {
		for c := it.waiting.pop(); c != nil; c = c.nextWaiting {
			c.isWaiting = false
			if len(it.cursors) >= minWideMergeSources && c.block != nil {
				c.prefetchRow()
			}
			it.active.push(orderByTimestamp(c))
		}
	}
}

// addWaiting adds c to the heap, or else links it to a cursor in the heap that has the same key.
func (it *Iterator) addWaiting(c *cursor) {
	if len(it.waitingByHash) > 0 {
		slot := &it.waitingByHash[xxh3.Hash(c.key)&uint64(len(it.waitingByHash)-1)]
		if first := *slot; first != nil && first.isWaiting && bytes.Equal(first.key, c.key) {
			first.nextWaiting, c.nextWaiting = c, first.nextWaiting
			return
		}
		*slot = c
	}
	c.isWaiting, c.nextWaiting = true, nil
	it.waiting.push(orderByKey(c))
}

// seekBlock positions c at the start of its current block, or of the first later one that may have a selected row.
// It leaves a block unopened if the source knows its bounds, except for the current block if mustOpen is set.
func (it *Iterator) seekBlock(c *cursor, mustOpen bool) error {
	for ; ; c.index, mustOpen = c.index+1, false {
		if hasBlock, err := c.hasBlock(); !hasBlock {
			return err
		}
		if info := c.source.getInfo(c.index); info.FirstKey != nil && !mustOpen {
			c.key, c.timestamp = info.FirstKey, info.TimeRange.Min
			return nil
		}
		b, err := it.scanner.openBlock(c.source, c.index)
		if err != nil {
			return err
		}
		c.block, b.cursor = b, c
		if b.info.Codec == CodecShred && it.scanner.options.selectsAll(b.info) {
			// Some frames only serve searches, but a merge of whole blocks must find any damage.
			err = cmp.Or(b.fetchFrames(allFrames), verifyFrames(c.source, c.index))
		} else {
			err = it.scanner.filterRows(b)
		}
		if err != nil {
			return err
		}
		if c.startBlock() {
			// The margin is for what a block retains without its keys.
			if options := &it.scanner.options; options.HasOneKey && it.keyBytes+b.getKeyMemoryBytes() > options.MaxKeyBytes*7/8 {
				if err := c.releaseKeys(options.KeyRange.From); err != nil {
					return err
				}
			}
			return it.setKeyBytes(c, b.getKeyMemoryBytes())
		}
		c.block = nil
		b.release()
	}
}

// setKeyBytes records the memory of the keys of the block of c.
func (it *Iterator) setKeyBytes(c *cursor, size int64) error {
	it.keyBytes += size - c.keyBytes
	c.keyBytes = size
	if limit := it.scanner.options.MaxKeyBytes; limit > 0 && it.keyBytes > limit && len(it.cursors) > MinMergeSources {
		return fmt.Errorf("%w: the open blocks of %d sources have %d bytes of stream keys, and the limit is %d", ErrMemoryLimit, len(it.cursors), it.keyBytes, limit)
	}
	return nil
}

// requeueTop restores the heaps after the first active cursor has moved.
func (it *Iterator) requeueTop() error {
	c := it.active[0].cursor
	if c.index == c.blockCount {
		it.active.pop()
		return nil
	}
	switch order := bytes.Compare(c.key, it.run.Key); {
	case order == 0:
		it.active.replaceTop(orderByTimestamp(c))
	case order > 0:
		it.addWaiting(it.active.pop())
	default:
		return fmt.Errorf("%w: the keys of %s are out of order", ErrCorrupt, c.source.describeBlock(c.index))
	}
	return nil
}

func (it *Iterator) openTop() error {
	if err := it.seekBlock(it.active[0].cursor, true); err != nil {
		return err
	}
	return it.requeueTop()
}

// skipBlock moves the first active cursor to its next block.
func (it *Iterator) skipBlock(c *cursor) error {
	it.keyBytes -= c.keyBytes
	c.block, c.keyBytes = nil, 0
	c.index++
	if err := it.seekBlock(c, false); err != nil {
		return err
	}
	return it.requeueTop()
}

// skipRows moves the first active cursor to the given row of its span, or past the span if row is its end.
func (it *Iterator) skipRows(c *cursor, row uint32) error {
	if row < c.rows.To {
		c.rows.From, c.timestamp = row, c.block.Timestamps[row]
		it.active.replaceTop(orderByTimestamp(c))
		return nil
	}
	if c.startSpan() {
		return it.requeueTop()
	}
	it.consumed = append(it.consumed, c.block)
	return it.skipBlock(c)
}

// emitRows appends to the run the rows of the first active cursor that precede every other active cursor.
func (it *Iterator) emitRows(c *cursor) error {
	parts := it.scanner.options.getEntryParts()
	if err := c.block.Load(parts); err != nil {
		return err
	}
	from, to := c.rows.From, min(c.rows.To, c.rows.From+targetRunEntries)
	if len(it.active) > 1 {
		end, nextTimestamp := to, it.active.getSecondRank()
		to = from + 1
		for to < end && c.block.Timestamps[to] < nextTimestamp {
			to++
		}
	}
	entries := it.growRun(int(to - from))
	c.block.fillEntries(entries, from, parts)
	if len(it.cursors) >= minWideMergeSources {
		const prefetchedBytes = 512
		prefetch.LoadBytes(entries[0].Line[:min(len(entries[0].Line), prefetchedBytes)])
		prefetch.LoadBytes(entries[0].Metadata[:min(len(entries[0].Metadata), prefetchedBytes)])
	}
	return it.skipRows(c, to)
}

// growRun extends the run by count entries with unspecified content, and returns them.
func (it *Iterator) growRun(count int) []model.Entry {
	length := len(it.run.Entries)
	it.run.Entries = slices.Grow(it.run.Entries, count)[:length+count]
	return it.run.Entries[length:]
}

// isCopyable reports whether the unopened block of the first active cursor suits the writer, is selected entirely,
// and precedes every remaining entry of the other sources.
func (it *Iterator) isCopyable(c *cursor, writer *WriterOptions) bool {
	info := c.source.getInfo(c.index)
	if writer.MinCopyBytes <= 0 || info.RawBytes < writer.MinCopyBytes || info.Codec != writer.Codec ||
		info.isVersion1() || !it.scanner.options.selectsAll(info) {
		return false
	}
	if bytes.Equal(info.FirstKey, info.LastKey) {
		return len(it.active) == 1 || info.TimeRange.Max < it.active.getSecondRank()
	}
	return len(it.active) == 1 && (len(it.waiting) == 0 || bytes.Compare(info.LastKey, it.waiting[0].key) < 0)
}
