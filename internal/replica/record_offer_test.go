package replica

import (
	"testing"
	"time"

	"ringlog/internal/model"
)

// newOfferingPartition returns a partition whose replicas hold one record of a large tenant.
func newOfferingPartition(t testing.TB) *testPartition {
	p := newTestPartition(t)
	for _, node := range p.nodes {
		node.config.Policy.OfferAge = time.Second
	}
	p.sequence = model.LargeTenantSequence
	p.appendRecord(allRanks...)
	return p
}

func (p *testPartition) requireOfferCounts(offerCount, flushCount int) {
	p.t.Helper()
	requireEqualSlices(p.t, "the numbers of offers and flushes", []int{len(p.offers), len(p.flushingRanks)}, offerCount, flushCount)
}

func TestOfferedRecordsAreHeldUntilTheirRoundCommits(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(3 * largeFlushAge)
	p.requireOfferCounts(1, 0)
	p.requireHoldings(allRanks, 1, 0)
	previousMark := p.nodes[2].List(testTenant, model.AllTime).PublishMark
	p.offers[0].done(nil)
	p.runEvents()
	p.requireHoldings(allRanks, 0, 0)
	if listing := p.nodes[2].List(testTenant, model.AllTime); listing.PublishedThrough < testRange.Max || listing.PublishMark <= previousMark {
		t.Errorf("the listing is %+v, expected it to require a newer manifest", listing)
	}
}

func TestRequestedRecordIsOfferedAgainOnce(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(largeFlushAge)
	isDone := false
	p.nodes[2].RequestFlush(func() { isDone = true })
	p.runFor(largeFlushAge)
	p.requireOfferCounts(2, 0)
	requireEqualSlices(t, "the urgency of the offers and the completion", []bool{p.offers[0].isUrgent, p.offers[1].isUrgent, isDone}, false, true, false)
	p.offers[1].done(nil)
	p.runEvents()
	requireEqualSlices(t, "the completions", []bool{isDone}, true)
}

func TestNextReplicaRepeatsTheOfferOfADeadOne(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(largeFlushAge)
	p.nodes[0].isStopped = true
	p.runFor(2 * peerTimeout)
	p.requireOfferCounts(2, 0)
	requireEqualSlices(t, "the offering ranks", []int{p.offers[0].rank, p.offers[1].rank}, 0, 1)
}

func TestLargeTenantFallsBackToLevel0(t *testing.T) {
	for name, causeFallback := range map[string]func(p *testPartition){
		"failed offer": func(p *testPartition) { p.offers[0].done(errInjected) },
		"full disk":    func(p *testPartition) { p.nodes[2].FallBackToLevel0(false) },
		"late round":   func(p *testPartition) { p.runFor(maxOfferDelay) },
		"lagging tail": func(p *testPartition) { p.nodes[1].ObserveTail(testTenant, nil) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newOfferingPartition(t)
			p.runFor(largeFlushAge)
			causeFallback(p)
			header := p.appendRecord(allRanks...)
			p.runFor(fallbackTime - time.Second)
			if len(p.offers) != 1 || p.nodes[0].GetRecord(header.ID) != nil {
				t.Errorf("there are %d offers and %d flushes, expected a flush of the new record", len(p.offers), len(p.flushingRanks))
			}
		})
	}
}

func TestOffersResumeAfterAFallback(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(largeFlushAge)
	p.offers[0].done(errInjected)
	p.runFor(failureFallbackTime + time.Second)
	p.appendRecord(allRanks...)
	p.runFor(largeFlushAge)
	p.nodes[1].ObserveTail(testTenant, p.nodes[1].GetRecordIDs())
	p.appendRecord(allRanks...)
	p.runFor(2 * largeFlushAge)
	p.requireOfferCounts(3, 1)
}

func TestStopDoesNotWaitForARound(t *testing.T) {
	for rank := range model.ReplicaCount {
		p := newOfferingPartition(t)
		p.runFor(largeFlushAge)
		p.appendRecord(allRanks...)
		p.nodes[rank].Stop()
		p.runFor(stopCooperationTime + time.Second)
		if !p.nodes[rank].IsStopComplete() {
			t.Errorf("rank %d still holds %d records", rank, p.nodes[rank].CountUnflushedRecords())
		}
	}
}

func TestFlushOfRecordsThatARoundHasReleasedIsNoFailure(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(3 * time.Second)
	node := p.nodes[0]
	node.isBucketDown = true
	node.flushHeldRecords(node.GetRecordIDs())
	p.offers[0].done(nil)
	p.runEvents()
	if node.flusher.hasFailed() {
		t.Error("the flusher counts as failing, expected no failure")
	}
}

func TestRefusedOfferCausesOnlyAShortFallback(t *testing.T) {
	p := newOfferingPartition(t)
	p.runFor(largeFlushAge)
	p.offers[0].done(ErrRoundsLag)
	p.runFor(largeFlushAge)
	p.appendRecord(allRanks...)
	p.runFor(2 * largeFlushAge)
	p.requireOfferCounts(2, 1)
}

func TestOfferWithAFlushedRecordIsRepeatedWithoutIt(t *testing.T) {
	p := newOfferingPartition(t)
	flushed := p.appendRecord(allRanks...)
	p.runFor(largeFlushAge)
	p.nodes[1].flushHeldRecords(model.NewIDSet(flushed.ID))
	p.runFor(time.Second)
	p.offers[0].done(errInjected)
	p.runFor(2 * largeFlushAge)
	p.requireOfferCounts(2, 1)
}
