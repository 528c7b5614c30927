package replica

import (
	"errors"
	"testing"
	"time"

	"ringlog/internal/model"
)

// stopGracefully runs the shutdown of the replicas with the given ranks at the same time.
func (p *testPartition) stopGracefully(ranks ...int) {
	for _, rank := range ranks {
		p.nodes[rank].Stop()
	}
	for range 2 * stopCooperationTime / TickInterval {
		p.runFor(TickInterval)
		for _, rank := range ranks {
			if node := p.nodes[rank]; !node.isStopped && node.IsStopComplete() {
				node.marker = node.Seal()
				node.isStopped = true
			}
		}
	}
}

// listGenerations passes a ring with the current generations to the running replicas.
func (p *testPartition) listGenerations() {
	var generations [model.ReplicaCount]uint64
	for rank, node := range p.nodes {
		generations[rank] = node.config.Generation
	}
	for _, node := range p.nodes {
		if !node.isStopped {
			node.ObserveGenerations(generations)
		}
	}
}

func TestReplicasThatStopTogetherUploadOnce(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.stopGracefully(allRanks...)
	requireEqualSlices(t, "the ranks that flushed", p.flushingRanks, 0)
	for rank, node := range p.nodes {
		if marker := node.marker; marker == nil || marker.Notices.Len() != 1 || marker.PublishedThrough != testRange.Max {
			t.Errorf("rank %d has the marker %+v, expected one notice and its last timestamp", rank, marker)
		}
		p.requireReady(rank, false)
	}
}

func TestStopFlushesARecordInProgressWithoutPeers(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[0].isStopped = true
	p.nodes[1].isStopped = true
	last := p.nodes[2]
	if err := last.Append(p.newHeader(), nil, func(Vote, error) {}); err != nil {
		t.Fatal(err)
	}
	last.Stop()
	if last.IsStopComplete() {
		t.Fatal("the stop is complete while a record is being written")
	}
	if err := p.appendHeader(2, p.newHeader()); !errors.Is(err, ErrStopping) {
		t.Fatalf("a later record gave the error %v, expected ErrStopping", err)
	}
	p.stopGracefully(2)
	requireEqualSlices(t, "the ranks that flushed", p.flushingRanks, 2)
	if last.marker == nil {
		t.Fatal("expected a marker")
	}
}

func TestOnlyACaughtUpAndFlushedReplicaHasAMarker(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(0, 1)
	p.nodes[1].isStopped = true
	p.nodes[2].restart(false)
	p.stopGracefully(2)
	p.nodes[0].isBucketDown = true
	p.appendRecord(0)
	p.stopGracefully(0)
	for _, rank := range []int{0, 2} {
		if marker := p.nodes[rank].Seal(); marker != nil {
			t.Errorf("rank %d has the marker %+v, expected none", rank, marker)
		}
	}
}

func TestEmptyDiskCatchesUpFromMarkersOnceTheRingListsIt(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.stopGracefully(allRanks...)
	p.nodes[0].restart(false)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false) // T1: nothing would tell the peers' next starts of this generation.
	p.listGenerations()
	p.runFor(time.Second)
	p.requireReady(0, true)
	p.requireHoldings([]int{0}, 0, 1)
	if actual := p.nodes[0].List(testTenant, model.AllTime).PublishedThrough; actual != testRange.Max {
		t.Errorf("PublishedThrough is %d, expected %d", actual, testRange.Max)
	}
}

func TestMarkerDoesNotReplaceACrashedPeer(t *testing.T) {
	p := newTestPartition(t)
	p.stopGracefully(2)
	p.appendRecord(0, 1)
	p.nodes[1].isStopped = true
	p.nodes[0].restart(false)
	p.listGenerations()
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
	p.nodes[1].isStopped = false
	p.runFor(2 * heartbeatInterval)
	p.requireReady(0, true)
	p.requireHoldings([]int{0}, 1, 0)
}

func TestLossIsReportedOnlyForTwoLostDisksWithoutMarkers(t *testing.T) {
	for crashedCount := range model.ReplicaCount + 1 {
		p := newTestPartition(t)
		p.stopGracefully(allRanks[crashedCount:]...)
		for _, node := range p.nodes {
			node.restart(false)
		}
		p.runFor(2 * heartbeatInterval)
		p.requireReady(0, true)
		if expected := crashedCount >= model.QuorumSize; p.isLossReported != expected {
			t.Errorf("with %d crashed replicas, isLossReported is %t, expected %t", crashedCount, p.isLossReported, expected)
		}
	}
}

func TestLostWatermarkIsNotReplacedFromAWrongClock(t *testing.T) {
	p := newTestPartition(t)
	p.nodes[0].clockErr = errInjected
	p.nodes[0].restart(false)
	p.nodes[1].restart(false)
	p.runFor(3 * absentPeerTimeout)
	p.requireReady(0, false)
	p.nodes[0].clockErr = nil
	p.runFor(time.Second)
	p.requireReady(0, true)
}

func TestReplicaThatStopsBeforeItsCatchUpKeepsItsMarker(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.stopGracefully(allRanks...)
	node, previous := p.nodes[0], *p.nodes[0].marker
	node.restart(false)
	p.stopGracefully(0)
	marker := node.marker
	if marker == nil || marker.Generation != 2 || marker.Notices.Len() != 1 || marker.PublishedThrough != previous.PublishedThrough {
		t.Errorf("the marker is %+v, expected %+v with generation 2", marker, previous)
	}
}

func TestCrashAfterAStartWithAMarkerIsNoPossibleLoss(t *testing.T) {
	p := newTestPartition(t)
	p.stopGracefully(allRanks...)
	for _, node := range p.nodes[:2] {
		node.restart(false)
		p.runFor(time.Second)
		node.isStopped = true
	}
	for _, node := range p.nodes {
		node.restart(true)
	}
	p.runFor(time.Second)
	if p.isLossReported {
		t.Error("a possible loss was reported")
	}
}
