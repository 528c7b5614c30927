package query_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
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
