package query_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/wire"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/probe"
	"ringlog/internal/storage/summary"
)

// metricWorld is a cluster whose sorted runs the test writes, checked or not, and the distinct entries that it holds.
type metricWorld struct {
	*testCluster
	random *rand.Rand
	// streams holds the first copy of each entry, by stream key.
	streams   map[string][]model.Entry
	pushes    [][]model.Run
	arrival   int64
	retention time.Duration
	// policy restricts the queries of checkQuery.
	policy labelpolicy.Policy
	// beforeRead runs once, when readsUntilHook more records have been read. The cluster's mutex guards both.
	beforeRead     func()
	readsUntilHook int
}

func newMetricWorld(t *testing.T, seed uint64, cache *diskcache.Cache, options ...func(*query.Config)) *metricWorld {
	w := &metricWorld{random: rand.New(rand.NewPCG(seed, 1)), streams: map[string][]model.Entry{}}
	w.testCluster = newTestCluster(t, 4, func(config *query.Config) {
		config.Records = w
		config.DiskCache = cache
		config.MinReadHedgeDelay = time.Hour // A hedge would count as a bucket request.
		config.GetRetention = func(string) time.Duration { return w.retention }
		for _, option := range options {
			option(config)
		}
	})
	return w
}

func (w *metricWorld) runBeforeRead(readCount int, hook func()) {
	w.withLock(func() {
		w.readsUntilHook = readCount
		w.beforeRead = hook
	})
}

func (w *metricWorld) ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
	var hook func()
	w.withLock(func() {
		if w.readsUntilHook--; w.readsUntilHook < 0 {
			hook, w.beforeRead = w.beforeRead, nil
		}
	})
	if hook != nil {
		hook()
	}
	return w.testCluster.ReadRecord(partition, id, dst)
}

// generatePush returns entries within two seconds from offset, whose timestamps are multiples of unit.
func (w *metricWorld) generatePush(streamCount int, offset, unit time.Duration) (runs []model.Run) {
	origin := choose(w.random, 0, w.random.Uint64())
	for _, stream := range w.random.Perm(streamCount)[:min(streamCount, 3)] {
		run := model.Run{Key: newKey("service_name", fmt.Sprint("s", stream%2), "pod", fmt.Sprint(stream), "env", "prod")}
		for range 1 + w.random.IntN(20) {
			number := w.random.IntN(10)
			entry := model.Entry{
				Timestamp: testStart + int64((offset + time.Duration(w.random.Int64N(2e9))).Truncate(unit)), Origin: origin,
				Line: fmt.Appendf(nil, "word=%s n=%d.1", choose(w.random, "red", "green"), number), Level: model.Level(number % 3),
			}
			if stream%2 == 1 && w.random.IntN(4) == 0 {
				entry.Metadata = model.AppendMetadataPair(nil, "trace", choose(w.random, "a", "b"))
			}
			for _, earlier := range run.Entries {
				if earlier.Timestamp == entry.Timestamp {
					entry.Position++
				}
				if earlier.HasSameIdentity(&entry) {
					entry.Occurrence++
				}
			}
			run.Entries = append(run.Entries, entry)
		}
		slices.SortFunc(run.Entries, compareEntries)
		runs = append(runs, run)
	}
	w.pushes = append(w.pushes, runs)
	return runs
}

func compareEntries(a, b model.Entry) int { return model.CompareEntries(&a, &b) }

// sendPush stores runs with a new arrival time in each of partitions, as a hedged push does.
func (w *metricWorld) sendPush(runs []model.Run, partitions ...int) {
	w.arrival++
	for _, run := range runs {
		for index := range run.Entries {
			entry := &run.Entries[index]
			entry.Arrival = testStart/1000 + w.arrival
			known := w.streams[string(run.Key)]
			if !slices.ContainsFunc(known, func(other model.Entry) bool { return entry.HasSameIdentity(&other) }) {
				w.streams[string(run.Key)] = append(known, *entry)
			}
		}
	}
	for _, partition := range partitions {
		w.pushRuns(partition, runs...)
	}
}

// runLayout describes a sorted run.
type runLayout struct {
	isChecked, isSpare, hasOnlyLaterCopies, withTimestamps, hasTotals bool
	pageLimits                                                        catalog.PageLimits
	// objectEntries is the size of an object.
	objectEntries int
	options       block.WriterOptions
	// cache, if not nil, gets each object, as that of its builder does.
	cache *diskcache.Cache
}

func (c *testCluster) openObject(key string) block.ReadFunc {
	return func(offset int64, dst []byte) error { return c.store.ReadRange(c.t.Context(), key, offset, dst) }
}

// publishRun replaces the level-0 objects of partition with a sorted run. Earlier copies go to another one (T11), and
// later ones to a spare one.
func (c *testCluster) publishRun(partition int, layout runLayout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store, PageLimits: layout.pageLimits}).Begin(c.t.Context(), testTenant))
	covered := catalog.Source{Partition: model.PartitionID(partition)}
	var sources []block.Source
	c.level0Objects = slices.DeleteFunc(c.level0Objects, func(object model.Level0Object) bool {
		if object.Partition == covered.Partition {
			read := c.openObject(catalog.Level0Key(object.Partition, object.ID))
			sources = append(sources, block.NewSectionSource(mustSucceed(block.ReadBlockList(object.Sections[0], read)), read, 1<<20))
			covered.IDs.Add(object.ID)
			c.publishedThrough = max(c.publishedThrough, object.Sections[0].TimeRange.Max)
		}
		return object.Partition == covered.Partition
	})
	if len(sources) == 0 {
		return
	}
	change := catalog.Change{Sources: []catalog.Source{covered}}
	var probed []catalog.Object
	if layout.isChecked {
		probed = mustSucceed(transaction.ListCheckedObjects(c.t.Context(), model.AllTime, nil))
	}
	entries := map[probe.Result][]model.Run{}
	prober := probe.New(probed, probe.NewFinder(block.NewFetchFunc(c.openObject)), func(run model.Run, results []probe.Result, err error) error {
		for index, entry := range run.Entries {
			entry.Line, entry.Metadata = bytes.Clone(entry.Line), bytes.Clone(entry.Metadata)
			entries[results[index]] = append(entries[results[index]], model.Run{Key: bytes.Clone(run.Key), Entries: []model.Entry{entry}})
		}
		return err
	})
	merged := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer merged.Close()
	for merged.Next() {
		mustSucceed(0, prober.Add(merged.Run()))
	}
	mustSucceed(0, merged.Err())
	mustSucceed(0, prober.Flush())
	change.Add = c.uploadRun(transaction, entries[probe.Absent], layout)
	layout.isChecked, layout.isSpare = false, partition%2 == 1 // Spare as in a slice, or else unchecked.
	change.Add = append(change.Add, c.uploadRun(transaction, entries[probe.EarlierCopy], layout)...)
	layout.isSpare, layout.hasOnlyLaterCopies = true, true
	change.Add = append(change.Add, c.uploadRun(transaction, entries[probe.Copy], layout)...)
	mustSucceed(transaction.Commit(c.t.Context(), change))
	c.publishCount++
}

func (c *testCluster) uploadRun(transaction *catalog.Transaction, entries []model.Run, layout runLayout) (objects []catalog.Object) {
	sortedRun := c.allocateID().Sequence
	for part := range slices.Chunk(entries, layout.objectEntries) {
		writer := block.NewObjectWriter(nil, layout.options)
		for _, run := range part {
			mustSucceed(0, writer.WriteRun(run))
		}
		info := mustSucceed(writer.EndSection(testTenant))
		data, _, err := writer.Finish()
		object := transaction.NewObject()
		object.Section, object.SortedRun, object.IsChecked = info.Section, sortedRun, layout.isChecked
		object.IsSpare, object.HasOnlyLaterCopies = layout.isSpare, layout.hasOnlyLaterCopies
		object.SetKeyBounds(info.FirstKey, info.LastKey)
		if data = mustSucceed(data, err); layout.isChecked {
			object.PlacementKey = c.allocateID().Sequence
			object.SummaryOffset = int64(len(data))
			data = mustSucceed(summary.Build(data, info.Section, block.NewBytesReader(data, 0), layout.withTimestamps, block.DefaultIndexBytes))
			object.SummaryLength = int64(len(data)) - object.SummaryOffset
		}
		if layout.hasTotals {
			mustSucceed(0, merge.DescribeBlocks(&object, block.NewBytesReader(data, 0)))
			mustSucceed(0, merge.AddRollupDetails(&object, block.NewBytesReader(data, 0)))
		}
		object.Size = int64(len(data))
		mustSucceed(0, c.store.Put(c.t.Context(), object.Key(), data))
		layout.cache.WriteObject(object.Key(), data, info.SearchPrefix, time.Hour)
		objects = append(objects, object)
	}
	return objects
}

func (w *metricWorld) permitsStream(key string) bool {
	return len(w.policy) == 0 || slices.ContainsFunc(w.policy, func(selector string) bool {
		return mustSucceed(logql.Parse(selector)).Log.Selector().Matches(model.StreamKey(key))
	})
}

// checkQuery compares the result of a query with that of the distinct entries, added in their order.
func (w *metricWorld) checkQuery(t *testing.T, text string, steps logql.Steps) wire.Statistics {
	t.Helper()
	restricted := mustSucceed(logql.ParseRestricted(text, mustSucceed(labelpolicy.Compile(w.policy))))
	request, unrestricted := metrics.Request{Tenant: testTenant, Query: restricted, Steps: steps}, mustSucceed(logql.Parse(text))
	exclusions := mustSucceed(logql.CompileDeletions(w.getDeletions(testTenant)))
	var partials []*logql.Partial
	for _, leaf := range unrestricted.Metric.Leaves() {
		partial := leaf.NewPartial(steps, logql.Limits{})
		for _, key := range slices.Sorted(maps.Keys(w.streams)) {
			if slices.SortFunc(w.streams[key], compareEntries); leaf.Pipeline.Selector().Matches(model.StreamKey(key)) && w.permitsStream(key) {
				kept := slices.DeleteFunc(slices.Clone(w.streams[key]), func(entry model.Entry) bool { return exclusions.Contains(model.StreamKey(key), &entry) })
				mustSucceed(0, partial.Add(model.Run{Key: model.StreamKey(key), Entries: kept}))
			}
		}
		partials = append(partials, partial)
	}
	expected := mustSucceed(unrestricted.Metric.Evaluate(t.Context(), steps, partials, logql.Limits{}))
	actual, err := choose(w.random, w.queriers...).Metrics.QueryMetric(t.Context(), request)
	if err != nil || fmt.Sprint(expected) != fmt.Sprint(actual.Result) {
		t.Fatalf("%s %+v: error %v, difference from the expected result:\n%s", text, steps, err, gocmp.Diff(expected, actual.Result))
	}
	return actual.Statistics
}
