package simulation

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// The tests here script declare-lost and repair-ring. Each query that succeeds is checked for missing entries.

func (s *trap) updateRing(edit func(*ring.State) error) {
	_, err := ring.Update(context.Background(), s.bucket, edit)
	s.checkError(err)
}

// declareLost declares the nodes on hosts lost, and tells the client.
func (s *trap) declareLost(hosts ...int) {
	for _, host := range hosts {
		s.updateRing(func(state *ring.State) error { return state.DeclareNodeLost(s.deployments[host].id) })
	}
	s.checkError(s.runTask(s.client.process, time.Second, s.client.refreshRing))
}

func (s *trap) killNodes(hosts ...int) {
	for _, host := range hosts {
		s.killNode(s.deployments[host])
	}
}

func (s *trap) rebuildRing() {
	s.hasDamagedRing = true
	recoveryState, err := ring.ReadRecoveryState(context.Background(), s.bucket, nil)
	s.checkError(err)
	_, err = recoveryState.Rebuild(context.Background(), clusterID)
	s.checkError(err)
}

// flushReplicas flushes the records of all running nodes, and publishes nothing.
func (s *trap) flushReplicas() {
	pendingCount := 0
	for _, n := range s.getServingNodes() {
		for _, r := range n.replicas {
			pendingCount++
			r.RequestFlush(func() { pendingCount-- })
		}
	}
	s.require("all records are flushed", s.runUntil(time.Minute, func() bool { return pendingCount == 0 }))
}

// runQueriesFor repeats a query under the latest ring for duration. The queries may fail.
func (s *trap) runQueriesFor(duration time.Duration) {
	for end := s.now + duration; s.now < end && s.violation == nil; s.runFor(100 * time.Millisecond) {
		_ = s.runTask(s.client.process, time.Minute, func() error {
			_ = s.client.refreshRing()
			return s.client.runQuery("a", trapRange)
		})
	}
}

// failFlushes makes each flush fail until interceptBucket is reset.
func (s *trap) failFlushes() {
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.HasPrefix(key, "level0/") {
			return errTimeout
		}
		return apply()
	}
}

// failTenantUploads makes each publication fail until interceptBucket is reset.
func (s *trap) failTenantUploads() {
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if (operation == bucket.OperationPut || operation == bucket.OperationPutIf) && strings.HasPrefix(key, "tenants/") {
			return errTimeout
		}
		return apply()
	}
}

// The one remaining node is too few for a new placement, so the lost partitions stay in the read set.
func TestI8LostPartitionIsReadOnlyAfterItsObjectsArePublished(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.flushReplicas()
	s.killNodes(s.a, s.b, s.c)
	s.failTenantUploads()
	s.declareLost(s.a, s.b, s.c)
	s.addNode()
	s.runQueriesFor(20 * time.Second)
	s.interceptBucket = nil
	s.runQuery()
}

func TestI8SurvivorOfALostPartitionIsAlwaysRead(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b, s.c)
	s.declareLost(s.b, s.c)
	s.runQuery()
	s.nodes[s.a].pausedUntil = s.now + 8*time.Second
	s.runQueriesFor(10 * time.Second)
	s.runQuery()
}

// The survivor flushes after the controller's publication, and then loses the disk with the only notice.
func TestI8RestartOfTheSurvivorNeedsAnotherPublication(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b, s.c)
	s.declareLost(s.b, s.c)
	s.runQuery()
	s.flushReplicas()
	s.failTenantUploads()
	s.restartOn(s.a, newDisk())
	s.runQueriesFor(20 * time.Second)
	s.interceptBucket = nil
	s.runQuery()
}

func TestI2LostPartitionIsNotRetiredWithoutItsSurvivor(t *testing.T) {
	s := newTrap(t, 3)
	s.deadTimeout = 5 * time.Second
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.a, s.b, s.c)
	s.declareLost(s.b, s.c)
	for range 3 {
		s.addNode()
	}
	s.runQueriesFor(3 * time.Minute)
	s.restartNode(s.deployments[s.a])
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runQuery()
}

// No replica of the client's read set remains to tell it of the ring in which new partitions take the writes.
func TestI2QueryOfLostPartitionsLearnsOfTheNextPlacement(t *testing.T) {
	s := newTrap(t, 3)
	s.killNodes(s.a, s.b, s.c)
	s.declareLost(s.a, s.b, s.c)
	s.addNode()
	s.runQuery()
	s.addNode()
	s.addNode()
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	writer := s.newClient(1)
	s.writeEntry(writer, writer.stored.Ring.GetReadSet("a")[0])
	s.runQuery()
}

// B and C were only cut off. One writer knows that they are lost while they do not, and then the reverse.
func TestI3LostReplicaDoesNotVote(t *testing.T) {
	s := newTrap(t, 3)
	staleClient := s.newClient(1)
	s.stopController()
	s.cutCounts[s.b][bucketHost]++
	s.cutCounts[s.c][bucketHost]++
	s.declareLost(s.b, s.c)
	requireRefusal := func(writer *client) {
		partition, _ := writer.stored.Ring.GetPartition(s.partition.ID)
		if s.runTask(writer.process, time.Minute, func() error { return writer.writeEntry(s.addEntry("a"), partition) }) == nil {
			t.Errorf("lost replicas acknowledged a write under ring version %d", writer.stored.GetVersion())
		}
	}
	requireRefusal(s.client)
	s.cutCounts[s.b][bucketHost]--
	s.cutCounts[s.c][bucketHost]--
	for _, n := range s.getServingNodes() {
		s.checkError(s.runTask(n.process, time.Second, n.refreshRing))
	}
	requireRefusal(staleClient)
}

// The controller has published for the partition's stop markers before, which says nothing about later objects.
func TestI8EarlierPublicationDoesNotRetireALostPartition(t *testing.T) {
	s := newTrap(t, 4)
	nonMember := s.nodes[0+1+2+3-s.a-s.b-s.c]
	s.startTerm(0, nonMember)
	s.writeEntry(s.client, s.partition)
	s.terminateNode(s.b)
	s.terminateNode(s.c)
	s.baselines.Tenants = map[string]int64{"a": 4}
	s.require("the controller has published", s.runUntil(time.Minute, func() bool {
		return s.eventCounts["the controller publishes for stopped replicas"] > 0
	}))
	s.restartNode(s.deployments[s.b])
	s.restartNode(s.deployments[s.c])
	s.require("the ring is stable", s.runUntil(time.Minute, s.isStable))
	s.checkError(s.runTask(s.client.process, time.Second, s.client.refreshRing))
	s.writeEntry(s.client, s.partition)
	s.flushReplicas()
	s.killNodes(s.a, s.b, s.c)
	s.failTenantUploads()
	s.declareLost(s.a, s.b, s.c)
	s.addNode()
	s.addNode()
	s.runQueriesFor(time.Minute)
	s.interceptBucket = nil
	s.runQuery()
}

// An entry is flushed during the first recovery. Its replicas are lost, and the same controller sees the second rebuild.
func TestI8SecondRebuildNeedsItsOwnPublication(t *testing.T) {
	s := newTrap(t, 4)
	s.stopController()
	s.startTerm(0, s.nodes[0]) // Only a node that shares its zone is absent from some partition.
	s.rebuildRing()
	s.require("the rebuilt ring has new partitions", s.runUntil(time.Minute, func() bool {
		r := s.readRing().Ring
		return r.Recovering && len(r.Placements) == 1 && len(r.Partitions) == 4
	}))
	controllerHost := s.terms[0].host
	s.checkError(s.runTask(s.client.process, time.Second, s.client.refreshRing))
	for _, partition := range s.client.stored.Ring.Partitions {
		if partition.GetRank(s.deployments[controllerHost].id) < 0 {
			s.partition = partition
		}
	}
	s.writeEntry(s.client, s.partition)
	s.flushReplicas()
	s.require("the first recovery is in progress", s.readRing().Ring.Recovering)
	for _, id := range s.partition.Replicas {
		s.restartOn(s.getDeployment(id).host, newDisk())
	}
	s.rebuildRing()
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runQueriesFor(time.Second)
	s.runQuery()
}

// Only A and B hold the entry, and they start long after the rebuild.
func TestI8RecoveryWaitsForNodesThatHaveNotStarted(t *testing.T) {
	s := newTrap(t, 3)
	s.killNodes(s.c)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.a, s.b)
	s.checkError(s.bucket.Delete(context.Background(), ring.Key))
	s.rebuildRing()
	s.restartNode(s.deployments[s.c])
	s.addNode()
	s.addNode()
	s.runQueriesFor(2 * time.Minute)
	s.restartNode(s.deployments[s.a])
	s.declareLost(s.b)
	s.runQuery()
}

func TestRecoveryDoesNotWaitForNodesThatStoppedGracefully(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	for _, host := range []int{s.a, s.b, s.c} {
		s.terminateNode(host)
	}
	s.checkError(s.bucket.Delete(context.Background(), ring.Key))
	s.rebuildRing()
	for range 3 {
		s.addNode()
	}
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runQueriesFor(time.Second)
	s.runQuery()
}

// A clock that was ahead has accepted the entry, so the time of day does not bound its timestamp.
func TestT3EntryBeyondTheFutureBoundIsReadAfterALoss(t *testing.T) {
	for _, loseWatermarks := range []func(*trap){
		(*trap).rebuildRing,
		func(s *trap) {
			s.killNodes(s.a, s.b, s.c)
			s.declareLost(s.a, s.b, s.c)
			for range 3 {
				s.addNode()
			}
		},
		func(s *trap) {
			s.getReplica(s.a).flushAndPublish()
			s.require("the entry is published", s.runUntil(time.Minute, s.isAllPublished))
			for _, host := range []int{s.a, s.b, s.c} {
				s.restartOn(host, newDisk())
			}
		},
	} {
		s := newTrap(t, 3)
		e := s.addEntry("a")
		e.timestamp = s.getTime().Add(3 * model.FutureTimestampBound).UnixNano()
		s.encodeEntry(e, 0)
		s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(e, s.partition) }))
		s.flushReplicas()
		loseWatermarks(s)
		s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
		s.checkError(s.runTask(s.client.process, time.Second, s.client.refreshRing))
		s.checkError(s.runTask(s.client.process, time.Minute, func() error {
			return s.client.runQuery("a", model.TimeRange{Min: e.timestamp, Max: e.timestamp})
		}))
	}
}

func TestDamagedManifestOfOneTenantDoesNotBlockARecovery(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		s, ctx := newTrap(t, 3), context.Background()
		pushEntries := func() {
			for _, tenant := range []string{"a", "b"} {
				s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.addEntry(tenant), s.partition) }))
			}
		}
		pushEntries()
		s.getReplica(s.a).flushAndPublish()
		s.require("the entries are published", s.runUntil(time.Minute, s.isAllPublished))
		pushEntries()
		if key := catalog.ManifestKey("b"); isDeleted {
			s.checkError(s.bucket.Delete(ctx, key))
		} else {
			s.checkError(s.bucket.Put(ctx, key, []byte("corrupt")))
		}
		s.rebuildRing()
		s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
		s.runQuery()
		if s.runTask(s.client.process, time.Minute, func() error { return s.client.runQuery("b", trapRange) }) == nil {
			t.Error("a query of the tenant with the damaged manifest succeeded")
		}
	}
}

// writeToRunningLostReplicas declares B and C lost, and writes a record that does not reach A. Neither they nor the writer can
// read the declaration before that.
func (s *trap) writeToRunningLostReplicas() {
	staleClient := s.newClient(1)
	s.stopController()
	staleHosts := []int{s.b, s.c, staleClient.host}
	for _, host := range staleHosts {
		s.cutCounts[host][bucketHost]++
	}
	s.declareLost(s.b, s.c)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.a: dropped})
	_ = s.runTask(staleClient.process, time.Minute, func() error { return staleClient.writeEntry(s.addEntry("a"), s.partition) })
	for _, host := range staleHosts {
		s.cutCounts[host][bucketHost]--
	}
	s.electsController = true
}

func TestI8SurvivorIsNotReadWithoutARecordThatLostReplicasOffer(t *testing.T) {
	s := newTrap(t, 3)
	s.dropFetchesFrom(s.a)
	s.writeToRunningLostReplicas()
	s.runQueriesFor(time.Minute)
	s.dropFetchesFrom()
	s.runQuery()
}

// The lost replicas return on empty disks, and copy the entry. The survivor then loses its disk, and hears from them late.
func TestI8SurvivorWithANewDiskIsReadAfterItsCopyFromLostReplicas(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b, s.c)
	s.declareLost(s.b, s.c)
	s.runQuery()
	s.stopController()
	s.restartOn(s.b, newDisk())
	s.restartOn(s.c, newDisk())
	s.waitUntilReady(s.b)
	s.waitUntilReady(s.c)
	s.failFlushes()
	s.setDelaysTo(summaryMessage, map[int]time.Duration{s.a: dropped})
	s.dropFetchesFrom(s.a)
	s.restartOn(s.a, newDisk())
	s.electsController = true
	s.schedule(nil, 7*time.Second, func() { s.setDelaysTo(summaryMessage, nil) })
	s.runQueriesFor(30 * time.Second)
	s.dropFetchesFrom()
	s.runQuery()
}

func TestSurvivorWithANewDiskIsReadIfTheLostReplicasStaySilent(t *testing.T) {
	s := newTrap(t, 3)
	s.killNodes(s.b, s.c)
	s.declareLost(s.b, s.c)
	s.restartOn(s.a, newDisk())
	s.runQuery()
}

// A limit of docs/guarantees.md: the cut-off side cannot see the declaration, and the other side cannot tell it from a dead one.
func TestQueriesDoNotWaitForRunningReplicasThatWereDeclaredLost(t *testing.T) {
	s := newTrap(t, 3)
	s.setDelaysTo(summaryMessage, map[int]time.Duration{s.a: dropped})
	s.writeToRunningLostReplicas()
	if s.violation != nil {
		return
	}
	s.runQueriesFor(time.Minute)
	if s.violation == nil {
		t.Error("expected an answer without the entry that only the lost replicas hold")
	} else if strings.Contains(s.violation.Error(), "misses acknowledged entry 0 ") {
		s.violation = nil
	}
}

// The canceled start gives the survivor's stop a generation that the ring has never listed.
func TestLostPartitionIsRetiredAfterACanceledStartOfItsAbsentSurvivor(t *testing.T) {
	s := newTrap(t, 3)
	s.deadTimeout = 5 * time.Second
	s.endTerm(0)
	s.writeEntry(s.client, s.partition)
	survivor, start := s.deployments[s.a], ring.Start{Node: s.nodes[s.a].member, Token: "canceled"}
	s.terminateNode(s.a)
	survivor.isAbsent = true
	for range 3 {
		s.addNode()
	}
	s.require("the survivor is down", s.runUntil(recoveryTimeout, func() bool {
		listed, _ := s.readRing().Ring.GetNode(survivor.id)
		return listed.State == ring.StateDown
	}))
	s.killNodes(s.b, s.c)
	_, registerErr := ring.Register(t.Context(), s.bucket, start)
	_, restoreErr := ring.RestoreStop(t.Context(), s.bucket, start)
	s.checkError(errors.Join(registerErr, restoreErr))
	s.declareLost(s.b, s.c)
	s.require("the partition is retired", s.runUntil(recoveryTimeout, func() bool {
		_, isListed := s.readRing().Ring.GetPartition(s.partition.ID)
		return !isListed
	}))
	s.runQuery()
}

// The holders crash, and start without the ingester role. They are absent again at the rebuild.
func TestI8RecoveryWaitsForNodesThatHaveLostTheIngesterRole(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	hosts := []int{s.a, s.b, s.c}
	for _, host := range hosts {
		start := ring.Start{Node: s.nodes[host].member, Token: "querier"}
		start.Node.Roles, start.Node.HasUnflushedWAL = ring.RoleQuerier, true
		s.killNodes(host)
		_, err := ring.Register(t.Context(), s.bucket, start)
		s.checkError(err)
	}
	s.checkError(s.bucket.Delete(t.Context(), ring.Key))
	s.rebuildRing()
	for range 3 {
		s.addNode()
	}
	s.runQueriesFor(time.Minute)
	for _, host := range hosts {
		s.restartNode(s.deployments[host])
	}
	s.runQuery()
}
