package simulation

import (
	"context"
	"errors"
	"testing"
	"time"

	"ringlog/internal/bucket/document"
	"ringlog/internal/ring"
)

// The tests here restore or delete objects under ring/.

func (w *world) rollBack(key string, versionIndex int) {
	w.logEvent("%s is rolled back to write %d of %d", key, versionIndex+1, len(w.versions[key]))
	w.checkError(w.bucket.Put(context.Background(), key, w.versions[key][versionIndex]))
}

func (s *trap) deleteObjects(prefix string) {
	s.hasDamagedRing = true
	for _, key := range s.listKeys(prefix) {
		s.checkError(s.bucket.Delete(context.Background(), key))
	}
}

func (s *trap) waitUntilListed(host int, minGeneration uint64) {
	s.require("the ring lists the restart", s.runUntil(time.Minute, func() bool {
		listed, _ := s.readRing().Ring.GetNode(s.deployments[host].id)
		return listed.Generation >= minGeneration
	}))
}

// The PUT of a node's removal is delayed until the ring has changed and has been rolled back. It then repeats a version.
func TestI10RepeatedRingVersionIsRepaired(t *testing.T) {
	s := newTrap(t, 4)
	base, baseIndex := s.readRing(), len(s.versions[ring.Key])-1
	removedID := s.deployments[s.b].id
	delayed, err := base.Ring.Edit(func(state *ring.State) error { return state.RemoveNode(removedID) })
	s.checkError(err)
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilListed(s.a, 2)
	s.runFor(5 * time.Second)

	s.hasDamagedRing = true
	s.rollBack(ring.Key, baseIndex)
	if _, err := ring.Write(context.Background(), s.bucket, base, delayed); err == nil {
		t.Errorf("the second write of ring version %d succeeded", delayed.Version)
	}
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilListed(s.a, 3)
	if listed, _ := s.readRing().Ring.GetNode(removedID); listed.State != ring.StateActive {
		t.Errorf("node %s is %s after its removal failed, expected active", removedID, listed.State)
	}
}

// Nothing is flushed yet, so no key outside ring/ and versions/ shows that the cluster exists.
func TestI10NewNodesFormNoRingInPlaceOfADeletedOne(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.a, s.b, s.c)
	s.deleteObjects("ring/")
	for range 3 {
		s.addNode()
	}
	s.runFor(time.Minute)
	for _, n := range s.nodes[3:6] {
		if !errors.Is(n.startError, document.ErrDamaged) {
			t.Errorf("the start of %s has error %v, expected ErrDamaged", n.member.ID, n.startError)
		}
	}
	// The registrations are gone too, so only their markers name the nodes that hold the entry.
	s.rebuildRing()
	s.runQueriesFor(time.Minute)
	for _, d := range s.deployments {
		s.restartNode(d)
	}
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runQuery()
}

// Of the objects under ring/, only the deleted ones have recorded the two automatic repairs.
func TestI10RebuildExceedsEveryEarlierRepair(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	for range 2 {
		version := s.readRing().GetVersion()
		s.deleteObjects(ring.Key)
		s.require("the controller has restored the ring", s.runUntil(time.Minute, func() bool { return s.readRing().GetVersion() > version }))
		s.runFor(5 * time.Second)
	}
	s.killNodes(s.a, s.b, s.c)
	s.deleteObjects(ring.Key)
	s.deleteObjects(ring.LeaseKey)
	s.rebuildRing()
	for _, d := range s.deployments {
		s.restartNode(d)
	}
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runQuery()
}

// A's registration is rolled back before the ring lists its generation. A replies for r, restarts empty, and catches up
// before r reaches a peer. Then C replies, and must show that restart (T1).
func TestI10RegistrationRollbackRepeatsNoGeneration(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilReady(s.a)
	s.rollBack("ring/nodes/"+string(s.deployments[s.a].id), 0)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped, s.c: 8 * time.Second})
	s.restartFirstReplier(t, s.startWrite())
	if generation := s.nodes[s.a].member.Generation; generation != 3 {
		t.Errorf("A has generation %d, expected 3", generation)
	}
}

// The restored registration names the start that an older image of A's disk has recorded.
func TestI10RegistrationRollbackVouchesForNoDisk(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	image := s.getDisk(s.a).takeImage()
	s.restartOn(s.a, newDisk())
	s.waitUntilReady(s.a)
	s.rollBack("ring/nodes/"+string(s.deployments[s.a].id), 0)
	s.restartOn(s.a, image)
	s.require("A serves", s.runUntil(time.Minute, func() bool { return s.nodes[s.a].isServing }))
	if token := s.nodes[s.a].registration.PreviousStartToken; token != "" {
		t.Errorf("the previous start token is %q, expected none", token)
	}
}

func TestI10RegistrationRollbackRestoresNoStopMarker(t *testing.T) {
	s := newTrap(t, 3)
	id := s.deployments[s.a].id
	s.stopController()
	s.terminateNode(s.a)
	s.restartNode(s.deployments[s.a])
	s.waitUntilReady(s.a)
	s.rollBack("ring/nodes/"+string(id), 1)
	if holder, err := ring.ReadHolder(context.Background(), s.bucket, id); err != nil || holder.Stop != nil {
		t.Errorf("ReadHolder returned the stop %+v and error %v, expected neither", holder.Stop, err)
	}
}
