package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
	"ringlog/internal/transport"
)

var errDeadNode = errors.New("the node is dead")

// testCluster assigns a job first to the node whose ID is the job's last character, and then to ids in order. A node
// that is not in nodes is dead, but seems reachable.
type testCluster struct {
	ids   []model.NodeID
	nodes map[model.NodeID]*Compactor
	// interceptPart, if not nil, replaces each call of RunMergePart. run makes the call.
	interceptPart func(ctx context.Context, node model.NodeID, run func(context.Context) (merge.Output, error)) (merge.Output, error)
	lookupCount   atomic.Int64
	// isTenantIndexDown fails each call of ListTenantsOfOwner.
	isTenantIndexDown bool
}

// newCluster returns nodes with IDs from "0" that have one slot each, and divide merges of a few KiB.
func (f *fixture) newCluster(nodeCount int) *testCluster {
	cluster := &testCluster{nodes: map[model.NodeID]*Compactor{}}
	for index := range nodeCount {
		id := model.NodeID(strconv.Itoa(index))
		node := f.newCompactorWithConfig(Config{Cluster: cluster, NodeID: id})
		node.budget.SlotCount = 1
		node.config.IsOwner = func(job string) bool { return cluster.GetOwners(job, 1)[0] == id }
		node.budget.ForcedPartBytes, node.budget.BackgroundPartBytes, node.budget.PartBytesPerInput = 4<<10, 4<<10, 0
		cluster.ids, cluster.nodes[id] = append(cluster.ids, id), node
	}
	return cluster
}

func (c *testCluster) GetOwners(job string, count int) []model.NodeID {
	c.lookupCount.Add(1)
	first := model.NodeID(job[len(job)-1:])
	if first > "9" {
		first = "0"
	}
	owners := slices.DeleteFunc(slices.Clone(c.ids), func(id model.NodeID) bool { return id == first })
	return slices.Insert(owners, 0, first)[:min(count, len(owners)+1)]
}

func (*testCluster) IsOutlier(model.NodeID) bool { return false }

func (*testCluster) IsReachable(model.NodeID) bool { return true }
func (*testCluster) DropNotices(context.Context)   {}

// copyThroughRPC returns value as the receiver of an RPC decodes it.
func copyThroughRPC[Value any](value Value) (copied Value) {
	data, err := transport.Marshal(value)
	if err = errors.Join(err, transport.Unmarshal(data, &copied)); err != nil {
		panic(err)
	}
	return copied
}

func (c *testCluster) GetPlacementNode(_ string, placementKey uint64) model.NodeID {
	return c.ids[placementKey%uint64(len(c.ids))]
}

func (c *testCluster) RunTask(ctx context.Context, node model.NodeID, task Task) error {
	if c.nodes[node] == nil {
		return errDeadNode
	}
	return c.nodes[node].RunTask(ctx, copyThroughRPC(task))
}

func (c *testCluster) RunMergePart(ctx context.Context, node model.NodeID, part merge.Part) (merge.Output, error) {
	if c.nodes[node] == nil {
		return merge.Output{}, errDeadNode
	}
	run := func(ctx context.Context) (merge.Output, error) {
		output, err := c.nodes[node].RunMergePart(ctx, copyThroughRPC(part))
		if err != nil {
			return merge.Output{}, errors.New(err.Error())
		}
		return copyThroughRPC(output), nil
	}
	if c.interceptPart != nil {
		return c.interceptPart(ctx, node, run)
	}
	return run(ctx)
}

func (c *testCluster) ListTenantsOfOwner(ctx context.Context, node, owner model.NodeID) ([]string, error) {
	if c.nodes[node] == nil || c.isTenantIndexDown {
		return nil, errDeadNode
	}
	return c.nodes[node].ListTenantsOfOwner(ctx, owner)
}

func TestMaintenanceOfANodeIsProportionalToItsOwnTenants(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const tenantCount, nodeCount = 30_000, 10
		for index := range tenantCount {
			_, err := f.flusher.store.Begin(t.Context(), fmt.Sprintf("tenant-%d", index))
			requireNoError(t, err)
		}
		cluster, counter := f.newCluster(nodeCount), f.countRequests(0)
		for _, node := range cluster.nodes {
			requireNoError(t, node.Maintain(t.Context()))
		}
		// One LIST is of the tenants, and two each of the level-0 objects, the ledgers and the partitions' markers. Each node probes the bucket once.
		requireRequests(t, counter, map[bucket.Operation]int{bucket.OperationList: 7, bucket.OperationGet: tenantCount + nodeCount, bucket.OperationPutIf: nodeCount})
		if actual, expected := cluster.lookupCount.Load(), int64(2*tenantCount+3*nodeCount-1); actual != expected {
			t.Errorf("a pass of all nodes looked up %d owners, expected %d", actual, expected)
		}
	})
}

func TestNodeFindsNewTenantsEvenIfTheTenantIndexIsDown(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		cluster := f.newCluster(2)
		var expected []string
		addTenantAndCompare := func(tenant string) {
			t.Helper()
			f.publishRecords(f.newRecord(push{tenant, 1, 1, time.Minute}), f.newRecord(push{tenant + "0", 1, 1, time.Minute}))
			time.Sleep(DefaultCompactionInterval / tenantIndexRefreshCount)
			actual, err := cluster.nodes["1"].listOwnedTenants(t.Context())
			if expected = append(expected, tenant); err != nil || !slices.Equal(actual, expected) {
				t.Errorf("listOwnedTenants returned %v, %v; expected %v", actual, err, expected)
			}
		}
		addTenantAndCompare("a1")
		addTenantAndCompare("b1")
		cluster.isTenantIndexDown = true
		addTenantAndCompare("c1")
	})
}

func TestGarbageCollectionOfANodeReadsOnlyItsOwnTenants(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 30)))
		cluster, counter := f.newCluster(10), f.countRequests(0)
		for _, node := range cluster.nodes {
			requireNoError(t, node.CollectGarbage(t.Context()))
		}
		// The node with the tenant index makes all 10 probe the bucket.
		requireRequests(t, counter, map[bucket.Operation]int{bucket.OperationList: 1 + 30, bucket.OperationGet: 2*30 + 10, bucket.OperationPutIf: 10})
	})
}

func TestJobsOfADeadOwnerRunOnTheNextOne(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 6)))
		orphan := f.flushRecords(2, f.newRecord(push{"tenant-0", 1, 1, time.Minute}))
		cluster := f.newCluster(6)
		for _, id := range cluster.ids[:4] {
			delete(cluster.nodes, id)
		}
		f.retention = day
		time.Sleep(2 * day)
		for _, node := range cluster.nodes {
			requireNoError(t, node.Maintain(t.Context()))
		}
		f.requirePublished(orphan, true)
		f.requireEntries(1)
	})
}

// faultyBucket is one node's view of a bucket.
type faultyBucket struct {
	bucket.Bucket
	failsReads, failsWrites bool
}

func runUnlessFailing(isFailing bool, request func() error) error {
	if isFailing {
		return errors.New("injected fault")
	}
	return request()
}

func (b *faultyBucket) Get(ctx context.Context, key string, cached bucket.ETag) (data []byte, etag bucket.ETag, err error) {
	err = runUnlessFailing(b.failsReads, func() error {
		data, etag, err = b.Bucket.Get(ctx, key, cached)
		return err
	})
	return data, etag, err
}

func (b *faultyBucket) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	return runUnlessFailing(b.failsReads, func() error { return b.Bucket.ReadRange(ctx, key, offset, dst) })
}

func (b *faultyBucket) Put(ctx context.Context, key string, data []byte) error {
	return runUnlessFailing(b.failsWrites, func() error { return b.Bucket.Put(ctx, key, data) })
}

func (b *faultyBucket) Delete(ctx context.Context, key string) error {
	return runUnlessFailing(b.failsWrites, func() error { return b.Bucket.Delete(ctx, key) })
}

func (b *faultyBucket) List(ctx context.Context, prefix string, visit func(bucket.ObjectInfo) error) error {
	return runUnlessFailing(b.failsReads, func() error { return b.Bucket.List(ctx, prefix, visit) })
}

func (b *faultyBucket) PutIf(ctx context.Context, key string, data []byte, expected bucket.ETag) (etag bucket.ETag, err error) {
	err = runUnlessFailing(b.failsWrites, func() error {
		etag, err = b.Bucket.PutIf(ctx, key, data, expected)
		return err
	})
	return etag, err
}

func TestJobsOfAnOwnerWithoutTheBucketRunOnTheNextOne(t *testing.T) {
	requireJobsToLeaveTheOwner(t, true)
}

func TestJobsOfAnOwnerThatCannotWriteRunOnTheNextOne(t *testing.T) {
	requireJobsToLeaveTheOwner(t, false)
}

// requireJobsToLeaveTheOwner makes the writes of the first owner of all jobs fail, and with failsReads also its reads.
func requireJobsToLeaveTheOwner(t *testing.T, failsReads bool) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		orphan := f.flushRecords(2, f.newRecord(push{"tenant-0", 1, 1, time.Minute}))
		cluster, unreachable := f.newCluster(2), &faultyBucket{Bucket: f.bucket}
		config := cluster.nodes["0"].config
		config.Store = catalog.NewStore(catalog.Config{Bucket: unreachable})
		cluster.nodes["0"] = f.newCompactorWithConfig(config)
		requireNoError(t, cluster.nodes["1"].Maintain(t.Context()))
		unreachable.failsReads, unreachable.failsWrites = failsReads, true
		f.retention = day
		time.Sleep(2 * day)
		requireNoError(t, cluster.nodes["1"].Maintain(t.Context()))
		f.requirePublished(orphan, true)
		f.requireEntries(1)
	})
}
