package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/bench/widesuite"
	"ringlog/internal/bench/workload"
	"ringlog/internal/client"
	"ringlog/internal/parallel"
)

const (
	// monthLength ends one to two hours before the run, and stays within the default retention for two more hours.
	monthLength = 30*24*time.Hour - 4*time.Hour

	dashboardRange = 7 * 24 * time.Hour
	dashboardStep  = 10 * time.Minute
	// warmRepetitionCount steps of the dashboard must fit in an hour.
	warmRepetitionCount = 5
)

func (r *run) getMonthEnd() time.Time { return r.startTime.Add(-time.Hour).Truncate(time.Hour) }

func (r *run) getMonthPushCount() int { return (r.Load.LineCount-1)/r.load.LinesPerPush + 1 }

// runMonthLoad sends the lines of the month, oldest first.
func (r *run) runMonthLoad(ctx context.Context) error {
	r.startTime = time.Now()
	start := r.getMonthEnd().Add(-monthLength)
	r.firstTimestamp = start.UnixNano()
	group, groupContext := errgroup.WithContext(ctx)
	loadContext, endLoad := context.WithCancel(groupContext)
	group.Go(func() error { return r.local.guardDisk(loadContext) })
	group.Go(func() error {
		defer endLoad()
		return r.sendEvenPushes(loadContext, start, monthLength, r.getMonthPushCount())
	})
	err := group.Wait()
	r.report.LoadDuration = time.Since(r.startTime)
	return err
}

// sendEvenPushes sends count pushes whose timestamps are evenly spaced over duration from start.
func (r *run) sendEvenPushes(ctx context.Context, start time.Time, duration time.Duration, count int) error {
	firstIndex, spacing := int(r.history.GetMark()), duration/time.Duration(count)
	return parallel.Runner{}.RunUntilError(ctx, count, r.Load.Concurrency, func(ctx context.Context, index int) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		push, _ := r.newPush(ordinaryFlow, firstIndex+index, start.Add(time.Duration(index)*spacing+spacing/2))
		return r.sendNewPush(ctx, r.newOperation(operationPush, push.Tenant, time.Now()), push)
	})
}

// monthSearch is queries that are sent together.
type monthSearch struct {
	name string
	// isDashboard makes each repetition one step later, after the lines of that step.
	isDashboard bool
	// listQueries gets a JSON line, which differs in each repetition.
	listQueries func(needle workload.Line) []widesuite.Query
}

func listMonthSearches() (searches []monthSearch) {
	for _, newQuery := range []func(workload.Line) widesuite.Query{
		func(workload.Line) widesuite.Query { return widesuite.GetLevelHistogramQuery() },
		func(workload.Line) widesuite.Query { return widesuite.GetP99Query() },
		widesuite.NewRareWordQuery, widesuite.NewAbsentWordQuery, widesuite.NewIDFieldQuery,
	} {
		searches = append(searches, monthSearch{name: newQuery(workload.Line{}).Name,
			listQueries: func(needle workload.Line) []widesuite.Query { return []widesuite.Query{newQuery(needle)} }})
	}
	return append(searches, monthSearch{"dashboard of 7 days", true, func(workload.Line) []widesuite.Query { return widesuite.ListDashboardPanels() }})
}

// runMonthSuite measures each search on nodes without caches, and then its repetitions.
func (r *run) runMonthSuite(ctx context.Context) error {
	for _, search := range listMonthSearches() {
		r.Logger.Info("measuring search", "search", search.name)
		if err := r.restartWithoutCaches(ctx); err != nil {
			return err
		}
		var costs []SearchCost
		for repetition := range 1 + warmRepetitionCount {
			cost, err := r.measureMonthSearch(ctx, search, repetition)
			if err != nil {
				return err
			}
			costs = append(costs, cost)
		}
		warm := slices.SortedFunc(slices.Values(costs[1:]), func(a, b SearchCost) int { return cmp.Compare(a.Latency, b.Latency) })
		r.report.Suite = append(r.report.Suite, SuiteResult{search.name, stateCompacted, costs[0], warm[len(warm)/2]})
	}
	return nil
}

func (r *run) restartWithoutCaches(ctx context.Context) error {
	r.local.stopServers()
	for _, node := range r.local.cluster.Nodes {
		if err := removeDiskCache(node); err != nil {
			return err
		}
	}
	return r.restartServers(ctx)
}

func (r *run) measureMonthSearch(ctx context.Context, search monthSearch, repetition int) (SearchCost, error) {
	target := widesuite.Target{Start: r.getMonthEnd().Add(-monthLength), End: r.getMonthEnd(), Step: time.Hour}
	if search.isDashboard {
		end := target.End.Add(time.Duration(repetition) * dashboardStep)
		target = widesuite.Target{Start: end.Add(-dashboardRange), End: end, Step: dashboardStep}
	}
	if search.isDashboard && repetition > 0 {
		if err := r.sendEvenPushes(ctx, target.End.Add(-dashboardStep), dashboardStep, 1+r.getMonthPushCount()/int(monthLength/dashboardStep)); err != nil {
			return SearchCost{}, err
		}
	}
	pushes := r.listAcknowledgedPushes()
	jsonPushes := slices.DeleteFunc(slices.Clone(pushes), func(push workload.Push) bool {
		return r.load.GetLine(push, 0).GetFormatName() != workload.FormatNameJSON
	})
	if len(jsonPushes) == 0 {
		return SearchCost{}, errors.New("the month has no JSON line to search for; raise the line count")
	}
	queries := search.listQueries(r.load.GetLine(jsonPushes[len(jsonPushes)*(repetition+1)/(warmRepetitionCount+2)], 0))
	actual := make([]widesuite.Answer, len(queries))
	var sent *operation
	before := r.monitor.takeSample(ctx)
	cost, err := r.measureRepetitions(ctx, suiteSearch{search.name, func(ctx context.Context, o *operation, _ int) (time.Duration, error) {
		sent = o
		return 0, r.executeOperation(ctx, o, func(ctx context.Context, node *client.Client) error {
			target.Server = getTenantClient(node, 0)
			return parallel.Runner{}.RunUntilError(ctx, len(queries), len(queries), func(ctx context.Context, index int) (err error) {
				actual[index], err = queries[index].FetchAnswer(ctx, target)
				return err
			})
		})
	}}, repetition, 0)
	if err != nil {
		return cost, err
	}
	counters := subtractValues(r.monitor.takeSample(ctx).counters, before.counters)
	cost.ReadCount = int64(counters[bucketReadsMetric] + counters[bucketRangeReadsMetric])
	cost.ReadBytes = int64(counters[bucketBytesMetric] - counters[bucketWrittenBytesMetric])
	for index, query := range queries {
		r.checkWideAnswer(sent, query, actual[index], query.ComputeRangeAnswer(r.load, pushes, target))
	}
	return cost, nil
}
