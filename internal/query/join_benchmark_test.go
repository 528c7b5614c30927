package query_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/wire"
	"ringlog/internal/sched"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/merge"
)

// newSlicedTenant stores sliceCount slices of 32 MiB without a burst. Each keyRangeCount of them are sorted together,
// and cut by key.
func newSlicedTenant(b *testing.B, sliceCount, keyRangeCount int) *incident {
	c := &incident{load: mustSucceed(workload.New(mustSucceed(workload.GetPreset("test-scale")).Config))}
	c.testCluster = newTestCluster(b, 3, func(config *query.Config) { config.Memory = memorytest.NewManager(b, 3<<30) })
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(b.Context(), testTenant))
	var change catalog.Change
	for first := 0; first < sliceCount; first += keyRangeCount {
		var runs []model.Run
		for index := range keyRangeCount {
			runs = append(runs, c.generateRuns(first+index, 0)...)
		}
		slices.SortStableFunc(runs, func(a, b model.Run) int {
			return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Entries[0].Timestamp, b.Entries[0].Timestamp))
		})
		layout := incidentLayout
		layout.objectEntries = len(runs)/keyRangeCount + 1
		change.Add = append(change.Add, c.uploadRun(transaction, runs, layout)...)
	}
	mustSucceed(transaction.Commit(b.Context(), change))
	c.publishedThrough = testStart + int64(incidentDuration)
	return c
}

// BenchmarkJoinedSlices runs cold searches of a million lines in each layout. A day or a month is many such sets of
// objects.
func BenchmarkJoinedSlices(b *testing.B) {
	const sliceCount = 48
	for _, layout := range []struct {
		name          string
		keyRangeCount int
		joinBytes     int64
	}{{"unjoined", 1, 0}, {"joins-of-64MiB", 1, 64 << 20}, {"joins-of-256MiB", 1, 256 << 20},
		{"four-key-ranges", 4, 64 << 20}} {
		b.Run(layout.name, func(b *testing.B) {
			c := newSlicedTenant(b, sliceCount, layout.keyRangeCount)
			listObjects := func() []catalog.Object {
				manifest := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).ReadManifest(b.Context(), testTenant))
				return mustSucceed(manifest.ListObjects(b.Context(), model.AllTime))
			}
			startTime := time.Now()
			if layout.joinBytes > 0 {
				for _, group := range compact.PlanJoins(listObjects(), layout.joinBytes) {
					c.rewriteObjects(merge.Job{Operation: merge.OperationJoin, Class: sched.Compaction},
						func(*catalog.Manifest) []catalog.Object { return group })
				}
			}
			var storedBytes int64
			for _, object := range listObjects() {
				storedBytes += object.Size
			}
			b.Logf("%d objects with %d bytes after %s", len(listObjects()), storedBytes, time.Since(startTime))
			random := rand.New(rand.NewPCG(1, 1))
			for _, search := range []struct{ name, text string }{
				{"service/word", `{service_name=%q} |= "OutOfMemoryKilled"`},
				{"service/trace", `{service_name=%q} |= "0123456789abcdef0123456789abcdef"`},
				{"service/count", `sum by (detected_level) (count_over_time({service_name=%q}[1h]))`},
				{"all/newest", `{service_name=~".+%.0s"}`},
				{"all/word", `{service_name=~".+%.0s"} |= "OutOfMemoryKilled"`},
				{"all/trace", `{service_name=~".+%.0s"} |= "0123456789abcdef0123456789abcdef"`},
			} {
				b.Run(search.name, func(b *testing.B) {
					var total wire.Statistics
					for b.Loop() {
						c.clearCaches()
						text := fmt.Sprintf(search.text, choose(random, c.services...))
						if text[0] == '{' {
							request := newLogRequest(text, logs.Backward, 1000)
							total.Add(mustSucceed(c.queriers[0].Logs.QueryLogs(b.Context(), request)).Statistics)
						} else {
							total.Add(mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), newInstantRequest(text))).Statistics)
						}
					}
					b.ReportMetric(float64(total.BucketRequests)/float64(b.N), "GETs/op")
					b.ReportMetric(float64(total.BucketBytes)/1e6/float64(b.N), "GET-MB/op")
				})
			}
		})
	}
}
