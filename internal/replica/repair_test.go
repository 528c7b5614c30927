package replica

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/envelope"
)

// repairTime covers the two periods of deliveryTimeout after which a record is overdue.
const repairTime = 2*deliveryTimeout + time.Second

func TestRecordOnOneReplicaIsCopied(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(2)
	p.runFor(deliveryTimeout / 2)
	p.requireHoldings([]int{0, 1}, 0, 0)
	p.runFor(repairTime)
	p.requireHoldings(allRanks, 1, 0)
}

func TestRecordOnTwoReplicasIsCopiedOnlyWhenOneStops(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(0, 1)
	p.runFor(2 * repairTime)
	p.requireHoldings([]int{2}, 0, 0)
	p.nodes[0].isStopped = true
	p.runFor(peerTimeout + repairTime)
	p.requireHoldings([]int{2}, 1, 0)
}

func TestDamagedRecordIsReplacedFromAPeer(t *testing.T) {
	p := newTestPartition(t)
	id := p.appendRecord(allRanks...).ID
	damaged := p.nodes[1].GetRecord(id)
	p.nodes[1].failReads(id, envelope.ErrCorrupt)
	p.runFor(time.Second)
	if p.nodes[1].GetRecord(id) == damaged {
		t.Fatal("the replica still holds the damaged copy")
	}
	p.requireHoldings(allRanks, 1, 0)
}

func TestDamagedOnlyCopyIsDroppedOnceNoPeerCanVoteForIt(t *testing.T) {
	p := newTestPartition(t)
	header := p.appendRecord(0)
	p.nodes[0].failReads(header.ID, envelope.ErrCorrupt)
	p.nodes[2].isStopped = true
	p.runFor(2 * repairTime)
	p.requireHoldings([]int{0}, 1, 0)
	p.nodes[2].isStopped = false
	p.runFor(2 * heartbeatInterval)
	p.requireHoldings(allRanks, 0, 0)
	if err := p.appendHeader(1, header); !errors.Is(err, errAborted) {
		t.Fatalf("a late copy gave the error %v, expected errAborted", err)
	}
}

func TestAbortIsForgottenOnceBothPeersHaveRestarted(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[0].failReads(p.appendRecord(0).ID, envelope.ErrCorrupt)
	var abortedCounts []int
	for _, rank := range []int{0, 2} {
		p.runFor(2 * heartbeatInterval)
		p.nodes[rank].restart(true)
		p.runFor(2 * heartbeatInterval)
		abortedCounts = append(abortedCounts, p.nodes[1].disk.state.Aborted.Len())
	}
	requireEqualSlices(t, "the aborted IDs after each restart", abortedCounts, 1, 0)
}

func TestSurvivorCopiesTheRecordsThatBothLostReplicasHold(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(1, 2)
	p.runFor(repairTime)
	p.requireHoldings([]int{0}, 0, 0)
	p.nodes[0].SetLost([...]bool{false, true, true})
	p.runFor(repairTime)
	p.requireHoldings([]int{0}, 1, 0)
}
