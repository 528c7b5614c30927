package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestBusyReplicasFlushOnlyIfAllAreBusy(t *testing.T) {
	p := newTestPartition(t)
	for _, isBusy := range [][model.ReplicaCount]bool{{true}, {true, true}, {true, true, true}, {}} {
		for rank, node := range p.nodes {
			node.config.IsBusy = func() bool { return isBusy[rank] }
		}
		p.runFor(time.Second)
		p.appendEverywhere(func(header *Header) { header.RawBytes = uint32(testPolicy.FlushBytes) })
		p.runFor(2 * time.Second)
	}
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 1, 2, 0, 0)
}

func TestOutlierLeavesFlushesToBusyReplicas(t *testing.T) {
	p := newTestPartition(t)
	for rank, node := range p.nodes {
		node.config.IsBusy, node.config.UsesSlices = func() bool { return true }, func() bool { return true }
		node.config.IsOutlier = func() bool { return rank == 0 }
	}
	p.runFor(time.Second)
	p.appendEverywhere(func(header *Header) { header.RawBytes = uint32(testPolicy.FlushBytes) })
	p.runFor(2 * time.Second)
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 1)
}
