package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
)

// appendEverywhere stores a new record on all replicas, after edit has changed its header.
func (p *testPartition) appendEverywhere(edit func(*Header)) {
	p.t.Helper()
	header := p.newHeader()
	edit(&header)
	for _, rank := range allRanks {
		if err := p.appendHeader(rank, header); err != nil {
			p.t.Fatal(err)
		}
	}
}

func TestLargeTenantWithoutSlicesIsFlushedWithinSecondsAndWithoutSmallOnes(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	for range 10 {
		p.appendEverywhere(func(header *Header) {
			header.Tenant = "large"
			header.ID.Sequence += model.LargeTenantSequence
		})
	}
	p.runFor(largeFlushAge + time.Second)
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 0)
	p.requireHoldings(allRanks, 1, 1)

	p.runFor(2 * testPolicy.FlushAge)
	p.flushingRanks = nil
	p.appendEverywhere(func(header *Header) { header.Tenant = "large" })
	p.runFor(2 * largeFlushAge)
	requireEqualSlices(t, "the flushing ranks after the tenant has become small", p.flushingRanks)
}

func TestRecordIsFlushedAfterItsTimestampsOrOnRequest(t *testing.T) {
	p := newTestPartition(t)
	for _, lead := range []time.Duration{0, 3 * time.Minute, 10 * time.Minute} {
		p.appendEverywhere(func(header *Header) { header.TimeRange.Max = p.now.Add(lead).UnixNano() })
	}
	p.runFor(3 * time.Minute)
	p.requireHoldings(allRanks, 2, 1)
	p.runFor(testPolicy.FlushAge + time.Second)
	p.requireHoldings(allRanks, 1, 2)
	p.nodes[2].RequestFlush(func() {})
	p.runFor(time.Second)
	p.requireHoldings(allRanks, 0, 3)
}

func TestAllReplicasShareALargeBacklog(t *testing.T) {
	t.Run("large tenant", func(t *testing.T) { checkSharedBacklog(t, model.LargeTenantSequence) })
	t.Run("small tenants", func(t *testing.T) { checkSharedBacklog(t, 0) })
}

func checkSharedBacklog(t *testing.T, sequenceOffset uint64) {
	const flushCount, recordsPerFlush = 100, 4
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.flusher.retryTime = p.now.Add(5 * time.Second)
	}
	for range flushCount * recordsPerFlush {
		p.appendEverywhere(func(header *Header) {
			header.RawBytes = uint32(testPolicy.FlushBytes / recordsPerFlush)
			header.ID.Sequence += sequenceOffset
		})
	}
	p.runFor(20 * time.Second)
	p.requireHoldings(allRanks, 0, len(p.flushingRanks))
	counts := make([]int, model.ReplicaCount)
	for _, rank := range p.flushingRanks {
		counts[rank]++
	}
	if slices.Min(counts) < flushCount/5 || len(p.flushingRanks) > flushCount*11/10 {
		t.Errorf("the replicas ran %v flushes, expected about a third of %d each", counts, flushCount)
	}
}

// changePlacement makes number writable, and fences all earlier placements.
func (p *testPartition) changePlacement(number uint64, isInShard bool) {
	for _, node := range p.nodes {
		node.SetWritePlacement(number, func(string) bool { return isInShard })
		node.SetFence(number)
	}
}

func TestT16DataThatStaysInItsShardIsDrainedOnlyWhenItLeaves(t *testing.T) {
	p := newTestPartition(t)
	requireOldestPlacement := func(expected uint64) {
		t.Helper()
		requireEqualSlices(t, "the oldest placements", []uint64{p.nodes[0].GetStatus().OldestPlacement}, expected)
	}
	p.appendRecord(allRanks...)
	p.runFor(testPolicy.FlushAge + time.Second)
	p.appendRecord(allRanks...)
	p.changePlacement(2, true)
	p.runFor(10 * time.Second)
	p.requireHoldings(allRanks, 1, 1)
	requireOldestPlacement(2)

	p.changePlacement(3, false)
	requireOldestPlacement(2)
	p.runFor(10 * time.Second)
	p.requireHoldings(allRanks, 0, 0)
	requireOldestPlacement(math.MaxUint64)
}

func TestLargeTenantRaisesOnlyItsOwnWatermark(t *testing.T) {
	watermark := Watermark{}.includeObjects([]model.Level0Object{{
		ID: model.ID{Sequence: model.LargeTenantSequence + 1}, Sections: []model.Section{{Tenant: "large", TimeRange: testRange}},
	}}, time.Unix(1, 0))
	requireEqualSlices(t, "the bounds", []int64{watermark.getBound("large"), watermark.getBound("small")}, testRange.Max, 0)
}

func TestReplicasTakeTurnsAtFullFlushesOfALargeTenant(t *testing.T) {
	p := newTestPartition(t)
	appendFullBatches := func(count int) {
		for range 2 * count {
			p.appendEverywhere(func(header *Header) {
				header.RawBytes = uint32(testPolicy.FlushBytes / 2)
				header.ID.Sequence += model.LargeTenantSequence
			})
			p.runFor(time.Second)
		}
	}
	appendFullBatches(4)
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 0, 1, 2, 0)

	// The replica whose turn it is does nothing.
	p.nodes[1].flusher.retryTime = p.now.Add(time.Hour)
	appendFullBatches(4)
	p.runFor(largeFlushAge)
	p.requireHoldings(allRanks, 0, len(p.flushingRanks))
}

func TestSummariesSendEarlierReleasesToLevel0UntilSlicesAreActive(t *testing.T) {
	p := newSlicingPartition(t)
	for _, usesSlices := range []bool{false, true} {
		p.nodes[0].config.UsesSlices = func() bool { return usesSlices }
		p.runFor(2 * heartbeatInterval)
		requireEqualSlices(t, "the fallback", []bool{slices.Contains(p.nodes[1].peers[0].summary.FallbackTenants, testTenant)}, !usesSlices)
	}
}
