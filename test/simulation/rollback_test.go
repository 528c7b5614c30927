package simulation

import (
	"context"
	"testing"
	"time"

	"ringlog/internal/ring"
)

// The PUT of a node's removal is delayed until the ring has changed and has been rolled back. It then repeats a version.
func TestI10RepeatedRingVersionIsRepaired(t *testing.T) {
	ctx, s := context.Background(), newTrap(t, 4)
	base, baseIndex := s.readRing(), len(s.versions[ring.Key])-1
	removedID := s.deployments[s.b].id
	delayed, err := base.Ring.Edit(func(state *ring.State) error { return state.RemoveNode(removedID) })
	s.checkError(err)
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilListed(s.a, 2)
	s.runFor(5 * time.Second)

	s.rollBack(ring.Key, baseIndex)
	if _, err := ring.Write(ctx, s.bucket, base, delayed); err == nil {
		t.Errorf("the second write of ring version %d succeeded", delayed.Version)
	}
	s.restartOn(s.a, s.getDisk(s.a))
	s.waitUntilListed(s.a, 3)
	if listed, _ := s.readRing().Ring.GetNode(removedID); listed.State != ring.StateActive {
		t.Errorf("node %s is %s after its removal failed, expected active", removedID, listed.State)
	}
}

func (s *trap) waitUntilListed(host int, minGeneration uint64) {
	s.require("the ring lists the restart", s.runUntil(time.Minute, func() bool {
		listed, _ := s.readRing().Ring.GetNode(s.deployments[host].id)
		return listed.Generation >= minGeneration
	}))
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
