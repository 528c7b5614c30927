package query_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/wire"
	"ringlog/internal/vfs"
)

// The burst has 19,600 lines a second. Lines are short, but blocks have as many entries as lines of 1.5 KB give.
const (
	burstStreamCount     = 7
	burstPushEntries     = 40
	burstPushesPerSecond = 70
	burstLineBytes       = 16
)

var burstOptions = block.WriterOptions{Codec: block.CodecZstd, BlockBytes: 5400 * burstLineBytes}

func newBurstCluster(b *testing.B, hasDiskCache bool) *testCluster {
	return newTestCluster(b, 20, func(config *query.Config) {
		config.Memory = memorytest.NewManager(b, 3<<30)
		if hasDiskCache {
			config.DiskCache = mustSucceed(diskcache.Open(diskcache.Config{Directory: b.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
		}
	})
}

// generateBurstPush returns the same entries for the same arguments.
func generateBurstPush(stream, push int) model.Run {
	const entryInterval = int64(time.Second) / burstPushesPerSecond / burstPushEntries
	random := rand.New(rand.NewPCG(uint64(stream), uint64(push)))
	run := model.Run{Key: newKey("service_name", "web", "env", "prod", "pod", fmt.Sprint(stream))}
	for index := range burstPushEntries {
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: testStart + 1 + int64(push*burstPushEntries+index)*entryInterval + random.Int64N(entryInterval),
			Line:      fmt.Appendf(nil, "%016x", random.Uint64()), Level: model.LevelDebug + model.Level(random.IntN(4)),
		})
	}
	return run
}

// publishBurstRounds commits a checked run for each 10 s, with one object for each stream.
func (c *testCluster) publishBurstRounds(seconds int) {
	const roundPushes = 10 * burstPushesPerSecond
	layout := runLayout{isChecked: true, withTimestamps: true, objectEntries: roundPushes, options: burstOptions}
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(c.t.Context(), testTenant))
	var change catalog.Change
	for round := range seconds / 10 {
		var runs []model.Run
		for index := range burstStreamCount * roundPushes {
			runs = append(runs, generateBurstPush(index/roundPushes, round*roundPushes+index%roundPushes))
		}
		change.Add = slices.Concat(change.Add, c.uploadRun(transaction, runs, layout))
	}
	mustSucceed(transaction.Commit(c.t.Context(), change))
	c.publishedThrough = testStart + int64(seconds)*int64(time.Second)
}

// pushBurst pushes the given seconds, and flushes after each flushSeconds. One push in 50 is resent up to 20 s later.
func (c *testCluster) pushBurst(fromSecond, toSecond, flushSeconds int) {
	random := rand.New(rand.NewPCG(1, 1))
	for push := fromSecond * burstPushesPerSecond; push < toSecond*burstPushesPerSecond; push++ {
		if push%(flushSeconds*burstPushesPerSecond) == 0 {
			c.flushAll(170 * burstLineBytes)
		}
		for stream := range burstStreamCount {
			c.pushRuns(random.IntN(partitionCount), generateBurstPush(stream, push))
			if random.IntN(50) == 0 {
				c.pushRuns(random.IntN(partitionCount), generateBurstPush(stream, max(push-random.IntN(20*burstPushesPerSecond), 0)))
			}
		}
	}
}

func (c *testCluster) clearCaches() {
	for _, node := range c.queriers {
		node.config.Memory.ClearCache()
		mustSucceed(0, c.store.List(c.t.Context(), "", func(object bucket.ObjectInfo) error {
			node.config.DiskCache.Remove(object.Key)
			return nil
		}))
	}
}

// measureHistogram counts the first seconds of the burst by level, with step edges that move.
func (c *testCluster) measureHistogram(b *testing.B, seconds int, prepareQuery func()) {
	request := newInstantRequest(`sum by (detected_level) (count_over_time({env="prod", service_name="web"}[10s]))`)
	var total wire.Statistics
	for iteration := 1; b.Loop(); iteration++ {
		b.StopTimer()
		prepareQuery()
		b.StartTimer()
		start := testStart + int64(iteration)*123_456_789%10e9
		request.Steps = logql.Steps{Start: start, End: start + int64(seconds+10)*1e9, Step: 10e9}
		result := mustSucceed(c.queriers[iteration%len(c.queriers)].Metrics.QueryMetric(b.Context(), request))
		count := 0
		for _, series := range result.Series {
			for _, point := range series.Points {
				count += int(point.Value)
			}
		}
		if expected := seconds * burstStreamCount * burstPushesPerSecond * burstPushEntries; count != expected {
			b.Fatalf("counted %d entries; expected %d", count, expected)
		}
		total.Add(result.Statistics)
	}
	b.ReportMetric(float64(total.BucketRequests)/float64(b.N), "GETs/op")
	b.ReportMetric(float64(total.TaskCount)/float64(b.N), "tasks/op")
	b.ReportMetric(float64(total.MessageBytes)/float64(b.N), "message-B/op")
}

// BenchmarkRecentHistogram counts 17.7 million entries, of which the last 15 s are unpublished. With -cpu 1, the time is the
// CPU time of all nodes.
func BenchmarkRecentHistogram(b *testing.B) {
	c := newBurstCluster(b, true)
	c.publishBurstRounds(890)
	c.pushBurst(890, 905, 5)
	b.Run("cold", func(b *testing.B) { c.measureHistogram(b, 905, c.clearCaches) })
	b.Run("warm", func(b *testing.B) { c.measureHistogram(b, 905, func() {}) })
}

// BenchmarkBacklogHistogram counts 5.9 million entries in 150,000 records, as after five minutes without the bucket.
func BenchmarkBacklogHistogram(b *testing.B) {
	c := newBurstCluster(b, false)
	c.pushBurst(0, 300, 300)
	c.measureHistogram(b, 300, func() {})
}

// BenchmarkUncheckedHistogram counts the same entries in three unchecked runs, which all span the whole time.
func BenchmarkUncheckedHistogram(b *testing.B) {
	c := newBurstCluster(b, true)
	c.pushBurst(0, 300, 5)
	c.flushAll(0)
	for partition := range partitionCount {
		c.publishRun(partition, runLayout{objectEntries: 1 << 20, options: burstOptions})
	}
	c.measureHistogram(b, 300, func() {})
}
