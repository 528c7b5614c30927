package query_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/worker"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
)

// pushTies stores pushCount pushes of linesPerPush numbered lines on one timestamp of one stream.
func (c *testCluster) pushTies(pushCount, linesPerPush int) {
	for push := range pushCount {
		run := model.Run{Key: newKey("app", "web")}
		for index := range linesPerPush {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + 10, Arrival: int64(push), Origin: uint64(push + 1), Position: uint32(index),
				Line: fmt.Append(nil, push*linesPerPush+index),
			})
		}
		c.pushRuns(push%partitionCount, run)
	}
}

func TestLargestPagesOfOneTimestamp(t *testing.T) {
	slowtest.SkipIfShort(t)
	const lineCount = logs.MaxLimit + 10_000
	c := newTestCluster(t, 3, func(config *query.Config) { config.Memory = memorytest.NewManager(t, 1<<30) })
	c.pushTies(1, lineCount)
	c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart}, {Timestamp: testStart + 20}}})
	for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
		request := newLogRequest(`{app="web"}`, direction, logs.MaxLimit)
		first := mustSucceed(c.queriers[1].Logs.QueryLogs(t.Context(), request))
		request.Cursor = first.Cursor
		entries := append(first.Entries, mustSucceed(c.queriers[1].Logs.QueryLogs(t.Context(), request)).Entries...)
		entries = entries[1 : len(entries)-1]
		if direction == logs.Backward {
			slices.Reverse(entries)
		}
		for index := range lineCount {
			if len(entries) != lineCount || entries[index].Line != fmt.Sprint(index) {
				t.Fatalf("direction %d: entry %d of %d is not the expected one", direction, index, len(entries))
			}
		}
		c.flushAll(32 << 10)
	}
}

func TestManyTiesNeedFewPassesAndSmallMessages(t *testing.T) {
	slowtest.SkipIfShort(t)
	const pushCount, linesPerPush, limit = 30, 5000, 100
	c := newTestCluster(t, 3)
	c.pushTies(pushCount, linesPerPush)
	for _, phase := range []string{"records", "flushed"} {
		result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, limit)))
		if expected := fmt.Sprint(pushCount*linesPerPush - limit); len(result.Entries) != limit || result.Entries[limit-1].Line != expected {
			t.Errorf("%s: expected %d entries through %s, actual %v", phase, limit, expected, result.Entries)
		}
		if actual := result.Statistics; actual.MessageBytes > 100<<10 || actual.ProcessedLines > 5*pushCount*linesPerPush {
			t.Errorf("%s: expected small messages and at most 5 passes, actual %+v", phase, actual)
		}
		c.flushAll(0)
	}
}

func BenchmarkThreeMillionTies(b *testing.B) {
	c := newTestCluster(b, 3)
	c.pushTies(300, 10_000)
	c.flushPartition(0, 0)
	for b.Loop() {
		mustSucceed(c.queriers[0].Logs.QueryLogs(b.Context(), newLogRequest(`{app="web"}`, logs.Backward, 100)))
	}
}

func TestAboutLimitEntriesCrossTheNetwork(t *testing.T) {
	const limit, lineBytes = 1000, 2000
	c := newTestCluster(t, 4)
	for seed := range byte(90) {
		c.pushRandomLines(int(seed)%partitionCount, seed)
	}
	c.flushPartition(0, 0)
	result := mustSucceed(c.queriers[3].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, limit)))
	if actual := result.Statistics; len(result.Entries) != limit || actual.MessageBytes > 5*limit*lineBytes/2 || actual.ProcessedLines > 3*limit {
		t.Errorf("expected %d entries for little more than their size, actual %d and %+v", limit, len(result.Entries), actual)
	}
}

// countRecordReads returns an option that counts the calls of ReadRecord. It calls before first, with their number.
func countRecordReads(count *atomic.Int64, before func(number int64)) func(*query.Config) {
	return func(config *query.Config) { config.Records = countingReader{config.Records, count, before} }
}

type countingReader struct {
	worker.RecordReader
	count  *atomic.Int64
	before func(number int64)
}

func (r countingReader) ReadRecord(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
	r.before(r.count.Add(1))
	return r.RecordReader.ReadRecord(partition, id, dst)
}

// disableHedges makes the numbers of tasks and reads independent of the machine's load. The empty peer is the target of each hedge.
func disableHedges(config *query.Config) {
	config.MinReadHedgeDelay = time.Hour
	config.Peers = peer.NewNodes(func(target model.Peer) bool { return target != model.Peer{} })
}

func TestSmallSearchSendsOneRequestForEachPartition(t *testing.T) {
	c := newTestCluster(t, 8, disableHedges)
	for minute := range 16 {
		for _, partition := range c.ring.GetReadSet(testTenant) {
			c.flushPartition(int(partition.ID), 0)
			c.pushRuns(int(partition.ID), model.Run{Key: newKey("app", "web"), Entries: []model.Entry{
				{Timestamp: testStart + int64(minute), Origin: uint64(partition.ID)},
			}})
		}
	}
	for key, record := range c.records {
		partition, _ := c.ring.GetPartition(key.Partition)
		record.listed.Holders = partition.Replicas[:model.QuorumSize]
		c.records[key] = record
	}
	result := mustSucceed(c.queriers[7].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 100)))
	if len(result.Entries) != 16*partitionCount || result.Statistics.TaskCount != partitionCount {
		t.Errorf("expected %d entries from %d tasks, actual %d and %+v", 16*partitionCount, partitionCount, len(result.Entries), result.Statistics)
	}
}

func TestFlushDuringASearchRepeatsOnlyItsOwnRecords(t *testing.T) {
	const recordCount = 90
	var c *testCluster
	var readCount atomic.Int64
	c = newTestCluster(t, 4, disableHedges, countRecordReads(&readCount, func(number int64) {
		if number == 1 {
			// Only the older half of the partition's records is flushed.
			newer := map[quorum.RecordKey]storedRecord{}
			c.withLock(func() { newer = maps.Clone(c.records) })
			maps.DeleteFunc(newer, func(key quorum.RecordKey, _ storedRecord) bool { return key.ID.Sequence <= recordCount/2 })
			c.flushPartition(0, 0)
			c.withLock(func() { maps.Copy(c.records, newer) })
		}
	}))
	c.pushNumberedLines(recordCount, 10)
	countChecks["log"](t, c.queriers[3], recordCount, 10)
	if actual := readCount.Load(); actual > recordCount+recordCount/partitionCount/2 {
		t.Errorf("expected about one read for each of %d records, actual %d", recordCount, actual)
	}
}

// exhaustScanMemory blocks every task that has a section.
func (n *testNode) exhaustScanMemory() {
	for tenant := range 30 {
		memorytest.ExhaustClass(n.config.Memory, memory.Scan, fmt.Sprint(tenant))
		memorytest.ExhaustClass(n.config.Memory, memory.PreemptibleScan, fmt.Sprint(tenant))
	}
}

func TestSearchOfRecordsWaitsForNoReaderOfTheBucket(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(30, 10)
	for _, q := range c.queriers {
		q.exhaustScanMemory()
	}
	countChecks["log"](t, c.queriers[0], 30, 10)
}

func TestDiskCacheServesRepeatedSearchesAndSurvivesDamage(t *testing.T) {
	directory := t.TempDir()
	c := newTestCluster(t, 3, disableHedges, func(config *query.Config) {
		config.DiskCache = mustSucceed(diskcache.Open(diskcache.Config{
			Directory: filepath.Join(directory, string(config.Self.ID)), GetFreeBytes: func(string) (int64, error) { return 1 << 40, nil },
		}))
	})
	for seed := range byte(9) {
		c.pushRandomLines(int(seed)%partitionCount, seed)
	}
	c.flushAll(0)
	c.publishPartition(0)
	search := func(q *testNode) logs.Result {
		return mustSucceed(q.Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 1000)))
	}
	expected := search(c.queriers[0])
	if actual := search(c.queriers[1]).Statistics.BucketRequests; expected.Statistics.BucketRequests == 0 || actual != 0 {
		t.Errorf("expected bucket requests only in the first search, actual %d and %d", expected.Statistics.BucketRequests, actual)
	}
	for _, path := range mustSucceed(filepath.Glob(filepath.Join(directory, "*", "*"))) {
		mustSucceed(0, os.WriteFile(path, make([]byte, mustSucceed(os.Stat(path)).Size()), 0o600))
	}
	if actual := search(c.queriers[2]); len(actual.Entries) != 900 || !reflect.DeepEqual(expected.Entries, actual.Entries) {
		t.Errorf("the %d entries differ after the cached files were overwritten", len(actual.Entries))
	}
}

func TestStalledWorkerCostsAHedgeAndItsObjectsSpread(t *testing.T) {
	slowtest.SkipIfShort(t)
	const nodeCount, objectCount = 6, 90
	c := newTestCluster(t, nodeCount)
	for index := range int64(objectCount) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index}}})
		c.flushPartition(0, 0)
		c.publishPartition(0)
	}
	// The node still answers the transport, but runs no task.
	c.queriers[1].exhaustScanMemory()
	result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 1000)))
	if len(result.Entries) != objectCount || result.Statistics.TaskCount < nodeCount+2 {
		t.Errorf("expected %d entries and several hedges, actual %d and %+v", objectCount, len(result.Entries), result.Statistics)
	}
}

func TestSearchOutlastsAnyNumberOfUnreachableWorkers(t *testing.T) {
	// Each coordinator has another position among the object's workers, so some find more than three of them unreachable.
	const nodeCount = 6
	for survivor := range nodeCount {
		c := newTestCluster(t, nodeCount)
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart}}})
		c.flushPartition(0, 0)
		c.publishPartition(0)
		for index, server := range c.servers {
			if index != survivor {
				server.Close()
			}
		}
		result := mustSucceed(c.queriers[survivor].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 10)))
		if len(result.Entries) != 1 {
			t.Errorf("through node %d: expected 1 entry, actual %d", survivor, len(result.Entries))
		}
	}
}

func TestPhasesFollowTheRateOfMatches(t *testing.T) {
	const objectCount, limit = 400, 40
	c := newTestCluster(t, 3, disableHedges)
	c.setPhaseDivisor(8)
	for index := range int64(objectCount) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index*1e9}}})
		c.flushPartition(0, 0)
	}
	var mutex sync.Mutex
	readKeys := map[string]bool{}
	c.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		readKeys[key] = true
		return apply()
	})
	result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, limit)))
	// A canceled read may still be running.
	mutex.Lock()
	defer mutex.Unlock()
	if len(result.Entries) != limit || len(readKeys) > 2*limit {
		t.Errorf("expected %d entries from at most twice as many objects, actual %d from %d", limit, len(result.Entries), len(readKeys))
	}
}

func TestRepeatedSearchesShareRecentLevel0Lines(t *testing.T) {
	c, random := newTestCluster(t, 3, disableHedges), rand.New(rand.NewPCG(1, 0))
	run := model.Run{Key: newKey("app", "web")}
	// A timestamp in the future stays recent on a slow machine.
	start := time.Now().Add(time.Hour).UnixNano()
	for index := range int64(2000) {
		run.Entries = append(run.Entries, model.Entry{Timestamp: start + index, Line: fmt.Appendf(nil, "n=%d; %v", index, random.Perm(100))})
	}
	c.pushRuns(0, run)
	c.flushPartition(0, 32<<10)
	var bucketBytes []int64
	// Two searches fill the cache, unless a pause of the machine lets it expire.
	for index := 17; len(bucketBytes) == 0 || bucketBytes[len(bucketBytes)-1] > bucketBytes[0]/10; index += 100 {
		if index >= len(run.Entries) {
			t.Fatalf("expected a search that reads no lines, actual bytes of the searches %v", bucketBytes)
		}
		request := newLogRequest(fmt.Sprintf(`{app="web"} |= "n=%d;"`, index), logs.Backward, 10)
		request.TimeRange = model.AllTime
		result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request))
		if expected := string(run.Entries[index].Line); len(result.Entries) != 1 || result.Entries[0].Line != expected {
			t.Fatalf("expected %q, actual %v", expected, result.Entries)
		}
		bucketBytes = append(bucketBytes, result.Statistics.BucketBytes)
	}
	if len(bucketBytes) < 3 {
		t.Errorf("expected the first search to cache no lines, actual bytes of the searches %v", bucketBytes)
	}
}

// The newest entries lie in a few of many objects, and so on a few of the workers.
func TestUnfilteredSearchOfManyObjectsFetchesOnlyItsResult(t *testing.T) {
	const limit, lineBytes = 300, 2000
	c := newTestCluster(t, 8, disableHedges)
	for seed := range byte(140) {
		c.pushRandomLines(0, seed)
		c.flushPartition(0, 0)
	}
	result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, limit)))
	if len(result.Entries) != limit || result.Statistics.MessageBytes > limit*lineBytes*6/5 {
		t.Errorf("expected %d entries for about their size, actual %d and %+v", limit, len(result.Entries), result.Statistics)
	}
}
