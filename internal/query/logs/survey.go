package logs

import (
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/transport"
)

const (
	// surveyProcedure returns the ranks of the first timestamps, in any order.
	surveyProcedure wire.Procedure[scanParameters, []int64] = transport.ProcedureSurveyLogs
	// minSurveyLimit is the limit from which the surplus entries of a search cost more than a round trip.
	minSurveyLimit = 256
)

// surveyWindow returns the part of the time range of s that holds about its first Limit entries, if the query has
// no filter. isSurveyed is false if the sources are small, or many entries share the last timestamp.
//
// The result of such a query over a large tenant spans milliseconds, and lies on a few of the nodes. Quotas would fetch
// entries from all others, and then have to ask those few again. The heads only guide the search, so they may be incomplete.
func (s *search) surveyWindow(ctx context.Context) (_ model.TimeRange, isSurveyed bool, _ error) {
	l, parameters := s.logQuery, s.parameters
	timeRange := parameters.Cell.TimeRange
	if !l.keepsAllEntries || float64(parameters.Limit) < minSurveyLimit/l.service.PhaseDivisor {
		return timeRange, false, nil
	}
	survey := l.newSearch(parameters)
	survey.useSnapshot(s.tracker.GetSnapshot())
	sources := listSources(survey.selectPhase(survey.listPending()))
	if survey.sentWeight < minPhaseWeight/l.service.PhaseDivisor {
		return timeRange, false, nil
	}
	first := firstTimestamps{direction: l.direction, limit: parameters.Limit}
	err := plan.Scatter(ctx, l.query, plan.Job[scanParameters, []int64]{
		Procedure: surveyProcedure, Sources: sources, IsLight: true,
		Prepare: func([]int, int) *scanParameters { return &parameters },
		Collect: func(_ []int, _ *scanParameters, ranks *[]int64) error {
			first.ranks = append(first.ranks, *ranks...)
			return l.query.ReserveWorkingMemory(l.retainedBytes + 8*int64(len(first.ranks)))
		},
	})
	if err != nil && !plan.IsStale(err) {
		return timeRange, false, err
	}
	ranks := first.ranks
	window := first.truncate(timeRange)
	ranks = slices.DeleteFunc(ranks, func(rank int64) bool { return !window.Contains(l.direction.getRank(rank)) })
	return window, parameters.Limit <= len(ranks) && len(ranks) <= 2*parameters.Limit, nil
}

func surveyHeads(ctx context.Context, task *worker.Task, parameters *scanParameters) ([]int64, error) {
	s, err := newEntryScan(ctx, task, parameters)
	if err != nil {
		return nil, err
	}
	first := firstTimestamps{direction: parameters.Direction, limit: parameters.Limit}
	s.isSparse = true
	s.keepsAllEntries = false
	s.visitRows = func(_ context.Context, rows *block.Rows) error {
		first.addRows(rows)
		if len(first.ranks) >= first.limit {
			s.collector.cutoff = new(first.direction.reverse().getBestPosition(first.truncate(model.AllTime), nil, nil))
		}
		return nil
	}
	err = s.scanInOrder(ctx)
	return first.ranks, err
}
