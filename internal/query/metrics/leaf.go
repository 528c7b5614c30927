package metrics

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/deduplicate"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/recovery"
)

const (
	// maxUnscheduledBytes is the largest input that the coordinator processes without a CPU slot. Its steps are serial, so if
	// each waited behind a scan, that wait would bound the throughput of all workers together.
	maxUnscheduledBytes = 16 << 10
	// summarySpeedup is about the time of a count from the heads of an object over that from its summary.
	summarySpeedup = 16
	// columnSpeedup is about the time of a scan that rebuilds lines over that of a scan of columns.
	columnSpeedup = 16
)

// mergedAggregate is an aggregate on the coordinator: a *logql.Partial or a Sum.
type mergedAggregate interface {
	Size() int64
	MergeBinary(encoded []byte) error
}

// leafQuery computes the partial aggregate of one leaf, or a Sum, with one base.
type leafQuery struct {
	*Service
	query *plan.Query
	// Either name or sumParameters is set.
	name          leafName
	sumParameters []byte
	// newPartial returns an empty aggregate of the leaf. It is nil for a Sum.
	newPartial func() *logql.Partial
	// isLight means that the aggregate needs few or no lines.
	dependsOnOrder, isLight bool

	tracker *snapshot.Tracker
	// addBase adds the entries that objects, which share none, have in cell to total.
	addBase func(ctx context.Context, objects []plan.Source, cell wire.Cell) error
	base    []plan.Source
	// replanMutex guards replanned, the last result of listOverlay.
	replanMutex sync.Mutex
	replanned   overlay
	// cellSlots bounds the cells that are in progress.
	cellSlots *semaphore.Weighted
	// reservedBytes is the memory of the query.
	reservedBytes atomic.Int64

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// total has every copy of an entry, and duplicates all but one.
	total, duplicates mergedAggregate
	// checkpoint belongs to the CPU slot of the running update. It is a separate allocation, so that a finished partial, which
	// refers to it, does not keep the sources of its leaf.
	checkpoint *func() error
}

// aggregateLeafPart returns the aggregate of the sources of tracker in scope. The query's other aggregates take finishedBytes.
func (s *Service) aggregateLeafPart(
	ctx context.Context, query *plan.Query, tracker *snapshot.Tracker, leaf *logql.Leaf, name leafName, scope wire.Cell, finishedBytes int64,
) (*logql.Partial, error) {
	for {
		l := s.newLeafQuery(query, tracker)
		l.name = name
		l.dependsOnOrder, l.isLight = leaf.DependsOnOrder(), leaf.CountsColumns()
		l.reservedBytes.Store(finishedBytes)
		checkpoint := l.checkpoint
		limits := s.config.getLeafLimits(&name, func() error { return (*checkpoint)() })
		l.newPartial = func() *logql.Partial { return leaf.NewPartial(name.Steps, limits) }
		total, duplicates := l.newPartial(), l.newPartial()
		l.total, l.duplicates = total, duplicates
		l.addBase = func(ctx context.Context, objects []plan.Source, cell wire.Cell) error {
			return l.aggregateBase(ctx, leaf, objects, cell)
		}
		err := l.aggregateScope(ctx, scope)
		if err == nil {
			err = l.updatePartials(ctx, duplicates.Size(), func() error { return total.RemoveDuplicates(duplicates) })
		}
		if !errors.Is(err, errBaseReplaced) {
			return total, err
		}
	}
}

func (s *Service) newLeafQuery(query *plan.Query, tracker *snapshot.Tracker) *leafQuery {
	return &leafQuery{
		Service: s, query: query, tracker: tracker, cellSlots: semaphore.NewWeighted(maxConcurrentCells),
		checkpoint: new(func() error),
	}
}

// aggregateScope chooses the base, and fills l.total and l.duplicates.
func (l *leafQuery) aggregateScope(ctx context.Context, scope wire.Cell) error {
	whole := overlay{cell: scope, listed: l.tracker.GetSnapshot()}
	if whole.sources = plan.ListSources(whole.listed); !l.dependsOnOrder {
		l.base, whole.sources = deduplicate.SelectBase(whole.sources)
	}
	if isAggregated, err := l.aggregateInSubqueries(ctx, whole); isAggregated {
		return err
	}
	base := l.base
	group, groupContext := recovery.NewGroup(ctx)
	group.Go(func() error { return l.aggregateBaseObjects(groupContext, whole.listed, base, scope) })
	group.Go(func() error { return l.aggregateUncommitted(groupContext, whole) })
	err := group.Wait()
	if errors.Is(err, errBaseReplaced) {
		l.metrics.restarts.Inc()
	}
	return err
}

// SelectCountedObjects returns a plan.ScopeVisitor.IsNeeded that omits spare objects (I14), unless the result depends on which
// copy of an entry is the earliest.
func SelectCountedObjects(dependsOnOrder bool) func(*catalog.Object) bool {
	return func(object *catalog.Object) bool {
		return !object.IsSpare || dependsOnOrder && !object.HasOnlyLaterCopies
	}
}

// aggregateBaseObjects adds the entries that objects of listed have in cell to l.total.
func (l *leafQuery) aggregateBaseObjects(ctx context.Context, listed *snapshot.Snapshot, objects []plan.Source,
	cell wire.Cell,
) error {
	defer l.metrics.observePhase("base", time.Now())
	if err := l.addBase(ctx, objects, cell); err != nil {
		return cmp.Or(l.tracker.HandleFailure(ctx, listed, err), errBaseReplaced)
	}
	return nil
}

func (l *leafQuery) aggregateBase(ctx context.Context, leaf *logql.Leaf, base []plan.Source, scope wire.Cell) error {
	usesSummaries := leaf.CountsColumns()
	hasLineFilter := leaf.NewScanOptions(scope.Keys, scope.TimeRange).LineFilter != nil
	minBatchWeight := int64(plan.DefaultMinBatchWeight)
	if usesSummaries && needsNoHeads(leaf, base) {
		minBatchWeight *= summarySpeedup
	} else if !usesSummaries && leaf.Pipeline.IsColumnar() {
		minBatchWeight *= columnSpeedup
	}
	return scatterScans(ctx, l.query, plan.Job[scanParameters, scanResult]{
		Procedure: scanProcedure, Sources: base, IsLight: usesSummaries, MinBatchWeight: minBatchWeight,
		Prepare: func(indexes []int, _ int) *scanParameters {
			parameters := &scanParameters{Leaf: l.name, Cell: scope, Step: stepAggregateOthers, IsBase: true}
			for _, index := range indexes {
				object := base[index].Section.Object
				if usesSummaries {
					parameters.Summaries = append(parameters.Summaries, block.Extent{Offset: object.SummaryOffset, Length: object.SummaryLength})
				} else if hasLineFilter {
					// Only the objects of slices have a placement key. Dashboards repeat their queries over those.
					parameters.CachesMatches = append(parameters.CachesMatches, object.PlacementKey != 0)
				}
			}
			return parameters
		},
		Collect: func(_ []int, _ *scanParameters, result *scanResult) error {
			return l.mergePartial(ctx, l.total, result.Partial)
		},
	})
}

// needsNoHeads reports whether the summaries of base will answer leaf, whatever its steps. Each has the service and the level, and
// those of slices have timestamps.
func needsNoHeads(leaf *logql.Leaf, base []plan.Source) bool {
	names := leaf.Pipeline.GetLabelNames()
	for _, matcher := range leaf.Pipeline.Selector() {
		names = append(names, matcher.Name)
	}
	return !leaf.Pipeline.Columns().AllMetadata &&
		!slices.ContainsFunc(names, func(name string) bool { return name != model.ServiceNameLabel && name != model.DetectedLevelLabel }) &&
		!slices.ContainsFunc(base, func(source plan.Source) bool { return source.Section.Object.PlacementKey == 0 })
}

func (l *leafQuery) mergePartial(ctx context.Context, target mergedAggregate, encoded []byte) error {
	return l.updatePartials(ctx, int64(len(encoded)), func() error { return target.MergeBinary(encoded) })
}

// updatePartials runs update, which adds inputBytes to l.total or l.duplicates.
func (l *leafQuery) updatePartials(ctx context.Context, inputBytes int64, update func() error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previousBytes := l.total.Size() + l.duplicates.Size()
	err := l.runStep(ctx, inputBytes, func(checkpoint func() error) error {
		*l.checkpoint = checkpoint
		return update()
	})
	*l.checkpoint = func() error { return nil }
	return cmp.Or(err, l.reserveMemory(l.total.Size()+l.duplicates.Size()-previousBytes))
}

// runStep runs step in a CPU slot, unless its input is small.
func (l *leafQuery) runStep(ctx context.Context, inputBytes int64, step func(checkpoint func() error) error) error {
	if inputBytes <= maxUnscheduledBytes {
		return step(ctx.Err)
	}
	return l.query.RunWithCPU(ctx, step)
}

func (l *leafQuery) reserveMemory(addedBytes int64) error {
	return l.query.ReserveWorkingMemory(l.reservedBytes.Add(addedBytes))
}
