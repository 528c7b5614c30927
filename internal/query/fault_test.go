package query_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// runAllKinds returns the errors of a log, a metric and a series query.
func runAllKinds(ctx context.Context, q *testNode) []error {
	_, logError := q.Logs.QueryLogs(ctx, newLogRequest(`{app="web"}`, logs.Forward, logs.MaxLimit))
	_, metricError := q.Metrics.QueryMetric(ctx, newInstantRequest(`sum(count_over_time({app="web"}[1h]))`))
	_, seriesError := q.Labels.GetSeries(ctx, labels.Request{Tenant: testTenant, TimeRange: testRange})
	return []error{logError, metricError, seriesError}
}

func TestSourceDisappearsAfterListing(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	publishAll := func(c *testCluster) {
		c.flushAll(300)
		for partition := range partitionCount {
			c.publishPartition(partition)
		}
	}
	flushAll, leaveUnflushed := func(c *testCluster) { c.flushAll(300) }, func(*testCluster) {}
	scenarios := map[string]struct{ prepare, move func(*testCluster) }{
		"records are flushed":          {leaveUnflushed, flushAll},
		"records are published":        {leaveUnflushed, publishAll},
		"level-0 objects are deleted":  {flushAll, (*testCluster).compactAll},
		"tenant objects are compacted": {publishAll, (*testCluster).compactAll},
		"a holder dies": {leaveUnflushed, func(c *testCluster) {
			c.servers[1].Close()
			c.withLock(func() { c.downNode = c.ring.Nodes[1].ID })
		}},
		"a worker dies": {flushAll, func(c *testCluster) { c.servers[1].Close() }},
		"a holder and worker is paused": {func(c *testCluster) { c.flushPartition(0, 300) }, func(c *testCluster) {
			c.withLock(func() { c.pausedAddress = c.servers[1].GetAddress() })
		}},
	}
	for name, scenario := range scenarios {
		for kind, check := range countChecks {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 4)
				c.setPhaseDivisor(1e5)
				c.pushNumberedLines(30, 10)
				scenario.prepare(c)
				// The coordinator starts with a cached manifest, which the move may make obsolete.
				mustSucceed(c.queriers[3].config.Catalog.GetManifest(t.Context(), testTenant, map[string]uint64{"test": c.publishCount}))
				c.afterList = func() { scenario.move(c) }
				check(t, c.queriers[3], 30, 10)
			})
		}
	}
}

// Only the replica that flushed or published knows of it at first, so another quorum lists the records again.
func TestReplanListsRecordsThatWereListedAsObject(t *testing.T) {
	for name, isPublished := range map[string]bool{"level-0 object": false, "tenant object": true} {
		for kind, check := range countChecks {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 4)
				c.pushNumberedLines(30, 10)
				c.flushPartition(2, 300)
				laggingRecords, laggingObjects, laggingWatermark := maps.Clone(c.records), slices.Clone(c.level0Objects), c.publishedThrough
				if c.flushPartition(0, 300); isPublished {
					c.publishPartition(0)
				}
				c.afterList = func() {
					c.withLock(func() {
						c.records, c.level0Objects, c.publishedThrough = laggingRecords, laggingObjects, laggingWatermark
					})
					c.flushPartition(1, 300) // Causes the replan.
				}
				check(t, c.queriers[3], 30, 10)
			})
		}
	}
}

func TestDamagedObjectIsNamed(t *testing.T) {
	damages := map[string]func(c *testCluster, key string){
		"missing": func(c *testCluster, key string) { mustSucceed(0, c.store.Delete(t.Context(), key)) },
		"corrupt index": func(c *testCluster, key string) {
			summary := c.level0Objects[0].Sections[0]
			c.flipByte(key, summary.Offset+summary.Length-1)
		},
		"corrupt head": func(c *testCluster, key string) {
			data, _, err := c.store.Get(t.Context(), key, "")
			read := block.NewBytesReader(mustSucceed(data, err), 0)
			c.flipByte(key, mustSucceed(block.ReadBlockList(c.level0Objects[0].Sections[0], read))[0].Frames[0].Offset)
		},
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3)
			c.setPhaseDivisor(1e5)
			c.pushNumberedLines(30, 10)
			key := c.flushPartition(0, 300)
			original, _, err := c.store.Get(t.Context(), key, "")
			original = append([]byte(nil), mustSucceed(original, err)...)
			damage(c, key)
			queryErrors := runAllKinds(t.Context(), c.queriers[0])
			if name == "corrupt head" {
				// The index has the series of a block with one stream, but not its volume in each nanosecond.
				_, _, queryErrors[2] = c.queriers[0].Labels.GetVolume(t.Context(), labels.VolumeRequest{
					Tenant: testTenant, Steps: logql.Steps{Start: testStart, End: testStart + 1000, Step: 1}, Limit: 1,
				})
			}
			for _, err := range queryErrors {
				if err == nil || !strings.Contains(err.Error(), key) {
					t.Errorf("expected an error that names %s, actual %v", key, err)
				}
			}
			mustSucceed(0, c.store.Put(t.Context(), key, original))
			checkQueryCounts(t, c.queriers[0], 30, 10)
		})
	}
}

func (c *testCluster) flipByte(key string, offset int64) {
	data, _, err := c.store.Get(c.t.Context(), key, "")
	data = append([]byte(nil), mustSucceed(data, err)...)
	data[offset] ^= 1
	mustSucceed(0, c.store.Put(c.t.Context(), key, data))
}

func TestRecentRangeNeedsNoBucket(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(30, 10)
	c.store.SetHook(func(context.Context, bucket.Operation, string, func() error) error { return errors.New("outage") })
	c.publishedThrough = testStart - 1
	checkQueryCounts(t, c.queriers[0], 30, 10)

	c.publishedThrough = testStart + 1
	for _, err := range runAllKinds(t.Context(), c.queriers[0]) {
		if err == nil || status.GetCode(err) != status.Unavailable {
			t.Errorf("range that needs the manifest: expected status 503, actual %v", err)
		}
	}
}

func TestTimeoutStopsWorkOnEveryNode(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 3, func(config *query.Config) { config.Timeout = 200 * time.Millisecond })
	c.pushNumberedLines(30, 10)
	c.flushAll(300)
	var blockedCount atomic.Int64
	c.store.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, _ func() error) error {
		blockedCount.Add(1)
		defer blockedCount.Add(-1)
		<-ctx.Done()
		return ctx.Err()
	})
	for _, err := range runAllKinds(t.Context(), c.queriers[0]) {
		if err == nil || status.GetCode(err) != status.Timeout {
			t.Errorf("expected status 504, actual %v", err)
		}
	}
	c.waitUntilIdle(func() bool { return blockedCount.Load() == 0 })
}

// waitUntilIdle fails unless isDone holds and every node has released every permit, well before the default timeout.
func (c *testCluster) waitUntilIdle(isDone func() bool) {
	for deadline := time.Now().Add(plan.DefaultTimeout / 4); ; time.Sleep(5 * time.Millisecond) {
		var heldWeight int64
		for _, q := range c.queriers {
			for class := range memory.RPC {
				weight, _ := q.config.Memory.GetUsage(class)
				heldWeight += weight
			}
		}
		if heldWeight == 0 && isDone() {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("the cluster is not idle: it holds permits of weight %d", heldWeight)
		}
	}
}

// The copies make a task scan its sources a second time.
func TestRecordDisappearsFromASearchOverCopies(t *testing.T) {
	const lineCount, limit = 40, 20
	c := newTestCluster(t, 3)
	pushAllLines := func() {
		run := model.Run{Key: newKey("app", "web")}
		for number := range int64(lineCount) {
			run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + number, Line: fmt.Append(nil, number)})
		}
		for partition := range partitionCount {
			c.pushRuns(partition, run)
		}
	}
	for range 12 {
		pushAllLines()
		c.flushAll(1 << 20)
	}
	pushAllLines()
	c.afterList = func() { c.flushAll(1 << 20) }
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Forward, limit))
	if err != nil || len(result.Entries) != limit {
		t.Errorf("%d entries and the error %v, expected %d entries", len(result.Entries), err, limit)
	}
}
