package simulation

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// Each test here scripts a bug that a seed has found, since any change of a protocol changes what a seed draws.

// A replies for r, and its copy is damaged. r reaches C long afterwards.
func TestDamagedRecordIsDroppedOnlyIfItCannotBeAcknowledged(t *testing.T) {
	s := newTrap(t, 3)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped, s.c: 8 * time.Second})
	s.dropFetchesFrom(s.b, s.c)
	e := s.startWrite()
	s.getDisk(s.a).corruptRecord(s.getDisk(s.a).getPositions()[0])
	s.getReplica(s.a).RequestFlush(func() {})
	s.runFor(5 * time.Second)
	if count := s.getReplica(s.a).GetStatus().RecordCount; count != 0 {
		t.Errorf("A holds %d records, expected that it dropped the damaged one", count)
	}
	s.runFor(10 * time.Second)
	if e.isAcknowledged {
		t.Error("the write was acknowledged with one copy")
	}
}

// terminateNode stops the node on host gracefully, and discards its disk.
func (s *trap) terminateNode(host int) {
	isStopped := false
	s.nodes[host].stopGracefully(func(isComplete bool) { isStopped = isComplete })
	s.require("the node has recorded its stop", s.runUntil(stopTimeout, func() bool { return isStopped }))
	s.deployments[host].disk = newDisk()
}

// r is on A and C. A's copy is damaged. C stops while the others are down, so only its discarded disk has r's notice.
func TestDamagedRecordIsFoundInAStoppedReplicasObject(t *testing.T) {
	s := newTrap(t, 3)
	s.killNode(s.deployments[s.b])
	s.writeEntry(s.client, s.partition)
	s.killNode(s.deployments[s.a])
	s.getDisk(s.a).corruptRecord(s.getDisk(s.a).getPositions()[0])
	s.terminateNode(s.c)
	s.dropFetchesFrom(s.a, s.b)
	for _, d := range s.deployments {
		s.restartNode(d)
	}
	s.runFor(30 * time.Second)
	// Until A or B has copied the notice, a query of these two must fail.
	s.setDelaysTo(listMessage, map[int]time.Duration{s.c: dropped})
	s.schedule(nil, 10*time.Second, func() { s.dropFetchesFrom() })
	s.runQuery()
}

// A restarts and stops before the ring lists its generation. The partitions that it gets while it is stopped must be
// created under that generation, since its stop marker covers no others.
func TestRingListsTheGenerationOfAStoppedNode(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.restartOn(s.a, s.getDisk(s.a))
	s.runFor(5 * time.Second)
	s.terminateNode(s.a)
	s.electsController = true
	s.runFor(10 * time.Second)
	if listed, _ := s.readRing().Ring.GetNode(s.deployments[s.a].id); listed.Generation != 2 {
		t.Errorf("the ring lists generation %d, expected 2", listed.Generation)
	}
}

// A's registration is rolled back before the ring lists its generation, so a second process gets the same generation.
// The ring lists the first one, which may have exited.
func TestRepeatedGenerationIsReplaced(t *testing.T) {
	for _, hasFirstExited := range []bool{false, true} {
		s := newTrap(t, 3)
		d := s.deployments[s.a]
		s.restartAndRollBack(1)
		s.cutCounts[getDuplicateHost(s.a)][s.a]++
		s.startNode(d, getDuplicateHost(s.a), newDisk())
		s.electsController = true
		s.runFor(ring.HolderTimeout / 2)
		if hasFirstExited {
			s.killNode(d)
		}
		s.handleExit = s.restartNode
		s.runFor(30 * time.Second)
		s.require("one process has the ID, and is ready", s.runUntil(time.Minute, s.isStable))
	}
}

// A's registration is rolled back by two starts, which only its peers have seen. A restarts on an empty disk.
func TestGenerationBelowWhatPeersHaveSeenIsReplaced(t *testing.T) {
	s := newTrap(t, 3)
	s.restartAndRollBack(2)
	s.restartOn(s.a, newDisk())
	s.electsController = true
	s.handleExit = s.restartNode
	s.require("A is ready", s.runUntil(time.Minute, s.isStable))
}

// restartAndRollBack restarts A while no controller runs, and then restores its first registration and the version
// marker of that.
func (s *trap) restartAndRollBack(restartCount int) {
	s.stopController()
	for range restartCount {
		s.restartOn(s.a, s.getDisk(s.a))
		s.waitUntilReady(s.a)
	}
	key := "ring/nodes/" + string(s.deployments[s.a].id)
	s.rollBack(key, 0)
	s.rollBack(markerPrefix+key, 0)
}

// A's registration is rolled back. While a second process waits for the holder that it names, the ring lists A's
// generation, and creates partitions under it. The second process then gets that generation, on an empty disk.
func TestRepeatedGenerationIsNotExemptFromCatchUp(t *testing.T) {
	s := newTrap(t, 3)
	s.restartAndRollBack(1)
	s.startNode(s.deployments[s.a], getDuplicateHost(s.a), newDisk())
	second := s.nodes[getDuplicateHost(s.a)]
	s.runFor(time.Second)
	s.electsController = true
	s.addNode()
	s.runFor(5 * time.Second)
	_, err := ring.Update(context.Background(), s.bucket, func(state *ring.State) error { return state.RemoveNode(s.deployments[s.b].id) })
	s.checkError(err)
	s.require("the second process serves", s.runUntil(2*ring.HolderTimeout, func() bool { return second.isServing }))
	hasNewPartition := false
	for _, r := range second.replicas {
		vote := r.GetVote()
		hasNewPartition = hasNewPartition || r.members.Generations[vote.Rank] == vote.Generation
		if vote.IsReady {
			t.Errorf("the second process is ready in partition %d", r.members.ID)
		}
	}
	if !hasNewPartition {
		t.Error("no partition was created under the repeated generation")
	}
}

// The ring lists A's generation for a process at another address.
func TestReplicaWithAGenerationConflictDoesNotCount(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	unlisted := s.nodes[s.a].member
	unlisted.RPCAddress = "unlisted"
	s.readRing().Ring.ApplyToReplica(s.getReplica(s.a).Replica, unlisted, s.partition.ID)
	s.runFor(30 * time.Second)
	if s.isReady(s.a) || s.getDisk(s.a).hasCaughtUp(s.partition.ID) || s.getReplica(s.a).Seal() != nil {
		t.Error("A is ready, has a complete disk or has a stop marker")
	}
	if silence := s.getReplica(s.b).GetStatus().PeerSilence[0]; silence < 29*time.Second {
		t.Errorf("B received a summary from A %v ago, expected none", silence)
	}
}

// r is only on A, and is damaged. C stops for good with a notice in its marker, so it never aborts r, and A never drains.
func TestPartitionWithADamagedRecordAndAStoppedReplicaIsRetired(t *testing.T) {
	s := newTrap(t, 4)
	s.deadTimeout = 5 * time.Second
	s.endTerm(0)
	s.writeEntry(s.client, s.partition)
	s.terminateNode(s.c)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped})
	s.startWrite()
	s.getDisk(s.a).corruptRecord(s.getDisk(s.a).position - 1)
	s.require("the partition is retired", s.runUntil(recoveryTimeout, func() bool {
		_, isListed := s.readRing().Ring.GetPartition(s.partition.ID)
		return !isListed
	}))
	s.runQuery()
}

// A's summaries reach its peers, but nothing reaches A.
func TestNodeThatAcceptsNoConnectionIsReplaced(t *testing.T) {
	s := newTrap(t, 4)
	s.deadTimeout = 10 * time.Second
	s.startTerm(0, s.nodes[s.b])
	for host := range firstClientHost {
		s.cutCounts[host][s.a]++
	}
	s.require("A has no partition", s.runUntil(time.Minute, func() bool {
		return len(s.readRing().Ring.GetNodePartitions(s.deployments[s.a].id)) == 0
	}))
}

// Another tenant's entry has a future timestamp. Its partitions are retired, either by running replicas or by stop markers.
func TestFutureTimestampOfOneTenantNeedsNoManifestOfAnother(t *testing.T) {
	for _, usesStopMarkers := range []bool{false, true} {
		s := newTrap(t, 3)
		s.deadTimeout = 5 * time.Second
		s.endTerm(0)
		future := s.addEntry("b")
		future.timestamp = s.getTime().Add(9 * time.Minute).UnixNano()
		s.encodeEntry(future, 0)
		s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(future, s.partition) }))
		for _, host := range []int{s.a, s.b, s.c} {
			if usesStopMarkers {
				s.terminateNode(host)
			}
			s.addNode()
		}
		s.runFor(10 * time.Second)
		if !usesStopMarkers {
			s.updateRing(func(state *ring.State) error { return state.RemoveNode(s.deployments[s.a].id) })
		}
		s.require("the partition is retired", s.runUntil(recoveryTimeout, func() bool {
			_, isListed := s.readRing().Ring.GetPartition(s.partition.ID)
			return !isListed && s.isStable()
		}))
		s.runFor(5 * time.Second)
		s.client = s.newClient(1)
		recent := model.TimeRange{Min: s.getTime().UnixNano(), Max: model.AllTime.Max}
		runQuery := func(tenant string) {
			s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.runQuery(tenant, recent) }))
		}
		runQuery("b")
		s.cutCounts[s.client.host][bucketHost]++
		runQuery("a")
	}
}

// The dead timeout is an hour, but the stopped replicas leave each partition without a read quorum.
func TestStoppedQuorumIsReplacedBeforeTheDeadTimeout(t *testing.T) {
	s := newTrap(t, 6)
	s.writeEntry(s.client, s.partition)
	s.terminateNode(s.a)
	s.runFor(time.Minute)
	if listed, _ := s.readRing().Ring.GetNode(s.deployments[s.a].id); listed.State != ring.StateActive {
		t.Errorf("one stopped replica is %s, expected that it stays active", listed.State)
	}
	s.terminateNode(s.b)
	s.require("the ring is stable", s.runUntil(20*time.Second, s.isStable))
	s.runQuery()
}

// C has been replaced while it was cut off, and holds a record that it can no longer read.
func TestReplacedReplicaDropsADamagedRecord(t *testing.T) {
	s := newTrap(t, 4)
	s.deadTimeout = 5 * time.Second
	s.startTerm(0, s.nodes[s.a])
	s.writeEntry(s.client, s.partition)
	s.runFor(time.Second)
	s.killNodes(s.c)
	s.getDisk(s.c).corruptRecord(s.getDisk(s.c).getPositions()[0])
	s.require("the ring is stable without C", s.runUntil(recoveryTimeout, func() bool {
		return len(s.readRing().Ring.GetNodePartitions(s.deployments[s.c].id)) == 0 && s.isStable()
	}))
	s.restartNode(s.deployments[s.c])
	s.require("C holds nothing", s.runUntil(recoveryTimeout, func() bool { return s.isStable() && s.isAllPublished() }))
	s.runQuery()
}

// C is replaced while it is cut off. No peer sends it a summary afterwards, and the controller no longer polls it.
func TestNodeWithoutPartitionsLearnsThatItWasReplaced(t *testing.T) {
	s := newTrap(t, 4)
	s.deadTimeout = 5 * time.Second
	s.startTerm(0, s.nodes[s.a])
	id := s.deployments[s.c].id
	s.updateRing(func(state *ring.State) error {
		index, _ := state.FindNode(id)
		state.Nodes[index].Roles = ring.RoleQuerier
		return nil
	})
	s.require("C has no replica", s.runUntil(recoveryTimeout, func() bool { return len(s.nodes[s.c].replicas) == 0 }))
	for host := range hostCount {
		s.cutCounts[host][s.c]++
	}
	hasState := func(expected ring.NodeState) func() bool {
		return func() bool {
			listed, _ := s.readRing().Ring.GetNode(id)
			return listed.State == expected
		}
	}
	s.require("C is down", s.runUntil(recoveryTimeout, hasState(ring.StateDown)))
	s.runFor(5 * time.Second)
	for host := range hostCount {
		s.cutCounts[host][s.c]--
	}
	s.require("C is active again", s.runUntil(recoveryTimeout, hasState(ring.StateActive)))
}
