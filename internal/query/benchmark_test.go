package query_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/wire"
)

// BenchmarkColdSearchOverThirtyDays reads the newest 1,000 lines of one of 500 services, from a compacted tenant with
// 1,020,000 streams of one line each, through a bucket with 50 ms of latency. The lines lie in 15 of the 30 days.
func BenchmarkColdSearchOverThirtyDays(b *testing.B) {
	const dayCount, streamsPerDay, serviceCount, day = 30, 34_000, 500, int64(24 * time.Hour)
	c := newTestCluster(b, 4)
	for dayIndex := range int64(dayCount) {
		runs := make([]model.Run, streamsPerDay)
		for stream := range runs {
			pod := fmt.Sprintf("pod-%d-%d", dayIndex, stream)
			runs[stream] = model.Run{
				Key: newKey("service_name", fmt.Sprint("service-", stream%serviceCount), "pod", pod),
				Entries: []model.Entry{{
					Timestamp: testStart - dayIndex*day - int64(stream)*(day/streamsPerDay),
					Line:      fmt.Appendf(nil, "%-300s", "request served by "+pod),
				}},
			}
		}
		c.pushRuns(0, runs...)
		c.flushPartition(0, 0)
	}
	c.publishPartition(0)
	c.compactAll()
	c.store.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		time.Sleep(50 * time.Millisecond)
		return apply()
	})
	var total wire.Statistics
	for service := 0; b.Loop(); service++ {
		request := newLogRequest(fmt.Sprintf(`{service_name="service-%d"}`, service%serviceCount), logs.Backward, 1000)
		request.TimeRange.Min -= dayCount * day
		for _, q := range c.queriers {
			q.config.Memory.ClearCache()
			q.config.Catalog.Invalidate(testTenant)
		}
		result, err := c.queriers[0].Logs.QueryLogs(b.Context(), request)
		if err != nil || len(result.Entries) != 1000 {
			b.Fatalf("expected 1000 entries, actual %d and error %v", len(result.Entries), err)
		}
		total.Add(result.Statistics)
	}
	b.ReportMetric(float64(total.BucketRequests)/float64(b.N), "requests/op")
	b.ReportMetric(float64(total.BucketBytes)/float64(b.N), "bucket-bytes/op")
}

// BenchmarkBurstHistogram counts 15 minutes of 70,000 lines a second on three streams by level, on ten nodes with the
// default memory. Each of nine writers flushes every 12 s. Lines are short, but blocks have the 170 entries that lines of
// 1.5 KB give. With -cpu 1, the time is the CPU time of all nodes. It takes a minute and about 4 GB of memory.
func BenchmarkBurstHistogram(b *testing.B) {
	const writerCount, streamCount, linesPerSecond, linesPerPush, lineBytes = 9, 3, 70_000, 40, 8
	const window, flushInterval = int64(15 * time.Minute), int64(12 * time.Second)
	c := newTestCluster(b, 10, func(config *query.Config) { config.Memory = memorytest.NewManager(b, 1<<30) })
	random := rand.New(rand.NewPCG(1, 1))
	for start := testStart; start < testStart+window; start += flushInterval / writerCount {
		runs := make([]model.Run, streamCount)
		for stream := range runs {
			runs[stream].Key = newKey("service_name", "web", "pod", fmt.Sprint(stream))
			for timestamp := start; timestamp < start+flushInterval; timestamp += 1 + random.Int64N(2*int64(time.Second)*writerCount*streamCount/linesPerSecond) {
				runs[stream].Entries = append(runs[stream].Entries, model.Entry{
					Timestamp: timestamp, Arrival: start/1000 + int64(len(runs[stream].Entries)/linesPerPush),
					Line: fmt.Appendf(nil, "%08x", random.Uint32()), Level: model.Level(min(random.IntN(20), 3)),
				})
			}
		}
		c.pushRuns(0, runs...)
		c.flushPartition(0, 170*lineBytes)
	}
	request := newInstantRequest(`sum by (detected_level) (count_over_time({service_name="web"}[10s]))`)
	queryHistogram := func(b *testing.B) {
		start := testStart + int64(10*time.Second) + random.Int64N(1e9)
		request.Steps = logql.Steps{Start: start, End: start + window - int64(10*time.Second), Step: int64(10 * time.Second)}
		statistics := mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), request)).Statistics
		b.ReportMetric(float64(statistics.ProcessedLines), "scanned-lines")
		b.ReportMetric(float64(statistics.BucketRequests), "requests")
		b.ReportMetric(float64(statistics.BucketBytes), "bucket-bytes")
	}
	b.Run("first", func(b *testing.B) {
		for b.Loop() {
			for _, q := range c.queriers {
				q.config.Memory.ClearCache()
			}
			queryHistogram(b)
		}
	})
	b.Run("repeated", func(b *testing.B) {
		queryHistogram(b)
		for b.Loop() {
			queryHistogram(b)
		}
	})
}
