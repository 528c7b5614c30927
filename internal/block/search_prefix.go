package block

import (
	"cmp"
	"math"
	"slices"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
)

// prefixFrames is what a count by labels, and most of a search for words, read of a block. The lines of a block that is too small
// to be shredded are among them, since it has no sketch.
const prefixFrames = headFrames | 1<<frameLines | 1<<frameNames |
	(1<<shred.SectionDirectory|1<<shred.SectionCodes)*(1<<firstLineFrame|1<<firstMetadataFrame)

// SearchPrefix is the small part of a final object that answers most of a search. Without the rest of the object, a search reads the
// bucket mainly for the lines that it returns. The zero value has nothing.
type SearchPrefix struct {
	// Extents is ascending. The last one reaches past the end of the object, so that it includes a summary that is appended later.
	Extents []Extent
	// Sketches is the input of ParseSketchList. It is not a part of the object.
	Sketches []byte
}

// newSearchPrefix describes section, which is the last one of object. sketches has an element for each block, which may be nil.
func newSearchPrefix(object []byte, section model.Section, sketches []*shred.Sketch) (SearchPrefix, error) {
	blocks, err := ReadBlockList(section, NewBytesReader(object, 0))
	if err != nil {
		return SearchPrefix{}, err
	}
	var extents []Extent
	var framesEnd int64
	for index := range blocks {
		for kind := range blocks[index].resolveFrames(allFrames).all() {
			extent := blocks[index].getExtent(kind)
			if framesEnd = max(framesEnd, extent.getEnd()); prefixFrames&(1<<kind) != 0 {
				extents = append(extents, extent)
			}
		}
	}
	slices.SortFunc(extents, func(a, b Extent) int { return cmp.Compare(a.Offset, b.Offset) })
	prefix := SearchPrefix{Sketches: encodeSketchList(section, blocks, sketches)}
	for _, extent := range extents {
		prefix.addExtent(extent)
	}
	prefix.addExtent(Extent{framesEnd, math.MaxInt64 - framesEnd})
	return prefix, nil
}

func (p *SearchPrefix) addExtent(added Extent) {
	if last := len(p.Extents) - 1; last >= 0 && p.Extents[last].getEnd() == added.Offset {
		p.Extents[last].Length += added.Length
	} else {
		p.Extents = append(p.Extents, added)
	}
}
