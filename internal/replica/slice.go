package replica

import (
	"errors"
	"iter"
	"maps"
	"slices"
	"time"

	"ringlog/internal/model"
)

// A large tenant's records skip level 0. The first-ranked available replica that holds them cuts them into slices, encodes each slice
// in its final form, and has it committed. It then marks the records as published, as it does those of a notice, so it drops nothing
// that a manifest does not cover (I5). The peers help with a backlog. Two replicas that slice the same record only waste work.
//
// After a failed or an overdue slice, the records stay in the WAL, the peers take over that tenant, and the replica probes with small slices.

const (
	// maxSliceBytes is the Record.EstimateDecodedBytes of a full slice, which has about 32 MiB of lines. Larger slices compress 10% better,
	// but every search scans the records that wait for them.
	maxSliceBytes = 36 << 20
	// maxSliceAge is the age of a record at which its slice is cut, however small that is.
	maxSliceAge = 10 * time.Second
	// maxRunningSlices bounds the slices of one tenant, and maxEncodingSlices those of them that are not uploaded yet. Records wait
	// outside any slice, where a peer with time to spare can take them.
	maxRunningSlices, maxEncodingSlices = 32, 3
	// Peers leave records to a slice for encodingTimeout, and then for commitTimeout after its upload. The first is long, because peers that
	// repeat the slices of a saturated node add to the overload, and a failed request ends a slice much earlier.
	encodingTimeout, commitTimeout = 3 * time.Minute, time.Minute
)

// ErrNeedsLevel0 is wrapped by the result of a slice that would fail again, as for a damaged manifest or an undecodable record.
var ErrNeedsLevel0 = errors.New("the records need a flush")

// sliceJobs is the state of publishing slices.
type sliceJobs struct {
	// slicers has a job for each tenant with a running slice, or with records and a failed slice.
	slicers map[string]*job
	// sliceScanTime is the earliest time of the next search for due records.
	sliceScanTime time.Time
	// fallbackEnds holds the tenants that this replica has sent to level 0.
	fallbackEnds map[string]time.Time
}

func (r *Replica) usesSlices() bool { return r.config.UsesSlices != nil && r.config.UsesSlices() }

// summarizeSlices returns the tenants whose slices fail on this replica, and the records that flushes must leave to its running slices.
func (r *Replica) summarizeSlices(now time.Time) (failingTenants []string, runningIDs model.IDSet) {
	for tenant, slicer := range r.slicers {
		if slicer.summarize(now).IsFailing {
			failingTenants = append(failingTenants, tenant)
		} else if !r.hasFallback(tenant, now) {
			runningIDs = runningIDs.Union(slicer.running)
		}
	}
	slices.Sort(failingTenants)
	return failingTenants, runningIDs
}

// advanceSlices starts the slices that are full, old, requested or fenced.
func (r *Replica) advanceSlices(now time.Time) {
	maps.DeleteFunc(r.fallbackEnds, func(_ string, end time.Time) bool { return !now.Before(end) })
	maps.DeleteFunc(r.slicers, func(tenant string, slicer *job) bool {
		return len(slicer.attempts) == 0 && (!slicer.hasFailed() || len(r.tenantRecords[tenant]) == 0)
	})
	if r.largeFlushBytes == 0 || now.Before(r.sliceScanTime) || !r.usesSlices() || !r.hasPeerInformation(now) {
		return
	}
	r.sliceScanTime = now.Add(TickInterval / 2)
	candidates := r.listFlushCandidates(now)
	candidates.available = selectClass(candidates.available, true)
	for _, tenant := range slices.Sorted(maps.Keys(r.largeRecordCounts)) {
		r.startDueFallback(now, tenant, &candidates)
		if !r.hasFallback(tenant, now) {
			r.startDueSlices(now, tenant, &candidates)
		}
	}
}

func (r *Replica) areSlicesFailing(now time.Time, tenant string) bool {
	slicer := r.slicers[tenant]
	return slicer != nil && slicer.summarize(now).IsFailing
}

func (r *Replica) startDueSlices(now time.Time, tenant string, candidates *flushCandidates) {
	slicer := r.slicers[tenant]
	if slicer == nil {
		slicer = &job{}
	}
	maxBytes := min(r.config.Policy.FlushBytes, maxSliceBytes)
	if slicer.hasFailed() {
		maxBytes = min(maxBytes, probeBytes)
	}
	// Most calls find nothing due. These sums save them a scan of the tenant's records.
	fullCount := r.largeDecodedBytes[tenant] / max(maxBytes, 1)
	isDue := len(candidates.requested) > 0 || r.hasFencedData() || now.Sub(r.tenantRecords[tenant][0].storeTime) >= r.getMaxSliceAge()
	if fullCount == 0 && !isDue {
		return
	}
	precedingPeers := slices.DeleteFunc(r.listPrecedingPeers(candidates, false), func(p *peer) bool {
		return slices.Contains(p.summary.FailingSliceTenants, tenant)
	})
	owned := candidates.available
	for _, p := range precedingPeers {
		owned = owned.Subtract(p.summary.Records)
	}
	collectSlice := func(ids model.IDSet) []*Record {
		return r.collectSlice(now, r.iterateTenantRecords(tenant, ids.Subtract(slicer.running)), maxBytes, precedingPeers, candidates)
	}
	for slicer.canStart(now, maxRunningSlices) && countEncodingSlices(slicer) < maxEncodingSlices {
		batch := collectSlice(owned)
		if len(precedingPeers) > 0 && fullCount >= maxEncodingSlices && batch == nil && countEncodingSlices(slicer) == 0 && !slicer.hasFailed() {
			// The responsible peer has several slices due, so it is at its limit. The preceding peers may start the first ones meanwhile.
			backlog := candidates.available.Subtract(slicer.running)
			batch = collectSlice(backlog)
			for skippedCount := 0; skippedCount < maxEncodingSlices+len(precedingPeers)-1 && batch != nil; skippedCount++ {
				backlog = backlog.Subtract(collectRecordIDs(batch))
				batch = collectSlice(backlog)
			}
		}
		if batch == nil {
			return
		}
		r.startSlice(now, slicer, batch)
	}
}

func (r *Replica) getMaxSliceAge() time.Duration { return min(r.config.Policy.FlushAge, maxSliceAge) }

func countEncodingSlices(slicer *job) (count int) {
	for _, running := range slicer.attempts {
		if !running.isUploaded {
			count++
		}
	}
	return count
}

func collectRecordIDs(records []*Record) (ids model.IDSet) {
	for _, record := range records {
		ids.Add(record.ID)
	}
	return ids
}

// iterateTenantRecords is iterateRecords for the records of tenant that have isLarge.
func (r *Replica) iterateTenantRecords(tenant string, ids model.IDSet) iter.Seq[*Record] {
	records := r.iterateQueue(r.tenantRecords[tenant], ids)
	return func(yield func(*Record) bool) {
		for record := range records {
			if record.isLarge && record.Tenant == tenant && !yield(record) {
				return
			}
		}
	}
}

// collectSlice returns the first of records if they reach maxBytes or one of them is due, or else nil. A record waits for its
// timestamps as in collectDueRecords, and for Policy.MinSliceAge.
func (r *Replica) collectSlice(now time.Time, records iter.Seq[*Record], maxBytes int64, precedingPeers []*peer, candidates *flushCandidates,
) (batch []*Record) {
	timeOfDay, clockErr := r.environment.GetTimeOfDay()
	var waiting waitingRecordCounts
	isDue := false
	for record := range records {
		age, lead, isUrgent := now.Sub(record.storeTime), limitFutureLead(record.futureLead), r.isUrgent(record, candidates)
		if record.mayBeInTransit(precedingPeers) || !isUrgent && age < r.config.Policy.MinSliceAge {
			continue
		}
		if !isUrgent && clockErr == nil && record.waitsForTimestamps(now, timeOfDay) {
			if waiting.tryAdd(record.Tenant) {
				continue
			}
			lead = 0
		}
		batch = append(batch, record)
		if maxBytes -= record.EstimateDecodedBytes(); maxBytes <= 0 {
			return batch
		}
		isDue = isDue || isUrgent || age >= r.getMaxSliceAge()+lead
	}
	if !isDue {
		return nil
	}
	return batch
}

func (r *Replica) startSlice(now time.Time, slicer *job, batch []*Record) {
	ids := collectRecordIDs(batch)
	if r.slicers == nil {
		r.slicers = map[string]*job{}
	}
	tenant, started := batch[0].Tenant, slicer.start(ids, now.Add(encodingTimeout))
	r.slicers[tenant], r.isSummaryDue = slicer, true
	onUpload := func() { started.isUploaded, started.deadline = true, r.environment.Now().Add(commitTimeout) }
	r.environment.PublishSlice(batch, onUpload, func(err error) {
		now := r.environment.Now()
		// The records that another replica is slicing are available again, in case that fails.
		if published, isPartial := errors.AsType[*PublishedRecordsError](err); isPartial && !errors.Is(err, ErrNeedsLevel0) {
			r.markRecordsPublished(batch, published.IDs)
			backoff := slicer.backoff
			if slicer.finish(started, now, true); len(published.IDs) == 0 {
				slicer.backoff = backoff // The slice has not shown that this replica can publish again.
			}
			r.isSummaryDue = true
			r.advance()
			return
		}
		// A slice also fails if a peer has published one of its records. The others are then cut again.
		isFailure := err != nil && r.state.selectUnpublished(ids.Intersect(r.recordIDs)).Len() == len(batch)
		if err == nil {
			r.markRecordsPublished(batch, ids)
		} else if isFailure && errors.Is(err, ErrNeedsLevel0) {
			r.startFallback(tenant, now.Add(failureFallbackTime), err.Error())
		}
		slicer.finish(started, now, !isFailure)
		r.isSummaryDue = r.isSummaryDue || err != nil
		r.advance()
	})
}
