package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
)

// The tests here script the counterexamples T17 to T31, and the failovers that replicas in sync allow.

const failoverTimeout = 30 * time.Second

// failReplicasInTurn makes two replicas of a partition fail, far enough apart that the third can be in sync.
func (f *faultInjector) failReplicasInTurn() {
	partition, delay := drawElement(f.random, f.readRing().Ring.Partitions...), time.Duration(0)
	for _, rank := range f.random.Perm(model.ReplicaCount)[:2] {
		d := f.getDeployment(partition.Replicas[rank])
		f.schedule(nil, delay, func() {
			if !f.isHealed {
				f.schedule(nil, f.drawDuration(5*time.Second, 30*time.Second), f.cutOffHost(d.host))
			}
		})
		delay = f.drawDuration(3*time.Second, 8*time.Second)
	}
}

// cutOffHost leaves host only its links to the clients, until reconnect is called.
func (w *world) cutOffHost(host int) (reconnect func()) {
	addCuts := func(delta int) {
		for other := range hostCount {
			if other != host && (other < firstClientHost || other == bucketHost) {
				w.cutCounts[host][other] += delta
				w.cutCounts[other][host] += delta
			}
		}
	}
	addCuts(1)
	return func() { addCuts(-1) }
}

func (s *trap) isInSync(host int) bool { return s.getReplica(host).GetVote().IsInSync }

// newQuietTrap returns three nodes without a controller. A gets no record and copies nothing.
func newQuietTrap(t *testing.T) *trap {
	s := newTrap(t, 3)
	s.stopController()
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.a: dropped})
	s.dropFetchesFrom(s.a)
	return s
}

// formPair makes A and B in sync, in each partition that they share with C. C still takes requests.
func (s *trap) formPair() {
	s.isolateSummaries(s.c)
	s.require("A and B are in sync", s.runUntil(10*time.Second, func() bool {
		return !slices.ContainsFunc(s.client.stored.Ring.GetNodePartitions(s.deployments[s.c].id), func(partition ring.Partition) bool {
			a, b := s.nodes[s.a].getReplica(partition.ID), s.nodes[s.b].getReplica(partition.ID)
			return a != nil && b != nil && (!a.GetVote().IsInSync || !b.GetVote().IsInSync)
		})
	}))
}

// tryQueryOn runs a query that reaches only hosts. The checker examines its result.
func (s *trap) tryQueryOn(hosts ...int) error {
	s.setDelay(listMessage, func(_, to int) time.Duration {
		if slices.Contains(hosts, to) {
			return 0
		}
		return dropped
	})
	return s.runTask(s.client.process, time.Minute, func() error { return s.client.runQuery("a", trapRange) })
}

// writeAndQueryA requires that A alone answers correctly after an attempt to write without it.
func (s *trap) writeAndQueryA() {
	s.startWrite()
	s.runFor(time.Second)
	s.checkError(s.tryQueryOn(s.a))
}

func (s *trap) requireNoAnswerOfA() {
	if s.runFor(10 * time.Second); s.tryQueryOn(s.a) == nil {
		s.fail("A has answered alone")
	}
}

func TestT17VoteCountsOnlyWithTheRequiredReplica(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	s.writeAndQueryA()
}

func TestT18ReplicaCopiesWhatItsGrantorHeld(t *testing.T) {
	s := newQuietTrap(t)
	s.writeEntry(s.client, s.partition)
	s.isolateSummaries(s.c)
	s.requireNoAnswerOfA()
	s.dropFetchesFrom()
	s.formPair()
	s.checkError(s.tryQueryOn(s.a))
}

func TestT18RequirementIsTakenAfterTheSync(t *testing.T) {
	s := newQuietTrap(t)
	s.extraDiskDelays[s.b] = 8 * time.Second
	s.startWrite()
	s.formPair()
	s.runFor(8 * time.Second)
	s.checkError(s.tryQueryOn(s.a))
}

func TestT19ReplicaWithALostDiskGrantsNothing(t *testing.T) {
	s := newQuietTrap(t)
	s.dropFetchesFrom(s.a, s.b)
	s.writeEntry(s.client, s.partition)
	s.restartOn(s.b, newDisk())
	s.runFor(2 * time.Second)
	s.isolateSummaries(s.c)
	s.requireNoAnswerOfA()
}

func TestT20SummaryWithoutTheGrantDoesNotEndTheCopy(t *testing.T) {
	s := newQuietTrap(t)
	s.writeEntry(s.client, s.partition)
	s.isolateSummaries(s.c)
	s.runFor(10 * time.Second)
	s.restartOn(s.b, newDisk())
	s.requireNoAnswerOfA()
}

func TestT21NoTimeoutEndsAGrant(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	s.isolateSummaries(s.a)
	s.runFor(time.Minute)
	s.writeAndQueryA()
}

func TestT22ReplicaGrantsOnePeerAtATime(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	s.isolateSummaries(s.a)
	if s.runUntil(time.Minute, func() bool { return s.isInSync(s.c) }) {
		t.Error("C is in sync by a grant of B, expected only A")
	}
}

func TestT23RestartedReplicaRequiresBothPeers(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	s.isolateSummaries(s.a)
	s.restartOn(s.b, s.getDisk(s.b))
	s.waitUntilReady(s.b)
	s.writeAndQueryA()
}

func TestT23GrantHolderProvesThatTheThirdReplicaHasNone(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.killNodes(s.c)
	s.formPair()
	s.restartOn(s.b, s.getDisk(s.b))
	s.waitUntilReady(s.b)
	s.writeEntry(s.client, s.partition)
}

func TestT24RestartedReplicaIsNotInSync(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	image := s.getDisk(s.a).takeImage()
	s.setDelaysTo(summaryMessage, nil)
	s.runFor(3 * time.Second)
	s.writeEntry(s.client, s.partition)
	s.restartOn(s.a, image)
	s.requireNoAnswerOfA()
}

func TestT25CachedManifestHidesNothingThatTheGrantorPublished(t *testing.T) {
	s := newQuietTrap(t)
	s.writeEntry(s.client, s.partition)
	s.flushAndPublish(s.b)
	s.runFor(2 * time.Second)
	s.checkError(s.tryQueryOn(s.a, s.b))
	s.writeEntry(s.client, s.partition)
	s.flushAndPublish(s.b)
	s.formPair()
	s.checkError(s.tryQueryOn(s.a))
}

// advanceRing writes a ring version, which the nodes on hosts read.
func (s *trap) advanceRing(hosts ...int) uint64 {
	s.updateRing(func(state *ring.State) error {
		state.PublishedThrough++
		return nil
	})
	for _, host := range hosts {
		s.checkError(s.runTask(s.nodes[host].process, time.Second, s.nodes[host].refreshRing))
	}
	return s.readRing().GetVersion()
}

func TestT26ReleaseNeedsTheRingOfTheWithdrawal(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s := newQuietTrap(t)
		s.formPair()
		s.cutCounts[s.b][bucketHost]++
		s.advanceRing(s.a)
		if s.setDelaysTo(summaryMessage, nil); isRestarted {
			s.restartOn(s.a, s.getDisk(s.a))
		}
		isReleased := func() bool { return !s.getReplica(s.b).GetVote().Required.Contains(0) }
		if s.runUntil(10*time.Second, isReleased) || s.isInSync(s.a) {
			t.Errorf("isRestarted = %v: expected that A withdraws, and that B still requires it", isRestarted)
		}
		s.cutCounts[s.b][bucketHost]--
		s.require("B has released A", s.runUntil(10*time.Second, isReleased))
	}
}

func TestT27FenceIsCheckedAfterTheSync(t *testing.T) {
	s := newQuietTrap(t)
	s.extraDiskDelays[s.b] = 5 * time.Second
	e := s.startWrite()
	s.getReplica(s.b).SetFence(2)
	if s.runFor(10 * time.Second); e.isAcknowledged {
		t.Error("B has voted for a record of a fenced placement")
	}
}

func TestT28OnlyAReplicaThatIsInSyncDrainsAlone(t *testing.T) {
	s := newQuietTrap(t)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b, s.c)
	for range 3 {
		s.addNode()
	}
	s.electsController = true
	s.runQueriesFor(time.Minute)
	if _, isListed := s.readRing().Ring.GetPartition(s.partition.ID); !isListed {
		t.Error("the partition is retired")
	}
}

// A alone retires the partitions. The client still reaches B and C, which have its ring.
func TestT29OnlyAWriteQuorumConfirmsARing(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		s := newTrap(t, 3)
		s.formPair()
		s.cutOffHost(s.b)
		s.cutOffHost(s.c)
		s.startTerm(0, s.nodes[s.a])
		for range 3 {
			s.addNode()
		}
		s.require("the first placement is retired", s.runUntil(recoveryTimeout, func() bool {
			placements := s.readRing().Ring.Placements
			return len(placements) == 1 && placements[0].Number > 1
		}))
		writer := s.newClient(1)
		s.requireSuccess(writer, "a push", func() error { return writer.pushEntry(s.addEntry("a")) })
		if err := s.tryQueryOn([]int{s.b, s.c}[:replicaCount]...); err == nil {
			t.Errorf("%d replicas of a retired partition have answered a query", replicaCount)
		}
	}
}

func TestT30ListingHasTheRingVersionOfItsVote(t *testing.T) {
	s := newQuietTrap(t)
	expected := s.advanceRing(s.a, s.b, s.c)
	for _, n := range s.getServingNodes() {
		n.stored = s.client.stored // The replicas have the new ring, but the node does not report it yet.
		s.cutOffHost(n.host)
	}
	if s.runQuery(); s.client.stored.GetVersion() != expected {
		t.Errorf("the query has used ring version %d, expected %d", s.client.stored.GetVersion(), expected)
	}
}

// A is cut off. A second process takes its ID over and withdraws, and no controller records that in the ring.
func TestT31SupersededProcessDoesNotActAlone(t *testing.T) {
	s := newQuietTrap(t)
	s.formPair()
	s.cutOffHost(s.a)
	s.setDelaysTo(summaryMessage, nil)
	successor := getDuplicateHost(s.a)
	s.startNode(s.deployments[s.a], successor, newDisk())
	s.require("B has released A", s.runUntil(time.Minute, func() bool { return !s.getReplica(s.b).GetVote().Required.Contains(0) }))
	s.writeEntry(s.client, s.partition)
	s.requireNoAnswerOfA()
	if id := controller.FindSurvivor(s.readRing().Ring, []controller.NodeStatus{s.nodes[s.a].getStatus()}, s.partition, 0); id != "" {
		t.Errorf("the controller relies on %s without a check of its generation", id)
	}
}

// requireFailover requires that every partition of the write placement takes a write, and that every tenant gets answers, in time.
func (s *trap) requireFailover() {
	start := s.now
	s.require("the partitions are replaced", s.runUntil(failoverTimeout, func() bool { return s.readRing().Ring.Fence > 1 }))
	s.requireSuccess(s.client, "a write to each partition", func() (err error) {
		r := s.client.stored.Ring
		for _, partition := range r.GetPlacementPartitions(r.GetWritePlacement()) {
			for _, tenant := range tenants {
				if _, shard := r.GetWriteShard(tenant); err == nil && slices.Contains(shard, partition) {
					err = s.client.writeEntry(s.addEntry(tenant), partition)
				}
			}
		}
		return err
	})
	for _, tenant := range tenants {
		s.requireSuccess(s.client, "a query", func() error { return s.client.runQuery(tenant, model.AllTime) })
	}
	if s.now-start > failoverTimeout {
		s.fail("the failover took %v, expected at most %v", s.now-start, failoverTimeout)
	}
	s.require("the old placement is retired", s.runUntil(time.Minute, func() bool { return len(s.readRing().Ring.Placements) == 1 }))
	s.runQuery()
}

func TestFailoverAfterAZoneAndThenANode(t *testing.T) {
	for _, victim := range []int{1, 2, 4, 5} {
		t.Run(fmt.Sprint("node ", victim), func(t *testing.T) {
			s := newTrap(t, 6)
			s.killNodes(0, 3)
			s.runFor(time.Minute)
			for _, tenant := range slices.Repeat(tenants, 4) {
				s.requireSuccess(s.client, "a push", func() error { return s.client.pushEntry(s.addEntry(tenant)) })
			}
			s.killNodes(victim)
			s.requireFailover()
		})
	}
}

func TestFailoverOfThreeNodesThatStartWithOneMissing(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.c)
	s.restartOn(s.a, s.getDisk(s.a))
	s.restartOn(s.b, s.getDisk(s.b))
	s.requireFailover()
}

func TestFailoverWhenTheFirstOfTwoFailedReplicasReturns(t *testing.T) {
	s := newTrap(t, 3)
	s.killNodes(s.c)
	s.formPair()
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.a)
	s.restartOn(s.c, s.getDisk(s.c))
	s.requireFailover()
}
