package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/ring"
	"ringlog/internal/slowtest"
)

// The tests here script faults beyond the promises, and check that the simulation excuses only their documented effects.

// resendDuringDiskLoss has another partition acknowledge an entry, with a copy on the fourth node. It resends the entry
// to s.partition, where the hosts lose their disks before the replies arrive.
func (s *trap) resendDuringDiskLoss(hosts ...int) (e *entry, firstPartition ring.Partition) {
	nonMember := s.deployments[0+1+2+3-s.a-s.b-s.c]
	_, shard := s.readRing().Ring.GetWriteShard("a")
	e, firstPartition = s.addEntry("a"), shard[slices.IndexFunc(shard, func(p ring.Partition) bool { return p.GetRank(nonMember.id) >= 0 })]
	s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(e, firstPartition) }))
	s.setDelaysTo(replyMessage, map[int]time.Duration{s.client.host: 2 * time.Second})
	var victims []*deployment
	for _, host := range hosts {
		victims = append(victims, s.deployments[host])
	}
	s.schedule(nil, time.Second, func() {
		f := &faultInjector{world: s.world}
		f.markLosableEntries(victims)
		f.markLostQuorums(victims)
		for _, host := range hosts {
			s.restartOn(host, newDisk())
		}
	})
	s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(e, s.partition) }))
	s.setDelaysTo(replyMessage, nil)
	s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
	s.runFor(5 * time.Second)
	return e, firstPartition
}

func TestEntrySurvivesTheLossOfAllCopiesOfItsResend(t *testing.T) {
	s := newTrap(t, 4)
	e, firstPartition := s.resendDuringDiskLoss(s.a, s.b, s.c)
	s.runQuery()
	if s.violation != nil {
		return
	}
	// The checker must still require the copies of the first acknowledgement.
	for _, id := range firstPartition.Replicas {
		clear(s.getDeployment(id).disk.records)
	}
	s.checkCopies(e)
	if expected := fmt.Sprintf("of partition %d has 0 copies", firstPartition.ID); !strings.Contains(fmt.Sprint(s.violation), expected) {
		t.Errorf("the checker reported %v, expected %q", s.violation, expected)
	}
	s.violation = nil
}

func TestResendWithASurvivingCopyIsChecked(t *testing.T) {
	for victimCount := 1; victimCount <= 2; victimCount++ {
		s := newTrap(t, 4)
		if e, _ := s.resendDuringDiskLoss([]int{s.a, s.b}[:victimCount]...); e.mayBeLost || e.partition.ID != s.partition.ID {
			t.Errorf("after the loss of %d disks, mayBeLost = %v and partition = %d, expected false and %d",
				victimCount, e.mayBeLost, e.partition.ID, s.partition.ID)
		}
		s.runQuery()
	}
}

// All nodes stop, and their disks are discarded. C starts, is canceled before it has written its version marker, and does
// not return. The ring lists the generation of that second stop. Only a rollback to the first stop needs an operator.
func TestRolledBackStopOfACanceledStartNeedsAnOperator(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, action := range []string{"no rollback", "start", "declare-lost"} {
		t.Run(action, func(t *testing.T) {
			s := newTrap(t, 4)
			f, absent := &faultInjector{world: s.world, isHealed: true}, s.deployments[s.c]
			s.deadTimeout = 5 * time.Second
			s.endTerm(0)
			s.writeEntry(s.client, s.partition)
			key, start := "ring/nodes/"+string(absent.id), ring.Start{Node: s.nodes[s.c].member, Token: "canceled"}
			for host := range s.deployments {
				s.terminateNode(host)
			}
			absent.isAbsent = true
			stopIndex, marker := len(s.versions[key])-1, s.readObject(markerPrefix+key)
			_, registerErr := ring.Register(t.Context(), s.bucket, start)
			_, restoreErr := ring.RestoreStop(t.Context(), s.bucket, start)
			s.checkError(errors.Join(registerErr, restoreErr, s.bucket.Put(t.Context(), markerPrefix+key, marker)))
			s.restartNode(s.deployments[s.a])
			s.waitUntilListed(s.c, 2)
			s.hasDamagedRing = true
			if action != "no rollback" {
				s.rollBack(key, stopIndex)
			}
			for _, d := range s.deployments {
				s.restartNode(d)
			}
			isStable, needsOperator := s.runUntil(recoveryTimeout, s.isStable), slices.ContainsFunc(s.deployments, f.lacksStopMarker)
			if isExpected := action != "no rollback"; isStable == isExpected || needsOperator != isExpected {
				t.Errorf("isStable = %v and lacksStopMarker = %v, expected %v and %v", isStable, needsOperator, !isExpected, isExpected)
			}
			s.runQueriesFor(time.Second)
			if action == "declare-lost" {
				s.declareLost(s.c)
			}
			if action == "start" {
				s.require("the operator has started C", f.waitForStableRing())
			}
			s.require("the ring is stable", s.runUntil(recoveryTimeout, s.isStable))
			s.runQuery()
		})
	}
}
