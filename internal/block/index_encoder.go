package block

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"ringlog/internal/block/frame"
	"ringlog/internal/model"
)

// The total length of a label's values above which they go to the postings frame.
const (
	maxIndexedValueBytes   = 1 << 10
	maxIndexedServiceBytes = 64 << 10
)

func (n *indexName) isLarge() bool {
	if n.name == model.ServiceNameLabel {
		return n.valueBytes > maxIndexedServiceBytes
	}
	return n.valueBytes > maxIndexedValueBytes
}

// groupPostings sets x.postedBlocks to the blocks of all terms. Those of term i end at x.postingEnds[i].
func (x *indexBuilder) groupPostings() {
	x.postedBlocks = frame.Resize(x.postedBlocks, len(x.postings))
	x.postingEnds = frame.Resize(x.postingEnds, len(x.terms))
	var total uint32
	for termID, term := range x.terms {
		x.postingEnds[termID] = total
		total += term.postingCount
	}
	for _, p := range x.postings {
		x.postedBlocks[x.postingEnds[p.termID]] = p.block
		x.postingEnds[p.termID]++
	}
}

// groupTerms sets x.sortedTerms to the IDs of all terms. Those of a name end at its termOffset.
func (x *indexBuilder) groupTerms() {
	x.sortedTerms = frame.Resize(x.sortedTerms, len(x.terms))
	total := 0
	for nameID := range x.names {
		x.names[nameID].termOffset = total
		total += x.names[nameID].termCount
	}
	for termID, term := range x.terms {
		name := &x.names[term.nameID]
		x.sortedTerms[name.termOffset] = uint32(termID)
		name.termOffset++
	}
}

// buildTables fills the empty x.smallTerms and x.largeTerms. It invalidates the name IDs.
func (x *indexBuilder) buildTables() {
	x.groupPostings()
	x.groupTerms()
	slices.SortFunc(x.names, func(a, b indexName) int { return cmp.Compare(a.name, b.name) })
	for _, name := range x.names {
		termIDs := x.sortedTerms[name.termOffset-name.termCount : name.termOffset]
		slices.SortFunc(termIDs, func(a, b uint32) int { return bytes.Compare(x.values.Get(int(a)), x.values.Get(int(b))) })
		// The empty value, if present, is the first, and anyValue is the last.
		last := len(termIDs) - 1
		if !name.isLarge() {
			x.addTerms(&x.smallTerms, name.name, termIDs[:last])
			continue
		}
		x.addTerms(&x.largeTerms, name.name, termIDs[:last])
		summary := []uint32{termIDs[0], termIDs[last]}
		if len(x.values.Get(int(termIDs[0]))) > 0 {
			summary = summary[1:]
		}
		x.addTerms(&x.smallTerms, name.name, summary)
	}
}

func (x *indexBuilder) addTerms(table *termTable, name string, termIDs []uint32) {
	for _, termID := range termIDs {
		end := x.postingEnds[termID]
		var next uint32
		for _, block := range x.postedBlocks[end-x.terms[termID].postingCount : end] {
			table.postings = binary.AppendUvarint(table.postings, uint64(block-next))
			next = block + 1
		}
		table.values.Append(x.values.Get(int(termID)))
		table.postingOffsets = append(table.postingOffsets, uint32(len(table.postings)))
	}
	table.names.Append([]byte(name))
	table.termOffsets = append(table.termOffsets, uint32(table.values.Len()))
}

// appendIndex appends the postings frame, if there is one, and the index, which starts at indexOffset of the result.
func (x *indexBuilder) appendIndex(dst []byte, codec Codec, groups []int64, seed uint32) (result []byte, indexOffset int, err error) {
	x.smallTerms.reset()
	x.largeTerms.reset()
	version := byte(termlessIndexVersion)
	if x.hasTerms() {
		version = indexVersion
		x.buildTables()
	}
	if size := max(x.boundaryKeys.Size(), x.smallTerms.getMemoryBytes(), x.largeTerms.getMemoryBytes()); size > frame.MaxFieldBytes {
		return dst, 0, fmt.Errorf("label index has a part of %d bytes; the limit is %d", size, frame.MaxFieldBytes)
	}
	encoder, postingsOffset := &x.encoder, len(dst)
	if x.largeTerms.names.Len() > 0 {
		encoder.BeginVersion(dst, codec.getFrameCodec(), indexVersion)
		x.largeTerms.write(encoder)
		dst = encoder.End()
		frame.ApplySeed(dst, getPostingsSeed(getBlockSeed(seed, 0, &x.blockColumns)))
	}
	encoder.BeginVersion(dst, codec.getFrameCodec(), version)
	encoder.WriteCount(int(codec))
	encoder.WriteCount(x.countBlocks())
	encoder.WriteStrings(&x.boundaryKeys)
	for _, column := range x.blockColumns {
		encoder.WriteColumn(column)
	}
	encoder.WriteCount(len(groups))
	encoder.WriteColumn(groups)
	for _, lengths := range x.frameLengths[:len(groups)] {
		encoder.WriteColumn(lengths)
	}
	encoder.WriteCount(len(dst) - postingsOffset)
	if x.hasTerms() {
		x.smallTerms.write(encoder)
	}
	result = encoder.End()
	frame.ApplySeed(result, seed)
	return result, len(dst), nil
}
