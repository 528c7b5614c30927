package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/vfs"
)

// BenchmarkHistogramOfManySlices counts five minutes of the largest burst, with 170 checked and 170 spare objects a second.
// Each has few entries. With -cpu 1, the time is the CPU time of all nodes.
func BenchmarkHistogramOfManySlices(b *testing.B) {
	const objectCount, entryCount, duration = 170 * 300, 20, 300 * time.Second
	layout := runLayout{isChecked: true, withTimestamps: true, objectEntries: 1, options: block.WriterOptions{Codec: block.CodecMinLZ}}
	c := newTestCluster(b, 3, func(config *query.Config) {
		config.Memory = memorytest.NewManager(b, 6<<30)
		config.DiskCache = mustSucceed(diskcache.Open(diskcache.Config{Directory: b.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
		config.Catalog = catalog.New(catalog.Config{Bucket: config.Bucket, CacheBytes: 256 << 20})
	})
	transaction, random := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(b.Context(), testTenant)), rand.New(rand.NewPCG(1, 1))
	var change catalog.Change
	for index := range int64(objectCount) {
		run := model.Run{Key: newKey("service_name", "web", "pod", fmt.Sprint(index%300))}
		for position := range int64(entryCount) {
			timestamp := testStart + 1 + index*int64(duration)/objectCount + position*int64(time.Second)/entryCount
			run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: []byte("line"), Level: model.Level(random.IntN(4))})
		}
		checked := c.uploadRun(transaction, []model.Run{run}, layout)[0]
		spare := checked
		spare.ID, spare.IsChecked, spare.IsSpare = transaction.NewObject().ID, false, true
		change.Add = append(change.Add, checked, spare)
	}
	mustSucceed(transaction.Commit(b.Context(), change))
	c.publishedThrough = testRange.Max
	for name, filter := range map[string]string{"all": "", "filtered": ` |= "line"`} {
		b.Run(name, func(b *testing.B) {
			request := newInstantRequest(`sum by (detected_level) (count_over_time({service_name="web"}` + filter + `[10s]))`)
			runCount := func() {
				start := testStart + random.Int64N(10)*1e9
				request.Steps = logql.Steps{Start: start, End: start + int64(duration) + 20e9, Step: 10e9}
				count := 0
				for _, series := range mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), request)).Series {
					for _, point := range series.Points {
						count += int(point.Value)
					}
				}
				if count != objectCount*entryCount {
					b.Fatalf("counted %d entries; expected %d", count, objectCount*entryCount)
				}
			}
			for runCount(); b.Loop(); {
				runCount()
			}
		})
	}
}
