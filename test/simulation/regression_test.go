package simulation

import (
	"context"
	"testing"
	"time"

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

// restartAndRollBack restarts A while no controller runs, and then restores its first registration.
func (s *trap) restartAndRollBack(restartCount int) {
	s.stopController()
	for range restartCount {
		s.restartOn(s.a, s.getDisk(s.a))
		s.waitUntilReady(s.a)
	}
	key := "ring/nodes/" + string(s.deployments[s.a].id)
	s.checkError(s.bucket.Put(context.Background(), key, s.versions[key][0].data))
}
