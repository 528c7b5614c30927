package querier

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"ringlog/internal/logql"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
)

// maxConcurrentRegions overlaps the planning of one region with the scan of another.
const maxConcurrentRegions = 2

// maxUnscheduledMergeBytes is the largest partial aggregate that is merged without a CPU slot. Merges are serial, so
// if each waited behind a scan on the coordinator, that wait would bound the throughput of all workers together.
const maxUnscheduledMergeBytes = 16 << 10

// QueryMetric evaluates a metric query at each step of the request.
func (q *Querier) QueryMetric(ctx context.Context, request MetricRequest) (MetricResult, error) {
	plan := request.Query.Metric
	if plan == nil {
		return MetricResult{}, status.Errorf(status.InvalidArgument, "expected a metric query, but this is a log query")
	}
	if err := request.Steps.Validate(); err != nil {
		return MetricResult{}, err
	}
	var result logql.Result
	statistics, err := q.runQuery(ctx, metricKind, request.Tenant, func(ctx context.Context, running *query) (err error) {
		var partials []*logql.Partial
		var finishedBytes int64
		for index, leaf := range plan.Leaves() {
			scan := running.newLeafScan(pipelineName{request.Query.String(), index}, leaf, request.Steps)
			scan.otherBytes = finishedBytes
			isForwarded, err := scan.forward(ctx, leaf)
			if !isForwarded {
				err = scan.run(ctx, leaf)
			}
			if err != nil {
				return err
			}
			partials, finishedBytes = append(partials, scan.partial), finishedBytes+scan.partial.Size()
		}
		return running.runWithCPU(ctx, func(checkpoint func() error) (err error) {
			result, err = plan.Evaluate(ctx, request.Steps, partials, q.getLimits(checkpoint))
			return err
		})
	})
	return MetricResult{result, statistics}, err
}

func (q *Querier) getLimits(checkpoint func() error) logql.Limits {
	return logql.Limits{MaxSeries: q.config.MaxSeries, MaxBytes: q.getMaxResultBytes() / 2, Checkpoint: checkpoint}
}

// leafScan computes the partial aggregate of one leaf of a metric query.
type leafScan struct {
	cellPlanner
	steps   logql.Steps
	sources *snapshot.Tracker
	// otherBytes is the memory of the query's earlier leaves.
	otherBytes int64

	// partialMutex guards the remaining fields.
	partialMutex sync.Mutex
	partial      *logql.Partial
	// mergeCheckpoint belongs to the CPU slot of the running merge.
	mergeCheckpoint func() error
}

func (q *query) newLeafScan(name pipelineName, leaf *logql.Leaf, steps logql.Steps) *leafScan {
	scan := &leafScan{cellPlanner: cellPlanner{q, name, leaf.Pipeline.Selector()}, steps: steps}
	scan.partial = leaf.NewPartial(steps, q.getLimits(func() error { return scan.mergeCheckpoint() }))
	return scan
}

func (s *leafScan) run(ctx context.Context, leaf *logql.Leaf) (err error) {
	scope := newScope(s.selector, s.clampToRetention(s.tenant, leaf.GetTimeRange(s.steps)))
	if s.sources, err = s.trackSources(ctx, scope); err != nil {
		return err
	}
	// A count begins with the heads even if it reads metadata, since the entries may have none.
	if leaf.CountsColumns() && mayHaveCopies(s.sources.GetSnapshot()) {
		return s.countSlices(ctx, scope)
	}
	return s.aggregateRegions(ctx, scope, !leaf.CountsColumns())
}

// aggregateRegions is aggregateRegion for bounds of any size.
func (s *leafScan) aggregateRegions(ctx context.Context, bounds cell, withBodies bool) error {
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(maxConcurrentRegions)
	for _, region := range s.divideRegions(s.sources.GetSnapshot(), bounds) {
		group.Go(func() error { return s.aggregateRegion(ctx, region, withBodies) })
	}
	return group.Wait()
}

func getNeededColumns(pipeline *logql.Pipeline) (needsLines, needsMetadata bool) {
	columns := pipeline.Columns()
	return columns.Lines || pipeline.HasLineFilter(), columns.AllMetadata || len(columns.MetadataNames) > 0
}

// aggregateRegion adds each entry of bounds to the partial aggregate exactly once.
func (s *leafScan) aggregateRegion(ctx context.Context, bounds cell, withBodies bool) error {
	var taken *snapshot.Snapshot
	var cells []*cellParameters
	if err := s.sources.RunWithReplans(ctx, func(latest *snapshot.Snapshot) (err error) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		taken = latest
		cells, err = s.planCells(ctx, taken, bounds, withBodies)
		return err
	}); err != nil {
		return err
	}
	return s.runCells(ctx, taken, cells)
}

// runCells starts the heaviest cells first, so that the workers finish at nearly the same time.
func (s *leafScan) runCells(ctx context.Context, taken *snapshot.Snapshot, cells []*cellParameters) error {
	order := make([]int, len(cells))
	for index := range order {
		order[index] = index
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(cells[b].weight, cells[a].weight) })
	tasks := make([]assignment, len(cells))
	for taskIndex, index := range order {
		tasks[taskIndex] = assignment{s.chooseWorker(cells, index), cells[index].weight}
	}
	return s.dispatchTasks(ctx, tasks, func(ctx context.Context, taskIndex, worker int) error {
		return s.runCell(ctx, taken, cells[order[taskIndex]], worker)
	})
}

// runCell merges the cell's result or, if it has none, plans the cell again.
func (s *leafScan) runCell(ctx context.Context, taken *snapshot.Snapshot, planned *cellParameters, worker int) error {
	result, err := aggregateCellProcedure.call(ctx, s, s.getCandidates(worker), &aggregationParameters{planned, s.steps})
	switch {
	case err != nil:
		if err := s.sources.HandleFailure(ctx, taken, err); err != nil {
			return err
		}
		if planned.Slice != nil {
			return s.countSlices(ctx, cell{planned.Cell.Keys, planned.Slice.TimeRange})
		}
		return s.aggregateRegion(ctx, planned.Cell, planned.WithBodies)
	case result.NeedsBodies, result.NeedsCells:
		return s.aggregateRegion(ctx, planned.Cell, result.NeedsBodies)
	case result.IsTooLarge:
		earlier, later := planned.Cell.halveTime()
		if err := s.aggregateRegion(ctx, earlier, planned.WithBodies); err != nil {
			return err
		}
		return s.aggregateRegion(ctx, later, planned.WithBodies)
	}
	return s.mergePartial(ctx, result.Partial)
}

func (s *leafScan) mergePartial(ctx context.Context, encoded []byte) error {
	s.partialMutex.Lock()
	defer s.partialMutex.Unlock()
	if err := s.usePartial(ctx, int64(len(encoded)), func() error { return s.partial.MergeBinary(encoded) }); err != nil {
		return err
	}
	return s.reserveResultMemory(s.otherBytes + s.partial.Size())
}

// usePartial runs step, which merges or encodes size bytes of s.partial, in a CPU slot unless size is small.
func (s *leafScan) usePartial(ctx context.Context, size int64, step func() error) error {
	runStep := func(checkpoint func() error) error {
		s.mergeCheckpoint = checkpoint
		return step()
	}
	if size <= maxUnscheduledMergeBytes {
		return runStep(ctx.Err)
	}
	return s.runWithCPU(ctx, runStep)
}
