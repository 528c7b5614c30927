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
	"ringlog/internal/quorum"
)

// The overlay of a large tenant has millions of entries, and its resends have copies in most objects of the last minutes.
// Comparing those would pass each entry through the coordinator, and rebuild lines of all those objects. So each task
// asks the tenant's tables which of its entries are copies, and the overlay takes one round trip.
//
// The tables refuse what they cannot answer exactly, and then the comparison of cell.go runs instead. It also has the
// entries before their horizon.

// tableBeginTimeout is how long a count waits for a table that is still loading its rows.
const tableBeginTimeout = 500 * time.Millisecond

var errTablesRefused = errors.New("the tables cannot answer the count")

// aggregateUncommitted is aggregateOverlay, but first lets the tables decide what they can.
func (l *leafQuery) aggregateUncommitted(ctx context.Context, whole overlay) error {
	if timeRange := l.getTableRange(whole); !timeRange.IsEmpty() {
		start, err := l.countThroughTables(ctx, whole, timeRange)
		_, isStale := errors.AsType[*snapshot.StaleError](err)
		switch {
		case err == nil:
			l.tableCounts.WithLabelValues("answered").Inc()
			if start == math.MinInt64 {
				return nil
			}
			whole.cell.TimeRange.Max = start - 1
			whole = whole.restrictTo(whole.cell, whole.shard)
		case isStale:
			l.tableCounts.WithLabelValues("stale").Inc()
		case errors.Is(err, errTablesRefused):
			l.tableCounts.WithLabelValues("refused").Inc()
		default:
			return err
		}
	}
	return l.aggregateOverlay(ctx, whole)
}

// getTableRange returns the part of whole for which the tables may be asked. It is empty unless the tenant is large.
func (l *leafQuery) getTableRange(whole overlay) model.TimeRange {
	isLarge := func(source plan.Source) bool { return source.Record != nil && source.Record.ID.IsLargeTenantObject() }
	if l.dependsOnOrder || whole.listed.GetManifest() == nil || !slices.ContainsFunc(whole.sources, isLarge) ||
		l.config.UsesTables == nil || !l.config.UsesTables() {
		return model.EmptyTimeRange
	}
	timeRange := plan.GetTimeRange(whole.sources).Intersect(whole.cell.TimeRange)
	for _, source := range l.base {
		// The tables know only the checked objects of the base.
		if object := source.Section.Object; !object.IsChecked && object.Section.TimeRange.Overlaps(timeRange) {
			if object.Section.TimeRange.Max >= timeRange.Max {
				return model.EmptyTimeRange
			}
			timeRange.Min = object.Section.TimeRange.Max + 1
		}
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
	if err != nil || running.TimeRange.IsEmpty() {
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
