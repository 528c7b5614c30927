package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/query/placement"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

// These runs have slices in the whole cluster: the replicas cut them, and the ring decides the owners and the table nodes.

const (
	sliceEvent       = "a slice is committed"
	failedSliceEvent = "a slice fails"
)

// sliceCluster implements table.Cluster.
type sliceCluster struct {
	node     *node
	selector *placement.Selector
}

// startTables gives n its tables, and returns them.
func (n *node) startTables() *table.Service {
	w, cluster := n.world, &sliceCluster{node: n}
	cluster.selector = &placement.Selector{
		GetRing: func() *ring.Ring { return n.stored.Ring }, Now: w.getTime,
		IsResponsive: func(peer model.Peer) bool { return cluster.IsReachable(peer.ID) },
	}
	tables := table.New(table.Config{
		NodeID: n.member.ID, ReservationTimeout: w.reservationTimeout,
		Store: n.catalog.Store, Cluster: cluster, CommitChange: n.storage.CommitSlices, MaxBytes: 1 << 30, Horizon: w.tableHorizon, Logger: discardingLogger,
	})
	w.repeatTask(n.process, table.MaintenanceInterval, func() { tables.Maintain(context.Background()) })
	w.repeatTask(n.process, 3*time.Second, func() { tables.PreloadTables(context.Background()) })
	return tables
}

func (c *sliceCluster) GetOwner(tenant string) model.NodeID {
	for _, owner := range c.selector.ListOwners(tenant, 1) {
		return owner.ID
	}
	return c.node.member.ID
}

func (c *sliceCluster) ChooseTableNodes(tenant string, nodes, next []model.NodeID, isLoaded []bool) (_, _ []model.NodeID) {
	if nodes, next = c.selector.ChooseTableNodes(tenant, nodes, next, isLoaded); len(nodes) == 0 {
		return []model.NodeID{c.node.member.ID}, nil
	}
	return nodes, next
}

func (c *sliceCluster) ListWorkers(tenant string, placementKeys []uint64) (workers []model.NodeID) {
	for _, key := range placementKeys {
		worker := storageCluster{c.node}.GetPlacementNode(tenant, key)
		if worker == "" || !c.IsReachable(worker) {
			worker = c.node.member.ID
		}
		workers = append(workers, worker)
	}
	return workers
}

func (c *sliceCluster) IsReachable(id model.NodeID) bool {
	w := c.node.world
	if id == "" {
		return false
	}
	host := w.getDeployment(id).host
	return w.nodes[host] != nil && w.nodes[host].isServing && w.isConnected(c.node.host, host)
}

func (c *sliceCluster) Call(_ context.Context, id model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	response, err := callService(c.node, id, request, func(target *node, ctx context.Context, request []byte) ([]byte, error) {
		return target.tables.ListHandlers()[method](ctx, request)
	})
	if err != nil {
		err = status.Errorf(status.Unavailable, "call node %s: %s", id, err)
	}
	return response, err
}

func (r *nodeReplica) PublishSlice(records []*replica.Record, onUpload func(), done func(error)) {
	w := r.node.world
	w.publicationCount++
	r.node.startStorageJob(func() {
		err := r.node.storage.PublishSlice(context.Background(), r.members.ID, records, onUpload)
		w.countEvent(map[bool]string{true: sliceEvent, false: failedSliceEvent}[err == nil])
		done(err)
	})
}

func configureSlices(w *world) {
	w.usesSlices, w.policy.MinSliceAge = true, 500*time.Millisecond
	w.largeRecordRate, w.tableHorizon = drawElement(w.random, 0.5, 1, 1), drawElement(w.random, 5*time.Second, time.Minute, time.Hour)
}

func TestRandomFaultsWithSlices(t *testing.T) {
	t.Parallel()
	eventCounts := map[string]int{sliceEvent: 0, failedSliceEvent: 0, spareObjectEvent: 0, laterCopiesEvent: 0}
	for index := range max(*seedCount/5, 4) {
		seed, configure := *firstSeed+index, configureSlices
		var workloads []func(*faultInjector) func()
		switch seed % 5 {
		case 0:
			workloads = append(workloads, (*faultInjector).startDeletions)
		case 1:
			workloads = append(workloads, (*faultInjector).startLengthening)
		case 2:
			configure = func(w *world) { configureSlices(w); configureUsageChecks(w) }
			workloads = append(workloads, (*faultInjector).startDeletions, (*faultInjector).startUsageChecks)
		}
		w := runConfiguredSeed(seed, configure, workloads...)
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
		for name := range eventCounts {
			eventCounts[name] += w.eventCounts[name]
		}
	}
	t.Log(eventCounts)
	for name, count := range eventCounts {
		if count == 0 && *seedCount >= defaultSeedCount {
			t.Errorf("in no seed %s", name)
		}
	}
}

func newSliceTrap(t *testing.T) *trap {
	return newConfiguredTrap(t, 3, configureSliceTrap)
}

func configureSliceTrap(w *world) {
	w.usesSlices, w.policy.MinSliceAge, w.largeRecordRate, w.deletionDelay = true, time.Second, 1, time.Hour
}

func (s *trap) requireNoLevel0Object() {
	if keys := s.listKeys("level0/"); len(keys) > 0 {
		s.fail("the bucket has %v, expected no level-0 object", keys)
	}
}

// Each partition gets its own entry, and a copy of a common one.
func TestI14SlicesOfThreePartitionsCheckEachEntryOnce(t *testing.T) {
	s := newSliceTrap(t)
	common := s.addEntry("a")
	for _, p := range s.readRing().Ring.GetReadSet("a") {
		s.writeEntry(s.client, p)
		s.writeTo(p, common)
	}
	s.waitForRelease()
	s.requireEntryCounts(4, 0)
	s.requireNoLevel0Object()
}

func TestI5SlicedRecordsOutlastAnOutageOfTheBucketWithoutLevel0(t *testing.T) {
	s := newSliceTrap(t)
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			return status.Errorf(status.Unavailable, "simulated outage")
		}
		return apply()
	}
	s.writeEntry(s.client, s.partition)
	s.runFor(3 * time.Minute)
	s.runQuery()
	s.interceptBucket = nil
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
	s.requireNoLevel0Object()
}

// The flusher pauses after its upload. A peer takes its records over, and garbage collection deletes the upload.
func TestI7PausedFlusherOfASliceLosesNothing(t *testing.T) {
	s := newSliceTrap(t)
	s.writeEntry(s.client, s.partition)
	resume := s.pauseAfterUpload(s.a)
	s.runFor(4 * time.Minute)
	s.requireEntryCounts(1, 0)
	s.checkError(s.runTask(s.nodes[s.b].process, time.Minute, func() error { return s.nodes[s.b].storage.CompactAll(context.Background(), 0) }))
	resume()
	s.runFor(10 * time.Second)
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
	s.requireNoLevel0Object()
}
