package block

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"unsafe"

	"ringlog/internal/block/frame"
	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// SketchList holds the sketches that an ObjectWriter has built for one section. It lists every block by service, so a
// search excludes most sections without their index. It is immutable. The nil list has no sketch, and excludes nothing.
//
// Its encoding exists only in the caches of a running process, so it can change without a new format version.
type SketchList struct {
	// blocks is ordered by linesOffset, except for the blocks without a sketch, which come first.
	blocks []listedBlock
	// byService holds the blocks of one service, by the service field of their keys. mixedBlocks holds the others.
	byService    map[string][]*listedBlock
	mixedBlocks  []*listedBlock
	encodedBytes int
}

type listedBlock struct {
	timeRange model.TimeRange
	// linesOffset is the SketchKey.Offset of sketch, or -1 if the lines are not shredded.
	linesOffset int64
	sketch      shred.Sketch
	// firstService and lastService are results of getServiceField.
	firstService, lastService []byte
}

// getServiceField returns the service of key with its separator. Those are ordered as their keys are.
func getServiceField(key model.StreamKey) []byte { return key[:min(len(getService(key))+1, len(key))] }

// getSectionSeed binds the checksum of a sketch to its section.
func getSectionSeed(section model.Section) uint32 {
	return getBlockSeed(getIndexSeed(section.Tenant), 0, &[blockColumnCount][]int64{
		{section.Offset}, {section.Length}, {section.EntryCount}, {section.TimeRange.Min},
	})
}

// encodeSketchList returns the list of the blocks of section. sketches has an element for each, which may be nil.
func encodeSketchList(section model.Section, blocks []Info, sketches []*shred.Sketch) []byte {
	var size int64
	var numbers []int64
	for index := range blocks {
		info, linesOffset := &blocks[index], int64(-1)
		if sketches[index] != nil {
			linesOffset, size = info.getExtent(firstLineFrame).Offset, size+sketches[index].GetMemoryBytes()
		}
		numbers = append(numbers, info.TimeRange.Min, info.TimeRange.Max, linesOffset)
	}
	const blockOverheadBytes = 128
	var encoder frame.Encoder
	encoder.Begin(make([]byte, 0, int(size)+blockOverheadBytes*len(blocks)), frame.CodecZstd)
	encoder.WriteCount(len(blocks))
	for index := range blocks {
		encoder.WriteSlice(getServiceField(blocks[index].FirstKey))
		encoder.WriteSlice(getServiceField(blocks[index].LastKey))
		cmp.Or(sketches[index], &shred.Sketch{}).Write(&encoder)
	}
	encoder.WriteColumn(numbers)
	encoded := encoder.End()
	frame.ApplySeed(encoded, getSectionSeed(section))
	return encoded
}

// ParseSketchList parses the SearchPrefix.Sketches of section. The result aliases data.
func ParseSketchList(section model.Section, data []byte) (*SketchList, error) {
	var decoder frame.Decoder
	decoder.BeginVersion(data, frame.Version, getSectionSeed(section))
	list := &SketchList{byService: map[string][]*listedBlock{}, encodedBytes: cap(data)}
	list.blocks = make([]listedBlock, decoder.ReadCount(min(len(data), math.MaxInt32)))
	for index := range list.blocks {
		block := &list.blocks[index]
		block.firstService, block.lastService = decoder.ReadSlice(), decoder.ReadSlice()
		block.sketch.Read(&decoder)
	}
	numbers := decoder.ReadColumn(nil, 3*len(list.blocks))
	if err := decoder.End(); err != nil {
		return nil, err
	}
	for index := range list.blocks {
		list.blocks[index].timeRange = model.TimeRange{Min: numbers[3*index], Max: numbers[3*index+1]}
		list.blocks[index].linesOffset = numbers[3*index+2]
	}
	slices.SortStableFunc(list.blocks, func(a, b listedBlock) int { return cmp.Compare(a.linesOffset, b.linesOffset) })
	for index := range list.blocks {
		if block := &list.blocks[index]; bytes.Equal(block.firstService, block.lastService) {
			list.byService[string(block.firstService)] = append(list.byService[string(block.firstService)], block)
		} else {
			list.mixedBlocks = append(list.mixedBlocks, block)
		}
	}
	return list, nil
}

// GetMemoryBytes returns the approximate size of l.
func (l *SketchList) GetMemoryBytes() int64 {
	const mapEntryBytes = 96
	return int64(l.encodedBytes + len(l.blocks)*(int(unsafe.Sizeof(listedBlock{}))+mapEntryBytes))
}

// GetSketch returns the sketch of key, which belongs to the section of l, or nil.
func (l *SketchList) GetSketch(key SketchKey) *shred.Sketch {
	if l == nil || key.Label != "" {
		return nil
	}
	index, isFound := slices.BinarySearchFunc(l.blocks, key.Offset, func(block listedBlock, offset int64) int {
		return cmp.Compare(block.linesOffset, offset)
	})
	if !isFound {
		return nil
	}
	return &l.blocks[index].sketch
}

// SectionFilter tests sections by their SketchList.
type SectionFilter struct {
	// service is the service field of all selected keys, or empty if the selector allows several.
	service   []byte
	timeRange model.TimeRange
	query     shred.SketchQuery
}

// NewSectionFilter returns nil unless options have a line filter that sketches can test.
func NewSectionFilter(options ScanOptions) *SectionFilter {
	requirement := options.getRequirement()
	if len(requirement) == 0 {
		return nil
	}
	return &SectionFilter{getServiceKeys(options.Selector).From, options.TimeRange, shred.NewSketchQuery(requirement)}
}

// MaySelect returns false only if the options of f select no entry of the section of list.
func (f *SectionFilter) MaySelect(list *SketchList) bool {
	if list == nil {
		return true
	}
	if len(f.service) == 0 {
		for index := range list.blocks {
			if f.maySelectBlock(&list.blocks[index]) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(list.byService[string(f.service)], f.maySelectBlock) ||
		slices.ContainsFunc(list.mixedBlocks, func(block *listedBlock) bool {
			return bytes.Compare(block.firstService, f.service) <= 0 && bytes.Compare(f.service, block.lastService) <= 0 && f.maySelectBlock(block)
		})
}

func (f *SectionFilter) maySelectBlock(block *listedBlock) bool {
	return f.timeRange.Overlaps(block.timeRange) && block.sketch.MaySatisfy(f.query)
}
