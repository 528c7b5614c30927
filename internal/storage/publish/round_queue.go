package publish

import (
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// An overload must not add work, and a line costs a third more if it passes through level 0. So a queue never drops an offer that
// it has accepted, and refuses new records at once while it lags. Only that excess is flushed, and its sections then get only the
// capacity that later records leave. A round with all sections would make those records lag in turn, and so sustain the overload.

const (
	// maxRecordWait is the wait for the start of a round from which a queue lags.
	maxRecordWait = 2 * DefaultRoundInterval
	// Sections fill a round up to targetRoundDuration. The oldest offer exceeds that once it has waited for maxSectionWait.
	targetRoundDuration = DefaultRoundInterval * 4 / 5
	maxSectionWait      = 2 * time.Minute
)

// queuedOffer is an offer whose call is waiting. roundQueues.mutex guards IsUrgent, result, round and wake.
type queuedOffer struct {
	Offer
	result *OfferResult
	// round is nil until a round has taken the offer.
	round *runningRound
	// wake, if not nil, ends the current wait of the call.
	wake func()
	// urgency is the share of an early round that the offer fills.
	urgency     float64
	rawBytes    int64
	arrivalTime time.Time
}

// roundQueue holds the offers of one tenant that have no result, oldest first. All its times are monotonic.
type roundQueue struct {
	offers    []*queuedOffer
	isRunning bool
	// lastStart is when the last round started or, before the first one, when the first offer arrived.
	lastStart time.Time
	// capacityBytes is the raw size that a round publishes in targetRoundDuration, at the speed of the last one.
	capacityBytes int64
}

func (q *roundQueue) isUrgent() bool {
	var urgency float64
	for _, offer := range q.offers {
		urgency += offer.urgency
	}
	return urgency >= 1 || slices.ContainsFunc(q.offers, func(offer *queuedOffer) bool { return offer.IsUrgent })
}

func (q *roundQueue) isLagging(now time.Time) bool {
	return q.isRunning && slices.ContainsFunc(q.offers, func(offer *queuedOffer) bool {
		return len(offer.Records) > 0 && offer.round == nil && now.Sub(offer.arrivalTime) >= maxRecordWait
	})
}

// markUrgentOffers sets IsUrgent in the offers that have a section of one of objects.
func (q *roundQueue) markUrgentOffers(objects catalog.Level0Set) {
	for _, offer := range q.offers {
		offer.IsUrgent = offer.IsUrgent || slices.ContainsFunc(offer.Objects, func(object model.Level0Object) bool {
			return objects[object.Partition].Contains(object.ID)
		})
	}
}

// getSpareBytes returns the raw size of the sections that the next round has time for. Without records, that is at least the size of
// the recent offers: if a slow bucket makes every round exceed targetRoundDuration, smaller ones would only fall behind.
func (q *roundQueue) getSpareBytes(now time.Time) int64 {
	var recordBytes, recentBytes int64
	for _, offer := range q.offers {
		if len(offer.Records) > 0 {
			recordBytes += offer.rawBytes
		} else if now.Sub(offer.arrivalTime) < maxRecordWait {
			recentBytes += offer.rawBytes
		}
	}
	if recordBytes == 0 {
		return max(q.capacityBytes, recentBytes)
	}
	return q.capacityBytes - recordBytes
}

// selectOffers returns the offers of the next round, oldest first: all with records, and those of about maxSections. Urgent sections
// go first, then the oldest offer, and then the newest ones, because searches need those most.
func (q *roundQueue) selectOffers(maxSections int, now time.Time) []*queuedOffer {
	isSelected, spareBytes, sectionCount := map[*queuedOffer]bool{}, q.getSpareBytes(now), 0
	trySelect := func(offer *queuedOffer, ignoresCapacity bool) {
		if len(offer.Objects) > 0 && !isSelected[offer] && (ignoresCapacity || spareBytes >= 0) &&
			(sectionCount == 0 || sectionCount+len(offer.Objects) <= maxSections) {
			isSelected[offer], spareBytes, sectionCount = true, spareBytes-offer.rawBytes, sectionCount+len(offer.Objects)
		}
	}
	for _, offer := range q.offers {
		if offer.IsUrgent {
			trySelect(offer, true)
		}
	}
	trySelect(q.offers[0], now.Sub(q.offers[0].arrivalTime) >= maxSectionWait)
	for _, offer := range slices.Backward(q.offers) {
		trySelect(offer, false)
	}
	return slices.DeleteFunc(slices.Clone(q.offers), func(offer *queuedOffer) bool { return len(offer.Objects) > 0 && !isSelected[offer] })
}
