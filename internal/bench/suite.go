package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/bench/checker"
	"ringlog/internal/bench/workload"
	"ringlog/internal/model"
)

// A warm search is repeated at least this often and this long, since CPU time is counted in ticks of 10 ms.
const (
	minWarmCount    = 5
	minWarmDuration = time.Second
)

type suiteSearch struct {
	name string
	checker.Search
}

// listSuiteSearches returns the searches of the suite. Each covers all lines of the largest tenant.
func (r *run) listSuiteSearches() ([]suiteSearch, error) {
	timestamps := r.history.GetPushTimestamps(0)
	// rareLine is near the middle of the time range.
	var rareLine *workload.Line
	for index := range int(r.history.GetMark()) {
		if push := r.history.GetAcknowledgedPush(index); push.Tenant == 0 && (rareLine == nil || push.Timestamp <= timestamps[len(timestamps)/2]) {
			rareLine = new(r.load.GetLine(push, 0))
		}
	}
	if rareLine == nil {
		return nil, errors.New("the largest tenant has no acknowledged line")
	}
	all := checker.Search{Start: r.firstTimestamp, End: timestamps[len(timestamps)-1]}
	newCount := func(filter workload.Filter, groupBy string) checker.Search {
		search := all.WithStep(0)
		search.Filter, search.GroupBy = filter, groupBy
		return search
	}
	newLogSearch := func(filter workload.Filter) checker.Search {
		search := all
		search.Filter, search.Limit = filter, searchLimit
		return search
	}
	return []suiteSearch{
		{"substring", newCount(workload.SubstringFilter, "")},
		{"regex", newCount(workload.RegexFilter, "")},
		{"newest 1,000", newLogSearch(workload.Filter{})},
		{"JSON field filter", newCount(workload.JSONFieldFilter, "")},
		{"count by label", newCount(workload.Filter{}, model.ServiceNameLabel)},
		{"rare word", newLogSearch(workload.NewRequestFilter(*rareLine))},
	}, nil
}

// runSuite measures each search of the suite: cold, after a restart if the servers are local, and then warm.
func (r *run) runSuite(ctx context.Context, stage string) error {
	searches, err := r.listSuiteSearches()
	if err != nil {
		return fmt.Errorf("search suite: %w", err)
	}
	r.report.SuiteRawBytes = int64(len(r.history.GetPushTimestamps(0)) * r.load.LinesPerPush * r.load.LineBytes)
	for _, search := range searches {
		r.Logger.Info("measuring search", "search", search.name)
		if r.local != nil && stage == stageCompaction {
			r.local.stopServers()
			if err := r.local.startServers(ctx, r.nodes[0]); err != nil {
				return err
			}
		}
		r.monitor.waitUntilIdle(ctx)
		cold, err := r.measureRepetitions(ctx, search, 1, 0)
		if err != nil {
			return err
		}
		warm, err := r.measureRepetitions(ctx, search, minWarmCount, minWarmDuration)
		if err != nil {
			return err
		}
		r.report.Suite = append(r.report.Suite, SuiteResult{search.name, cold, warm})
	}
	return nil
}

// measureRepetitions returns the median latency and the mean CPU time of search.
func (r *run) measureRepetitions(ctx context.Context, search suiteSearch, minCount int, minDuration time.Duration) (SearchCost, error) {
	var latencies []time.Duration
	before, startTime := r.monitor.sampleCPU(ctx), time.Now()
	for len(latencies) < minCount || time.Since(startTime) < minDuration {
		o := r.newOperation(search.name, search.Tenant, time.Now())
		if _, err := r.executeSearch(ctx, o, search.Search); err != nil {
			return SearchCost{}, fmt.Errorf("search suite: %s: %w", search.name, err)
		}
		latencies = append(latencies, o.endTime.Sub(o.scheduledTime))
	}
	cpuSeconds := sumValues(r.monitor.sampleCPU(ctx).getCPUSince(before))
	slices.Sort(latencies)
	return SearchCost{latencies[len(latencies)/2], cpuSeconds / float64(len(latencies))}, nil
}
