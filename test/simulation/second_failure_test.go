package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/ring"
)

// The tests here script a second fault after which pushes or queries must continue.

// newSurvivorTrap returns a cluster in which C and then B have crashed, and A answers queries alone.
func newSurvivorTrap(t *testing.T) *trap {
	s := newTrap(t, 3)
	s.killNodes(s.c)
	s.formPair()
	s.writeEntry(s.client, s.partition)
	s.killNodes(s.b)
	s.runFor(10 * time.Second)
	s.runQuery()
	return s
}

// retryQuery repeats a query under the latest ring, and returns the last error if none succeeds within failoverTimeout.
func (s *trap) retryQuery() error {
	deadline := s.now + failoverTimeout
	return s.runTask(s.client.process, 2*failoverTimeout, func() error {
		for ; ; s.sleep(100 * time.Millisecond) {
			s.checkError(s.client.refreshRing())
			if err := s.client.runQuery("a", trapRange); err == nil || s.now >= deadline {
				return err
			}
		}
	})
}

func TestSurvivorAnswersQueriesAfterAPause(t *testing.T) {
	s := newSurvivorTrap(t)
	s.nodes[s.a].pausedUntil = s.now + 2*time.Second
	s.runFor(5 * time.Second)
	s.checkError(s.retryQuery())
}

func TestSurvivorAnswersQueriesAfterOnePeerIsDeclaredLost(t *testing.T) {
	s := newSurvivorTrap(t)
	s.declareLost(s.c)
	s.runFor(5 * time.Second)
	s.checkError(s.retryQuery())

	s = newSurvivorTrap(t)
	s.declareLost(s.b)
	s.runFor(5 * time.Second)
	s.checkError(s.retryQuery())
}

// B still runs with the ring from before the declaration, and so do C and the writer. C has never granted A.
func TestLostGrantorAcknowledgesNothingWithoutTheSurvivor(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s := newQuietTrap(t)
		s.formPair()
		s.cutOffHost(s.a)
		s.cutCounts[s.a][bucketHost]--
		s.cutCounts[bucketHost][s.a]--
		if s.setDelaysTo(summaryMessage, nil); isRestarted {
			s.restartOn(s.b, s.getDisk(s.b))
			s.waitUntilReady(s.b)
		}
		s.cutLink(s.b, bucketHost)
		s.cutLink(s.c, bucketHost)
		writer := s.client
		s.client = s.newClient(1)
		s.declareLost(s.b)
		s.advanceRing(s.a)
		s.runFor(10 * time.Second)
		if s.runTask(writer.process, time.Minute, func() error { return writer.writeEntry(s.addEntry("a"), s.partition) }) == nil {
			t.Errorf("isRestarted = %v: B and C have acknowledged a write without A", isRestarted)
		}
		s.checkError(s.tryQueryOn(s.a))
	}
}

// startSurvivorFaults cuts off one replica, and then destroys another, which an operator declares lost. It also pauses the third.
func (f *faultInjector) startSurvivorFaults() (check func()) {
	f.repeatUntilHealed(20*time.Second, func() {
		partition, ranks := drawElement(f.random, f.readRing().Ring.Partitions...), f.random.Perm(model.ReplicaCount)
		getReplica := func(index int) *deployment { return f.getDeployment(partition.Replicas[ranks[index]]) }
		survivor, grantor, absent := getReplica(0), getReplica(1), getReplica(2)
		f.schedule(nil, f.drawDuration(5*time.Second, 25*time.Second), f.cutOffHost(absent.host))
		f.schedule(nil, f.drawDuration(3*time.Second, 8*time.Second), func() {
			if !f.isHealed {
				f.loseNodes([]*deployment{grantor})
			}
		})
		f.schedule(nil, f.drawDuration(3*time.Second, 15*time.Second), func() {
			if n := f.nodes[survivor.host]; n != nil && !f.isHealed {
				n.pausedUntil = f.now + f.drawDuration(time.Second, 5*time.Second)
			}
		})
	})
	return func() {}
}

func TestRandomFaultsAroundASurvivor(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		if w := runSeed(seed, (*faultInjector).startSurvivorFaults); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

// waitForWriteQuorums fails unless each partition of the write placement has a running quorum within failoverTimeout.
func (s *trap) waitForWriteQuorums() error {
	isDown := func(id model.NodeID) bool { return s.nodes[s.getDeployment(id).host] == nil }
	lacksQuorum := func(p ring.Partition) bool { return len(slices.DeleteFunc(p.Replicas[:], isDown)) < model.QuorumSize }
	if !s.runUntil(failoverTimeout, func() bool {
		r := s.readRing().Ring
		return !slices.ContainsFunc(r.GetPlacementPartitions(r.GetWritePlacement()), lacksQuorum)
	}) {
		return fmt.Errorf("a partition has no running quorum after %v: %s", failoverTimeout, describeRing(s.readRing().Ring))
	}
	return nil
}

// The failed zone has three nodes. With seven nodes, the failed ones are then the majority.
func TestFailoverAfterTheLargestZoneAndThenANode(t *testing.T) {
	failZoneAndNode := func(nodeCount int) *trap {
		s := newTrap(t, nodeCount)
		s.killNodes(0, 3, 6)
		s.runFor(15 * time.Second)
		s.killNodes(1)
		return s
	}
	s := failZoneAndNode(8)
	s.checkError(s.waitForWriteQuorums())
	knownbug.Expect(t, "A zone and then a node can stop pushes on seven nodes", failZoneAndNode(7).waitForWriteQuorums)
}

// C has crashed long before a fourth node joins. Its zone has no other node, so each new partition has C as a replica.
func TestNewPartitionWithACrashedReplicaHasASurvivor(t *testing.T) {
	failAfterJoin := func(delay time.Duration) *trap {
		s := newTrap(t, 3)
		s.writeEntry(s.client, s.partition)
		s.killNodes(2)
		s.runFor(20 * time.Second)
		previousNumber := s.readRing().Ring.GetWritePlacement().Number
		s.addNode()
		s.require("a new placement is writable", s.runUntil(time.Minute, func() bool {
			return s.readRing().Ring.GetWritePlacement().Number > previousNumber
		}))
		s.runFor(delay)
		s.killNodes(1)
		return s
	}
	s := failAfterJoin(8 * time.Second)
	s.checkError(s.retryQuery())
	knownbug.Expect(t, "A second failure just after a ring change stops queries", failAfterJoin(500*time.Millisecond).retryQuery)
}

// A is the controller. B restarts without a link to it, and the client stands for the distributor of B.
func TestRestartWithoutALinkToTheControllerLeavesANodeWritingOrUnready(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.startTerm(0, s.nodes[s.a])
	s.electsController = true
	s.cutLink(s.a, s.b)
	s.cutLink(s.a, s.client.host)
	s.writeEntry(s.client, s.partition)
	s.restartOn(s.b, s.getDisk(s.b))
	s.runFor(2 * failoverTimeout)
	knownbug.Expect(t, "A restart without a link to the controller refuses pushes", func() error {
		if !s.isReady(s.b) || s.getReplica(s.b).GetStatus().IsAwaitingRelease {
			return nil
		}
		return s.runTask(s.client.process, time.Minute, func() error {
			s.checkError(s.client.refreshRing())
			return s.client.pushEntry(s.addEntry("a"))
		})
	})
}
