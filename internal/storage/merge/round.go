package merge

import (
	"bytes"
	"context"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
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
	var cuts []mergePosition
	if partCount > 1 {
		// Each part needs a few blocks of every section, so this node reads the indexes for all of them.
		keys := newKeyCounter(len(job.Inputs), m.budget.KeyBytes)
		err := m.environment.RunUntilError(ctx, len(sections), MaxParallelReads, func(ctx context.Context, index int) (err error) {
			if sections[index].Blocks, err = m.readBlockList(ctx, sections[index]); err != nil {
				return err
			}
			return keys.addBytes(block.SumKeyBytes(sections[index].Blocks))
		})
		if err != nil {
			return Output{}, err
		}
		cuts = findRoundCuts(sections, rawBytes/partCount)
		job.Inputs = slices.Clone(job.Inputs)
		for index, input := range job.Inputs {
			job.Inputs[index] = sections[:len(input)]
			sections = sections[len(input):]
		}
	}
	return builders.runParts(ctx, job.Transaction, newRoundParts(job, cuts))
}

func (s *builderSet) runParts(ctx context.Context, transaction *catalog.Transaction, parts []Part) (Output, error) {
	s.partCount = len(parts)
	return s.merger.runParts(ctx, transaction, parts, max(len(s.builders), 1)*max(partsPerBuilder, s.merger.budget.SlotCount), s.writePart)
}

// streamEdges narrows the key range of a part within its first and its last stream, so that a part can start and end at any
// position. A round ends with its largest part, and a few streams may have most of its entries.
type streamEdges struct {
	// The part has the entries of FirstKey from StartTimestamp on, and those of LastKey before EndTimestamp.
	FirstKey       model.StreamKey `cbor:"1,keyasint,omitempty"`
	StartTimestamp int64           `cbor:"2,keyasint,omitempty"`
	LastKey        model.StreamKey `cbor:"3,keyasint,omitempty"`
	EndTimestamp   int64           `cbor:"4,keyasint,omitempty"`
}

// excludes reports whether the part has no entry of key in timeRange.
func (e *streamEdges) excludes(key model.StreamKey, timeRange model.TimeRange) bool {
	return timeRange.Max < e.StartTimestamp && bytes.Equal(key, e.FirstKey) || timeRange.Min >= e.EndTimestamp && bytes.Equal(key, e.LastKey)
}

// trimRun returns run without the entries of other parts. It modifies run.Entries.
func (e *streamEdges) trimRun(run model.Run) model.Run {
	run.Entries = slices.DeleteFunc(run.Entries, func(entry model.Entry) bool {
		return e.excludes(run.Key, model.TimeRange{Min: entry.Timestamp, Max: entry.Timestamp})
	})
	return run
}

// newRoundParts divides job at the sorted cuts, and omits the parts without an input.
func newRoundParts(job Job, cuts []mergePosition) (parts []Part) {
	var start mergePosition
	for _, end := range append(slices.Clip(cuts), mergePosition{}) {
		cell := mergeCell{block.KeyRange{From: start.key}, model.AllTime}
		if end.key != nil {
			cell.keyRange.To = append(slices.Clip(end.key), 0)
		}
		part := newParts(job, []mergeCell{cell})[0]
		part.Edges = streamEdges{start.key, start.timestamp, end.key, end.timestamp}
		for _, input := range part.Inputs {
			for index := range input {
				input[index].Blocks = slices.DeleteFunc(input[index].Blocks, func(info block.Info) bool {
					return bytes.Equal(info.FirstKey, info.LastKey) && part.Edges.excludes(info.FirstKey, info.TimeRange)
				})
			}
		}
		// This removes the sections that have no block left.
		if part.Inputs = selectInputs(part.Inputs, part.KeyRange, part.TimeRange); len(part.Inputs) > 0 {
			parts = append(parts, part)
		}
		start = end
	}
	return parts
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
