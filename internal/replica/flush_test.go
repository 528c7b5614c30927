package replica

import (
	"errors"
	"math"
	"testing"
	"time"

	"ringlog/internal/model"
)

func TestFirstRankFlushesAndPublishesOnceWhenDue(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.runFor(testPolicy.FlushAge - time.Second)
	p.requireHoldings(allRanks, 1, 0)
	p.runFor(2 * time.Second)
	p.requireHoldings(allRanks, 0, 1)

	before := p.nodes[2].List(testTenant, model.AllTime)
	p.runFor(testPolicy.PublishAge)
	p.requireHoldings(allRanks, 0, 0)
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 0)
	requireEqualSlices(t, "the publishing ranks", p.publishingRanks, 0)
	after := p.nodes[2].List(testTenant, model.AllTime)
	requireEqualSlices(t, "the values of PublishedThrough", []int64{before.PublishedThrough, after.PublishedThrough}, 0, testRange.Max)
	if after.PublishMark <= before.PublishMark {
		t.Errorf("PublishMark went from %d to %d, expected an increase", before.PublishMark, after.PublishMark)
	}
}

func TestLargeRecordIsFlushedAtOnce(t *testing.T) {
	p := newTestPartition(t)
	header := p.newHeader()
	header.RawBytes = uint32(testPolicy.FlushBytes)
	if err := errors.Join(p.appendHeader(0, header), p.appendHeader(1, header)); err != nil {
		t.Fatal(err)
	}
	p.runFor(TickInterval)
	p.requireHoldings(allRanks, 0, 1)
}

func TestSecondRankFlushesWhenTheFirstCannot(t *testing.T) {
	for name, disable := range map[string]func(*testNode){
		"stopped":     func(node *testNode) { node.isStopped = true },
		"bucket down": func(node *testNode) { node.isBucketDown = true },
	} {
		t.Run(name, func(t *testing.T) {
			p := newTestPartition(t)
			p.appendRecord(allRanks...)
			disable(p.nodes[0])
			p.runFor(testPolicy.FlushAge + time.Second)
			p.requireHoldings([]int{1, 2}, 0, 1)
			requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 1)
		})
	}
}

func TestRequestOnAnyRankIsServedByTheFirst(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	var completed []string
	p.nodes[2].RequestFlush(func() { completed = append(completed, "flush") })
	p.runFor(time.Second)
	p.nodes[2].RequestPublish(func() { completed = append(completed, "publish") })
	p.runFor(time.Second)
	requireEqualSlices(t, "the completed requests", completed, "flush", "publish")
	requireEqualSlices(t, "the flushing and publishing ranks", append(p.flushingRanks, p.publishingRanks...), 0, 0)
	p.requireHoldings(allRanks, 0, 0)
}

func TestCanceledRequestsAreRemovedAndOthersComplete(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	for _, node := range p.nodes {
		node.isBucketDown = true
	}
	var completed []string
	cancel := p.nodes[2].RequestFlush(func() { completed = append(completed, "canceled") })
	p.nodes[2].RequestFlush(func() { completed = append(completed, "waiting") })
	p.runFor(time.Second)
	cancel()
	if actual := len(p.nodes[2].flusher.requests); actual != 1 {
		t.Errorf("expected 1 queued request, actual %d", actual)
	}
	for _, node := range p.nodes {
		node.isBucketDown = false
	}
	p.runFor(2 * maxJobBackoff)
	requireEqualSlices(t, "the completed requests", completed, "waiting")
}

// I5.
func TestRecordIsKeptUntilItsNoticeIsDurable(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.nodes[1].failsNoticeWrites = true
	p.runFor(2 * testPolicy.FlushAge)
	p.requireHoldings([]int{0, 2}, 0, 1)
	p.requireHoldings([]int{1}, 1, 0)
	p.nodes[1].failsNoticeWrites = false
	p.runFor(2 * retryInterval)
	p.requireHoldings(allRanks, 0, 1)
	requireEqualSlices(t, "the flushing ranks", p.flushingRanks, 0)
}

func TestLateCopyOfAFlushedRecordIsAcknowledgedAndNotKept(t *testing.T) {
	p := newTestPartition(t)
	header := p.appendRecord(0, 1)
	requireNotKept := func(noticeCount int) {
		t.Helper()
		if err := p.appendHeader(2, header); err != nil {
			t.Fatal(err)
		}
		p.requireHoldings(allRanks, 0, noticeCount)
	}
	p.runFor(testPolicy.FlushAge + time.Second)
	requireNotKept(1)
	p.runFor(testPolicy.PublishAge)
	requireNotKept(0)
}

func TestFenceRefusesAndDrainsOlderPlacements(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	before := p.nodes[1].GetStatus().OldestPlacement
	for _, node := range p.nodes {
		node.SetFence(2)
	}
	if err := p.appendHeader(1, p.newHeader()); !errors.Is(err, ErrFenced) {
		t.Fatalf("Append returned %v, expected ErrFenced", err)
	}
	p.runFor(time.Second)
	p.requireHoldings(allRanks, 0, 0)
	requireEqualSlices(t, "the values of OldestPlacement", []uint64{before, p.nodes[1].GetStatus().OldestPlacement}, 1, math.MaxUint64)
}

func TestRetiredReplicaPublishesWithoutPeers(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	p.nodes[0].isStopped, p.nodes[1].isStopped = true, true
	p.nodes[2].Retire()
	wasDrained := p.nodes[2].IsDrained()
	p.runFor(peerTimeout + time.Second)
	requireEqualSlices(t, "the values of IsDrained", []bool{wasDrained, p.nodes[2].IsDrained()}, false, true)
	requireEqualSlices(t, "the publishing ranks", p.publishingRanks, 2)
}

func TestPeerWithAFullDiskDoesNotBlockPublishing(t *testing.T) {
	p := newTestPartition(t)
	for _, isFull := range []bool{false, true} {
		p.nodes[0].failsNoticeWrites, p.nodes[0].failsStateWrites = isFull, isFull
		p.appendRecord(1, 2)
		p.nodes[1].RequestFlush(func() {})
		p.runFor(repairTime)
	}
	isPublished := false
	p.nodes[1].RequestPublish(func() { isPublished = true })
	p.runFor(repairTime)
	if !isPublished {
		t.Error("rank 1 has not published its notices")
	}
}

func TestFlushFinishesIfAScanOfTheBucketFindsTheObjectBeforeItsNotice(t *testing.T) {
	p := newTestPartition(t)
	p.appendRecord(allRanks...)
	scanner := p.nodes[2]
	scanner.isStopped = true
	p.runFor(testPolicy.FlushAge + time.Second)
	scanner.isStopped = false
	scanner.scanBucket(p.now)
	p.runEvents()
	p.requireHoldings([]int{2}, 1, 1)

	isFlushed := false
	scanner.RequestFlush(func() { isFlushed = true })
	p.runFor(2 * peerTimeout)
	if !isFlushed {
		t.Error("the flush waits for a notice whose ID the replica already holds")
	}
}
