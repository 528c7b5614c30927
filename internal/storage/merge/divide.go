package merge

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
)

// samplesPerPart makes the sizes of parts differ by about an eighth.
const samplesPerPart = 64

// mergePosition is a position in the order of a merge's output.
type mergePosition struct {
	key       model.StreamKey
	timestamp int64
}

func comparePositions(a, b mergePosition) int {
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(a.timestamp, b.timestamp))
}

// mergeCell selects the entries of one part of a merge. The copies of an entry always lie in one cell.
type mergeCell struct {
	keyRange  block.KeyRange
	timeRange model.TimeRange
}

// divideMerge returns about partCount cells with equal shares of inputs.
func (m *Merger) divideMerge(ctx context.Context, inputs []Input, partCount int) ([]mergeCell, error) {
	if partCount < 2 {
		return newCells(nil), nil
	}
	samples, err := m.samplePositions(ctx, inputs, partCount*samplesPerPart)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(samples, comparePositions)
	var cuts []mergePosition
	for index := 1; index < partCount && len(samples) > 0; index++ {
		cuts = append(cuts, samples[index*len(samples)/partCount])
	}
	return newCells(cuts), nil
}

// samplePositions returns the starts of about count blocks of inputs, each chosen in proportion to its size. It reads
// the indexes of at most as many sections.
func (m *Merger) samplePositions(ctx context.Context, inputs []Input, count int) ([]mergePosition, error) {
	// The concatenated sections have one sample in each stride. Its offset is random, because sections of equal size
	// would otherwise give equal samples.
	strideBytes := SumInputBytes(inputs)/int64(count) + 1
	chooseOffset := func(stride int) int64 {
		return int64(stride)*strideBytes + int64(m.environment.Random()%uint64(strideBytes))
	}
	samples := make([]mergePosition, count)
	var reads []func(context.Context) error
	sampleCount, offset, sectionStart := 0, chooseOffset(0), int64(0)
	for _, stored := range slices.Concat(inputs...) {
		var fractions []float64
		for ; sampleCount < count && offset < sectionStart+stored.Summary.Length; offset = chooseOffset(sampleCount) {
			fractions = append(fractions, float64(offset-sectionStart)/float64(stored.Summary.Length))
			sampleCount++
		}
		sectionStart += stored.Summary.Length
		if len(fractions) > 0 {
			dst := samples[sampleCount-len(fractions) : sampleCount]
			reads = append(reads, func(ctx context.Context) error { return m.sampleSection(ctx, stored, fractions, dst) })
		}
	}
	return samples[:sampleCount], m.environment.RunUntilError(ctx, len(reads), MaxParallelReads, func(ctx context.Context, index int) error {
		return reads[index](ctx)
	})
}

// readBlockList reserves memory for the index of a section while it reads the block list.
func (m *Merger) readBlockList(ctx context.Context, stored Section) ([]block.Info, error) {
	section := &stored.Summary
	reservation, err := m.config.Memory.Reserve(ctx, memory.Request{
		Class: memory.Round, Priority: -1, Bytes: section.IndexLength + section.Length/bytesPerSummaryByte,
	})
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	return stored.readBlocks(NewBucketReader(ctx, m.store.Bucket(), stored.Key))
}

// sampleSection sets dst[i] to the start of the block at fractions[i] of the section's blocks.
func (m *Merger) sampleSection(ctx context.Context, stored Section, fractions []float64, dst []mergePosition) error {
	blocks, err := m.readBlockList(ctx, stored)
	if err != nil {
		return err
	}
	for index := 0; index < len(dst) && len(blocks) > 0; index++ {
		info := blocks[int(fractions[index]*float64(len(blocks)))]
		dst[index] = mergePosition{bytes.Clone(info.FirstKey), info.TimeRange.Min}
	}
	return nil
}

// newCells returns disjoint cells that cover every entry, in the order of a merge's output. They are divided at the
// keys of cuts, which is sorted. A stream with several cuts is larger than a part, so it is also divided by time.
func newCells(cuts []mergePosition) (cells []mergeCell) {
	var from model.StreamKey
	for start, end := 0, 0; start < len(cuts); start = end {
		key := cuts[start].key
		for end < len(cuts) && bytes.Equal(cuts[end].key, key) {
			end++
		}
		if bytes.Compare(from, key) < 0 {
			cells, from = append(cells, mergeCell{block.KeyRange{From: from, To: key}, model.AllTime}), key
		}
		if end-start == 1 {
			continue
		}
		stream, minTimestamp := block.KeyRange{From: key, To: append(slices.Clip(key), 0)}, int64(math.MinInt64)
		for _, cut := range cuts[start:end] {
			if cut.timestamp > minTimestamp {
				cells = append(cells, mergeCell{stream, model.TimeRange{Min: minTimestamp, Max: cut.timestamp - 1}})
				minTimestamp = cut.timestamp
			}
		}
		cells, from = append(cells, mergeCell{stream, model.TimeRange{Min: minTimestamp, Max: math.MaxInt64}}), stream.To
	}
	return append(cells, mergeCell{block.KeyRange{From: from}, model.AllTime})
}
