package querier

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
)

// maxConcurrentReductions bounds the requests that one cell has in flight to record holders.
const maxConcurrentReductions = 32

// errCellTooLarge makes a worker return a cell to the coordinator.
var errCellTooLarge = errors.New("the cell's records exceed the scan memory")

// cellParameters lists every source that overlaps Cell.
type cellParameters struct {
	Pipeline pipelineName   `cbor:"1,keyasint"`
	Cell     cell           `cbor:"2,keyasint"`
	Spans    []*span        `cbor:"3,keyasint"`
	Records  []*recordBatch `cbor:"4,keyasint"`
	// WithBodies is false if only the heads of the blocks are to be fetched, which suffices only for countCell.
	WithBodies bool `cbor:"5,keyasint"`
	// MayHaveCopies is false if no two sources can hold the same entry.
	MayHaveCopies bool `cbor:"6,keyasint"`
	// MemoryBytes is the coordinator's estimate for the scan.
	MemoryBytes int64 `cbor:"7,keyasint"`
	// Slice, if not nil, makes the worker cache the timeline of the cell, which has all selected entries of that slice.
	Slice *sliceKey `cbor:"8,keyasint"`

	// weight is the scan weight, which only the coordinator knows.
	weight int64
}

// cellScan holds the fetched sources of a cell.
type cellScan struct {
	*task
	parameters *cellParameters
	options    block.ScanOptions
	reader     *blockReader
	objects    []objectBlocks
	// records is parallel to parameters.Records.
	records [][]reducedRecord
}

// openCell fetches the sources of a cell, without the blocks for which omitBlock returns true, and takes a CPU slot.
// omitBlock may be nil.
func (t *task) openCell(
	ctx context.Context, parameters *cellParameters, options block.ScanOptions, omitBlock func(block.Info) bool,
) (*cellScan, error) {
	if err := t.reserveMemory(ctx, memory.Scan, parameters.MemoryBytes); err != nil {
		return nil, err
	}
	s := &cellScan{task: t, parameters: parameters, options: options, reader: t.newBlockReader()}
	reads, err := s.listReads(omitBlock)
	if err != nil {
		return nil, err
	}
	mode := reduceToHeads
	if parameters.WithBodies {
		mode = reduceToEntries
	}
	if s.records, err = s.fetchSources(ctx, reads, parameters.Records, mode); err != nil {
		return nil, err
	}
	return s, t.acquireCPU(ctx)
}

// scanCell merges the sources of a cell with bodies, and passes each of its distinct entries to visit.
func (t *task) scanCell(
	ctx context.Context, parameters *cellParameters, options block.ScanOptions, visit func(model.Run) error,
) error {
	s, err := t.openCell(ctx, parameters, options, nil)
	if err != nil {
		return err
	}
	return s.reader.explainError(t.scanRuns(ctx, s.newSources(ctx, s.objects, s.records), options, visit))
}

// listReads sets s.objects and returns their reads. Heads without their bodies are small, so a span's heads are one
// cache entry.
func (s *cellScan) listReads(omitBlock func(block.Info) bool) ([]partRead, error) {
	objects, err := unpackSpans(s.parameters.Spans, s.parameters.Cell)
	if err != nil {
		return nil, err
	}
	if omitBlock != nil {
		for index := range objects {
			objects[index].Blocks = slices.DeleteFunc(objects[index].Blocks, omitBlock)
		}
	}
	s.objects = groupBlocks(flattenBlocks(objects))
	var reads []partRead
	if s.parameters.WithBodies {
		reads, _ = listPartReads(objects, true)
		return reads, nil
	}
	for index, object := range objects {
		for _, info := range object.Blocks {
			reads = append(reads, newPartRead(object.Key, info.Head, s.parameters.Spans[index].Summary.Head))
		}
	}
	return reads, nil
}

// fetchSources makes reads and reduces batches in parallel. The result is parallel to batches.
func (s *cellScan) fetchSources(
	ctx context.Context, reads []partRead, batches []*recordBatch, mode reduction,
) ([][]reducedRecord, error) {
	bounds := s.parameters.Cell
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(1 + maxConcurrentReductions)
	group.Go(func() error { return s.reader.fetchParts(ctx, reads) })
	reduced := make([][]reducedRecord, len(batches))
	var reducedBytes atomic.Int64
	for index, records := range batches {
		group.Go(func() (err error) {
			parameters := reductionParameters{Pipeline: s.parameters.Pipeline, Cell: bounds, Records: records, Reduction: mode}
			if mode == reduceToHeads && s.parameters.Slice != nil {
				reduced[index], err = s.loadRecordHeads(ctx, parameters)
			} else {
				reduced[index], err = reduceRecordsProcedure.call(ctx, s, records.Holders, &parameters)
			}
			for _, record := range reduced[index] {
				isDivisible := bounds.TimeRange.Min < bounds.TimeRange.Max
				if reducedBytes.Add(int64(len(record.Data))) > 2*s.sizes.maxScanBytes && isDivisible {
					return errCellTooLarge
				}
			}
			return err
		})
	}
	return reduced, group.Wait()
}

// newSources returns one source for each of objects, followed by one for each of records.
func (s *cellScan) newSources(ctx context.Context, objects []objectBlocks, records [][]reducedRecord) (sources []block.Source) {
	for _, object := range objects {
		sources = append(sources, s.reader.newSource(ctx, object))
	}
	for _, record := range slices.Concat(records...) {
		sources = append(sources, block.NewRecordSource(record.Data))
	}
	return sources
}
