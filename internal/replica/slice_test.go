package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ringlog/internal/model"
)

// newSlicingPartition returns a partition that has just stored one record of a large tenant.
func newSlicingPartition(t testing.TB) *testPartition {
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.config.UsesSlices, node.config.Policy.MinSliceAge = func() bool { return true }, time.Second
	}
	p.sequence = model.LargeTenantSequence
	p.appendRecord(allRanks...)
	return p
}

func (p *testPartition) requireNoFlush() {
	p.t.Helper()
	requireEqualSlices(p.t, "the flushing ranks", p.flushingRanks)
}

// requireSlices checks the rank of each slice so far, and that no replica has used level 0.
func (p *testPartition) requireSlices(expectedRanks ...int) {
	p.t.Helper()
	var ranks []int
	for _, started := range p.slices {
		ranks = append(ranks, started.rank)
	}
	requireEqualSlices(p.t, "the ranks of the slices", ranks, expectedRanks...)
	p.requireNoFlush()
}

func TestI5SlicedRecordsAreHeldUntilTheirCommit(t *testing.T) {
	p := newSlicingPartition(t)
	p.runFor(3 * maxSliceAge)
	p.requireSlices(0)
	p.requireHoldings(allRanks, 1, 0)
	previousMark := p.nodes[2].List(testTenant, model.AllTime).PublishMark
	p.slices[0].done(nil)
	p.runEvents()
	p.requireHoldings(allRanks, 0, 0)
	if listing := p.nodes[2].List(testTenant, model.AllTime); listing.PublishedThrough < testRange.Max || listing.PublishMark <= previousMark {
		t.Errorf("the listing is %+v, expected it to require a newer manifest", listing)
	}
}

// appendFullSlices adds records, so that the partition has sliceCount slices of one record.
func (p *testPartition) appendFullSlices(sliceCount int) {
	for _, node := range p.nodes {
		node.config.Policy.FlushBytes = 1
	}
	for range sliceCount - 1 {
		p.appendRecord(allRanks...)
	}
}

func TestFullSliceStartsWhenAnEarlierOneIsUploaded(t *testing.T) {
	p := newSlicingPartition(t)
	p.appendFullSlices(maxEncodingSlices + 1)
	p.runFor(encodingTimeout - time.Second)
	p.requireSlices(make([]int, maxEncodingSlices)...)
	p.slices[0].onUpload()
	p.runFor(time.Second / 2)
	p.requireSlices(make([]int, maxEncodingSlices+1)...)
}

func TestPeersTakeOtherSlicesOfABacklog(t *testing.T) {
	const sliceCount = 60
	p := newSlicingPartition(t)
	p.appendFullSlices(sliceCount)
	var slicedIDs model.IDSet
	var countsByRank [model.ReplicaCount]int
	for finishedCount := 0; finishedCount < sliceCount; {
		p.runFor(2 * time.Second)
		if finishedCount == len(p.slices) {
			t.Fatalf("no slice has started after %d", finishedCount)
		}
		for _, started := range p.slices[finishedCount:] {
			started.done(nil)
			slicedIDs, finishedCount = slicedIDs.Union(started.ids), finishedCount+1
			countsByRank[started.rank]++
		}
	}
	if slicedIDs.Len() != len(p.slices) || slices.Min(countsByRank[:]) < sliceCount/10 {
		t.Errorf("the ranks have cut %v slices of %d records, expected each record once, and a share for each rank", countsByRank, slicedIDs.Len())
	}
}

func TestRequestedRecordIsSlicedAtOnce(t *testing.T) {
	p := newSlicingPartition(t)
	isDone := false
	p.nodes[2].RequestFlush(func() { isDone = true })
	p.runFor(time.Second)
	p.requireSlices(0)
	p.slices[0].done(nil)
	p.runEvents()
	requireEqualSlices(t, "the completions", []bool{isDone}, true)
}

func TestNextReplicaTakesOverASliceWithoutLevel0(t *testing.T) {
	for name, causeTakeover := range map[string]func(p *testPartition){
		"dead replica":   func(p *testPartition) { p.nodes[0].isStopped = true; p.runFor(2 * peerTimeout) },
		"failed slice":   func(p *testPartition) { p.slices[0].done(errInjected); p.runFor(maxJobBackoff) },
		"overdue upload": func(p *testPartition) { p.runFor(encodingTimeout + 2*heartbeatInterval) },
		"overdue commit": func(p *testPartition) { p.slices[0].onUpload(); p.runFor(commitTimeout + 2*heartbeatInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newSlicingPartition(t)
			p.runFor(maxSliceAge + time.Second)
			causeTakeover(p)
			p.requireSlices(0, 1)
			p.slices[1].done(nil)
			p.runEvents()
			p.requireHoldings([]int{1, 2}, 0, 0)
		})
	}
}

func TestReplicasProbeWithOneSmallSliceDuringAnOutage(t *testing.T) {
	p := newSlicingPartition(t)
	p.runFor(maxSliceAge + time.Second)
	const outageDuration = time.Minute
	for failedCount, elapsed := 0, time.Duration(0); elapsed < outageDuration; elapsed += time.Second {
		for _, started := range p.slices[failedCount:] {
			started.done(errInjected)
			failedCount++
		}
		p.appendRecord(allRanks...)
		p.runFor(time.Second)
	}
	p.requireNoFlush()
	if limit := model.ReplicaCount * int(outageDuration/maxJobBackoff+3); len(p.slices) > limit {
		t.Errorf("the replicas have started %d slices, expected at most %d", len(p.slices), limit)
	}
}

func TestSlicedTenantUsesLevel0IfWaitingCannotHelp(t *testing.T) {
	for name, causeFallback := range map[string]func(p *testPartition){
		"permanent failure": func(p *testPartition) { p.slices[0].done(fmt.Errorf("%w: injected", ErrNeedsLevel0)) },
		"faulty disk":       func(p *testPartition) { p.slices[0].done(errInjected); p.nodes[0].ReportDiskFault() },
	} {
		t.Run(name, func(t *testing.T) {
			p := newSlicingPartition(t)
			p.runFor(maxSliceAge + time.Second)
			causeFallback(p)
			header := p.appendRecord(1, 2)
			p.runFor(fallbackTime - time.Second)
			if p.nodes[1].GetRecord(header.ID) != nil {
				t.Errorf("there are %d slices and %d flushes, expected a flush of the new record", len(p.slices), len(p.flushingRanks))
			}
		})
	}
}

func TestRequestSelectsLevel0OnlyIfNoSliceIsCommitted(t *testing.T) {
	p := newSlicingPartition(t)
	p.appendFullSlices(maxEncodingSlices)
	isDone := false
	p.nodes[2].RequestFlush(func() { isDone = true })
	for index := range maxEncodingSlices - 1 {
		p.runFor(maxStallTime - 2*time.Second)
		p.slices[index].done(nil)
	}
	p.runFor(maxStallTime - 2*time.Second)
	p.requireNoFlush()
	p.slices[maxEncodingSlices-1].onUpload()
	p.runFor(5 * time.Second)
	requireEqualSlices(t, "the completions", []bool{isDone}, true)
}

func TestFullDiskWaitsForStalledSlices(t *testing.T) {
	p := newSlicingPartition(t)
	p.nodes[0].RequestEarlyFlush()
	p.runFor(maxSliceAge + time.Second)
	p.slices[0].done(errInjected)
	p.runFor(2 * encodingTimeout)
	p.requireNoFlush()
}

func TestRecordsThatASliceHasOmittedAreSlicedAgain(t *testing.T) {
	p := newSlicingPartition(t)
	omitted := model.NewIDSet(p.appendRecord(allRanks...).ID)
	p.runFor(maxSliceAge + time.Second)
	p.slices[0].done(&PublishedRecordsError{IDs: p.slices[0].ids.Subtract(omitted)})
	p.runFor(time.Second)
	p.requireHoldings(allRanks, 1, 0)
	p.requireSlices(0, 0)
	requireEqualSlices(t, "the records of the second slice", p.slices[1].ids, omitted...)
}

// BenchmarkSummaryWithABacklog is the work of two replicas' messages while a large tenant's slices stall.
func BenchmarkSummaryWithABacklog(b *testing.B) {
	for _, recordCount := range []int{1_000, 100_000} {
		b.Run(fmt.Sprint(recordCount), func(b *testing.B) {
			p := newSlicingPartition(b)
			for range recordCount {
				p.appendRecord(allRanks...)
			}
			p.nodes[2].RequestFlush(func() {})
			p.runFor(maxSliceAge)
			for b.Loop() {
				p.runFor(TickInterval)
			}
		})
	}
}

func TestStopFlushesOnlyWhatSlicesDoNotPublishInTime(t *testing.T) {
	for rank := range model.ReplicaCount {
		for _, isCommitted := range []bool{false, true} {
			p := newSlicingPartition(t)
			p.nodes[rank].Stop()
			p.runFor(time.Second)
			if p.requireSlices(0); isCommitted {
				p.slices[0].done(nil)
			}
			p.runFor(sliceStopTime)
			if !p.nodes[rank].IsStopComplete() || (len(p.flushingRanks) == 0) != isCommitted {
				t.Errorf("rank %d holds %d records after the flushes %v", rank, p.nodes[rank].CountUnflushedRecords(), p.flushingRanks)
			}
		}
	}
}

func TestSlicesResumeAfterAFallback(t *testing.T) {
	p := newSlicingPartition(t)
	p.runFor(maxSliceAge + time.Second)
	p.slices[0].done(ErrNeedsLevel0)
	p.runFor(failureFallbackTime + 2*time.Second)
	p.appendRecord(allRanks...)
	p.runFor(maxSliceAge + time.Second)
	requireEqualSlices(t, "the numbers of slices and flushes", []int{len(p.slices), len(p.flushingRanks)}, 2, 1)
}

func TestFlushOfRecordsThatASliceHasReleasedIsNoFailure(t *testing.T) {
	p := newSlicingPartition(t)
	p.runFor(maxSliceAge + time.Second)
	node := p.nodes[0]
	node.isBucketDown = true
	node.flushHeldRecords(node.GetRecordIDs())
	p.slices[0].done(nil)
	p.runEvents()
	if node.flusher.hasFailed() {
		t.Error("the flusher counts as failing, expected no failure")
	}
}

func TestSliceWithAFlushedRecordIsRepeatedWithoutIt(t *testing.T) {
	p := newSlicingPartition(t)
	flushed := model.NewIDSet(p.appendRecord(allRanks...).ID)
	p.runFor(maxSliceAge + time.Second)
	p.nodes[1].flushHeldRecords(flushed)
	p.runFor(time.Second)
	p.slices[0].done(errInjected)
	p.runFor(time.Second)
	requireEqualSlices(t, "the records of the second slice", p.slices[1].ids, p.slices[0].ids.Subtract(flushed)...)
	requireEqualSlices(t, "its rank", []int{p.slices[1].rank}, 0)
}
