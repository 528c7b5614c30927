package block

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"unsafe"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// Index is the label index of a section. It is immutable.
type Index struct {
	blocks       []Info
	boundaryKeys frame.Strings
	names        frame.Strings
	// Name i has the terms from termOffsets[i] to termOffsets[i+1], sorted by value. The term with the empty value
	// lists the blocks in which every stream has the name.
	termOffsets []uint32
	values      frame.Strings
	// Term i has the postings from postingOffsets[i] to postingOffsets[i+1].
	postingOffsets []uint32
	postings       []byte
}

// GetIndexExtent returns the location of the label index of section in its object.
func GetIndexExtent(section model.Section) Extent {
	return Extent{section.Offset + section.Length - section.IndexLength, section.IndexLength}
}

// ReadIndex reads the label index of section with one call of read, and parses it.
func ReadIndex(section model.Section, read ReadFunc) (*Index, error) {
	data, err := readIndexBytes(section, read)
	if err != nil {
		return nil, err
	}
	return ParseIndex(section, data)
}

// ReadBlockList is ReadIndex followed by GetBlocks, but does not decompress the label values, which may be large.
func ReadBlockList(section model.Section, read ReadFunc) ([]Info, error) {
	data, err := readIndexBytes(section, read)
	if err != nil {
		return nil, err
	}
	x, decoder := new(Index), new(frame.Decoder)
	decoder.Begin(data)
	x.readBlocks(decoder, section)
	if err := decoder.Err(); err != nil {
		return nil, newIndexError(section, err)
	}
	return x.blocks, nil
}

func newIndexError(section model.Section, cause error) error {
	return fmt.Errorf("label index of the section at offset %d: %w", section.Offset, cause)
}

func readIndexBytes(section model.Section, read ReadFunc) ([]byte, error) {
	if section.IndexLength < 0 || section.IndexLength > section.Length {
		return nil, fmt.Errorf("%w: section of %d bytes has an index of %d bytes", ErrCorrupt, section.Length, section.IndexLength)
	}
	data := make([]byte, section.IndexLength)
	return data, read(GetIndexExtent(section).Offset, data)
}

// ParseIndex parses data, which is the label index of section. The result does not alias data.
func ParseIndex(section model.Section, data []byte) (*Index, error) {
	s := newScanner(ScanOptions{})
	defer s.release()
	x, decoder := new(Index), &s.decoder.Decoder
	decoder.Begin(data)
	x.readBlocks(decoder, section)
	x.readTerms(decoder)
	if err := decoder.End(); err != nil {
		return nil, newIndexError(section, err)
	}
	return x, nil
}

func (x *Index) readBlocks(decoder *frame.Decoder, section model.Section) {
	dataBytes := section.Length - section.IndexLength
	codec := Codec(decoder.ReadCount(math.MaxUint8))
	count := decoder.ReadCount(int(dataBytes / (2 * frame.MinBytes)))
	decoder.ReadStrings(&x.boundaryKeys, 2*count)
	var columns [blockColumnCount][]int64
	for i := range columns {
		columns[i] = decoder.ReadColumn(nil, count)
	}
	if decoder.Err() != nil {
		return
	}
	x.blocks = make([]Info, count)
	var bodyBytes, headBytes, entryCount int64
	for i := range x.blocks {
		minTimestamp := columns[columnMinTimestamp][i]
		info := Info{
			FirstKey: x.boundaryKeys.Get(2 * i), LastKey: x.boundaryKeys.Get(2*i + 1),
			TimeRange:  model.TimeRange{Min: minTimestamp, Max: minTimestamp + columns[columnTimeSpan][i]},
			EntryCount: columns[columnEntryCount][i], RawBytes: columns[columnRawBytes][i], Codec: codec,
			Head: Extent{section.Offset + headBytes, columns[columnHeadLength][i]},
			Body: Extent{section.Offset + bodyBytes, columns[columnBodyLength][i]},
		}
		if min(info.Head.Length, info.Body.Length) < frame.MinBytes || max(info.Head.Length, info.Body.Length) > dataBytes {
			decoder.Failf("block %d has a head of %d bytes and a body of %d bytes", i, info.Head.Length, info.Body.Length)
		}
		x.blocks[i] = info
		bodyBytes, headBytes, entryCount = bodyBytes+info.Body.Length, headBytes+info.Head.Length, entryCount+info.EntryCount
	}
	if bodyBytes+headBytes != dataBytes || entryCount != section.EntryCount {
		decoder.Failf("blocks have %d bytes and %d entries, but the section has %d bytes and %d entries",
			bodyBytes+headBytes, entryCount, dataBytes, section.EntryCount)
	}
	for i := range x.blocks {
		x.blocks[i].Head.Offset += bodyBytes
	}
}

func (x *Index) readTerms(decoder *frame.Decoder) {
	// Each name has a term and each term has a posting, so the size of the postings bounds both counts.
	x.postings = decoder.ReadBytes(nil)
	nameCount := decoder.ReadCount(len(x.postings))
	decoder.ReadStrings(&x.names, nameCount)
	x.termOffsets = decoder.ReadOffsets(nil, nameCount, len(x.postings))
	termCount := int(x.termOffsets[nameCount])
	decoder.ReadStrings(&x.values, termCount)
	x.postingOffsets = decoder.ReadOffsets(nil, termCount, len(x.postings))
	for term := 0; term < termCount && decoder.Err() == nil; term++ {
		for block := range x.getPostings(term) {
			if block >= len(x.blocks) {
				decoder.Failf("term %d has an invalid posting", term)
			}
		}
	}
}

// getPostings yields the blocks of a term in order. For an invalid posting it yields len(x.blocks) and stops.
func (x *Index) getPostings(term int) iter.Seq[int] {
	return func(yield func(int) bool) {
		next := 0
		for data := x.postings[x.postingOffsets[term]:x.postingOffsets[term+1]]; len(data) > 0; next++ {
			gap, size := binary.Uvarint(data)
			if size <= 0 || gap >= uint64(len(x.blocks)-next) {
				yield(len(x.blocks))
				return
			}
			next, data = next+int(gap), data[size:]
			if !yield(next) {
				return
			}
		}
	}
}

// GetBlocks returns all blocks in order. The caller must not modify them.
func (x *Index) GetBlocks() []Info { return x.blocks }

// GetMemoryBytes returns the approximate size of x in memory.
func (x *Index) GetMemoryBytes() int {
	const offsetBytes = 4
	offsetCount := x.boundaryKeys.Len() + 2*x.names.Len() + 2*x.values.Len()
	return int(unsafe.Sizeof(*x)) + len(x.blocks)*int(unsafe.Sizeof(Info{})) + offsetBytes*offsetCount +
		x.boundaryKeys.Size() + x.names.Size() + x.values.Size() + len(x.postings)
}

// The columns that describe the blocks of a section.
const (
	columnMinTimestamp = iota
	columnTimeSpan
	columnEntryCount
	columnRawBytes
	columnHeadLength
	columnBodyLength
	blockColumnCount
)
