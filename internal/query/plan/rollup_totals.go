package plan

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

// The totals of roll-ups replace a scan only in the periods for which all of the following hold in one snapshot:
//
//   - The period lies within the scope, and so within the retention, and no step edge cuts it.
//   - Every source that overlaps it is a checked object or a spare one, so the former have each entry once (I13, I14).
//   - No deletion overlaps it.
//   - No roll-up that overlaps it has a label or metadata that the query reads, other than the service.
//
// The checked objects without totals are scanned for those periods, from the same snapshot. The other periods take their own.

const (
	// defaultMinRollupObjects is the default of Config.MinRollupObjects.
	defaultMinRollupObjects = 512
	// maxPeriods restricts totals to the last 3.7 years of a scope.
	maxPeriods = 1 << 16
)

// TotalsQuery is a sum that depends only on the service, the level, the size and the pane of an entry that lacks certain names.
type TotalsQuery struct {
	Selector model.Selector
	// LabelNames and MetadataNames are what the sum reads besides Selector.
	LabelNames, MetadataNames []string
	// GetPaneEnd returns the last timestamp whose entries may be summed with those of timestamp.
	GetPaneEnd func(timestamp int64) int64
	// AddTotal adds selected entries in the pane of timestamp. key has only their service. It runs in a CPU slot.
	AddTotal func(key model.StreamKey, timestamp int64, total *catalog.Total) error
}

func (t *TotalsQuery) canUseRollup(rollup *catalog.Rollup) bool {
	hasLabel := func(name string) bool {
		return name != model.ServiceNameLabel && slices.Contains(rollup.LabelNames, name)
	}
	return !slices.ContainsFunc(t.LabelNames, hasLabel) &&
		!slices.ContainsFunc(t.Selector, func(matcher model.Matcher) bool { return hasLabel(matcher.Name) }) &&
		!slices.ContainsFunc(t.MetadataNames, func(name string) bool { return slices.Contains(rollup.MetadataNames, name) })
}

// totalsListing lists one manifest for a TotalsQuery.
type totalsListing struct {
	*TotalsQuery
	query *Query
	cell  wire.Cell

	// periods starts at firstPeriod. It is empty if the snapshot has all objects.
	periods     []periodState
	firstPeriod catalog.Period
	// rollups describe distinct objects, none of which is in the snapshot.
	rollups []listedRollup
}

type periodState struct {
	needsScan bool
	// objectCount estimates the period's share of the objects that roll-ups replace.
	objectCount float64
}

type listedRollup struct {
	*catalog.Rollup
	timeRange model.TimeRange
}

func (l *totalsListing) getMinObjectCount() int64 {
	return cmp.Or(l.query.coordinator.config.MinRollupObjects, defaultMinRollupObjects)
}

// getPeriods returns the elements of l.periods that overlap timeRange.
func (l *totalsListing) getPeriods(timeRange model.TimeRange) []periodState {
	from := max(int(catalog.GetPeriod(timeRange.Min)-l.firstPeriod), 0)
	to := min(int(catalog.GetPeriod(timeRange.Max)-l.firstPeriod)+1, len(l.periods))
	if from >= to {
		return nil
	}
	return l.periods[from:to]
}

func (l *totalsListing) requireScan(timeRange model.TimeRange) {
	periods := l.getPeriods(timeRange)
	for index := range periods {
		periods[index].needsScan = true
	}
}

// initializePeriods sets l.periods for the part of the cell in storedRange, and reports whether totals may answer for any hour.
func (l *totalsListing) initializePeriods(storedRange model.TimeRange) (hasUsableHour bool) {
	storedRange = storedRange.Intersect(l.cell.TimeRange)
	lastPeriod := catalog.GetPeriod(storedRange.Max)
	l.firstPeriod = max(catalog.GetPeriod(storedRange.Min), lastPeriod-maxPeriods)
	for period := l.firstPeriod; period <= lastPeriod; period++ {
		timeRange := period.GetTimeRange()
		isUsable := l.cell.TimeRange.ContainsRange(timeRange) && l.GetPaneEnd(timeRange.Min) >= timeRange.Max && !l.query.deletions.Overlaps(timeRange)
		l.periods = append(l.periods, periodState{needsScan: !isUsable})
		hasUsableHour = hasUsableHour || isUsable && timeRange.Min < timeRange.Max
	}
	return hasUsableHour
}

// listObjects is a snapshot.Request.ListObjects. It holds no more memory than a listing may without a reservation, and leaves the
// time ranges of the excess to scans.
func (l *totalsListing) listObjects(ctx context.Context, manifest *catalog.Manifest, addObject func(*catalog.Object) bool) (isListed bool, err error) {
	l.periods, l.rollups = nil, nil
	var objectCount int64
	if l.initializePeriods(manifest.GetTimeRange()) {
		objectCount, err = manifest.EstimateObjectCount(ctx, l.cell.TimeRange, l.getMinObjectCount())
	}
	if objectCount <= l.getMinObjectCount() {
		l.periods = nil
		return false, err
	}
	remainingBytes := l.query.GetUnaccountedSourceCount() * listedObjectBytes
	addRollup := func(rollup *catalog.Rollup, timeRange model.TimeRange) bool {
		switch totals, size := rollup.ExtractTotals(); {
		case !l.canUseRollup(rollup) || size > remainingBytes:
			l.requireScan(timeRange)
		case len(rollup.Totals) == 0:
			return false
		default:
			remainingBytes -= size
			l.rollups = append(l.rollups, listedRollup{totals, timeRange})
			periods := l.getPeriods(timeRange)
			for index := range periods {
				periods[index].objectCount += float64(rollup.ObjectCount) / float64(catalog.GetPeriod(timeRange.Max)-catalog.GetPeriod(timeRange.Min)+1)
			}
		}
		return true
	}
	return true, manifest.VisitUnresolvedObjects(ctx, l.cell.TimeRange, addRollup, func(object *catalog.Object) bool {
		if remainingBytes < listedObjectBytes {
			l.requireScan(object.Section.TimeRange)
			return true
		}
		remainingBytes -= listedObjectBytes
		return addObject(object)
	})
}

// divideCell returns the time ranges for which the totals and the sections of listed have each entry once, and the rest of the cell.
func (l *totalsListing) divideCell(listed *snapshot.Snapshot) (covered, uncovered []model.TimeRange) {
	for _, record := range listed.Records {
		l.requireScan(record.TimeRange)
	}
	for _, section := range listed.Sections {
		if section.Object == nil || !section.Object.IsChecked && !section.Object.IsSpare {
			l.requireScan(section.Summary.TimeRange)
		}
	}
	remaining := l.cell.TimeRange
	for from, to := 0, 0; from < len(l.periods); from = to + 1 {
		var objectCount float64
		for to = from; to < len(l.periods) && !l.periods[to].needsScan; to++ {
			objectCount += l.periods[to].objectCount
		}
		if objectCount < float64(l.getMinObjectCount()) || to == from+1 {
			continue
		}
		timeRange := (l.firstPeriod + catalog.Period(from)).GetTimeRange().Union((l.firstPeriod + catalog.Period(to-1)).GetTimeRange())
		covered = append(covered, timeRange)
		if remaining.Min < timeRange.Min {
			uncovered = append(uncovered, model.TimeRange{Min: remaining.Min, Max: timeRange.Min - 1})
		}
		if timeRange.Max == remaining.Max {
			return covered, uncovered
		}
		remaining.Min = timeRange.Max + 1
	}
	return covered, append(uncovered, remaining)
}

// addTotals passes the selected totals of timeRange, which consists of whole periods, to l.AddTotal.
func (l *totalsListing) addTotals(ctx context.Context, timeRange model.TimeRange) error {
	var statistics wire.Statistics
	defer func() { l.query.addStatistics(statistics) }()
	return l.query.RunWithCPU(ctx, func(checkpoint func() error) error {
		var streamKey model.StreamKey
		var service string
		var isSelected bool
		addTotal := func(key catalog.TotalKey, total *catalog.Total) error {
			if streamKey == nil || key.Service != service {
				streamKey = model.AppendStreamKey(nil, model.Labels{{Name: model.ServiceNameLabel, Value: key.Service}})
				service, isSelected = key.Service, l.Selector.Matches(streamKey)
				if err := checkpoint(); err != nil {
					return err
				}
			}
			timestamp := key.Period.GetTimeRange().Min
			if !isSelected || !timeRange.Contains(timestamp) {
				return nil
			}
			for _, count := range total.EntryCounts {
				statistics.ProcessedLines += count
			}
			return l.AddTotal(streamKey, timestamp, total)
		}
		for _, rollup := range l.rollups {
			if !rollup.timeRange.Overlaps(timeRange) {
				continue
			}
			if err := rollup.VisitTotals(addTotal); err != nil {
				return err
			}
		}
		return nil
	})
}
