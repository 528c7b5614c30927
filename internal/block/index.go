package block

import (
	"fmt"
	"math"
	"slices"
	"unsafe"

	"ringlog/internal/block/frame"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
)

// The columns that describe the blocks of a section.
const (
	columnMinTimestamp = iota
	columnTimeSpan
	columnEntryCount
	columnRawBytes
	blockColumnCount
)

// Index lists the blocks of a section and their labels. It is immutable.
//
// Labels such as pod have about as many values as the section has streams, and few queries select by them. Their terms
// are stored apart, in the postings frame, so that opening a section reads and decodes little.
//
// Terms only save reads of heads, and their size has no bound. A writer and a reader therefore each omit those that exceed
// their memory limit. HasLabelNames and HasLabelValues say what an index knows.
type Index struct {
	blocks       []Info
	boundaryKeys frame.Strings
	// terms has every label name, unless omitsTerms is set. largeTerms is the content of the postings frame, or nil until WithPostings.
	terms          termTable
	omitsTerms     bool
	largeTerms     *termTable
	postingsExtent Extent
	postingsSeed   uint32
}

// GetIndexExtent returns the location of the index of section in its object.
func GetIndexExtent(section model.Section) Extent {
	return Extent{section.Offset + section.Length - section.IndexLength, section.IndexLength}
}

// ReadIndex reads and parses the index of section with its postings frame.
func ReadIndex(section model.Section, read ReadFunc) (*Index, error) {
	x, err := ReadIndexWithoutPostings(section, read, DefaultIndexBytes)
	if err != nil || x.postingsExtent.Length == 0 {
		return x, err
	}
	data := make([]byte, x.postingsExtent.Length)
	if err := read(x.postingsExtent.Offset, data); err != nil {
		return nil, err
	}
	return x.WithPostings(data, DefaultIndexBytes)
}

// ReadIndexWithoutPostings reads the index of section for ParseIndex.
func ReadIndexWithoutPostings(section model.Section, read ReadFunc, maxTermBytes int64) (*Index, error) {
	data, err := readIndexBytes(section, read)
	if err != nil {
		return nil, err
	}
	return ParseIndex(section, data, maxTermBytes)
}

// ReadBlockList is ReadIndex followed by GetBlocks, but calls read once and does not decode the labels.
func ReadBlockList(section model.Section, read ReadFunc) ([]Info, error) {
	data, err := readIndexBytes(section, read)
	if err != nil {
		return nil, err
	}
	x, decoder := new(Index), new(frame.Decoder)
	x.readBlocks(decoder, section, data)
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
		return nil, newCorruptionError("section of %d bytes has an index of %d bytes", section.Length, section.IndexLength)
	}
	data := make([]byte, section.IndexLength)
	return data, read(GetIndexExtent(section).Offset, data)
}

// ParseIndex parses data, which is the index of section. Its checksum is valid only for section.Tenant. The result
// does not alias data, and omits terms that need more than maxTermBytes of memory.
func ParseIndex(section model.Section, data []byte, maxTermBytes int64) (*Index, error) {
	s := NewScanner(ScanOptions{})
	defer s.Close()
	x, decoder := new(Index), &s.decoder.Decoder
	x.readBlocks(decoder, section, data)
	x.omitsTerms = isTermless(data) || !x.terms.read(decoder, len(x.blocks), maxTermBytes)
	if err := decoder.End(); err != nil {
		return nil, newIndexError(section, err)
	}
	return x, nil
}

// GetPostingsExtent returns the location of the postings frame in the object. Its length is 0 if there is none.
func (x *Index) GetPostingsExtent() Extent { return x.postingsExtent }

// WithPostings returns an index that also has the labels of the postings frame data, which it does not alias. If they
// need more than maxTermBytes of memory, the result has neither them nor a postings frame.
func (x *Index) WithPostings(data []byte, maxTermBytes int64) (*Index, error) {
	if x.postingsExtent.Length == 0 {
		return x, nil
	}
	s := NewScanner(ScanOptions{})
	defer s.Close()
	complete := *x
	complete.largeTerms = new(termTable)
	s.decoder.BeginVersion(data, indexVersion, x.postingsSeed)
	if !complete.largeTerms.read(&s.decoder.Decoder, len(x.blocks), maxTermBytes) {
		complete.largeTerms, complete.postingsExtent = nil, Extent{}
	}
	if err := s.decoder.End(); err != nil {
		return nil, fmt.Errorf("postings at offset %d: %w", x.postingsExtent.Offset, err)
	}
	return &complete, nil
}

// getIndexSeed returns the checksum seed of the indexes of tenant.
func getIndexSeed(tenant string) uint32 { return envelope.Checksum([]byte(tenant)) }

// getBlockSeed returns the ChecksumSeed of the block with the given index in its section. It does not depend on the
// section's offset, so a whole section can be copied to another object.
func getBlockSeed(indexSeed uint32, index int, columns *[blockColumnCount][]int64) uint32 {
	seed := uint64(indexSeed)<<32 | uint64(index)
	for _, column := range columns {
		seed *= mixMultiplier
		seed ^= seed>>32 ^ uint64(column[index])
	}
	return uint32(seed * mixMultiplier >> 32)
}

// getPostingsSeed returns the checksum seed of the postings frame of a section whose first block has firstBlockSeed.
func getPostingsSeed(firstBlockSeed uint32) uint32 { return getFrameSeed(firstBlockSeed, 31) }

func isTermless(data []byte) bool { return len(data) > 0 && data[0] == termlessIndexVersion }

// readBlocks starts to decode the index data, and stops before its terms.
func (x *Index) readBlocks(decoder *frame.Decoder, section model.Section, data []byte) {
	isVersion1 := len(data) > 0 && data[0] == version1
	seed := getIndexSeed(section.Tenant)
	switch {
	case isVersion1:
		decoder.Begin(data)
	case isTermless(data):
		decoder.BeginVersion(data, termlessIndexVersion, seed)
	default:
		decoder.BeginVersion(data, indexVersion, seed)
	}
	dataBytes := section.Length - section.IndexLength
	codec := Codec(decoder.ReadCount(math.MaxUint8))
	count := decoder.ReadCount(int(dataBytes / (2 * frame.MinBytes)))
	decoder.ReadStrings(&x.boundaryKeys, 2*count)
	var columns [blockColumnCount][]int64
	for i := range columns {
		columns[i] = decoder.ReadColumn(nil, count)
	}
	if count == 0 {
		decoder.Failf("section has no block")
	}
	if decoder.Err() != nil {
		return
	}
	x.blocks = make([]Info, count)
	var entryCount int64
	for i := range x.blocks {
		minTimestamp := columns[columnMinTimestamp][i]
		x.blocks[i] = Info{
			FirstKey: x.boundaryKeys.Get(2 * i), LastKey: x.boundaryKeys.Get(2*i + 1),
			TimeRange:  model.TimeRange{Min: minTimestamp, Max: minTimestamp + columns[columnTimeSpan][i]},
			EntryCount: columns[columnEntryCount][i], RawBytes: columns[columnRawBytes][i], Codec: codec,
			ChecksumSeed: getBlockSeed(seed, i, &columns),
		}
		if count := x.blocks[i].EntryCount; count < 1 || count > maxBlockEntries {
			decoder.Failf("block %d has %d entries", i, count)
		}
		entryCount += x.blocks[i].EntryCount
	}
	layout := sectionLayout{decoder: decoder, offset: section.Offset, end: section.Offset + dataBytes}
	if isVersion1 {
		layout.readVersion1Extents(x.blocks)
	} else {
		x.readExtents(&layout)
	}
	if layout.offset != layout.end || entryCount != section.EntryCount {
		decoder.Failf("blocks have %d bytes and %d entries, but the section has %d bytes and %d entries",
			layout.offset-section.Offset, entryCount, dataBytes, section.EntryCount)
	}
}

// sectionLayout assigns consecutive extents to the frames of a section.
type sectionLayout struct {
	decoder     *frame.Decoder
	offset, end int64
}

func (l *sectionLayout) allocateExtent(length int64) Extent {
	if length < 0 || length > l.end-l.offset {
		l.decoder.Failf("frame of %d bytes at offset %d exceeds the section", length, l.offset)
		return Extent{}
	}
	l.offset += length
	return Extent{l.offset - length, length}
}

// readExtents reads the frame directory: the group and the lengths of each kind of frame.
func (x *Index) readExtents(layout *sectionLayout) {
	decoder := layout.decoder
	groups := decoder.ReadColumn(nil, decoder.ReadCount(int(frameKindCount)))
	if len(groups) < int(plainFrameCount) {
		decoder.Failf("frame directory has %d kinds, expected at least %d", len(groups), plainFrameCount)
		return
	}
	extents := make([]Extent, len(x.blocks)*len(groups))
	for i := range x.blocks {
		x.blocks[i].Frames = slices.Clip(extents[i*len(groups):][:len(groups)])
	}
	var lengths []int64
	for kind := range groups {
		lengths = decoder.ReadColumn(lengths, len(x.blocks))
		for i, length := range lengths {
			x.blocks[i].Frames[kind].Length = length
		}
	}
	for block, kind := range listFramesInOrder(groups, len(x.blocks)) {
		if extent := &x.blocks[block].Frames[kind]; extent.Length != 0 {
			*extent = layout.allocateExtent(extent.Length)
		}
	}
	x.postingsExtent = layout.allocateExtent(int64(decoder.ReadCount(math.MaxInt32)))
	x.postingsSeed = getPostingsSeed(x.blocks[0].ChecksumSeed)
}

// GetBlocks returns all blocks in order. The caller must not modify them.
func (x *Index) GetBlocks() []Info { return x.blocks }

// GetMemoryBytes returns the approximate size of x in memory.
func (x *Index) GetMemoryBytes() int {
	size := int(unsafe.Sizeof(*x)) + x.boundaryKeys.Size() + x.terms.getMemoryBytes()
	for i := range x.blocks {
		size += int(unsafe.Sizeof(Info{})) + len(x.blocks[i].Frames)*int(unsafe.Sizeof(Extent{}))
	}
	if x.largeTerms != nil {
		size += x.largeTerms.getMemoryBytes()
	}
	return size
}
