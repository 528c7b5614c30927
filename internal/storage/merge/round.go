package merge

import (
	"bytes"
	"context"
	"math"
	"slices"

	"ringlog/internal/model"
)

// partsPerBuilder lets a node compute one part while another one waits for the bucket.
const partsPerBuilder = 2

// writeRound runs job as parts, each on the node that will scan its objects. A part has about Budget.RoundPartBytes, or
// up to twice as much if the parts would otherwise need more than half of the nodes.
func (m *Merger) writeRound(ctx context.Context, job Job) (Output, error) {
	sections := slices.Concat(job.Inputs...)
	rawBytes := sumPartBytes(job.Inputs)
	partCount := (rawBytes + m.budget.RoundPartBytes/2) / m.budget.RoundPartBytes
	builders := m.newBuilderSet(ctx, sections[0].Summary.Tenant, int(min(partCount, maxParts)))
	partCount = min(partCount, max(int64(len(builders.builders)), partCount+1)/2, maxParts)
	cells := newCells(nil)
	if partCount > 1 {
		// Each part needs a few blocks of every section, so this node reads the indexes for all of them.
		err := m.environment.RunUntilError(ctx, len(sections), MaxParallelReads, func(ctx context.Context, index int) (err error) {
			sections[index].Blocks, err = m.readBlockList(ctx, sections[index])
			return err
		})
		if err != nil {
			return Output{}, err
		}
		cells = newCells(findRoundCuts(sections, rawBytes/partCount))
		job.Inputs = slices.Clone(job.Inputs)
		for index, input := range job.Inputs {
			job.Inputs[index] = sections[:len(input)]
			sections = sections[len(input):]
		}
	}
	parts := slices.DeleteFunc(newParts(job, cells), func(part Part) bool { return len(part.Inputs) == 0 })
	builders.partCount = len(parts)
	return m.runParts(ctx, job.Transaction, parts, max(len(builders.builders), 1)*max(partsPerBuilder, m.budget.SlotCount), builders.writePart)
}

// estimatePartBytes returns what entries count toward Budget.RoundPartBytes. Even an empty line takes time to merge.
func estimatePartBytes(rawBytes, entryCount int64) int64 {
	const entryBytes = 32
	return rawBytes + entryBytes*entryCount
}

// sumPartBytes returns the sum of estimatePartBytes over the selected blocks of inputs.
func sumPartBytes(inputs []Input) (size int64) {
	for _, stored := range slices.Concat(inputs...) {
		if stored.Blocks == nil {
			size += estimatePartBytes(stored.Summary.RawBytes, stored.Summary.EntryCount)
		}
		for _, info := range stored.Blocks {
			size += estimatePartBytes(info.RawBytes, info.EntryCount)
		}
	}
	return size
}

// findRoundCuts returns sorted positions that divide the blocks of sections into parts of about partBytes. A cut moves
// back to the start of its service if that is near, so that a search of a small service reads one part of the round.
func findRoundCuts(sections []Section, partBytes int64) (cuts []mergePosition) {
	type blockStart struct {
		mergePosition
		size int64
	}
	var starts []blockStart
	var totalBytes int64
	for _, stored := range sections {
		for _, info := range stored.Blocks {
			size := estimatePartBytes(info.RawBytes, info.EntryCount)
			starts = append(starts, blockStart{mergePosition{info.FirstKey, info.TimeRange.Min}, size})
			totalBytes += size
		}
	}
	slices.SortFunc(starts, func(a, b blockStart) int { return comparePositions(a.mergePosition, b.mergePosition) })
	var service model.StreamKey
	var offset, serviceOffset, cutOffset int64
	for _, start := range starts {
		if prefix := GetServicePrefix(start.key); !bytes.Equal(prefix, service) {
			service = prefix
			serviceOffset = offset
		}
		switch {
		case offset-cutOffset < partBytes || totalBytes-offset < partBytes/3:
		case offset-serviceOffset < partBytes/3:
			cuts = append(cuts, mergePosition{service, math.MinInt64})
			cutOffset = serviceOffset
		default:
			cuts = append(cuts, start.mergePosition)
			cutOffset = offset
		}
		offset += start.size
	}
	return cuts
}

// GetServicePrefix returns the least key of the service of key, which may be shortened.
func GetServicePrefix(key []byte) []byte {
	service, _, _ := bytes.Cut(key, []byte{model.KeySeparator})
	return key[:min(len(service)+1, len(key))]
}
