package merge

import (
	"bytes"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/storage/probe"
)

// fingerprintBytes is what an entry adds to the size of a part that copies blocks, for the hash table of its probe.
const fingerprintBytes = 16

// separateFinalBlocks divides inputs, whose sections have their Blocks, into the blocks that a round merges and those that
// it copies. Those are the final blocks of level-0 sections and of joined objects.
func separateFinalBlocks(inputs []Input) (merged []Input, copied []Section) {
	for _, input := range inputs {
		stored := input[0]
		start := slices.IndexFunc(stored.Blocks, func(info block.Info) bool { return info.Codec == block.FinalOptions.Codec })
		if start < 0 || stored.IsDense && !stored.IsJoined {
			merged = append(merged, input)
			continue
		}
		final := stored
		final.Blocks = stored.Blocks[start:]
		copied = append(copied, final)
		if start > 0 {
			stored.Blocks = stored.Blocks[:start]
			merged = append(merged, Input{stored})
		}
	}
	return merged, copied
}

// newCopyParts returns the parts that copy job.copied. Each writes one object of up to about maxBytes, with blocks of one
// service and one time window, so that a search opens few objects and no others.
func newCopyParts(job Job, maxBytes int64) (parts []Part) {
	refs := listRefs(job.copied)
	slices.SortStableFunc(refs, compareServiceAndTime)
	for len(refs) > 0 {
		service := GetServicePrefix(refs[0].Info.FirstKey)
		window := job.windows.getWindow(refs[0].Info.TimeRange.Max)
		var count int
		var size int64
		for ; count < len(refs); count++ {
			info := refs[count].Info
			if !bytes.Equal(GetServicePrefix(info.FirstKey), service) || !window.Contains(info.TimeRange.Max) {
				break
			}
			size += info.GetStoredBytes() + fingerprintBytes*info.EntryCount
		}
		partCount := 1 + max(int(size/maxBytes), (count-1)/probe.MaxProbedBlocks)
		for partRefs := range slices.Chunk(refs[:count], (count+partCount-1)/partCount) {
			parts = append(parts, newCopyPart(job, partRefs))
		}
		refs = refs[count:]
	}
	return parts
}

// newCopyPart returns the part that copies refs, which point into job.copied.
func newCopyPart(job Job, refs []block.Ref) Part {
	cell := mergeCell{block.KeyRange{From: refs[0].Info.FirstKey}, model.EmptyTimeRange}
	isOwn := map[*block.Info]bool{}
	for _, ref := range refs {
		isOwn[ref.Info] = true
		cell.timeRange = cell.timeRange.Union(ref.Info.TimeRange)
		if bytes.Compare(ref.Info.FirstKey, cell.keyRange.From) < 0 {
			cell.keyRange.From = ref.Info.FirstKey
		}
		if bytes.Compare(ref.Info.LastKey, cell.keyRange.To) >= 0 {
			cell.keyRange.To = append(slices.Clip(ref.Info.LastKey), 0)
		}
	}
	sectionsByIsOwn := map[bool][]Section{}
	for _, stored := range job.copied {
		blocksByIsOwn := map[bool][]block.Info{}
		for index := range stored.Blocks {
			info := &stored.Blocks[index]
			if cell.timeRange.Overlaps(info.TimeRange) {
				blocksByIsOwn[isOwn[info]] = append(blocksByIsOwn[isOwn[info]], *info)
			}
		}
		for own, blocks := range blocksByIsOwn {
			stored.Blocks = blocks
			sectionsByIsOwn[own] = append(sectionsByIsOwn[own], stored)
		}
	}
	job.Inputs = []Input{sectionsByIsOwn[true]}
	job.copied = sectionsByIsOwn[false]
	part := newParts(job, []mergeCell{cell})[0]
	part.Operation = OperationJoin
	return part
}
