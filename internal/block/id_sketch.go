package block

import (
	"math/bits"
	"slices"
	"sort"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
	"ringlog/internal/textsearch"
)

// An ID sketch is a stored Bloom filter of the ID windows in the lines, the metadata and the stream keys of one object. All bits of a
// window lie in one page, so a cold search for a trace ID rules out an object with one read of 1 KiB, and without its index.
// docs/formats/object.md specifies the bytes.

const (
	idPageVersion = 1
	idPageBytes   = 1 << 10
	// The fields of a page are one byte of flags and idFilterBytes.
	idFilterBytes = idPageBytes - frame.MinBytes - 1
	// flagEscapedIDs means that a parser may extract an ID that is no window of its line.
	flagEscapedIDs = 1
	idKeyBitCount  = 6

	maxIDSketchPercent = 3
	// A sketch is halved while at most maxFoldedFillPercent of its bits are then set, at which 0.2% of the absent IDs pass. Above
	// maxFillPercent, 12% would, and it is omitted.
	maxFoldedFillPercent, maxFillPercent = 35, 70
)

// locateIDBit returns the byte of a page's filter that has one of the bits of key, and the mask of that bit.
func locateIDBit(key uint64, bitIndex int) (offset int, mask byte) {
	position := uint64(uint32(key)+uint32(bitIndex)*uint32(key*mixMultiplier>>32)) * (8 * idFilterBytes) >> 32
	return int(position / 8), 1 << (position % 8)
}

func getIDPageIndex(key uint64, pageCount int) int { return int(key >> 32 % uint64(pageCount)) }

// getIDPageSeed binds the checksum of a page to its section and its position.
func getIDPageSeed(section model.Section, pageIndex, pageCount int) uint32 {
	return getSectionSeed(section) ^ uint32((uint64(pageCount)<<32|uint64(pageIndex))*mixMultiplier>>32)
}

// AppendIDSketch appends the sketch of section to dst, unless that would be too large to be useful. object holds the section.
func AppendIDSketch(dst, object []byte, section model.Section, checkpoint func() error) ([]byte, error) {
	pageCount := int(section.Length * maxIDSketchPercent / 100 / idPageBytes)
	if pageCount == 0 {
		return dst, nil
	}
	// With only three significant bits, the count can be halved until it is below 8.
	pageCount &= -1 << max(bits.Len(uint(pageCount))-3, 0)
	filters := make([]byte, pageCount*idFilterBytes)
	var flags byte
	err := visitTexts(object, section, checkpoint, func(text []byte, isLine bool) {
		for key := range listIDKeys(text) {
			filter := filters[getIDPageIndex(key, pageCount)*idFilterBytes:]
			for bitIndex := range idKeyBitCount {
				offset, mask := locateIDBit(key, bitIndex)
				filter[offset] |= mask
			}
		}
		if isLine && flags == 0 && mayEscapeID(text) {
			flags = flagEscapedIDs
		}
	})
	if err != nil || getFillPercent(filters, filters) > maxFillPercent {
		return dst, err
	}
	for half := len(filters) / 2; pageCount%2 == 0 && getFillPercent(filters[:half], filters[half:]) <= maxFoldedFillPercent; half /= 2 {
		for offset, other := range filters[half:] {
			filters[offset] |= other
		}
		filters, pageCount = filters[:half], pageCount/2
	}
	var encoder frame.Encoder
	for pageIndex := range pageCount {
		encoder.BeginVersion(dst, frame.CodecZstd, idPageVersion)
		encoder.WriteRaw([]byte{flags})
		encoder.WriteRaw(filters[pageIndex*idFilterBytes:][:idFilterBytes])
		dst = encoder.End()
		frame.ApplySeed(dst, getIDPageSeed(section, pageIndex, pageCount))
	}
	return dst, nil
}

// getFillPercent returns the share of the bits that are set in the union of two filters of one length.
func getFillPercent(first, second []byte) int {
	setCount := 0
	for offset := range first {
		setCount += bits.OnesCount8(first[offset] | second[offset])
	}
	return setCount * 100 / (8 * len(first))
}

// visitTexts calls visit with each stream key, line and encoded metadata of section.
func visitTexts(object []byte, section model.Section, checkpoint func() error, visit func(text []byte, isLine bool)) error {
	read := NewBytesReader(object, 0)
	blocks, err := ReadBlockList(section, read)
	if err != nil {
		return err
	}
	refs := make([]Ref, len(blocks))
	for index := range blocks {
		refs[index].Info = &blocks[index]
	}
	scanner := NewScanner(ScanOptions{
		TimeRange: model.AllTime, SkipIdentity: true, Checkpoint: checkpoint, FindLocal: func(string, []Extent) uint32 { return uint32(allFrames) },
	})
	defer scanner.Close()
	return scanner.ScanBlocks(refs, NewFetchFunc(func(string) ReadFunc { return read }), func(rows *Rows) error {
		if err := rows.Load(bodyParts); err != nil {
			return err
		}
		for _, span := range rows.Spans {
			visit(rows.GetKey(span.Stream), false)
			for row := span.From; row < span.To; row++ {
				entry := rows.GetEntry(row)
				visit(entry.Line, true)
				visit(entry.Metadata, false)
				if err := scanner.checkpoints.AddWork(len(entry.Line) / 4); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// IDSearch tests objects by their ID sketches.
type IDSearch struct {
	// Each selected entry has one of keys. If isParsed is set, its line may have that with escapes.
	keys     []uint64
	isParsed bool
}

// NewIDSearch returns nil unless each entry that options select has one of some ID windows.
func NewIDSearch(options ScanOptions) *IDSearch {
	requirement := options.getRequirement()
	for _, label := range options.MetadataEquals {
		requirement = slices.Concat(requirement, label.getRequirement())
	}
	if keys := findIDKeys(requirement); keys != nil {
		return &IDSearch{keys: keys}
	}
	if options.ParsedLabel == nil {
		return nil
	}
	if keys := findIDKeys(options.ParsedLabel.getRequirement()); keys != nil {
		return &IDSearch{keys: keys, isParsed: true}
	}
	return nil
}

// findIDKeys returns a key of each literal of the first clause whose literals all have one, or nil.
func findIDKeys(requirement textsearch.Requirement) []uint64 {
	for _, clause := range requirement {
		var keys []uint64
		for _, literal := range clause.GetLiterals() {
			for key := range listIDKeys(literal.Text()) {
				keys = append(keys, key)
				break
			}
		}
		if len(keys) == len(clause.GetLiterals()) {
			return keys
		}
	}
	return nil
}

// ListPages returns the ascending extents that MaySelect needs of sketch, or nil if that has no pages.
func (s *IDSearch) ListPages(sketch Extent) (pages []Extent) {
	pageCount := int(sketch.Length / idPageBytes)
	if pageCount <= 0 {
		return nil
	}
	indexes := make([]int, len(s.keys))
	for position, key := range s.keys {
		indexes[position] = getIDPageIndex(key, pageCount)
	}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		pages = append(pages, Extent{sketch.Offset + int64(index)*idPageBytes, idPageBytes})
	}
	return pages
}

// MaySelect returns false only if the options of s select no entry of section. reads is ascending, and covers the pages of
// ListPages. A corrupt page, or one of another version, rules out nothing.
func (s *IDSearch) MaySelect(section model.Section, sketch Extent, reads []Read) bool {
	pageCount := int(sketch.Length / idPageBytes)
	return slices.ContainsFunc(s.keys, func(key uint64) bool {
		pageIndex := getIDPageIndex(key, pageCount)
		offset := sketch.Offset + int64(pageIndex)*idPageBytes
		read := reads[sort.Search(len(reads), func(index int) bool { return reads[index].Offset > offset })-1]
		fields, err := frame.Open(read.Data[offset-read.Offset:][:idPageBytes], idPageVersion, getIDPageSeed(section, pageIndex, pageCount))
		if err != nil || s.isParsed && fields[0]&flagEscapedIDs != 0 {
			return true
		}
		for bitIndex := range idKeyBitCount {
			if offset, mask := locateIDBit(key, bitIndex); fields[1+offset]&mask == 0 {
				return false
			}
		}
		return true
	})
}
