package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// publishSlices commits objectCount objects of 2 s each, 170 a second, with entries in each of 20 streams. Every fifth is
// unchecked, and a fifth of those repeat the object before. It returns the number of distinct entries.
func (c *testCluster) publishSlices(objectCount, streamEntries int64) (distinctCount int64) {
	const streamCount, objectsPerSecond = 20, 170
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(c.t.Context(), testTenant))
	var change catalog.Change
	var runs []model.Run
	for object := range objectCount {
		if object%25 != 4 {
			runs, distinctCount = make([]model.Run, streamCount), distinctCount+streamCount*streamEntries
			for stream := range runs {
				runs[stream].Key = newKey("service_name", "web", "pod", fmt.Sprintf("%02d", stream))
				for index := range streamEntries {
					timestamp := testStart + 1 + object*int64(time.Second)/objectsPerSecond + index*2e9/streamEntries + object
					runs[stream].Entries = append(runs[stream].Entries, model.Entry{Timestamp: timestamp, Line: fmt.Append(nil, object)})
				}
			}
		}
		change.Add = append(change.Add, c.uploadRun(transaction, runs, runLayout{
			isChecked: object%5 != 4, objectEntries: streamCount, options: block.FastOptions,
		})...)
	}
	mustSucceed(transaction.Commit(c.t.Context(), change))
	c.publishedThrough = testRange.Max
	return distinctCount
}

func TestCountOfManyUncheckedSlicesSendsEachFingerprintToFewWorkers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 9)
	expected, messageBytes := c.publishSlices(125, 10), map[int64]int64{}
	for _, fingerprintsPerFetch := range []int64{0, 1 << 30} {
		c.queriers[0].Metrics.FingerprintsPerFetch = fingerprintsPerFetch
		messageBytes[fingerprintsPerFetch] = c.checkSliceCount(expected)
	}
	if regrouped, cached := messageBytes[0], messageBytes[1<<30]; regrouped >= cached {
		t.Errorf("the messages have %d bytes with objects grouped by time, and %d by cache", regrouped, cached)
	}
}

func TestSubqueriesDivideALargeComparisonAndSurviveADeadNode(t *testing.T) {
	t.Parallel()
	options := &tableOptions{router: tableRouter{rangeCount: 1}, horizon: time.Second, maxBytes: 1 << 30}
	c := newTestCluster(t, 5, options.configureNode, func(config *query.Config) { config.UsesTables = nil })
	expected := c.publishSlices(250, 2)
	c.queriers[0].Metrics.SubqueryEntries = 100
	c.checkSliceCount(expected)
	for index, registry := range options.registries {
		// Each subquery has a base and a comparison, and the first node only waits for them.
		if phaseCount := testutil.CollectAndCount(registry, "ringlog_querier_count_phase_seconds"); phaseCount != min(index+1, 2) {
			t.Errorf("node %d has run %d kinds of phases; expected %d", index, phaseCount, min(index+1, 2))
		}
	}
	c.servers[2].Close()
	c.checkSliceCount(expected)
}

func TestCountOnManyNodesSendsNoMoreTasksThanRunAtOnce(t *testing.T) {
	t.Parallel()
	const nodeCount, objectCount, maxTaskCount = 96, 960, 256
	c := newTestCluster(t, nodeCount, useAllWorkers(t))
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(t.Context(), testTenant))
	var change catalog.Change
	for index := range int64(objectCount) {
		entry := model.Entry{Timestamp: testStart + 1 + index, Line: []byte("line")}
		run := model.Run{Key: newKey("service_name", "web"), Entries: []model.Entry{entry}}
		object := c.uploadRun(transaction, []model.Run{run}, runLayout{isChecked: true, objectEntries: 1})[0]
		// The size makes the object worth a task of its own.
		object.Section.RawBytes, object.SummaryOffset, object.SummaryLength = 1<<30, 0, 0
		change.Add = append(change.Add, object)
	}
	mustSucceed(transaction.Commit(t.Context(), change))
	c.publishedThrough = testRange.Max
	request := newInstantRequest(`sum(count_over_time({service_name="web"} |= "line" [1h]))`)
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), request))
	if count := result.Series[0].Points[0].Value; count != objectCount || result.Statistics.TaskCount > maxTaskCount {
		t.Errorf("counted %v of %d entries in %d tasks; the limit is %d", count, objectCount, result.Statistics.TaskCount, maxTaskCount)
	}
}

// useAllWorkers gives the tenant every node as a worker, each with much memory, and prevents hedges.
func useAllWorkers(t testing.TB) func(*query.Config) {
	return func(config *query.Config) {
		config.Memory, config.MinHedgeDelay, config.Timeout = memorytest.NewManager(t, 4<<30), time.Hour, time.Hour
		config.Rings = ring.NewStaticProvider(ringtest.Modify(t, config.Rings.Current(), func(state *ring.State) {
			state.Placements = slices.Clone(state.Placements)
			state.Placements[0].DefaultShardSize = len(state.Nodes) / 3
		}))
	}
}

// checkSliceCount returns the bytes of the messages of a count of the entries of publishSlices.
func (c *testCluster) checkSliceCount(expected int64) (messageBytes int64) {
	request := newInstantRequest(`sum(count_over_time({service_name="web"}[1h]))`)
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(c.t.Context(), request))
	if actual := int64(result.Series[0].Points[0].Value); actual != expected {
		c.t.Fatalf("counted %d entries; expected %d", actual, expected)
	}
	return result.Statistics.MessageBytes
}

// BenchmarkCountOfUncheckedSlices compares the unchecked objects of a burst on 64 nodes. With -cpu 1, the time is the CPU
// time of all nodes.
func BenchmarkCountOfUncheckedSlices(b *testing.B) {
	for _, objectCount := range []int64{1000, 4000, 16_000} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			c := newTestCluster(b, 64, useAllWorkers(b))
			expected := c.publishSlices(objectCount, 100)
			for b.Loop() {
				b.ReportMetric(float64(c.checkSliceCount(expected)), "message-B")
			}
		})
	}
}
