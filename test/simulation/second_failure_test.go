package simulation

import (
	"cmp"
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

// Only B has an unacknowledged record, so A can never finish the copy for the grant of B.
func TestReplicaWithAnIncompleteCopyChangesItsLostGrantor(t *testing.T) {
	s := newQuietTrap(t)
	s.writeEntry(s.client, s.partition)
	s.setDelaysTo(appendMessage, map[int]time.Duration{s.a: dropped, s.c: dropped})
	s.dropFetchesFrom(s.a, s.c)
	s.startWrite()
	s.isolateSummaries(s.c)
	s.runFor(10 * time.Second)
	s.require("B has granted a request of A", s.getReplica(s.b).GetVote().Required != 0 && !s.isInSync(s.a))
	s.killNodes(s.b)
	s.declareLost(s.b)
	s.advanceRing(s.a, s.c)
	s.setDelaysTo(summaryMessage, nil)
	s.runFor(5 * time.Second)
	s.dropFetchesFrom()
	s.require("A is in sync by a grant of C", s.runUntil(10*time.Second, func() bool { return s.isInSync(s.a) }))
	s.killNodes(s.c)
	s.checkError(s.retryQuery())
}

func TestSurvivorOfALostPartitionIsNotInSync(t *testing.T) {
	s := newSurvivorTrap(t)
	s.declareLost(s.b, s.c)
	s.advanceRing(s.a)
	s.require("A has withdrawn", s.runUntil(10*time.Second, func() bool { return !s.isInSync(s.a) }))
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

// newFailedZoneTrap returns a cluster whose zone 0 has been down for 15 s. Each digit of zones is the zone of one node.
func newFailedZoneTrap(t *testing.T, zones string) *trap {
	s := newTrap(t, 3)
	var failedHosts []int
	for host, zone := range zones {
		if host >= len(s.deployments) {
			s.addNode()
			s.deployments[host].zone = "zone-" + string(zone)
			s.restartOn(host, s.getDisk(host))
		}
		if zone == '0' {
			failedHosts = append(failedHosts, host)
		}
	}
	s.require("each node has a partition", s.runUntil(time.Minute, func() bool {
		r := s.readRing().Ring
		return len(r.Placements) == 1 && len(r.Partitions) == len(zones)
	}))
	s.runFor(5 * time.Second)
	s.killNodes(failedHosts...)
	s.runFor(15 * time.Second)
	return s
}

// The failed zone is the largest, so the failed nodes may be the majority.
func TestFailoverAfterTheLargestZoneAndThenANode(t *testing.T) {
	for _, zones := range []string{"0120120", "01201201", "0120110", "01201200"} {
		for _, victim := range []int{1, 2} {
			t.Run(fmt.Sprint(zones, " node ", victim), func(t *testing.T) {
				s := newFailedZoneTrap(t, zones)
				s.killNodes(victim)
				s.checkError(s.waitForWriteQuorums())
				s.checkError(s.retryQuery())
			})
		}
	}
}

// The failed zone is the majority, so each controller is due to resign before a survivor has waited for the empty replica.
func TestFailoverAfterAMajorityZoneAndThenAnEmptyDisk(t *testing.T) {
	for delay := time.Duration(0); delay < 12*time.Second; delay += 2 * time.Second {
		t.Run(delay.String(), func(t *testing.T) {
			s := newFailedZoneTrap(t, "0120100")
			s.runFor(delay)
			oldIDs := s.readRing().Ring.GetWritePlacement().Partitions
			s.restartOn(2, newDisk())
			s.require("the partitions are replaced", s.runUntil(failoverTimeout, func() bool {
				return !slices.ContainsFunc(s.readRing().Ring.GetWritePlacement().Partitions, func(id model.PartitionID) bool {
					return slices.Contains(oldIDs, id)
				})
			}))
			s.checkError(s.retryQuery())
		})
	}
}

// C has crashed long before a fourth node joins. Its zone has no other node, so each new partition has C as a replica.
func TestNewPartitionWithACrashedReplicaHasASurvivor(t *testing.T) {
	for _, isWritable := range []bool{true, false} {
		s := newTrap(t, 3)
		s.writeEntry(s.client, s.partition)
		s.killNodes(2)
		s.runFor(20 * time.Second)
		s.addNode()
		s.require("the ring has a new placement", s.runUntil(time.Minute, func() bool {
			newest := slices.MaxFunc(s.readRing().Ring.Placements, func(a, b ring.Placement) int { return cmp.Compare(a.Number, b.Number) })
			return newest.Number > 1 && newest.Writable == isWritable
		}))
		s.runFor(500 * time.Millisecond)
		s.killNodes(1)
		failureTime := s.now
		if s.checkError(s.retryQuery()); s.now-failureTime > 10*time.Second {
			t.Errorf("isWritable = %v: queries have failed for %v, expected at most 10s", isWritable, s.now-failureTime)
		}
	}
}

// Queries read a pending placement, and only the next controller abandons it. That has the lease after 10 s.
func TestQueriesContinueIfTheControllerFailsDuringARingChange(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	s.killNodes(2)
	s.runFor(20 * time.Second)
	s.addNode()
	s.require("the ring has a pending placement", s.runUntil(time.Minute, func() bool { return len(s.readRing().Ring.Placements) == 2 }))
	s.runFor(time.Second)
	s.stopController()
	s.killNodes(1)
	s.runFor(5 * time.Second)
	knownbug.Expect(t, "A controller that fails during a ring change delays queries", "no read quorum", func() error {
		return s.runTask(s.client.process, time.Minute, func() error {
			s.checkError(s.client.refreshRing())
			return s.client.runQuery("a", trapRange)
		})
	})
	s.electsController = true
	s.checkError(s.retryQuery())
}

// isNodeReady evaluates the conditions of /ready that depend on the replicas of host.
func (s *trap) isNodeReady(host int) bool {
	n := s.nodes[host]
	statuses := n.getStatus().Replicas
	acceptsRPCs := func(id model.NodeID) bool {
		peerHost := s.getDeployment(id).host
		return s.nodes[peerHost] != nil && s.cutCounts[host][peerHost] == 0
	}
	pollReplicas := func(nodes []ring.Node) (polled []ring.ReplicaStatus) {
		for _, node := range nodes {
			polled = append(polled, s.nodes[s.getDeployment(node.ID).host].getStatus().Replicas...)
		}
		return polled
	}
	return n.isServing && !n.stored.Ring.MayBlockShard(statuses, acceptsRPCs, pollReplicas) &&
		!slices.ContainsFunc(statuses, func(status ring.ReplicaStatus) bool { return !status.Ready || status.IsAwaitingRelease })
}

// A is the controller. It shares too few partitions with B to make up a shard.
func TestRestartWithoutALinkLeavesANodeReadyIfEachShardHasAnotherPartition(t *testing.T) {
	s := newTrap(t, 6)
	s.stopController()
	s.startTerm(0, s.nodes[s.a])
	s.electsController = true
	s.cutLink(s.a, s.b)
	s.restartOn(s.b, s.getDisk(s.b))
	s.runFor(failoverTimeout)
	s.require("B requires A", s.getReplica(s.b).GetVote().Required != 0)
	s.require("B is ready", s.isNodeReady(s.b))
}

// Hosts 0 and 3 share a zone, which is cut from the controller. Each has too few partitions to make up a shard.
func TestRestartOfACutZoneLeavesItsNodesUnready(t *testing.T) {
	s := newTrap(t, 4)
	s.stopController()
	s.startTerm(0, s.nodes[1])
	s.electsController = true
	s.cutLink(1, 0)
	s.cutLink(1, 3)
	s.restartOn(0, s.getDisk(0))
	s.runFor(failoverTimeout)
	s.require("host 0 is ready while the partitions of host 3 take pushes", s.isNodeReady(0))
	s.restartOn(3, s.getDisk(3))
	s.runFor(failoverTimeout)
	s.require("hosts 0 and 3 are unready", !s.isNodeReady(0) && !s.isNodeReady(3))
	s.require("hosts 1 and 2 are ready", s.isNodeReady(1) && s.isNodeReady(2))
}

// B gets no summary of A, but its pushes reach A.
func TestMissingInboundSummariesBlockNoShard(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.setDelay(summaryMessage, func(from, to int) time.Duration {
		if from == s.a && to == s.b {
			return dropped
		}
		return 0
	})
	s.restartOn(s.b, s.getDisk(s.b))
	s.runFor(failoverTimeout)
	s.require("B requires A", s.getReplica(s.b).GetStatus().LacksRequiredLink)
	s.require("B is ready", s.isNodeReady(s.b))
	s.writeEntry(s.client, s.partition)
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
	pushEntry := func() error {
		return s.runTask(s.client.process, time.Minute, func() error {
			s.checkError(s.client.refreshRing())
			return s.client.pushEntry(s.addEntry("a"))
		})
	}
	isNodeReady := func() bool { return s.isNodeReady(s.b) }
	for _, host := range []int{s.b, s.c, s.a} {
		if isNodeReady() {
			s.checkError(pushEntry())
		}
		s.nodes[host].pausedUntil = s.now + 6*time.Second
		s.runFor(failoverTimeout)
	}
	if isNodeReady() {
		s.checkError(pushEntry())
	}
	s.cutCounts[s.a][s.b], s.cutCounts[s.b][s.a] = 0, 0
	s.require("B is ready once the link is back", s.runUntil(10*time.Second, isNodeReady))
	s.checkError(pushEntry())
}

// No other node could take the pushes, and B still answers queries.
func TestRestartBesideACrashedPeerEndsInReadinessWithoutAController(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.killNodes(s.c)
	s.restartOn(s.b, s.getDisk(s.b))
	s.waitUntilReady(s.b)
	s.require("B awaits no release", s.runUntil(15*time.Second, func() bool { return s.isNodeReady(s.b) }))
}
