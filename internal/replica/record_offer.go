package replica

import (
	"errors"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A large tenant's records normally skip level 0. The first-ranked replica that holds them offers them to the tenant's next
// round, which reads them from any replica and commits them in the final encoding. The replica then marks them as published, as
// it does the records of a notice, so it drops nothing that a manifest does not cover (I5).
//
// A round needs the tenant's owner and its manifest, and a flush needs neither. So a tenant falls back to level 0 for a while if
// its rounds fail or lag. The summaries name such tenants, so that the replicas can take turns at those flushes.
// A replica that disagrees only causes a copy, which the next round omits.

const (
	// maxOfferDelay is the age from which a record is flushed, even if its offer is unanswered. An owner that responds reports
	// ErrRoundsLag earlier, but not for the records of a round that has started.
	maxOfferDelay = 50 * time.Second
	// maxOfferedFlushes bounds the unanswered offers of one tenant, in multiples of Policy.FlushBytes.
	maxOfferedFlushes = 16
	// maxTailLag is the age of an unread record from which a live tail counts as behind.
	maxTailLag = time.Second
	// A tenant uses level 0 for failureFallbackTime after a failed offer, for largeFlushAge after a refused one, and for
	// fallbackTime after any other cause.
	fallbackTime        = 10 * time.Second
	failureFallbackTime = 30 * time.Second
)

// ErrRoundsLag is the result of an offer that the owner has refused, without any work on its records.
var ErrRoundsLag = errors.New("the rounds of the tenant lag")

// recordOffers is the state of offering records to rounds.
type recordOffers struct {
	// offeredIDs holds the records of the unanswered offers, until they reach maxOfferDelay.
	offeredIDs model.IDSet
	// offerTime is when the records that had reached Policy.OfferAge were last offered.
	offerTime time.Time
	// fallbackEnds holds the tenants that this replica has sent to level 0.
	fallbackEnds map[string]time.Time
}

func (r *Replica) startFallback(tenant string, end time.Time, cause string) {
	if r.fallbackEnds == nil {
		r.fallbackEnds = map[string]time.Time{}
	}
	previous, isKnown := r.fallbackEnds[tenant]
	if end.After(previous) {
		r.fallbackEnds[tenant] = end
	}
	if !isKnown {
		r.isSummaryDue = true
		r.environment.ReportFallback(tenant, cause)
	}
}

func (r *Replica) listFallbackTenants() []string { return slices.Sorted(maps.Keys(r.fallbackEnds)) }

// FallBackToLevel0 is for a node that must free its WAL soon. Slices do that as fast as flushes, so they give way only if they
// fail while the disk is faulty.
func (r *Replica) FallBackToLevel0(isDiskFaulty bool) {
	now := r.environment.Now()
	for tenant := range r.largeRecordCounts {
		if !r.usesSlices() || isDiskFaulty && r.areSlicesFailing(now, tenant) {
			r.startFallback(tenant, now.Add(fallbackTime), "the disk or the index is nearly full, or the disk is faulty")
		}
	}
}

// ObserveTail passes the records that a live tail of tenant has read. One that is behind needs level-0 objects, since it
// would otherwise replay the manifest after each round.
func (r *Replica) ObserveTail(tenant string, readIDs model.IDSet) {
	now := r.environment.Now()
	for _, record := range slices.Backward(r.tenantRecords[tenant]) {
		if r.config.Policy.OfferAge == 0 || r.usesSlices() || !record.isLarge || readIDs.Contains(record.ID) {
			return
		}
		if now.Sub(record.storeTime) >= maxTailLag {
			r.startFallback(tenant, now.Add(fallbackTime), "a live tail is behind")
			return
		}
	}
}

// awaitsOffer reports whether flushes leave record to a round or a slice.
func (r *Replica) awaitsOffer(record *Record, now time.Time) bool {
	suitsRound := r.config.Policy.OfferAge > 0 && record.futureLead <= largeFlushAge && now.Sub(record.storeTime) < maxOfferDelay
	return record.isLarge && (suitsRound || r.usesSlices()) && !r.hasFallback(record.Tenant, now)
}

// hasFallback reports whether any connected replica has sent tenant to level 0.
func (r *Replica) hasFallback(tenant string, now time.Time) bool {
	_, hasOwnFallback := r.fallbackEnds[tenant]
	return hasOwnFallback || slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.isConnected(now) && slices.Contains(p.summary.FallbackTenants, tenant)
	})
}

// advanceOffers offers the records that are old enough once in each Policy.OfferAge, and requested or fenced ones at once.
func (r *Replica) advanceOffers(now time.Time) {
	maps.DeleteFunc(r.fallbackEnds, func(_ string, end time.Time) bool { return !now.Before(end) })
	if r.config.Policy.OfferAge == 0 || r.largeFlushBytes == 0 || r.usesSlices() && len(r.offeredIDs) == 0 || !r.hasPeerInformation(now) {
		return
	}
	isDue := now.Sub(r.offerTime) >= r.config.Policy.OfferAge
	candidates := r.listFlushCandidates(now)
	if isDue {
		r.offerTime = now
		r.expireOffers(now)
	}
	if !isDue && len(candidates.requested) == 0 || r.usesSlices() {
		return
	}
	isConnected := slices.ContainsFunc(r.peers, func(p *peer) bool { return p.isConnected(now) })
	batches := r.collectOfferBatches(now, &candidates)
	for _, tenant := range slices.Sorted(maps.Keys(batches)) {
		switch batch := batches[tenant]; {
		case batch.hasLag || !isConnected || r.isStopping() || r.flusher.hasFailed() && len(r.flusher.attempts) > 0:
			r.startFallback(tenant, now.Add(fallbackTime), "the rounds lag, or the replica stops, has no peer or cannot flush")
		case len(batch.records) > 0 && (isDue || batch.isUrgent):
			r.startOffer(tenant, batch)
		}
	}
}

// expireOffers leaves the offered records of age maxOfferDelay to flushes. Their round may wait for minutes for a builder or an
// owner whose requests to the bucket hang.
func (r *Replica) expireOffers(now time.Time) {
	var expiredIDs model.IDSet
	for record := range r.iterateRecords(r.offeredIDs.Intersect(r.recordIDs)) {
		if now.Sub(record.storeTime) >= maxOfferDelay {
			expiredIDs.Add(record.ID)
			r.startFallback(record.Tenant, now.Add(fallbackTime), "a round has stalled")
			r.isSummaryDue = true
		}
	}
	r.offeredIDs = r.offeredIDs.Subtract(expiredIDs)
}

// offerBatch holds the records of one tenant's next offer.
type offerBatch struct {
	records []*Record
	// flushBytes also counts the records of unanswered offers.
	flushBytes       int64
	isUrgent, hasLag bool
}

// collectOfferBatches returns a batch for each tenant with records that are this replica's to offer. A record that becomes
// urgent is offered a second time, which starts its round.
func (r *Replica) collectOfferBatches(now time.Time, candidates *flushCandidates) map[string]*offerBatch {
	owned, precedingPeers := candidates.available, r.listPrecedingPeers(candidates, false)
	for _, p := range precedingPeers {
		owned = owned.Subtract(p.summary.Records)
	}
	timeOfDay, clockErr := r.environment.GetTimeOfDay()
	batches := map[string]*offerBatch{}
	for record := range r.iterateRecords(owned) {
		isOffered := record.isLarge && r.offeredIDs.Contains(record.ID)
		if !isOffered && (!r.awaitsOffer(record, now) || record.mayBeInTransit(precedingPeers)) {
			continue
		}
		batch := batches[record.Tenant]
		if batch == nil {
			batch = &offerBatch{}
			batches[record.Tenant] = batch
		}
		age := now.Sub(record.storeTime)
		batch.flushBytes += record.estimateFlushBytes()
		batch.hasLag = batch.hasLag || batch.flushBytes/maxOfferedFlushes > r.config.Policy.FlushBytes
		switch {
		case r.isUrgent(record, candidates) && !record.hasUrgentOffer:
			batch.records, batch.isUrgent = append(batch.records, record), true
		case !isOffered && age >= r.config.Policy.OfferAge && (clockErr != nil || !record.waitsForTimestamps(now, timeOfDay)):
			batch.records = append(batch.records, record)
		}
	}
	return batches
}

func (r *Replica) startOffer(tenant string, batch *offerBatch) {
	ids := collectRecordIDs(batch.records)
	for _, record := range batch.records {
		record.hasUrgentOffer = batch.isUrgent
	}
	r.offeredIDs = r.offeredIDs.Union(ids)
	r.environment.PublishRecords(batch.records, batch.isUrgent, func(err error) {
		r.offeredIDs = r.offeredIDs.Subtract(ids)
		switch now := r.environment.Now(); {
		case err == nil:
			r.markRecordsPublished(batch.records, ids)
		case errors.Is(err, ErrRoundsLag):
			r.startFallback(tenant, now.Add(largeFlushAge), err.Error())
		// An offer also fails if a flush or another offer has released one of its records. The others are then offered again.
		case r.state.selectUnpublished(ids.Intersect(r.recordIDs)).Len() == len(batch.records):
			r.startFallback(tenant, now.Add(failureFallbackTime), err.Error())
		}
		r.isSummaryDue = r.isSummaryDue || err != nil
		r.advance()
	})
}
