package block

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// WriterOptions configures an ObjectWriter. The zero value is valid.
type WriterOptions struct {
	Codec Codec
	// BlockBytes is the uncompressed size at which a block ends. The default is DefaultBlockBytes.
	BlockBytes int
	// MinCopyBytes, if positive, makes WriteFrom copy each block that has at least this many raw bytes, was written
	// with Codec and overlaps no other source, instead of recompressing it. Half of BlockBytes is a good value.
	MinCopyBytes int64
	// IsInterleaved stores the frames of each block together, so that a key range is one read, but heads cannot be read
	// without the bodies between them.
	IsInterleaved bool
}

// SectionInfo describes a section that was written.
type SectionInfo struct {
	Section model.Section
	// FirstKey and LastKey are the smallest and the largest stream key.
	FirstKey, LastKey model.StreamKey
}

// ObjectWriter builds one object in memory. For each tenant in order, call WriteRun or WriteFrom and then EndSection;
// finally call Finish. After an error, every method returns that error.
type ObjectWriter struct {
	options WriterOptions
	// object holds the complete sections and the bodies of the current one, and heads holds the heads of that.
	object, heads []byte
	sections      []model.Section
	section       model.Section
	builder       *builder
	index         *indexBuilder
	err           error
}

var errFinished = errors.New("object writer is finished")

// NewObjectWriter returns a writer that builds an object in the memory of buffer, which may be nil.
func NewObjectWriter(buffer []byte, options WriterOptions) *ObjectWriter {
	options.BlockBytes = cmp.Or(options.BlockBytes, DefaultBlockBytes)
	w := &ObjectWriter{options: options, object: buffer[:0], builder: newBuilder(options.Codec, options.BlockBytes)}
	w.index = indexBuilders.Get().(*indexBuilder)
	if options.BlockBytes < 0 || options.BlockBytes > MaxBlockBytes || options.Codec >= codecCount {
		w.err = fmt.Errorf("invalid codec %d, or block size %d not in 1..%d", options.Codec, options.BlockBytes, MaxBlockBytes)
	}
	w.startSection()
	return w
}

func (w *ObjectWriter) startSection() {
	w.section = model.Section{Offset: int64(len(w.object)), TimeRange: model.EmptyTimeRange}
	w.heads, w.builder.lastKey = w.heads[:0], w.builder.lastKey[:0]
	w.index.reset()
}

// Size returns the bytes written so far, without the incomplete block and the index of the current section.
func (w *ObjectWriter) Size() int64 { return int64(len(w.object) + len(w.heads)) }

// WriteRun adds run to the current section. Its entries must follow, and not repeat, those already written.
func (w *ObjectWriter) WriteRun(run model.Run) error {
	if w.err == nil {
		w.err = w.builder.addRun(run, w.flushBlock)
	}
	return w.err
}

// WriteFrom adds the remaining runs of it to the current section. If targetBytes is positive, it stops early: at the
// first stream boundary after Size reaches targetBytes, or inside a stream that adds half as much again. It then
// returns true, and the rest of it, which may turn out to be empty, can go to another writer.
func (w *ObjectWriter) WriteFrom(it *Iterator, targetBytes int64) (hasMore bool, err error) {
	limitBytes := int64(math.MaxInt64)
	for w.err == nil {
		if c := it.advance(&w.options); c != nil {
			if it.err = w.copyBlock(it.scanner, c); it.err == nil {
				it.err = it.skipBlock(c)
			}
		} else if len(it.run.Entries) > 0 {
			w.err = w.builder.addRun(it.run, w.flushBlock)
		}
		w.err = cmp.Or(w.err, it.err)
		if isExhausted := len(it.active)+len(it.waiting) == 0; isExhausted || w.err != nil {
			break
		}
		if size := w.Size(); targetBytes > 0 && size >= targetBytes {
			// Size grows by whole blocks, so the limit is relative to the size that passed the target.
			limitBytes = min(limitBytes, size+targetBytes/2)
			if isAtStreamBoundary := len(it.active) == 0; isAtStreamBoundary || size >= limitBytes {
				return true, nil
			}
		}
	}
	return false, w.err
}

func (w *ObjectWriter) flushBlock() {
	if w.builder.isEmpty() {
		return
	}
	info, headStart, bodyStart := w.builder.getInfo(), len(w.heads), len(w.object)
	w.heads, w.object = w.builder.appendHead(w.heads), w.builder.appendBody(w.object)
	info.Head.Length, info.Body.Length = int64(len(w.heads)-headStart), int64(len(w.object)-bodyStart)
	w.addBlock(info, &w.builder.keys)
	w.builder.startNextBlock()
}

// copyBlock appends the unopened block of c.
func (w *ObjectWriter) copyBlock(s *Scanner, c *cursor) error {
	w.flushBlock()
	info, b := c.source.getInfo(c.index), s.newRows(c.source, c.index)
	defer b.release()
	err := w.copyFrames(b)
	if err == nil && bytes.Compare(info.FirstKey, w.builder.lastKey) < 0 {
		err = fmt.Errorf("stream key %q precedes the previous key %q", info.FirstKey, w.builder.lastKey)
	}
	if err != nil {
		return fmt.Errorf("copy of %s: %w", c.source.describeBlock(c.index), err)
	}
	w.addBlock(*info, &s.decoder.keys)
	w.builder.lastKey, w.builder.lastTimestamp = append(w.builder.lastKey[:0], info.LastKey...), info.TimeRange.Min
	s.stats.BlocksCopied++
	s.stats.LinesProcessed += info.EntryCount
	s.stats.BytesProcessed += info.RawBytes
	return nil
}

// copyFrames appends the head and the body of b. It verifies both checksums, but decompresses only b.keys.
func (w *ObjectWriter) copyFrames(b *Rows) error {
	if err := b.decodeKeys(); err != nil {
		return err
	}
	if _, err := b.readFrame(frameLines); err != nil {
		return err
	}
	w.heads = append(w.heads, b.source.getFrame(b.Block, frameHead)...)
	w.object = append(w.object, b.source.getFrame(b.Block, frameLines)...)
	return nil
}

func (w *ObjectWriter) addBlock(info Info, keys *frame.Strings) {
	w.index.addBlock(info, keys)
	w.section.TimeRange = w.section.TimeRange.Union(info.TimeRange)
	w.section.EntryCount += info.EntryCount
	w.section.RawBytes += info.RawBytes
}

// EndSection completes the current section as that of tenant, which must follow the previous tenant. A section
// without entries is omitted from the object, and its SectionInfo is the zero value.
func (w *ObjectWriter) EndSection(tenant string) (SectionInfo, error) {
	if count := len(w.sections); w.err == nil && count > 0 && tenant <= w.sections[count-1].Tenant {
		w.err = fmt.Errorf("section of tenant %q does not follow that of tenant %q", tenant, w.sections[count-1].Tenant)
	}
	if w.err != nil {
		return SectionInfo{}, w.err
	}
	w.flushBlock()
	if w.section.EntryCount == 0 {
		return SectionInfo{}, nil
	}
	w.object = append(w.object, w.heads...)
	indexOffset := len(w.object)
	if w.object, w.err = w.index.appendIndex(w.object, &w.builder.encoder, w.options.Codec); w.err != nil {
		return SectionInfo{}, w.err
	}
	w.section.Tenant = tenant
	w.section.Length, w.section.IndexLength = int64(len(w.object))-w.section.Offset, int64(len(w.object)-indexOffset)
	w.sections = append(w.sections, w.section)
	info := SectionInfo{w.section, bytes.Clone(w.index.boundaryKeys.Get(0)), bytes.Clone(w.builder.lastKey)}
	w.startSection()
	return info, nil
}

// Finish appends the footer, and returns the object and its sections.
func (w *ObjectWriter) Finish() ([]byte, []model.Section, error) {
	if w.err == nil && (!w.builder.isEmpty() || w.section.EntryCount > 0) {
		w.err = errors.New("the last section has entries, but EndSection was not called")
	}
	if w.err != nil {
		return nil, nil, w.err
	}
	object, sections := appendFooter(w.object, &w.builder.encoder, w.sections), w.sections
	w.builder.release()
	w.index.release()
	*w = ObjectWriter{err: errFinished}
	return object, sections, nil
}
