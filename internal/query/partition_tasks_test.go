package query_test

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/quorum"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/status"
	"ringlog/internal/transport"
)

// ListPartition gives the partitions of the ring's read set the indexes of the fake ingesters.
func (c *testCluster) ListPartition(ctx context.Context, request quorum.PartitionRequest, self model.NodeID, _ int,
) ([]quorum.ListedRecord, quorum.PartitionSummary, error) {
	if inject := c.beforePartitionListing.Load(); inject != nil {
		if err := (*inject)(ctx, request, self); err != nil {
			return nil, nil, err
		}
	}
	index := slices.IndexFunc(c.ring.GetReadSet(request.Tenant), func(p ring.Partition) bool { return p.ID == request.Partition })
	isOther := func(id model.PartitionID) bool { return int(id)%partitionCount != index }
	listing, err := c.listSources(request.TimeRange, math.MaxInt)
	if err != nil {
		return nil, nil, err
	}
	summary, err := transport.Marshal(quorum.Listing{
		Objects:          slices.DeleteFunc(listing.Objects, func(object quorum.ListedObject) bool { return isOther(object.Partition) }),
		PublishedThrough: listing.PublishedThrough, Marks: listing.Marks,
	})
	return slices.DeleteFunc(listing.Records, func(record quorum.ListedRecord) bool { return isOther(record.Partition) }), summary, err
}

func (c *testCluster) CombineSummaries(_ context.Context, r *ring.Ring, _ string, _ model.TimeRange, summaries []quorum.PartitionSummary,
) (quorum.Listing, error) {
	combined := quorum.Listing{Ring: r, PublishedThrough: math.MinInt64, Marks: catalog.Marks{}}
	for _, summary := range summaries {
		var listing quorum.Listing
		if err := transport.Unmarshal(summary, &listing); err != nil {
			return combined, err
		}
		combined.Objects = append(combined.Objects, listing.Objects...)
		combined.PublishedThrough = max(combined.PublishedThrough, listing.PublishedThrough)
		combined.Marks["test"] = max(combined.Marks["test"], listing.Marks["test"])
	}
	c.combinedListingCount.Add(1)
	return combined, nil
}

// failPartitionListings makes the next count calls of ListPartition fail for each partition.
func (c *testCluster) failPartitionListings(count int) {
	callCounts := map[model.PartitionID]int{}
	c.beforePartitionListing.Store(new(func(_ context.Context, request quorum.PartitionRequest,
		_ model.NodeID) (err error) {
		c.withLock(func() {
			if callCounts[request.Partition]++; callCounts[request.Partition] <= count {
				err = status.Errorf(status.Unavailable, "injected")
			}
		})
		return err
	}))
}

// TestPartitionTasksMatchReference has resends, ties, small quotas and windows,
// data that moves between the listing of a partition and its scan, and tasks that fail on some or all replicas.
func TestPartitionTasksMatchReference(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(t, 1000+seed)
			w.usesPartitionTasks.Store(true)
			for round := range 60 {
				if partition := w.random.IntN(partitionCount); round%3 == 0 {
					move := choose(w.random, w.compactAll, func() { w.flushPartition(partition, 300) }, func() { w.publishPartition(partition) })
					w.withLock(func() { w.afterList = move })
				}
				w.failPartitionListings(choose(w.random, 0, 0, 0, 1, model.ReplicaCount))
				request := newLogRequest(w.choosePipeline(), choose(w.random, logs.Backward, logs.Forward),
					choose(w.random, 1, 2, 7, 50, 5000))
				w.checkLogRequest(t, request)
				w.pushCopy(w.generateRuns(5, int64(round)), int64(60+round))
				w.sortEntries()
			}
			if count := w.combinedListingCount.Load(); count < 10 {
				t.Errorf("only %d searches used partition tasks", count)
			}
		})
	}
}

func TestPartitionTasksSendNoRecordsToTheCoordinator(t *testing.T) {
	c := newTestCluster(t, 4)
	c.usesPartitionTasks.Store(true)
	c.pushNumberedLines(3000, 1)
	result := require.Value(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"} |= "line 2999"`, logs.Backward, 100)))
	require.Equal(t, 1, len(result.Entries))
	require.Equal(t, partitionCount, int(result.Statistics.TaskCount))
	require.Equal(t, 3000, int(result.Statistics.ProcessedLines))
	if result.Statistics.MessageBytes > 3000 {
		t.Errorf("the messages have %d bytes", result.Statistics.MessageBytes)
	}
}

func TestNoFailureOfPartitionTasksListsAllRecords(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"all replicas fail":                   func(c *testCluster) { c.failPartitionListings(model.ReplicaCount) },
		"records are flushed during the task": func(c *testCluster) { c.afterList = func() { c.flushAll(300) } },
		"records are published during the task": func(c *testCluster) {
			c.afterList = func() { c.flushPartition(0, 300); c.publishPartition(0) }
		},
		"a replica has a newer ring": func(c *testCluster) {
			newer := ringtest.Modify(t, c.ring, func(*ring.State) {})
			c.beforePartitionListing.Store(new(func(_ context.Context, request quorum.PartitionRequest,
				_ model.NodeID) error {
				if request.RingVersion == newer.Version {
					return nil
				}
				c.queriers[0].config.Rings.(*ring.StaticProvider).Set(newer)
				return status.Errorf(status.Conflict, "injected")
			}))
		},
		"a node stalls": func(c *testCluster) {
			var stalledNode atomic.Pointer[model.NodeID]
			first := c.ring.GetReadSet(testTenant)[0].ID
			c.beforePartitionListing.Store(new(func(ctx context.Context, request quorum.PartitionRequest,
				self model.NodeID) error {
				if request.Partition == first &&
					(stalledNode.CompareAndSwap(nil, &self) || *stalledNode.Load() == self) {
					<-ctx.Done()
				}
				return ctx.Err()
			}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, 4)
			c.usesPartitionTasks.Store(true)
			c.setPhaseDivisor(1000)
			c.pushNumberedLines(300, 2)
			injectFault(c)
			countChecks["log"](t, c.queriers[0], 300, 2)
			require.Equal(t, 0, c.wholeListingCount.Load())
		})
	}
}

// The copies of the oldest ties arrive last, and the task that has the originals discards those.
func TestPartitionTasksOrderResentTiesByTheirFirstCopies(t *testing.T) {
	c := newTestCluster(t, 4)
	c.usesPartitionTasks.Store(true)
	pushTie := func(partition int, number, arrival int64) {
		entry := model.Entry{Timestamp: testStart + 1, Arrival: testStart/1000 + arrival, Line: fmt.Append(nil, "line ", number)}
		c.pushRuns(partition, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{entry}})
	}
	for number := range int64(300) {
		pushTie(0, number, number)
	}
	for number := range int64(20) {
		pushTie(1, number, 1000+number)
	}
	result := require.Value(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"} |= "line"`, logs.Backward, 1)))
	require.Equal(t, "line 299", result.Entries[0].Line)
	require.Equal(t, true, c.combinedListingCount.Load() > 0)
}
