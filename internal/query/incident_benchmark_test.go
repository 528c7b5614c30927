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
	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/wire"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
	"ringlog/internal/vfs"
)

// The incident has 15 minutes of objects with 32 MiB of lines each. Nine pushes in ten are of the three services that burst.
const incidentObjectCount, incidentObjectPushes, incidentDuration = 90, 180, 15 * time.Minute

// incident is a cluster with the objects of a burst.
type incident struct {
	*testCluster
	load *workload.Workload
	// lines holds a sample of the lines of the searched service.
	lines []workload.Line
	// services holds the service of one line of each push.
	services []string
}

func (c *incident) generateRuns(objectIndex, hotStreamCount int) (runs []model.Run) {
	for index := objectIndex * incidentObjectPushes; index < (objectIndex+1)*incidentObjectPushes; index++ {
		push := workload.Push{
			Index: index, Timestamp: testStart + int64(index+1)*int64(incidentDuration)/(incidentObjectCount*incidentObjectPushes),
			HotStreamCount: hotStreamCount * min(index%10, 1), OrderCount: 20_000,
		}
		for position, entry := range c.load.GetEntries(push) {
			runs = append(runs, model.Run{Key: model.AppendStreamKey(nil, entry.Labels), Entries: []model.Entry{
				{Timestamp: entry.Timestamp, Line: []byte(entry.Text), Origin: uint64(index), Level: model.LevelDebug + model.Level(position%4)},
			}})
			if position == 0 {
				c.services = append(c.services, entry.Labels.Get(model.ServiceNameLabel))
			}
			if entry.Service == 0 && position < 4 {
				c.lines = append(c.lines, entry.Line)
			}
		}
	}
	slices.SortStableFunc(runs, func(a, b model.Run) int {
		return cmp.Or(bytes.Compare(a.Key, b.Key), cmp.Compare(a.Entries[0].Timestamp, b.Entries[0].Timestamp))
	})
	return runs
}

func newIncident(b *testing.B, objectCount int, layout runLayout) *incident {
	layout.cache = mustSucceed(diskcache.Open(diskcache.Config{Directory: b.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
	c := &incident{load: mustSucceed(workload.New(mustSucceed(workload.GetPreset("test-scale")).Config))}
	c.testCluster = newTestCluster(b, 3, func(config *query.Config) {
		config.Memory, config.DiskCache = memorytest.NewManager(b, 3<<30), layout.cache
	})
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(b.Context(), testTenant))
	var change catalog.Change
	for index := range objectCount {
		change.Add = append(change.Add, c.uploadRun(transaction, c.generateRuns(index, 300), layout)...)
	}
	mustSucceed(transaction.Commit(b.Context(), change))
	c.publishedThrough = testStart + int64(incidentDuration)
	return c
}

var incidentLayout = runLayout{isChecked: true, withTimestamps: true, objectEntries: 1 << 20, options: block.FinalOptions}

func (c *incident) drawLine(random *rand.Rand, hasID func(workload.Line) bool) workload.Line {
	for {
		if line := choose(random, c.lines...); hasID(line) {
			return line
		}
	}
}

// measureSearches runs each kind of search on one bursting service. Only a refresh takes a result from an earlier one.
func (c *incident) measureSearches(b *testing.B) {
	random, searchCount := rand.New(rand.NewPCG(1, 1)), 0
	selector := fmt.Sprintf(`{service_name=%q} `, c.load.GetLabels(c.lines[0]).Get(model.ServiceNameLabel))
	search := func(filter workload.Filter) wire.Statistics {
		return mustSucceed(c.queriers[0].Logs.QueryLogs(b.Context(), newLogRequest(selector+filter.LogQL, logs.Backward, 1000))).Statistics
	}
	count := func(filter workload.Filter, isFirst bool) wire.Statistics {
		request := newInstantRequest(`sum by (detected_level) (count_over_time(` + selector + filter.LogQL + `[10s]))`)
		start := testStart + random.Int64N(10e9)
		request.Steps, request.SkipsCachedResults = logql.Steps{Start: start, End: start + int64(incidentDuration), Step: 10e9}, isFirst
		return mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), request)).Statistics
	}
	measure := func(name string, run func() wire.Statistics) {
		b.Run(name, func(b *testing.B) {
			var total wire.Statistics
			for ; b.Loop(); searchCount++ {
				total.Add(run())
			}
			b.ReportMetric(float64(total.BucketRequests)/float64(b.N), "GETs/op")
			b.ReportMetric(float64(total.ProcessedLines)/float64(b.N), "lines/op")
		})
	}
	measure("common", func() wire.Statistics { return search(choose(random, workload.CommonFilters...)) })
	measure("rare", func() wire.Statistics {
		return search(c.load.NewOrderFilter(c.drawLine(random, workload.Line.HasOrderID)))
	})
	for kind, name := range []string{"absent-word", "absent-phrase", "absent-order"} {
		measure(name, func() wire.Statistics { return search(workload.NewAbsentFilter(3*searchCount + kind)) })
	}
	measure("trace", func() wire.Statistics {
		return search(workload.NewTraceFilter(c.drawLine(random, workload.Line.HasTraceID)))
	})
	measure("histogram", func() wire.Statistics { return count(workload.Filter{}, false) })
	measure("filter", func() wire.Statistics { return count(choose(random, workload.CommonFilters...), true) })
	for _, filter := range workload.CommonFilters {
		count(filter, true)
	}
	measure("filter-refresh", func() wire.Statistics { return count(choose(random, workload.CommonFilters...), false) })
}

// BenchmarkIncidentSearches searches 600,000 of 1.9 million lines. With -cpu 1, the time is the CPU time of all nodes.
func BenchmarkIncidentSearches(b *testing.B) {
	newIncident(b, incidentObjectCount, incidentLayout).measureSearches(b)
}

// BenchmarkSearchPrefix encodes one object of the incident with and without its sketches.
func BenchmarkSearchPrefix(b *testing.B) {
	runs := newIncident(b, 1, incidentLayout).generateRuns(1, 300)
	none, fragments := block.FinalOptions, block.FinalOptions
	none.HasSearchPrefix, fragments.MinPhraseFilterBytes = false, block.MaxBlockBytes
	for index, options := range []block.WriterOptions{none, fragments, block.FinalOptions} {
		b.Run([]string{"none", "fragments", "phrases"}[index], func(b *testing.B) {
			var info block.SectionInfo
			for b.Loop() {
				writer := block.NewObjectWriter(nil, options)
				for _, run := range runs {
					mustSucceed(0, writer.WriteRun(run))
				}
				info = mustSucceed(writer.EndSection(testTenant))
				_, _, err := writer.Finish()
				mustSucceed(0, err)
			}
			var prefixBytes int64
			for _, extent := range info.SearchPrefix.Extents {
				prefixBytes += min(extent.Length, info.Section.Length-extent.Offset)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(runs)), "ns/line")
			b.ReportMetric(float64(info.Section.Length)/float64(len(runs)), "B/line")
			b.ReportMetric(float64(prefixBytes)/float64(len(runs)), "prefix-B/line")
			b.ReportMetric(float64(len(info.SearchPrefix.Sketches))/float64(len(runs)), "sketch-B/line")
		})
	}
}

// BenchmarkColdTraceSearch searches all services in the joined objects of the incident, without any cache.
func BenchmarkColdTraceSearch(b *testing.B) {
	const joinedObjectCount = 13
	// Only a compaction writes ID sketches.
	for index, class := range []sched.Class{sched.Publish, sched.Compaction} {
		c := newIncident(b, incidentObjectCount/2, incidentLayout)
		startTime := time.Now()
		for range incidentObjectCount/2/joinedObjectCount + 1 {
			c.rewriteObjects(merge.Job{Operation: merge.OperationJoin, Class: class}, func(manifest *catalog.Manifest) []catalog.Object {
				objects := slices.DeleteFunc(mustSucceed(manifest.ListObjects(b.Context(), model.AllTime)), func(object catalog.Object) bool { return object.IsJoined })
				return objects[:min(len(objects), joinedObjectCount)]
			})
		}
		joinTime, random := time.Since(startTime), rand.New(rand.NewPCG(1, 1))
		for _, kind := range []string{"absent", "present", "absent-count"} {
			b.Run([]string{"without-sketches/", "with-sketches/"}[index]+kind, func(b *testing.B) {
				var total wire.Statistics
				for b.Loop() {
					c.clearCaches()
					filter := fmt.Sprintf(`|= "%016x%016x"`, random.Uint64(), random.Uint64())
					if kind == "present" {
						filter = workload.NewTraceFilter(c.drawLine(random, workload.Line.HasTraceID)).LogQL
					}
					text := `{service_name=~".+"} ` + filter
					if kind == "absent-count" {
						total.Add(mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), newInstantRequest(`sum(count_over_time(`+text+`[1h]))`))).Statistics)
					} else {
						total.Add(mustSucceed(c.queriers[0].Logs.QueryLogs(b.Context(), newLogRequest(text, logs.Backward, 1000))).Statistics)
					}
				}
				b.ReportMetric(float64(total.BucketRequests)/float64(b.N), "GETs/op")
				b.ReportMetric(float64(total.BucketBytes)/float64(b.N), "GET-B/op")
				b.ReportMetric(joinTime.Seconds(), "join-s")
				var storedBytes int64
				for _, object := range mustSucceed(mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).ReadManifest(b.Context(), testTenant)).ListObjects(b.Context(), model.AllTime)) {
					storedBytes += object.Size
				}
				b.ReportMetric(float64(storedBytes), "stored-B")
			})
		}
	}
}

// BenchmarkManyObjects measures the cost of an object apart from its lines. A bursting service has about 45,000 in production. Each
// here has two short blocks of each of three services.
func BenchmarkManyObjects(b *testing.B) {
	const objectCount, serviceCount, runEntries = 45_000, 3, 16
	layout := incidentLayout
	layout.options = block.WriterOptions{Codec: block.CodecShred, BlockBytes: 512, MinServiceBytes: 1, HasSearchPrefix: true}
	layout.cache = mustSucceed(diskcache.Open(diskcache.Config{Directory: b.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
	c := newTestCluster(b, 20, func(config *query.Config) {
		config.Memory, config.DiskCache = memorytest.NewManager(b, 3<<30), layout.cache
	})
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(b.Context(), testTenant))
	random := rand.New(rand.NewPCG(1, 1))
	var change catalog.Change
	for object := range int64(objectCount) {
		runs := make([]model.Run, serviceCount)
		for service := range runs {
			runs[service].Key = newKey("service_name", fmt.Sprint("s", service))
			for index := range int64(runEntries) {
				runs[service].Entries = append(runs[service].Entries, model.Entry{
					Timestamp: testStart + 1 + (object*runEntries+index)*int64(incidentDuration/objectCount/runEntries),
					Line:      fmt.Appendf(nil, `{"msg":"request completed","trace":"%016x%016x"}`, random.Uint64(), random.Uint64()),
				})
			}
		}
		change.Add = append(change.Add, c.uploadRun(transaction, runs, layout)...)
	}
	mustSucceed(transaction.Commit(b.Context(), change))
	c.publishedThrough = testStart + int64(incidentDuration)
	search := func() {
		text := fmt.Sprintf(`{service_name="s1"} |= "OutOfMemory%d"`, random.Uint32())
		mustSucceed(c.queriers[0].Logs.QueryLogs(b.Context(), newLogRequest(text, logs.Backward, 1000)))
	}
	search()
	for b.Loop() {
		search()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*objectCount), "ns/object")
}
