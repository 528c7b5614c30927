package logs

import (
	"context"
	"slices"
	"sort"

	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
)

const (
	// The first phase takes sources of firstPhaseEntryWeight for each entry of the limit. That suffices if one line in some
	// hundred matches, and minPhaseWeight covers all recent data of a small tenant.
	firstPhaseEntryWeight = 1 << 20
	minPhaseWeight        = 128 << 20
	// A later phase is sized for phaseMargin times the missing entries, at the rate so far.
	phaseMargin    = 1.5
	maxPhaseGrowth = 1024
	// The quotas of a phase add up to quotaMargin times the missing entries, plus minQuota for each task. A task that continues
	// another has at least quotaGrowth times its quota.
	quotaMargin = 1.5
	minQuota    = 32
	quotaGrowth = 4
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
	parameters scanParameters
	collector  collector
	// listed is the snapshot that sources is for.
	listed  *snapshot.Snapshot
	sources []sourceProgress
}

// sourceProgress says how far the entries of a source have been collected.
type sourceProgress struct {
	plan.Source
	// start precedes or equals every entry that is not collected.
	start position
	// quota is that of the task that ended at start, or 0.
	quota      int
	isFinished bool
}

// collectFirst returns a collector with the first parameters.Limit entries of parameters.Cell.
func (l *logQuery) collectFirst(ctx context.Context, parameters scanParameters) (*collector, error) {
	s := &search{logQuery: l, parameters: parameters, collector: newCollector(&parameters)}
	weight := max(float64(parameters.Limit)*firstPhaseEntryWeight, minPhaseWeight) / l.service.PhaseDivisor
	var totalWeight float64
	for {
		s.useSnapshot(l.sources.GetSnapshot())
		selected, newWeight := s.selectSources(weight)
		if len(selected) == 0 {
			return &s.collector, nil
		}
		if err := s.runPhase(ctx, selected); err != nil {
			if err := l.sources.HandleFailure(ctx, s.listed, err); err != nil {
				return nil, err
			}
		}
		totalWeight += newWeight
		weight = max(weight, totalWeight*s.computeGrowth())
	}
}

// computeGrowth returns the weight of the next phase over that of all earlier ones.
func (s *search) computeGrowth() float64 {
	if s.collector.cutoff != nil || len(s.collector.Candidates) == 0 {
		return maxPhaseGrowth
	}
	return min(phaseMargin*(float64(s.collector.Limit)/float64(len(s.collector.Candidates))-1), maxPhaseGrowth)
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
			s.sources = append(s.sources, sourceProgress{source, progress.start, progress.quota, progress.isFinished})
		} else if timeRange := source.GetTimeRange().Intersect(s.parameters.Cell.TimeRange); !timeRange.IsEmpty() && s.parameters.Cell.OverlapsKeys(firstKey, lastKey) {
			s.sources = append(s.sources, sourceProgress{Source: source, start: s.collector.direction.getBestPosition(timeRange, firstKey, lastKey)})
		}
	}
}

// selectSources returns, in result order, the first pending sources until the new ones have maxWeight, and that weight.
func (s *search) selectSources(maxWeight float64) (selected []*sourceProgress, newWeight float64) {
	for index := range s.sources {
		if source := &s.sources[index]; !source.isFinished && s.collector.admits(source.start) {
			selected = append(selected, source)
		}
	}
	slices.SortFunc(selected, func(a, b *sourceProgress) int { return s.collector.direction.comparePositions(a.start, b.start) })
	for index, source := range selected {
		if newWeight >= maxWeight {
			return selected[:index], newWeight
		}
		if source.quota == 0 {
			newWeight += float64(source.GetWeight())
		}
	}
	return selected, newWeight
}

func (s *search) runPhase(ctx context.Context, selected []*sourceProgress) error {
	direction, found := s.collector.direction, s.collector.Candidates
	finalCount := sort.Search(len(found), func(index int) bool {
		return direction.comparePositions(found[index].getPosition(), selected[0].start) >= 0
	})
	sources := make([]plan.Source, len(selected))
	for index, source := range selected {
		sources[index] = source.Source
	}
	defer s.collector.compact()
	return plan.Scatter(ctx, s.query, plan.Job[scanParameters, collection]{
		Procedure: collectProcedure, Sources: sources, MinBatchWeight: minBatchWeight,
		Prepare: func(indexes []int, batchCount int) *scanParameters {
			quota := int(quotaMargin*float64(s.collector.Limit-finalCount))/batchCount + int(minQuota/s.service.PhaseDivisor) + 1
			for _, index := range indexes {
				quota = max(quota, quotaGrowth*selected[index].quota)
			}
			return s.newTaskParameters(selected[indexes[0]].start, quota)
		},
		Collect: func(indexes []int, parameters *scanParameters, result *collection) error {
			// No entry after the first limit of one task is needed.
			isFinished := len(result.Candidates) < result.Limit || result.Limit == s.collector.Limit
			for _, index := range indexes {
				selected[index].isFinished = isFinished
				if !isFinished {
					selected[index].advance(direction, result.Candidates[result.Limit-1].getPosition(), parameters.Limit)
				}
			}
			if !isFinished {
				result.FirstDiscarded = nil // The task that continues this one returns those ties again.
			}
			s.collector.merge(*result)
			return s.reserveResult()
		},
	})
}

// reserveResult accounts for the candidates. If memory is short, it first drops those beyond the limit.
func (s *search) reserveResult() error {
	if s.query.ReserveResult(s.retainedBytes+s.collector.size) == nil {
		return nil
	}
	s.collector.compact()
	return s.query.ReserveResult(s.retainedBytes + s.collector.size)
}

// newTaskParameters returns nil if no entry from start on is needed.
func (s *search) newTaskParameters(start position, quota int) *scanParameters {
	if !s.collector.admits(start) {
		return nil
	}
	parameters := s.parameters
	parameters.Cell = wire.Cell{Keys: parameters.Cell.Keys, TimeRange: parameters.Direction.startAt(parameters.Cell.TimeRange, start.Timestamp)}
	parameters.Limit = min(quota, parameters.Limit)
	parameters.Cutoff = s.collector.cutoff
	return &parameters
}

func (p *sourceProgress) advance(direction Direction, start position, quota int) {
	p.quota = quota
	if direction.comparePositions(p.start, start) < 0 {
		p.start = start
	}
}
