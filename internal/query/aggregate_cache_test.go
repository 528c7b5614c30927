package query_test

import (
	"fmt"
	"testing"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/query/metrics"
	"ringlog/internal/slowtest"
)

// Each query repeats over ranges that move by whole steps, by parts of a step and into their objects, while late lines and
// resends arrive.
func TestCachedAggregatesMatchReference(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newMetricWorld(t, seed, nil)
			unit := choose(w.random, time.Nanosecond, 500*time.Millisecond)
			for index := range 30 {
				w.sendPush(w.generatePush(6, time.Duration(index)*time.Second, unit), w.random.IntN(partitionCount))
				w.chooseMove(90)()
			}
			for _, format := range rangeAggregations {
				text := fmt.Sprintf(format, choose(w.random, `{env="prod"}`, `{service_name="s1"} |= "red"`, `{env="prod"} |~ "n=[1-6]"`))
				step := choose[int64](w.random, 1e9, 2e9, 7e9, 30e9)
				for range 8 {
					start := testStart + step*(w.random.Int64N(30e9/step+3)-2) + choose[int64](w.random, 0, 0, 1, 5e8)
					w.checkQuery(t, text, logql.Steps{Start: start, End: start + step*choose[int64](w.random, 0, 2, 40, 70), Step: step})
				}
				w.sendPush(w.generatePush(6, time.Duration(w.random.Int64N(30e9)), unit), w.random.IntN(partitionCount))
				w.sendPush(choose(w.random, w.pushes...), w.random.IntN(partitionCount))
				w.checkQuery(t, text, logql.Steps{Start: testStart, End: testStart + 70*step, Step: step})
				w.chooseMove(90)()
			}
		})
	}
}

// newWorldOfObjects returns a world with one checked object at each of offsets.
func newWorldOfObjects(t *testing.T, offsets ...time.Duration) *metricWorld {
	w := newMetricWorld(t, 1, nil)
	for _, offset := range offsets {
		w.sendPush(w.generatePush(1, offset, time.Nanosecond), 0)
		w.flushPartition(0, 0)
		w.publishRun(0, roundLayout)
	}
	return w
}

func TestRefreshOneStepLaterReadsNoObject(t *testing.T) {
	w := newWorldOfObjects(t, time.Minute, 2*time.Minute)
	for refresh := range int64(3) {
		start := testStart + refresh*1e9
		steps := logql.Steps{Start: start, End: start + 300e9, Step: 1e9}
		statistics := w.checkQuery(t, `quantile_over_time(0.9, {env="prod"} | logfmt | unwrap n [1500ms]) by (word)`, steps)
		if (statistics.BucketRequests == 0) != (refresh > 0) {
			t.Errorf("refresh %d made %d bucket requests", refresh, statistics.BucketRequests)
		}
	}
}

func TestQueryThatSkipsCachedResultsScansAgain(t *testing.T) {
	w := newWorldOfObjects(t, time.Minute, 2*time.Minute)
	for _, text := range []string{`sum(sum_over_time({env="prod"} | logfmt | unwrap n [1h]))`, `sum(count_over_time({env="prod"} |= "n=" [1h]))`} {
		request := metrics.Request{
			Tenant: testTenant, Steps: logql.Steps{Start: testRange.Max, End: testRange.Max}, Query: mustSucceed(logql.Parse(text)),
		}
		first := mustSucceed(w.queriers[0].Metrics.QueryMetric(t.Context(), request))
		for _, request.SkipsCachedResults = range []bool{false, true, false} {
			repeated := mustSucceed(w.queriers[0].Metrics.QueryMetric(t.Context(), request))
			if (repeated.Statistics.BucketRequests > 0) != request.SkipsCachedResults || fmt.Sprint(repeated.Result) != fmt.Sprint(first.Result) {
				t.Errorf("%s with SkipsCachedResults=%v returned %+v after %+v", text, request.SkipsCachedResults, repeated, first)
			}
		}
	}
}

func TestAggregatesOfQueriesThatCallNowFollowTheCurrentTime(t *testing.T) {
	w := newWorldOfObjects(t, time.Minute)
	request := metrics.Request{
		Tenant: testTenant, Steps: logql.Steps{Start: testRange.Max, End: testRange.Max},
		Query: mustSucceed(logql.Parse(`sum by (second) (count_over_time({env="prod"} | label_format second="{{unixEpoch now}}" [1h]))`)),
	}
	results := map[string]bool{}
	for _, request.CurrentTime = range []int64{1e9, 2e9} {
		results[fmt.Sprint(mustSucceed(w.queriers[0].Metrics.QueryMetric(t.Context(), request)).Result)] = true
	}
	if len(results) != 2 {
		t.Errorf("two values of now gave the results %v", results)
	}
}
