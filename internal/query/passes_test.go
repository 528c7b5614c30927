package query_test

import (
	"context"
	"fmt"
	"runtime"
	runtimemetrics "runtime/metrics"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

func newUserRun(firstUser, userCount int, timeOffset int64) model.Run {
	run := model.Run{Key: newKey("service_name", "web")}
	for user := firstUser; user < firstUser+userCount; user++ {
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: testStart + timeOffset + 10*int64(user), Line: fmt.Appendf(nil, "user=u%015d duration=%d", user, user),
		})
	}
	return run
}

// publishUsers stores one entry for each user. User 7 has a second one in a record, and another record has resent entries.
func (c *testCluster) publishUsers(userCount int) {
	const objectEntries = 25_000
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(c.t.Context(), testTenant))
	var change catalog.Change
	for firstUser := 0; firstUser < userCount; firstUser += objectEntries {
		layout := runLayout{isChecked: true, objectEntries: objectEntries, options: block.FinalOptions}
		change.Add = append(change.Add, c.uploadRun(transaction, []model.Run{newUserRun(firstUser, objectEntries, 1)}, layout)...)
	}
	mustSucceed(transaction.Commit(c.t.Context(), change))
	c.publishedThrough = testRange.Max
	c.pushRuns(0, newUserRun(7, 1, 2))
	c.pushRuns(1, newUserRun(0, 100, 1))
}

type userQuery struct{ name, text, expected string }

func listUserQueries(userCount int) []userQuery {
	const counts = `(count_over_time({service_name="web"} | logfmt [1h]))`
	return []userQuery{
		{"top users", `topk(2, sum by (user) ` + counts + `)`, "u000000000000000=1 u000000000000007=2 "},
		{"distinct users", `count(count by (user) ` + counts + `)`, fmt.Sprintf("=%d ", userCount)},
		{
			"slowest user", `topk(1, max_over_time({service_name="web"} | logfmt | unwrap duration [1h]) by (user))`,
			fmt.Sprintf("u%015d=%d ", userCount-1, userCount-1),
		},
	}
}

func (c *testCluster) checkUserQuery(t testing.TB, tested userQuery) {
	result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(tested.text))
	var actual strings.Builder
	for _, series := range result.Series {
		fmt.Fprintf(&actual, "%s=%.0f ", series.Labels.Get("user"), series.Points[0].Value)
	}
	if err != nil || actual.String() != tested.expected {
		t.Errorf("%s: expected %q, actual %q and error %v", tested.text, tested.expected, actual.String(), err)
	}
}

func TestAggregationOfMoreSeriesThanFitInMemoryIsExact(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const userCount = 125_000
	c := newTestCluster(t, 3, func(config *query.Config) { config.Memory = memorytest.NewManager(t, 256<<20) })
	c.publishUsers(userCount)
	for _, tested := range listUserQueries(userCount) {
		c.checkUserQuery(t, tested)
	}
	_, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`avg by (user) (rate({service_name="web"} | logfmt [1h]))`))
	if err == nil || status.GetCode(err) != status.InvalidArgument {
		t.Errorf("a result of %d series gave the error %v; expected a refusal", userCount, err)
	}
}

func TestAggregationInPassesCountsEachEntryOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	formats := []string{
		`max(count_over_time(%s[7s]))`, `count(count by (pod, detected_level) (rate(%s[1m])))`, `avg(sum by (pod, trace) (count_over_time(%s[9s])))`,
		`min(bytes_over_time(%s[5s]))`, `max(last_over_time(%s | logfmt | unwrap n [3s]) by (pod, word))`,
		`max(count_over_time(%s[3s]) / on (pod) group_left sum by (pod) (count_over_time(%[1]s[1m])))`,
	}
	check := func(w *metricWorld, t *testing.T, move func()) {
		if w.random.IntN(4) == 0 {
			w.checkRandomAggregation(t, move, formats)
		}
	}
	checkRandomWorlds(t, 6, check, func(config *query.Config) { config.MaxSeries = 2 })
}

// measureHeapGrowth runs work, and reports by how much the live heap of all nodes has grown at most.
func measureHeapGrowth(b *testing.B, work func()) {
	readLiveBytes := func() uint64 {
		samples := []runtimemetrics.Sample{{Name: "/gc/heap/live:bytes"}}
		runtimemetrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	runtime.GC()
	initialBytes := readLiveBytes()
	peakBytes := make(chan uint64)
	go func() {
		for peak := initialBytes; ; peak = max(peak, readLiveBytes()) {
			select {
			case peakBytes <- peak:
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	for b.Loop() {
		work()
	}
	b.ReportMetric(float64(<-peakBytes-initialBytes)/(1<<20), "live-MiB")
}

func BenchmarkFiveMillionUsers(b *testing.B) {
	const userCount = 5_000_000
	c := newTestCluster(b, 3, func(config *query.Config) { config.Memory = memorytest.NewManager(b, 4<<30) })
	c.publishUsers(userCount)
	c.setStoreLatency(20 * time.Millisecond)
	for _, tested := range listUserQueries(userCount) {
		b.Run(tested.name, func(b *testing.B) { measureHeapGrowth(b, func() { c.checkUserQuery(b, tested) }) })
	}
}

func (c *testCluster) setStoreLatency(latency time.Duration) {
	c.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, run func() error) error {
		time.Sleep(latency)
		return run()
	})
}
