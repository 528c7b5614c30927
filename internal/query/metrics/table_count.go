package metrics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

// The overlay of a large tenant has millions of entries, and its resends have copies in most objects of the last minutes.
// Comparing those would pass each entry through the coordinator, and rebuild lines of all those objects. So each task
// asks the tenant's tables which of its entries are copies, and the overlay takes one round trip.
//
// The comparison of cell.go has what the tables can never answer, such as the entries before their horizon. A transient
// failure selects it only for a small overlay: a costlier fallback would sustain the overload that caused it.

const (
	// tableCallTimeout is how long a count waits for a table. A machine that loses half of its CPU time takes up to 2 s.
	tableCallTimeout = 4 * time.Second
	// quickTableTimeout replaces it for a count whose comparison is cheap.
	quickTableTimeout = 500 * time.Millisecond
	// tableFailoverTimeout covers the replacement of a table node and the loading of its successor.
	tableFailoverTimeout = 20 * time.Second
	tableRetryDelay      = 200 * time.Millisecond
	// A comparison is cheap up to Service.MaxComparedObjects, by default defaultMaxComparedObjects, and up to
	// comparedEntriesPerObject times as many entries of the overlay.
	defaultMaxComparedObjects = 512
	comparedEntriesPerObject  = 512
	// minTableBatchWeight is Job.MinBatchWeight of sources whose lines are read. Each task calls every table.
	minTableBatchWeight = 64 << 20
	// minLightTableBatchWeight is for other sources, whose lines are still hashed.
	minLightTableBatchWeight = 2 << 20
)

// tableRefusal is the reason why the tables have not answered a count. It is also the label of a metric.
type tableRefusal string

const (
	// refusalUnavailable means that a call of a table has failed.
	refusalUnavailable tableRefusal = "unavailable"
	// refusalStale means that a source has disappeared.
	refusalStale tableRefusal = "stale"
	// refusalManyRows means that the rows exceed the memory of a table.
	refusalManyRows tableRefusal = "many_rows"
	// refusalHorizon means that the whole time range precedes the horizon.
	refusalHorizon tableRefusal = "horizon"
	// refusalLevel means that two copies of an entry have different levels.
	refusalLevel tableRefusal = "level"
	// refusalManySeries means that the results of the tasks exceed the coordinator's memory.
	refusalManySeries tableRefusal = "many_series"
)

func (r tableRefusal) Error() string { return "the tables cannot answer the count: " + string(r) }

// aggregateUncommitted is aggregateOverlay, but first lets the tables decide what they can, newest entries first.
func (l *leafQuery) aggregateUncommitted(ctx context.Context, remaining overlay) error {
	deadline, maxDuration := time.Now().Add(tableFailoverTimeout), uint64(math.MaxUint64)
	for len(remaining.sources) > 0 {
		probed := selectSources(l.base, remaining.getOccupiedCell())
		timeRange := l.getTableRange(remaining, probed)
		if timeRange.IsEmpty() {
			break
		}
		isDivided := uint64(timeRange.Max-timeRange.Min) > maxDuration
		if isDivided {
			timeRange.Min = timeRange.Max - int64(maxDuration)
		}
		isComparisonCheap := len(probed) <= l.MaxComparedObjects &&
			plan.CountEntries(remaining.sources) <= int64(l.MaxComparedObjects)*comparedEntriesPerObject
		start, err := l.countThroughTables(ctx, remaining, timeRange, isComparisonCheap)
		refusal, isRefused := errors.AsType[tableRefusal](err)
		countResult := func(next string) { l.metrics.tableCounts.WithLabelValues(string(refusal), next).Inc() }
		switch duration := uint64(timeRange.Max - timeRange.Min); {
		case err == nil:
			if l.metrics.tableCounts.WithLabelValues("answered", "none").Inc(); start == math.MinInt64 {
				return nil
			}
			remaining.cell.TimeRange.Max, deadline = start-1, time.Now().Add(tableFailoverTimeout)
			remaining = remaining.restrictTo(remaining.cell, remaining.shard)
			if !isDivided || start > timeRange.Min {
				return l.compareOverlay(ctx, remaining)
			}
		case !isRefused:
			return err
		case refusal == refusalStale && !isComparisonCheap:
			// The record is now in a checked object, and the count needs a root with that.
			countResult("replan")
			if err := l.tracker.HandleFailure(ctx, remaining.listed, err); err != nil {
				return err
			}
			if remaining, err = l.extendBase(ctx, remaining); err != nil {
				return err
			}
		case refusal == refusalManyRows && !isComparisonCheap && duration > uint64(time.Second):
			countResult("divide")
			maxDuration = duration / 2
		case refusal != refusalUnavailable || isComparisonCheap:
			countResult("compare")
			return l.compareOverlay(ctx, remaining)
		case time.Now().After(deadline):
			countResult("fail")
			return status.Errorf(status.Unavailable, "no answer for %s: %s; retry later", tableFailoverTimeout, err.Error())
		default:
			if countResult("retry"); !wait.Sleep(ctx, tableRetryDelay) {
				return context.Cause(ctx)
			}
		}
	}
	return l.compareOverlay(ctx, remaining)
}

func (l *leafQuery) compareOverlay(ctx context.Context, whole overlay) error {
	if len(whole.sources) > 0 {
		defer l.metrics.observePhase("comparison", time.Now())
	}
	return l.aggregateOverlay(ctx, whole)
}

func (s *Service) usesTables() bool { return s.config.UsesTables != nil && s.config.UsesTables() }

// getTableRange returns the part of whole for which the tables may be asked. It is empty unless the tenant is large.
// probed has the objects of the base that overlap the sources of whole.
func (l *leafQuery) getTableRange(whole overlay, probed []plan.Source) model.TimeRange {
	manifest := whole.listed.GetManifest()
	if l.dependsOnOrder || manifest == nil || !l.usesTables() {
		return model.EmptyTimeRange
	}
	timeRange := whole.getOccupiedCell().TimeRange.Intersect(l.config.Tables.GetMaxTimeRange(manifest))
	isLarge := slices.ContainsFunc(whole.sources, func(source plan.Source) bool { return source.Record != nil && source.Record.ID.IsLargeTenantObject() })
	for _, source := range probed {
		object := source.Section.Object
		if !object.Section.TimeRange.Overlaps(timeRange) {
			continue
		}
		// Only the objects of rounds and slices have a placement key.
		isLarge = isLarge || object.PlacementKey != 0
		// The tables know only the checked objects of the base.
		if !object.IsChecked && object.Section.TimeRange.Max >= timeRange.Max {
			return model.EmptyTimeRange
		} else if !object.IsChecked {
			timeRange.Min = object.Section.TimeRange.Max + 1
		}
	}
	if !isLarge {
		return model.EmptyTimeRange
	}
	return timeRange
}

// getTaskOrder orders sources as a task has them: its sections, and then its records by partition.
func getTaskOrder(source plan.Source) int64 {
	if source.Record == nil {
		return -1
	}
	return int64(source.Record.Partition)
}

// countThroughTables adds the entries of whole from start on, which is in timeRange. After an error that aggregateUncommitted
// recovers from, it has added none: a source that was not read completely may have been chosen to count a copy.
func (l *leafQuery) countThroughTables(ctx context.Context, whole overlay, timeRange model.TimeRange,
	isComparisonCheap bool,
) (start int64, _ error) {
	callTimeout, beginTime := tableCallTimeout, time.Now()
	if isComparisonCheap {
		callTimeout = quickTableTimeout
	}
	beginContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	running, err := l.config.Tables.BeginCount(beginContext, l.query.GetTenant(), whole.listed.GetManifest(), timeRange)
	defer func() { go l.config.Tables.EndCount(ctx, &running) }()
	if l.metrics.observePhase("table_begin", beginTime); err != nil {
		return 0, cmp.Or(context.Cause(ctx), fmt.Errorf("%w: %s", refusalUnavailable, err.Error()))
	} else if running.TimeRange.IsEmpty() {
		return 0, refusalHorizon
	}
	defer l.metrics.observePhase("table_rows", time.Now())
	minBatchWeight := int64(minTableBatchWeight)
	if l.isLight {
		minBatchWeight = minLightTableBatchWeight
	}
	whole.cell.TimeRange = running.TimeRange
	sources := selectSources(whole.sources, whole.cell)
	slices.SortFunc(sources, func(a, b plan.Source) int { return cmp.Compare(getTaskOrder(a), getTaskOrder(b)) })
	var results []*tableResult
	var heldBytes int64
	defer func() { l.reservedBytes.Add(-heldBytes) }()
	err = plan.Scatter(ctx, l.query, plan.Job[tableParameters, tableResult]{
		Procedure: tableProcedure, Sources: sources, IsLight: l.isLight, MinBatchWeight: minBatchWeight,
		IsAllOrNothing: true,
		Prepare: func(indexes []int, _ int) *tableParameters {
			return &tableParameters{
				Leaf: l.name, Sum: l.sumParameters, Cell: whole.cell, Count: running, SourceIndexes: indexes,
				CallTimeout: callTimeout,
			}
		},
		Collect: func(_ []int, _ *tableParameters, result *tableResult) error {
			if result.LimitMessage != "" {
				return metric.NewLimitError("%s", result.LimitMessage)
			}
			if result.Refusal != "" {
				return result.Refusal
			}
			// Many partials may each have all series. The comparison divides such a cell.
			size := int64(len(result.Partial) + len(result.Duplicates))
			if len(results) > 0 && heldBytes+size > maxConcurrentCells*l.CellBytes {
				return refusalManySeries
			}
			results, heldBytes = append(results, result), heldBytes+size
			return l.reserveMemory(size)
		},
	})
	if _, isStale := errors.AsType[*snapshot.StaleError](err); isStale {
		return 0, fmt.Errorf("%w: %w", refusalStale, err)
	}
	for index := 0; err == nil && index < len(results); index++ {
		if err = l.mergePartial(ctx, l.total, results[index].Partial); err == nil && results[index].Duplicates != nil {
			err = l.mergePartial(ctx, l.duplicates, results[index].Duplicates)
		}
	}
	return running.TimeRange.Min, err
}
