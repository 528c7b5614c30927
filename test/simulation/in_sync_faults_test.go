package simulation

import (
	"testing"
	"time"
)

// A is cut off from B and C, and declared lost. The client and three other partitions of the shard are on its side.
func TestLostReplicaDoesNotAnswerAlone(t *testing.T) {
	s := newConfiguredTrap(t, maxNodes, func(w *world) { w.baselines.Default = maxNodes })
	s.stopController()
	s.formPair()
	var staleHosts []int
	for host := range maxNodes {
		if host == s.b || host == s.c {
			continue
		}
		staleHosts = append(staleHosts, host)
		for _, other := range []int{s.b, s.c, bucketHost} {
			s.cutLink(host, other)
		}
	}
	s.setDelaysTo(summaryMessage, nil)
	reader := s.client
	s.client = s.newClient(1)
	s.declareLost(s.a)
	s.advanceRing(s.b, s.c)
	s.writeEntry(s.client, s.partition)
	s.client = reader
	if s.tryQueryOn(staleHosts...) == nil {
		t.Error("A has answered alone after it was declared lost")
	}
}

func (s *trap) cutLink(first, second int) {
	s.cutCounts[first][second]++
	s.cutCounts[second][first]++
}

// B restarts, and requires A until A has saved its generation. A answers the controller.
func TestFailoverAfterARestartBesideAFullDisk(t *testing.T) {
	s := newTrap(t, 3)
	s.fullDiskUntil[s.a] = s.now + time.Hour
	s.restartOn(s.b, s.getDisk(s.b))
	s.requireFailover()
}

// B restarts, and gets no summary of A. The controller reaches both, but the writer is on the side of B.
func TestFailoverAfterARestartBesideACutLink(t *testing.T) {
	s := newTrap(t, 3)
	s.stopController()
	s.startTerm(0, s.nodes[s.c])
	s.cutLink(s.a, s.b)
	s.cutLink(s.a, s.client.host)
	s.restartOn(s.b, s.getDisk(s.b))
	s.requireFailover()
}
