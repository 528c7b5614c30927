package querier

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/status"
)

// wideClusterNodeCount leaves minCachingWorkerCount nodes outside any shard of minWideShardSize partitions.
const wideClusterNodeCount = minWideShardSize*model.ReplicaCount + minCachingWorkerCount

// newWideCluster returns a cluster in which the tenant's shard is wide.
func newWideCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, wideClusterNodeCount)
	c.ring = ringtest.Modify(t, c.ring, func(state *ring.State) { state.Placements[0].DefaultShardSize = minWideShardSize })
	for _, q := range c.queriers {
		q.config.Rings = ring.NewStaticProvider(c.ring)
	}
	c.setSizes(smallSizes)
	c.pushNumberedLines(30, 10)
	c.flushPartition(0, 300)
	return c
}

// findShardNode returns the index of a node of the tenant's shard, which is never a search's coordinator.
func (c *testCluster) findShardNode() int {
	_, shard := c.ring.GetWriteShard(testTenant)
	index, _ := c.ring.FindNode(shard[0].Replicas[0])
	return index
}

// listCoordinators returns the indexes of the nodes that have answered a forwarded query of the given kind.
func (c *testCluster) listCoordinators(kind string) (indexes []int) {
	for index, q := range c.queriers {
		if testutil.ToFloat64(q.metrics.queries.WithLabelValues(kind, "200")) > 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// checkSearches asserts that a search and a count through q are exact for the data of newWideCluster.
func checkSearches(t *testing.T, q *Querier) {
	t.Helper()
	request := newLogRequest(`{app="web"} |= "line"`, Backward, 100)
	request.Skip = 5
	result, err := q.QueryLogs(t.Context(), request)
	if err != nil || len(result.Entries) != 100 || result.Statistics.ProcessedLines < 100 {
		t.Fatalf("expected 100 entries, actual %d of %d processed, and error %v", len(result.Entries), result.Statistics.ProcessedLines, err)
	}
	for index, entry := range result.Entries {
		if expected := fmt.Sprint("line ", 294-index); entry.Line != expected {
			t.Fatalf("expected %q, actual %q", expected, entry.Line)
		}
	}
	countChecks["metric"](t, q, 30, 10)
}

func TestWorkersOfAWideShardAvoidItsNodes(t *testing.T) {
	c := newWideCluster(t)
	set := c.queriers[0].getWorkers(testTenant)
	if expected := workersPerPartition * minWideShardSize; len(set.workers) != expected || set.cachingCount < minCachingWorkerCount {
		t.Fatalf("expected %d workers, actual %d, of which %d hold caches", expected, len(set.workers), set.cachingCount)
	}
	_, shard := c.ring.GetWriteShard(testTenant)
	for _, worker := range set.workers[:set.cachingCount] {
		if slices.ContainsFunc(shard, func(partition ring.Partition) bool { return slices.Contains(partition.Replicas[:], worker.ID) }) {
			t.Errorf("caching worker %s is in the shard", worker.ID)
		}
	}
	smaller := workerSet{workers: set.workers[1:], cachingCount: set.cachingCount - 1}
	for sequence := range uint64(200) {
		before, after := set.getPreferredWorker("key", sequence), smaller.getPreferredWorker("key", sequence)
		if before != 0 && set.workers[before].ID != smaller.workers[after].ID {
			t.Fatalf("key %d moved from %s to %s when another worker left", sequence, set.workers[before].ID, smaller.workers[after].ID)
		}
	}
}

func TestSearchesOfAWideShardHaveOneCoordinator(t *testing.T) {
	c := newWideCluster(t)
	for _, q := range c.queriers {
		checkSearches(t, q)
	}
	for _, kind := range []string{forwardedLogKind, forwardedMetricKind} {
		if actual := c.listCoordinators(kind); len(actual) == 0 || len(actual) > 2 {
			t.Errorf("kind %s: expected one coordinator and at most its substitute, actual nodes %v", kind, actual)
		}
	}
}

func TestSearchSurvivesItsCoordinator(t *testing.T) {
	faults := map[string]func(c *testCluster, coordinator int){
		"dead": func(c *testCluster, coordinator int) { c.servers[coordinator].Close() },
		"all coordinators are full": func(c *testCluster, _ int) {
			for _, q := range c.queriers {
				q.forwardedQueries.TryAcquire(fairqueue.Request{Weight: 1 << 30})
			}
		},
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := newWideCluster(t)
			q := c.queriers[c.findShardNode()]
			checkSearches(t, q)
			for _, kind := range []string{forwardedLogKind, forwardedMetricKind} {
				inject(c, c.listCoordinators(kind)[0])
			}
			c.flushAll(300)
			checkSearches(t, q)
		})
	}
}

func TestForwardedQueryKeepsItsRefusal(t *testing.T) {
	c := newWideCluster(t)
	for _, q := range c.queriers {
		q.config.MaxSeries = 5
	}
	_, err := c.queriers[c.findShardNode()].QueryMetric(t.Context(), newInstantRequest(`count_over_time({app="web"}[1h])`))
	if err == nil || status.GetCode(err) != status.InvalidArgument {
		t.Errorf("expected status 400 for 10 series, actual %v", err)
	}
}
