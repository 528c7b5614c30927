package block

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
)

// SectionInfo describes a section that was written.
type SectionInfo struct {
	Section model.Section
	// FirstKey and LastKey are the smallest and the largest stream key.
	FirstKey, LastKey model.StreamKey
	// SearchPrefix is empty without WriterOptions.HasSearchPrefix.
	SearchPrefix SearchPrefix
}

// ObjectWriter builds one object in memory. For each tenant in order, call WriteRun or WriteFrom and then EndSection;
// finally call Finish. After an error, every method returns that error.
type ObjectWriter struct {
	// Checkpoints, if not nil, lets other work run within the encoding of a large block. Its error ends the writing.
	Checkpoints *checkpoint.Counter

	options WriterOptions
	groups  [frameKindCount]int64
	// object holds the complete sections, and the frames of group 0 of the current one. Its other frames are in
	// pendingFrames, by block and kind, and have pendingBytes in total.
	object        []byte
	pendingFrames [][frameKindCount][]byte
	pendingBytes  int64
	// sketches has an element for each block of the current section. It is nil for one that was copied or is not shredded.
	sketches []*shred.Sketch
	sections []model.Section
	section  model.Section
	builder  *builder
	index    *indexBuilder
	err      error
}

var errFinished = errors.New("object writer is finished")

// NewObjectWriter returns a writer that builds an object in the memory of buffer, which may be nil.
func NewObjectWriter(buffer []byte, options WriterOptions) *ObjectWriter {
	options.BlockBytes = cmp.Or(options.BlockBytes, DefaultBlockBytes)
	options.IndexBytes = cmp.Or(options.IndexBytes, DefaultIndexBytes)
	w := &ObjectWriter{options: options, groups: options.getFrameGroups(), object: buffer[:0]}
	w.builder = newBuilder(options, w.writeBlock)
	w.index = indexBuilders.Get().(*indexBuilder)
	if options.BlockBytes < 0 || options.BlockBytes > MaxBlockBytes || options.Codec >= codecCount || options.Codec == codecSplit {
		w.err = fmt.Errorf("invalid codec %d, or block size %d not in 1..%d", options.Codec, options.BlockBytes, MaxBlockBytes)
	}
	w.startSection()
	return w
}

func (w *ObjectWriter) startSection() {
	w.section = model.Section{Offset: int64(len(w.object)), TimeRange: model.EmptyTimeRange}
	clear(w.pendingFrames)
	w.pendingFrames = w.pendingFrames[:0]
	w.pendingBytes, w.sketches = 0, nil
	w.builder.startSection()
	w.index.reset(2 * w.options.IndexBytes)
}

// Size returns the bytes written so far, without the incomplete block and the index of the current section.
func (w *ObjectWriter) Size() int64 { return int64(len(w.object)) + w.pendingBytes }

// IsIndexFull reports whether the index of the current section has reached WriterOptions.IndexBytes. Size says nothing about
// that, because labels may compress without limit. A caller that can start another section should do so.
func (w *ObjectWriter) IsIndexFull() bool { return w.index.getMemoryBytes() >= w.options.IndexBytes }

// GetMemoryBytes returns the memory of the object, the incomplete block and the index of the current section.
func (w *ObjectWriter) GetMemoryBytes() int64 {
	const rowBytes = 56
	return w.Size() + int64(w.builder.getSize()+rowBytes*len(w.builder.timestamps)) + w.index.getMemoryBytes()
}

// GetLabelBytes returns the memory that the index of the current section and the keys of the incomplete block need until
// they are encoded.
func (w *ObjectWriter) GetLabelBytes() int64 {
	if w.err != nil {
		return 0
	}
	// A key is in the builder, the key table, the encoder and its output, and again in the verification of the block.
	const keyCopyCount = 8
	return w.index.getMemoryBytes() + keyCopyCount*int64(w.builder.keys.Size())
}

// WriteRun adds run to the current section. Its entries must follow, and not repeat, those already written.
func (w *ObjectWriter) WriteRun(run model.Run) error {
	if w.err == nil {
		w.err = w.builder.addRun(run)
	}
	return w.err
}

// WriteFrom adds the remaining runs of it to the current section. If targetBytes is positive, it stops early: at the
// first stream boundary after Size reaches targetBytes, or inside a stream that adds half as much again, or when
// IsIndexFull holds. It then returns true, and the rest of it, which may turn out to be empty, can go to another writer.
func (w *ObjectWriter) WriteFrom(it *Iterator, targetBytes int64) (hasMore bool, err error) {
	limitBytes := int64(math.MaxInt64)
	for w.err == nil {
		if c := it.advance(&w.options); c != nil {
			if it.err = w.copyBlock(it.scanner, c); it.err == nil {
				it.err = it.skipBlock(c)
			}
		} else if len(it.run.Entries) > 0 {
			w.err = w.builder.addRun(it.run)
		}
		w.err = cmp.Or(w.err, it.err)
		if isExhausted := len(it.active)+len(it.waiting) == 0; isExhausted || w.err != nil {
			break
		}
		if targetBytes > 0 && w.IsIndexFull() {
			return true, nil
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

func (w *ObjectWriter) writeBlock(content *blockContent) (err error) {
	encoder := blockEncoders.Get().(*blockEncoder)
	defer encoder.release()
	var sketch *shred.Sketch
	if w.options.Codec != CodecShred {
		encoder.encodePlain(content, w.options.Codec.getFrameCodec())
	} else if sketch, err = encoder.encodeFinal(content, &w.options, w.Checkpoints); err != nil {
		return err
	}
	w.addBlock(content.getInfo(), &encoder.keys, sketch)
	for kind := range frameKindCount {
		w.addFrame(kind, encoder.getFrame(kind), 0)
	}
	return nil
}

// copyBlock appends the unopened block of c. It verifies all checksums, but decodes only the keys.
func (w *ObjectWriter) copyBlock(s *Scanner, c *cursor) error {
	if err := w.builder.flush(); err != nil {
		return err
	}
	block := s.newRows(c.source, c.index)
	defer block.release()
	info := block.info
	if bytes.Compare(info.FirstKey, w.builder.lastKey) < 0 {
		return block.explainError(fmt.Errorf("stream key %q precedes the previous key %q", info.FirstKey, w.builder.lastKey))
	}
	if err := block.fetchFrames(allFrames); err != nil {
		return block.explainError(err)
	}
	if err := cmp.Or(verifyFrames(c.source, c.index), block.explainError(block.decodeKeys())); err != nil {
		return err
	}
	w.addBlock(*info, &block.keys, nil)
	for kind := range frameKindCount {
		_, seed := info.getFrameFormat(kind)
		w.addFrame(kind, c.source.getFrame(c.index, kind), seed)
	}
	w.builder.lastKey = append(w.builder.lastKey[:0], info.LastKey...)
	w.builder.lastTimestamp = info.TimeRange.Min
	s.stats.BlocksCopied++
	s.stats.LinesProcessed += info.EntryCount
	s.stats.BytesProcessed += info.RawBytes
	return nil
}

// addBlock starts a block, for which addFrame must then be called with each kind.
func (w *ObjectWriter) addBlock(info Info, keys *keyTable, sketch *shred.Sketch) {
	w.sketches = append(w.sketches, sketch)
	w.index.addBlock(info, keys)
	w.pendingFrames = append(w.pendingFrames, [frameKindCount][]byte{})
	w.section.TimeRange = w.section.TimeRange.Union(info.TimeRange)
	w.section.EntryCount += info.EntryCount
	w.section.RawBytes += info.RawBytes
}

// addFrame copies data, which may be empty, and removes seed from its checksum.
func (w *ObjectWriter) addFrame(kind frameKind, data []byte, seed uint32) {
	w.index.frameLengths[kind] = append(w.index.frameLengths[kind], int64(len(data)))
	switch {
	case len(data) == 0:
	case w.groups[kind] == 0:
		w.object = append(w.object, data...)
		frame.ApplySeed(w.object, seed)
	default:
		data = bytes.Clone(data)
		frame.ApplySeed(data, seed)
		w.pendingFrames[len(w.pendingFrames)-1][kind] = data
		w.pendingBytes += int64(len(data))
	}
}

// appendPendingFrames appends the pending frames to the object, and binds the checksums of the section's frames to indexSeed.
func (w *ObjectWriter) appendPendingFrames(groups []int64, indexSeed uint32) {
	w.object = slices.Grow(w.object, int(w.pendingBytes))
	end := w.section.Offset
	for block, kind := range listFramesInOrder(groups, len(w.pendingFrames)) {
		if length := w.index.frameLengths[kind][block]; length > 0 {
			w.object = append(w.object, w.pendingFrames[block][kind]...)
			end += length
			frame.ApplySeed(w.object[:end], getFrameSeed(getBlockSeed(indexSeed, block, &w.index.blockColumns), kind))
		}
	}
}

// EndSection completes the current section as that of tenant, which must follow the previous tenant. A section
// without entries is omitted from the object, and its SectionInfo is the zero value.
func (w *ObjectWriter) EndSection(tenant string) (SectionInfo, error) {
	if count := len(w.sections); w.err == nil && count > 0 && tenant <= w.sections[count-1].Tenant {
		w.err = fmt.Errorf("section of tenant %q does not follow that of tenant %q", tenant, w.sections[count-1].Tenant)
	}
	if w.err == nil {
		w.err = w.builder.flush()
	}
	if w.err != nil || w.section.EntryCount == 0 {
		return SectionInfo{}, w.err
	}
	groups, seed := w.groups[:w.index.countFrameKinds()], getIndexSeed(tenant)
	w.appendPendingFrames(groups, seed)
	var indexOffset int
	if w.object, indexOffset, w.err = w.index.appendIndex(w.object, w.options.Codec, groups, seed); w.err != nil {
		return SectionInfo{}, w.err
	}
	w.section.Tenant = tenant
	w.section.Length, w.section.IndexLength = int64(len(w.object))-w.section.Offset, int64(len(w.object)-indexOffset)
	w.sections = append(w.sections, w.section)
	info := SectionInfo{Section: w.section, FirstKey: bytes.Clone(w.index.boundaryKeys.Get(0)), LastKey: bytes.Clone(w.builder.lastKey)}
	if w.options.HasSearchPrefix {
		info.SearchPrefix, w.err = newSearchPrefix(w.object, w.section, w.sketches)
	}
	w.startSection()
	return info, w.err
}

// Finish appends the footer, and returns the object and its sections.
func (w *ObjectWriter) Finish() ([]byte, []model.Section, error) {
	if w.err == nil && (!w.builder.isEmpty() || w.section.EntryCount > 0) {
		w.err = errors.New("the last section has entries, but EndSection was not called")
	}
	if w.err != nil {
		return nil, nil, w.err
	}
	object, sections := w.object, w.sections
	if w.options.HasFooterCopy {
		object = insertFooterCopy(appendFooter(object, &w.index.encoder, sections, copiedFooterVersion), sections)
	} else {
		object = appendFooter(object, &w.index.encoder, sections, footerVersion)
	}
	w.builder.release()
	w.index.release()
	*w = ObjectWriter{err: errFinished}
	return object, sections, nil
}
