package metrics

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/wait"
)

// The overlay of a large tenant has millions of entries, and its resends have copies in most objects of the last minutes.
// Comparing those would pass each entry through the coordinator, and rebuild lines of all those objects. So each task
// asks the tenant's tables which of its entries are copies, and the overlay takes one round trip.
//
// The tables refuse what they cannot answer exactly, and then the comparison of cell.go runs instead. It also has the
// entries before their horizon. A comparison with few objects is faster than a failover or a repetition, so it also
// replaces those.

const (
	// tableBeginTimeout is how long one attempt waits for a table that is still loading its rows.
	tableBeginTimeout = 500 * time.Millisecond
	// tableFailoverTimeout covers the replacement of a table node and the loading of its successor.
	tableFailoverTimeout = 15 * time.Second
	tableRetryDelay      = 200 * time.Millisecond
	// maxTableScanCount bounds the scans of one overlay whose rows the tables refuse.
	maxTableScanCount = 2
	// defaultMaxComparedObjects is the default of Service.MaxComparedObjects.
	defaultMaxComparedObjects = 512
)

var (
	errTablesUnavailable = errors.New("a table cannot begin the count")
	errTablesRefused     = errors.New("the tables cannot answer the count")
)

// aggregateUncommitted is aggregateOverlay, but first lets the tables decide what they can.
func (l *leafQuery) aggregateUncommitted(ctx context.Context, whole overlay) error {
	tableCell := wire.Cell{Keys: whole.cell.Keys, TimeRange: l.getTableRange(whole)}
	if tableCell.TimeRange.IsEmpty() {
		return l.aggregateOverlay(ctx, whole)
	}
	isComparisonCostly := func() bool { return len(selectSources(l.base, tableCell)) > l.MaxComparedObjects }
	for deadline, scanCount := time.Now().Add(tableFailoverTimeout), 0; ; {
		start, err := l.countThroughTables(ctx, whole, tableCell.TimeRange)
		_, isStale := errors.AsType[*snapshot.StaleError](err)
		result, isRepeatable := "refused", false
		switch {
		case err == nil:
			if l.tableCounts.WithLabelValues("answered").Inc(); start == math.MinInt64 {
				return nil
			}
			whole.cell.TimeRange.Max = start - 1
			return l.aggregateOverlay(ctx, whole.restrictTo(whole.cell, whole.shard))
		case isStale:
			result = "stale"
		case errors.Is(err, errTablesUnavailable):
			result, isRepeatable = "unavailable", time.Now().Before(deadline)
		case errors.Is(err, errTablesRefused):
			scanCount++
			isRepeatable = scanCount < maxTableScanCount
		default:
			return err
		}
		switch l.tableCounts.WithLabelValues(result).Inc(); {
		case !isStale && !isRepeatable || !isComparisonCostly():
			return l.aggregateOverlay(ctx, whole)
		case isStale:
			// The record is now in a checked object, which only a new base and a new count can include.
			return cmp.Or(l.tracker.HandleFailure(ctx, whole.listed, err), errBaseReplaced)
		case !wait.Sleep(ctx, tableRetryDelay):
			return context.Cause(ctx)
		}
	}
}

// getTableRange returns the part of whole for which the tables may be asked. It is empty unless the tenant is large.
func (l *leafQuery) getTableRange(whole overlay) model.TimeRange {
	manifest := whole.listed.GetManifest()
	if l.dependsOnOrder || manifest == nil || l.config.UsesTables == nil || !l.config.UsesTables() {
		return model.EmptyTimeRange
	}
	timeRange := plan.GetTimeRange(whole.sources).Intersect(whole.cell.TimeRange).Intersect(l.config.Tables.GetMaxTimeRange(manifest))
	isLarge := slices.ContainsFunc(whole.sources, func(source plan.Source) bool { return source.Record != nil && source.Record.ID.IsLargeTenantObject() })
	for _, source := range l.base {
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

// compareSources is the order in which the coordinator and the workers number sources.
func compareSources(a, b plan.Source) int {
	switch {
	case a.Record != nil && b.Record != nil:
		return compareRecords(a.Record, b.Record)
	case a.Record != nil:
		return 1
	case b.Record != nil:
		return -1
	}
	return cmp.Compare(a.Section.Key, b.Section.Key)
}

func compareRecords(a, b *quorum.ListedRecord) int {
	if a.Partition != b.Partition {
		return cmp.Compare(a.Partition, b.Partition)
	}
	return model.CompareIDs(a.ID, b.ID)
}

// countThroughTables adds the entries of whole from start on, which is in timeRange. After an error that aggregateUncommitted
// recovers from, it has added none: a source that was not read completely may have been chosen to count a copy.
func (l *leafQuery) countThroughTables(ctx context.Context, whole overlay, timeRange model.TimeRange) (start int64, _ error) {
	beginContext, cancel := context.WithTimeout(ctx, tableBeginTimeout)
	defer cancel()
	running, err := l.config.Tables.BeginCount(beginContext, l.query.GetTenant(), whole.listed.GetManifest(), timeRange)
	defer func() { go l.config.Tables.EndCount(ctx, &running) }()
	if err != nil {
		return 0, errTablesUnavailable
	} else if running.TimeRange.IsEmpty() {
		return 0, errTablesRefused
	}
	whole.cell.TimeRange = running.TimeRange
	sources := selectSources(whole.sources, whole.cell)
	slices.SortFunc(sources, compareSources)
	var results []*tableResult
	var heldBytes int64
	defer func() { l.reservedBytes.Add(-heldBytes) }()
	err = plan.Scatter(ctx, l.query, plan.Job[tableParameters, tableResult]{
		Procedure: tableProcedure, Sources: sources, IsLight: l.isLight,
		Prepare: func(indexes []int, _ int) *tableParameters {
			return &tableParameters{Leaf: l.name, Sum: l.sumParameters, Cell: whole.cell, Count: running, SourceIndexes: slices.Sorted(slices.Values(indexes))}
		},
		Collect: func(_ []int, _ *tableParameters, result *tableResult) error {
			if result.LimitMessage != "" {
				return metric.NewLimitError("%s", result.LimitMessage)
			}
			// Many partials may each have all series. The comparison divides such a cell.
			size := int64(len(result.Partial) + len(result.Duplicates))
			if result.IsRefused || len(results) > 0 && heldBytes+size > maxConcurrentCells*l.CellBytes {
				return errTablesRefused
			}
			results, heldBytes = append(results, result), heldBytes+size
			return l.reserveMemory(size)
		},
	})
	for index := 0; err == nil && index < len(results); index++ {
		if err = l.mergePartial(ctx, l.total, results[index].Partial); err == nil && results[index].Duplicates != nil {
			err = l.mergePartial(ctx, l.duplicates, results[index].Duplicates)
		}
	}
	return running.TimeRange.Min, err
}
