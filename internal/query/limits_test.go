package query_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// pushWideBlocks stores streamCount streams of entryCount 1 KB lines. Every stream, and so every block, spans the whole
// time range. With isAligned, all streams have the same timestamps.
func (c *testCluster) pushWideBlocks(streamCount, entryCount int, isAligned bool) (rawBytes int64) {
	line := bytes.Repeat([]byte("x"), 1000)
	for stream := range streamCount {
		run := model.Run{Key: newKey("app", "web", "pod", fmt.Sprint(stream))}
		for index := range entryCount {
			entry := model.Entry{Timestamp: testStart + int64(index+1)*int64(time.Second), Line: line}
			if !isAligned {
				entry.Timestamp += int64(stream)
			}
			run.Entries = append(run.Entries, entry)
		}
		c.pushRuns(stream%partitionCount, run)
	}
	c.flushAll(32 << 10)
	return int64(streamCount * entryCount * len(line))
}

func TestSmallLimitReadsLittle(t *testing.T) {
	for _, isAligned := range []bool{false, true} {
		c := newTestCluster(t, 3)
		rawBytes := c.pushWideBlocks(500, 16, isAligned)
		for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
			result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, direction, 1)))
			if actual := result.Statistics.ProcessedBytes; len(result.Entries) != 1 || actual == 0 || actual > rawBytes/50 {
				t.Errorf("direction %d: expected 1 entry from at most %d bytes, actual %d from %d", direction, rawBytes/50, len(result.Entries), actual)
			}
		}
	}
}

// TestShortRangeOverLongBlocksReadsFewBodies has blocks that each span an hour, and a range that holds three entries.
func TestShortRangeOverLongBlocksReadsFewBodies(t *testing.T) {
	const streamCount, lineBytes, expectedCount = 2000, 10_000, 3
	c, random := newTestCluster(t, 3, disableHedges), rand.NewChaCha8([32]byte{})
	var runs []model.Run
	for stream, second := range rand.New(random).Perm(streamCount) {
		entry := model.Entry{Timestamp: testStart + int64(second)*int64(time.Second), Line: make([]byte, lineBytes)}
		mustSucceed(random.Read(entry.Line))
		runs = append(runs, model.Run{Key: newKey("app", "web", "pod", fmt.Sprint(stream)), Entries: []model.Entry{entry}})
	}
	c.pushRuns(0, runs...)
	c.flushPartition(0, 0)
	request := newLogRequest(`{app="web"}`, logs.Backward, 1000)
	request.TimeRange = model.TimeRange{Min: testStart + 1000*int64(time.Second), Max: testStart + (1000+expectedCount)*int64(time.Second) - 1}
	result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request))
	if actual := result.Statistics.BucketBytes; len(result.Entries) != expectedCount || actual > streamCount*lineBytes/3 {
		t.Errorf("expected %d entries from a third of %d bytes, actual %d from %d", expectedCount, streamCount*lineBytes, len(result.Entries), actual)
	}
}

func TestCountReadsNoBody(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(30, 10)
	c.flushPartition(0, 0)
	key, summary := c.flushPartition(1, 0), c.level0Objects[1].Sections[0]
	c.flipByte(key, summary.Offset+8)
	result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum by (detected_level) (count_over_time({app="web"}[1h]))`))
	if err != nil || result.Series[0].Points[0].Value != 300 {
		t.Errorf("expected 300 despite the corrupt body, actual %v and error %v", result.Series, err)
	}
	if _, err = c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 300)); err == nil {
		t.Error("expected the log query to report the corrupt body")
	}
}

// TestCountWithCoarseClockReadsNoBody has two pushes in one millisecond, each with lines of equal length.
func TestCountWithCoarseClockReadsNoBody(t *testing.T) {
	c := newTestCluster(t, 3)
	for partition := range 2 {
		first := model.Entry{Timestamp: testRange.Max, Origin: uint64(partition + 1), Line: []byte("a")}
		second := first
		second.Line, second.Position = []byte("b"), 1
		c.pushRuns(partition, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{first, second}})
		key := c.flushPartition(partition, 0)
		c.flipByte(key, c.level0Objects[partition].Sections[0].Offset+2)
	}
	result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`))
	if err != nil || result.Series[0].Points[0].Value != 4 {
		t.Errorf("expected 4 despite the corrupt bodies, actual %v and error %v", result.Series, err)
	}
}

// pushRandomLines stores the same incompressible lines for the same seed.
func (c *testCluster) pushRandomLines(partition int, seed byte) {
	random, run := rand.NewChaCha8([32]byte{seed}), model.Run{Key: newKey("app", "web")}
	for index := range 100 {
		entry := model.Entry{Timestamp: testStart + 1 + int64(seed)*100 + int64(index), Line: make([]byte, 2000)}
		mustSucceed(random.Read(entry.Line))
		run.Entries = append(run.Entries, entry)
	}
	c.pushRuns(partition, run)
}

func TestCountReadsOnlyBodiesOfDuplicates(t *testing.T) {
	const pushCount, pushBytes = 40, 200_000
	for _, duplicateCount := range []int64{2, pushCount} {
		c := newTestCluster(t, 3, disableHedges)
		for seed := range byte(pushCount) {
			if c.pushRandomLines(0, seed); int64(seed) < duplicateCount {
				c.pushRandomLines(1+int(seed)%2, seed)
			}
		}
		c.flushPartition(0, 0)
		c.flushPartition(1, 0)
		result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
		if actual := result.Series[0].Points[0].Value; actual != pushCount*100 {
			t.Errorf("%d duplicate pushes: expected %d entries, actual %v", duplicateCount, pushCount*100, actual)
		}
		if actual := result.Statistics.BucketBytes; duplicateCount == 2 && actual > pushCount*pushBytes/2 {
			t.Errorf("expected to read less than half of %d bytes, actual %d", pushCount*pushBytes, actual)
		}
	}
}

func TestLargestLimitFitsTheSmallestMemoryBudget(t *testing.T) {
	const pushCount, lineBytes, labelBytes = 50, 400, 200
	c := newTestCluster(t, 3)
	for push := range pushCount {
		run := model.Run{Key: newKey("app", "web", "pod", strings.Repeat("p", labelBytes))}
		for index := range logs.MaxLimit / pushCount {
			run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + 1 + int64(push*logs.MaxLimit+index), Line: make([]byte, lineBytes)})
		}
		c.pushRuns(push%partitionCount, run)
	}
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, logs.MaxLimit))
	if err != nil || len(result.Entries) != logs.MaxLimit {
		t.Errorf("expected %d entries, actual %d and error %v", logs.MaxLimit, len(result.Entries), err)
	}
}

// TestConcurrentQueriesShareMemory runs queries whose results together exceed the budget many times.
func TestConcurrentQueriesShareMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 3)
	c.pushWideBlocks(300, 20, false)
	var group sync.WaitGroup
	for range 15 {
		group.Go(func() {
			result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 5000))
			if err != nil || len(result.Entries) != 5000 {
				t.Errorf("expected 5000 entries, actual %d and error %v", len(result.Entries), err)
			}
		})
		group.Go(func() {
			result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"} |= "x" [1h]))`))
			if err != nil || result.Series[0].Points[0].Value != 6000 {
				t.Errorf("expected 6000, actual %v and error %v", result.Series, err)
			}
		})
	}
	group.Wait()
	c.waitUntilIdle(func() bool { return true })
}

// TestSearchOvertakesHeavyQueries holds, as heavy queries would, all memory that one tenant can take.
func TestSearchOvertakesHeavyQueries(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushWideBlocks(100, 20, false)
	for _, q := range c.queriers {
		for class := range memory.RPC {
			memorytest.ExhaustClass(q.config.Memory, class, "heavy")
		}
	}
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 1000))
	if err != nil || len(result.Entries) != 1000 {
		t.Errorf("expected 1000 entries, actual %d and error %v", len(result.Entries), err)
	}
}

func TestSmallSearchDoesNotWaitForFullScanMemory(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushWideBlocks(10, 20, false)
	for _, q := range c.queriers {
		for _, tenant := range []string{"first", "second"} {
			memorytest.ExhaustClass(q.config.Memory, memory.Scan, tenant)
		}
	}
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 10))
	if err != nil || len(result.Entries) != 10 || result.Statistics.BucketRequests == 0 {
		t.Errorf("expected 10 entries from the bucket, actual %d, %+v and error %v", len(result.Entries), result.Statistics, err)
	}
}

func TestSearchDoesNotWaitForTheMemoryOfLongTasks(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushWideBlocks(10, 20, false)
	c.pushNumberedLines(30, 10)
	for _, q := range c.queriers {
		for _, class := range []memory.Class{memory.Scan, memory.LocalScan} {
			for _, tenant := range []string{testTenant, "first", "second"} {
				memorytest.ExhaustClass(q.config.Memory, class, tenant)
			}
		}
	}
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 10))
	if err != nil || len(result.Entries) != 10 {
		t.Errorf("expected 10 entries, actual %d and error %v", len(result.Entries), err)
	}
}

func TestRefusedRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 3, func(config *query.Config) { config.MaxSeries = 10 })
	c.pushWideBlocks(400, 100, false)
	q := c.queriers[0]
	queryLogs := func(text string, limit int) error {
		_, err := q.Logs.QueryLogs(t.Context(), newLogRequest(text, logs.Forward, limit))
		return err
	}
	queryMetric := func(text string) error {
		_, err := q.Metrics.QueryMetric(t.Context(), newInstantRequest(text))
		return err
	}
	for expected, err := range map[string]error{
		"limit is 0":              queryLogs(`{app="web"}`, 0),
		"limit is 50001":          queryLogs(`{app="web"}`, logs.MaxLimit+1),
		"expected a log query":    queryLogs(`vector(1)`, 1),
		"expected a metric query": queryMetric(`{app="web"}`),
		"more than 38 MiB":        queryLogs(`{app="web"}`, logs.MaxLimit),
		"series":                  queryMetric(`count_over_time({app="web"}[1h])`),
	} {
		if err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected status 400 with %q, actual %v", expected, err)
		}
	}
	c.waitUntilIdle(func() bool { return true })
}

func TestRetentionHidesOldEntries(t *testing.T) {
	c := newTestCluster(t, 3, func(config *query.Config) {
		config.GetRetention = func(string) time.Duration { return time.Since(time.Unix(0, testStart)) - 30*time.Minute }
	})
	c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{
		{Timestamp: testStart + 1, Line: []byte("expired")}, {Timestamp: testRange.Max, Line: []byte("retained")},
	}})
	logs := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, 10)))
	counts := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`count_over_time({app="web"}[2h])`)))
	if len(logs.Entries) != 1 || logs.Entries[0].Line != "retained" || counts.Series[0].Points[0].Value != 1 {
		t.Errorf("expected only the retained entry, actual %v and %v", logs.Entries, counts.Series)
	}
}

func TestSmallLimitOverTiesLargerThanResultMemory(t *testing.T) {
	const entryCount = 50
	c := newTestCluster(t, 3)
	for index := range entryCount {
		entry := model.Entry{Timestamp: testStart + 1, Arrival: int64(index), Line: bytes.Repeat([]byte{byte(index)}, 1<<20)}
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{entry}})
	}
	var actual []byte
	for _, entry := range mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 3))).Entries {
		actual = append(actual, entry.Line[0])
	}
	if expected := []byte{entryCount - 1, entryCount - 2, entryCount - 3}; !bytes.Equal(actual, expected) {
		t.Errorf("expected the entries %v, actual %v", expected, actual)
	}
}
