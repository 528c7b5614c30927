package logs

import (
	"context"
	"math"
	"slices"
	"sort"

	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
)

const (
	// The first phase takes sources of firstPhaseEntryWeight for each entry of the limit. That suffices if one line in some
	// hundred matches, and minPhaseWeight covers all recent data of a small tenant.
	firstPhaseEntryWeight = 1 << 20
	minPhaseWeight        = 128 << 20
	// A later phase reaches as far as the result would at a rate that is extentDeviations below the rate so far. It multiplies
	// the weight of all phases by minPhaseGrowth to maxPhaseGrowth.
	extentDeviations = 2
	minPhaseGrowth   = 1.5
	maxPhaseGrowth   = 1024
	// The quota of a task is quotaMargin times its share of the missing entries, plus minQuota. A task that continues another
	// has at least quotaGrowth times its quota.
	quotaMargin = 1.25
	minQuota    = 32
	quotaGrowth = 2
	// minBatchWeight is higher than for a scan without a limit, because most sources of a phase are never read.
	minBatchWeight = 64 << 20
)

// search finds the first entries of a cell, in phases of one round trip each.
//
// A phase sends the first pending sources to their nodes. Each task returns its first entries up to a quota, which is about
// its share of the limit, and stops scanning there. So both the entries on the network and the work follow the limit, however
// many sources the phase has. If a task fills its quota, its sources stay pending from its last entry on. The search ends
// when the limit is reached before the start of every pending source.
type search struct {
	*logQuery
	// tracker has the sources. It hides that of logQuery, from which it differs after partition tasks.
	tracker    *snapshot.Tracker
	parameters scanParameters
	collector  collector
	// listed is the snapshot that sources is for.
	listed  *snapshot.Snapshot
	sources []sourceProgress
	// sentWeight is the weight of the sources of all phases so far.
	sentWeight float64
	// expectedWeight, unless it is 0, is the weight of the sources that the result probably needs.
	expectedWeight float64
	// isSurveyed means that the cell holds about as many entries as the limit, so that tasks need no quotas.
	isSurveyed bool
}

// sourceProgress says how far the entries of a source have been collected.
type sourceProgress struct {
	plan.Source
	// start precedes or equals every entry that is not collected.
	start position
	// after, if not nil, precedes every copy that is not collected. It ended a task whose entries all had one timestamp.
	after *candidate
	// quota is that of the task that ended at start, or 0.
	quota      int
	isFinished bool
}

func (l *logQuery) newSearch(parameters scanParameters) *search {
	return &search{logQuery: l, tracker: l.tracker, parameters: parameters, collector: newCollector(&parameters)}
}

// collectFirst returns a collector with the first parameters.Limit entries of parameters.Cell.
func (s *search) collectFirst(ctx context.Context) (*collector, error) {
	for {
		s.useSnapshot(s.tracker.GetSnapshot())
		pending := s.listPending()
		if len(pending) == 0 {
			s.latestArrival = max(s.latestArrival, s.collector.LatestArrival)
			return &s.collector, nil
		}
		if err := s.runPhase(ctx, s.selectPhase(pending)); err != nil {
			if err := s.tracker.HandleFailure(ctx, s.listed, err); err != nil {
				return nil, err
			}
		}
	}
}

// useSnapshot keeps the progress of the sources that listed still has. What was collected from the others stays valid.
func (s *search) useSnapshot(listed *snapshot.Snapshot) {
	if listed == s.listed {
		return
	}
	previous := make(map[plan.SourceKey]*sourceProgress, len(s.sources))
	for index := range s.sources {
		previous[s.sources[index].GetKey()] = &s.sources[index]
	}
	sources := plan.ListSources(listed)
	s.listed = listed
	s.sources = make([]sourceProgress, 0, len(sources))
	for _, source := range sources {
		var firstKey, lastKey []byte
		if source.Section != nil {
			firstKey, lastKey = source.Section.FirstKey, source.Section.LastKey
		}
		if progress := previous[source.GetKey()]; progress != nil {
			s.sources = append(s.sources, sourceProgress{source, progress.start, progress.after, progress.quota, progress.isFinished})
		} else if timeRange := source.GetTimeRange().Intersect(s.parameters.Cell.TimeRange); !timeRange.IsEmpty() && s.parameters.Cell.OverlapsKeys(firstKey, lastKey) {
			s.sources = append(s.sources, sourceProgress{
				Source: source, start: s.collector.direction.getBestPosition(timeRange, firstKey, lastKey),
				after: s.parameters.After,
			})
		}
	}
}

// listPending returns the sources that may have a needed entry, in result order.
func (s *search) listPending() (pending []*sourceProgress) {
	for index := range s.sources {
		if source := &s.sources[index]; !source.isFinished && s.collector.admits(source.start) &&
			(source.after == nil || s.collector.precedesDiscarded(source.after.Key, source.after.getEntry())) {
			pending = append(pending, source)
		}
	}
	slices.SortFunc(pending, func(a, b *sourceProgress) int { return s.collector.direction.comparePositions(a.start, b.start) })
	return pending
}

// countFinalEntries returns the number of candidates that precede start.
func (s *search) countFinalEntries(start position) int {
	found := s.collector.Candidates
	return sort.Search(len(found), func(index int) bool {
		return s.collector.direction.comparePositions(found[index].getPosition(), start) >= 0
	})
}

// selectPhase returns those of pending that the next phase scans.
func (s *search) selectPhase(pending []*sourceProgress) []*sourceProgress {
	if len(pending) == 0 {
		return nil
	}
	minWeight := max(float64(s.collector.Limit)*firstPhaseEntryWeight, minPhaseWeight) / s.service.PhaseDivisor
	minWeight = max(minWeight, s.expectedWeight)
	maxWeight := minWeight
	if s.sentWeight > 0 {
		minWeight, maxWeight = minPhaseGrowth*s.sentWeight, maxPhaseGrowth*s.sentWeight
	}
	isProbablyNeeded := s.predictExtent(pending[0].start)
	for index, source := range pending {
		// No cutoff can exclude a source that spans the first timestamp. With late entries, minutes of sources do.
		timeRange, first, weight := source.GetTimeRange(), pending[0].start.Timestamp, float64(source.GetWeight())
		if source.quota == 0 && timeRange.Min < first && first < timeRange.Max {
			minWeight, maxWeight = minWeight+weight, maxWeight+weight
		} else if s.sentWeight >= maxWeight || s.sentWeight >= minWeight && !isProbablyNeeded(source.start.Timestamp) {
			return pending[:index]
		}
		if source.quota == 0 {
			s.sentWeight += weight
		}
	}
	return pending
}

// predictExtent extrapolates the time that the result spans from its entries before start. The margin covers the sampling
// error of their number.
func (s *search) predictExtent(start position) (isProbablyNeeded func(timestamp int64) bool) {
	count := float64(s.countFinalEntries(start))
	if count < 2 {
		return func(int64) bool { return true }
	}
	getDistance := func(timestamp int64) float64 {
		return math.Abs(float64(timestamp) - float64(s.collector.Candidates[0].Entry.Timestamp))
	}
	extent := getDistance(start.Timestamp) * float64(s.collector.Limit) / count * (1 + extentDeviations/math.Sqrt(count))
	return func(timestamp int64) bool { return getDistance(timestamp) <= extent }
}

func (s *search) runPhase(ctx context.Context, selected []*sourceProgress) error {
	missingCount := s.collector.Limit - s.countFinalEntries(selected[0].start)
	sources := listSources(selected)
	shares := estimateShares(sources, s.parameters.Cell.Keys)
	defer s.collector.compact()
	job := plan.Job[scanParameters, collection]{
		Procedure: collectProcedure, Sources: sources, MinBatchWeight: minBatchWeight, TimeRange: &s.parameters.Cell.TimeRange,
		Prepare: func(indexes []int, _ int) *scanParameters {
			return s.prepareTask(selected, indexes, shares.getMaxShare(indexes)*float64(missingCount))
		},
		Collect: func(indexes []int, parameters *scanParameters, result *collection) error {
			return s.collectTask(selected, indexes, parameters, result)
		},
	}
	if s.isPartitionTask {
		job.MinBatchWeight = minPartitionBatchWeight
	}
	return plan.Scatter(ctx, s.query, job)
}

// prepareTask returns the parameters of a task for the indexed sources, which may have about expectedCount needed
// entries. It returns nil if they have none.
func (s *search) prepareTask(selected []*sourceProgress, indexes []int, expectedCount float64) *scanParameters {
	start := selected[indexes[0]].start
	if !s.collector.admits(start) {
		return nil
	}
	quota := max(int(quotaMargin*expectedCount+minQuota/s.service.PhaseDivisor), 1)
	for _, index := range indexes {
		quota = max(quota, quotaGrowth*selected[index].quota)
	}
	parameters := s.parameters
	parameters.Cell.TimeRange = parameters.Direction.startAt(parameters.Cell.TimeRange, start.Timestamp)
	if parameters.Limit = s.collector.Limit; !s.isSurveyed {
		parameters.Limit = min(quota, s.collector.Limit)
	}
	parameters.After, parameters.Cutoff = s.findResumePoint(selected, indexes), s.collector.cutoff
	return &parameters
}

// collectTask adds the result of a task for the indexed sources, and advances them.
func (s *search) collectTask(selected []*sourceProgress, indexes []int, parameters *scanParameters,
	result *collection) error {
	// No entry after the first limit of one task is needed.
	isFinished := len(result.Candidates) < result.Limit || result.Limit >= s.collector.Limit
	var after *candidate
	if !isFinished && result.Candidates[0].Entry.Timestamp == result.Candidates[result.Limit-1].Entry.Timestamp {
		after = result.Candidates[result.Limit-1].clone()
	}
	for _, index := range indexes {
		selected[index].isFinished = isFinished
		if !isFinished {
			selected[index].advance(s.collector.direction, result.Candidates[result.Limit-1].getPosition(), after,
				parameters.Limit)
		}
	}
	if !isFinished {
		result.FirstDiscarded = nil // The task that continues this one returns those ties again.
	}
	s.collector.merge(*result)
	return s.reserveResult()
}

// findResumePoint returns the copy after which a task for the indexed sources begins, or nil if it begins with the whole
// timestamp of their first start. Without it, a task would make no progress among entries that exceed its memory.
func (s *search) findResumePoint(selected []*sourceProgress, indexes []int) (first *candidate) {
	timestamp := selected[indexes[0]].start.Timestamp
	for _, index := range indexes {
		switch source := selected[index]; {
		case source.start.Timestamp != timestamp:
		case source.after == nil || source.after.Entry.Timestamp != timestamp:
			return nil
		case first == nil || s.collector.direction.compareCopies(source.after.getStored(), first.getStored()) < 0:
			first = source.after
		}
	}
	return first
}

func listSources(selected []*sourceProgress) []plan.Source {
	sources := make([]plan.Source, len(selected))
	for index, source := range selected {
		sources[index] = source.Source
	}
	return sources
}

// reserveResult accounts for the candidates. If memory is short, it first drops those beyond the limit.
func (s *search) reserveResult() error {
	if s.query.ReserveResult(s.retainedBytes+s.collector.size) == nil {
		return nil
	}
	if s.isPartitionTask {
		// Its caller holds memory of this class, so the task cannot wait for it. A further task returns the rest.
		s.collector.maxBytes = plan.UnaccountedResultBytes
		s.collector.compact()
		return nil
	}
	s.collector.compact()
	return s.query.ReserveWorkingMemory(s.retainedBytes + s.collector.size)
}

func (p *sourceProgress) advance(direction Direction, start position, after *candidate, quota int) {
	p.quota = quota
	if after != nil && (p.after == nil || direction.compareCopies(p.after.getStored(), after.getStored()) < 0) {
		p.after = after
	}
	if direction.comparePositions(p.start, start) < 0 {
		p.start = start
	}
}
