package metrics

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

// maxBatchSkew is the multiple of an equal share of a cell's memory that one task may use.
const maxBatchSkew = 4

// errLimitLifted repeats the unfinished steps of a cell that cannot be divided.
var errLimitLifted = errors.New("the cell's limit has been lifted")

// cellQuery aggregates the overlay in one cell. It adds an origin to the leaf's partials only when it has read all of it.
type cellQuery struct {
	*leafQuery
	overlay
	// maxBytes bounds the results of each call of scatterTasks.
	maxBytes int64
	// heldBytes is the cell's part of the query's memory.
	heldBytes atomic.Int64
	// batches holds the results of the first round trip. A replan keeps those whose sources are all still listed.
	batches []*scannedBatch
}

// scannedBatch is the result of a task for sources.
type scannedBatch struct {
	sources []plan.Source
	*scanResult
	// list and copies are the decoded Fingerprints and Copies.
	list   *deduplicate.FingerprintList
	copies []deduplicate.Copy
}

func (c *cellQuery) aggregateCell(ctx context.Context) error {
	if err := c.cellSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer func() {
		c.batches = nil
		c.reservedBytes.Add(-c.heldBytes.Load())
		c.cellSlots.Release(1)
	}()
	c.maxBytes = c.CellBytes
	return c.tracker.RunWithReplans(ctx, func(listed *snapshot.Snapshot) error {
		if err := c.setSnapshot(listed); err != nil {
			return err
		}
		err := c.runSteps(ctx)
		if errors.Is(err, errLimitLifted) {
			c.maxBytes = math.MaxInt64 / maxBatchSkew
			return c.runSteps(ctx)
		}
		return err
	})
}

func (c *cellQuery) setSnapshot(listed *snapshot.Snapshot) error {
	if listed == c.listed {
		return nil
	}
	others, err := c.listOverlay(listed)
	if err != nil {
		return err
	}
	c.listed, c.sources = listed, selectSources(others, c.cell)
	isListed := map[plan.SourceKey]bool{}
	for _, source := range c.sources {
		isListed[source.GetKey()] = true
	}
	c.batches = slices.DeleteFunc(c.batches, func(batch *scannedBatch) bool {
		return slices.ContainsFunc(batch.sources, func(source plan.Source) bool { return !isListed[source.GetKey()] })
	})
	return nil
}

// releaseResults ends the reservation of all results but c.batches.
func (c *cellQuery) releaseResults() {
	keptBytes := int64(0)
	for _, batch := range c.batches {
		keptBytes += batch.getMemoryBytes()
	}
	c.reservedBytes.Add(keptBytes - c.heldBytes.Swap(keptBytes))
}

func (c *cellQuery) runSteps(ctx context.Context) error {
	if cell, isComparable := c.getTieCell(); isComparable {
		c.batches = nil
		c.releaseResults()
		unequalOrigins, err := c.aggregateAttempts(ctx, cell)
		if err != nil || len(unequalOrigins) == 0 {
			return err
		}
		// The other origins are in the partials, so a replan or a division covers only these.
		c.shard.Origins = unequalOrigins
	}
	c.releaseResults()
	probed := selectSources(c.base, c.getOccupiedCell())
	if err := c.listFingerprints(ctx, probed); err != nil {
		return err
	}
	return c.removeCopies(ctx, probed)
}

// listFingerprints scans the sources that no batch has. The objects of probed are those of the base that overlap the cell.
func (c *cellQuery) listFingerprints(ctx context.Context, probed []plan.Source) error {
	isScanned := map[plan.SourceKey]bool{}
	for _, batch := range c.batches {
		for _, source := range batch.sources {
			isScanned[source.GetKey()] = true
		}
	}
	sources := slices.DeleteFunc(slices.Clone(c.sources), func(source plan.Source) bool { return isScanned[source.GetKey()] })
	batches, err := c.scatterTasks(ctx, plan.Job[scanParameters, scanResult]{
		Procedure: scanProcedure, Sources: sources, IsLight: c.isLight,
	}, func(indexes []int, parameters *scanParameters) {
		bounds := c.cell
		bounds.TimeRange = plan.GetTimeRange(getElements(sources, indexes))
		parameters.Step = stepList
		parameters.ProbedRange = plan.GetTimeRange(selectSources(probed, bounds))
	})
	c.batches = append(c.batches, batches...)
	return err
}

func getElements[Element any](elements []Element, indexes []int) []Element {
	selected := make([]Element, len(indexes))
	for position, index := range indexes {
		selected[position] = elements[index]
	}
	return selected
}

// scatterTasks runs one round trip within the cell's limit. prepare completes the parameters of a task. After a
// *snapshot.StaleError, the result covers the sources that were read.
func (c *cellQuery) scatterTasks(
	ctx context.Context, job plan.Job[scanParameters, scanResult], prepare func(indexes []int, parameters *scanParameters),
) (batches []*scannedBatch, err error) {
	if len(job.Sources) == 0 {
		return nil, nil
	}
	var listedBytes int64
	var origins deduplicate.OriginRange
	job.Prepare = c.newPrepareFunc(prepare)
	job.Collect = func(indexes []int, parameters *scanParameters, result *scanResult) error {
		listedBytes += result.ListedBytes
		origins.AddRange(result.Origins)
		if len(batches) > 0 {
			listedBytes += int64(len(result.Partial)) // Many partials may each have all series.
		}
		if listedBytes > c.maxBytes || result.ListedBytes > parameters.MaxListedBytes {
			return c.newSizeError(result.MiddleKey, origins)
		}
		copies, err := deduplicate.DecodeCopies(result.Copies)
		if err != nil {
			return err
		}
		batch := &scannedBatch{sources: getElements(job.Sources, indexes), scanResult: result, copies: copies}
		batches = append(batches, batch)
		c.heldBytes.Add(batch.getMemoryBytes())
		return c.reserveMemory(batch.getMemoryBytes())
	}
	err = scatterScans(ctx, c.query, job)
	return batches, err
}

// newPrepareFunc returns the Prepare of a job in the cell. prepare completes the parameters of a task.
func (c *cellQuery) newPrepareFunc(prepare func(indexes []int, parameters *scanParameters)) func([]int, int) *scanParameters {
	return func(indexes []int, batchCount int) *scanParameters {
		parameters := &scanParameters{
			Leaf: c.name, Sum: c.sumParameters, Cell: c.cell, Shard: c.shard, MaxListedBytes: min(c.maxBytes, maxBatchSkew*c.maxBytes/int64(batchCount)),
		}
		prepare(indexes, parameters)
		return parameters
	}
}

func (b *scannedBatch) getMemoryBytes() int64 { return b.ListedBytes + int64(len(b.Partial)) }

func countListedBytes(batches []*scannedBatch) (size int64) {
	for _, batch := range batches {
		size += batch.ListedBytes
	}
	return size
}

func (c *cellQuery) mergeBatches(ctx context.Context, target mergedAggregate, batches []*scannedBatch) error {
	for _, batch := range batches {
		if batch.Partial == nil {
			continue
		}
		if err := c.mergePartial(ctx, target, batch.Partial); err != nil {
			return err
		}
	}
	return nil
}

func (c *cellQuery) newSizeError(middleKey model.StreamKey, origins deduplicate.OriginRange) error {
	if halves, isDivisible := c.halveCell(middleKey); isDivisible {
		return &cellSizeError{halves, [2]deduplicate.Shard{c.shard, c.shard}}
	}
	if shards, isDivisible := c.shard.Halve(origins, plan.CountEntries(c.sources)); isDivisible {
		return &cellSizeError{[2]wire.Cell{c.cell, c.cell}, shards}
	}
	return errLimitLifted
}
