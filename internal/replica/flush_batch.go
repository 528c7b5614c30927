package replica

import (
	"iter"
	"slices"
	"sort"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/push"
)

const (
	// probeBytes bounds a flush after a failure. All three replicas retry during an outage of the bucket, and may
	// succeed together when it ends.
	probeBytes = 64 << 10
	// decodedEntryBytes estimates the memory of a decoded entry and its stream key, without the line.
	decodedEntryBytes = 128
	// A backlog of sharedBacklogFlushes times what one replica flushes at once is shared by all replicas.
	sharedBacklogFlushes = 8
	// maxFutureLead is the longest wait for a timestamp. It allows for a difference between the clocks of the nodes.
	maxFutureLead = push.MaxFutureSkew + time.Minute
	// maxWaitingRecords bounds the records that wait for their timestamps, and maxWaitingRecordsPerTenant those of one tenant.
	// Each can add a range to the ID sets of every summary and listing, and to State.Published.
	maxWaitingRecords          = maxPublishedRanges / 4
	maxWaitingRecordsPerTenant = maxWaitingRecords / 4
	// rescanInterval is the time between scans of small tenants' records while the oldest record may be a waiting one.
	rescanInterval = time.Second
)

// flushCandidates holds the records from which a flush is selected.
type flushCandidates struct {
	// available holds the records that no replica has flushed or is flushing.
	available, requested model.IDSet
	// peers holds the peers that can flush.
	peers []*peer
}

// EstimateDecodedBytes returns the approximate memory of the record's decoded entries and stream keys.
func (r *Record) EstimateDecodedBytes() int64 {
	return int64(r.RawBytes) + decodedEntryBytes*int64(r.EntryCount)
}

// estimateFlushBytes returns what the record counts toward Policy.FlushBytes.
func (r *Record) estimateFlushBytes() int64 { return int64(r.Size) + r.EstimateDecodedBytes() }

// selectFlushBatch returns the records of the next flush, or nil if none is due. All or none of them have isLarge.
func (r *Replica) selectFlushBatch(now time.Time, candidates *flushCandidates) []*Record {
	isOldestLarge := len(r.smallQueue) == 0 || len(r.largeQueue) > 0 && r.largeQueue[0].storeNumber < r.smallQueue[0].storeNumber
	for _, isLarge := range [...]bool{isOldestLarge, !isOldestLarge} {
		if !r.mayHaveDueRecords(now, isLarge, len(candidates.requested) > 0) {
			continue
		}
		owned := candidates.available
		for _, p := range r.listPrecedingPeers(candidates, isLarge) {
			owned = owned.Subtract(p.summary.Records)
		}
		if batch := r.collectDueRecords(now, r.iterateClassRecords(owned, isLarge), isLarge, candidates); batch != nil {
			return batch
		}
		if !isLarge && r.smallQueue[0].futureLead > 0 {
			r.rescanTime = now.Add(rescanInterval)
		}
	}
	return r.selectBacklogBatch(now, candidates)
}

func (r *Replica) listPrecedingPeers(candidates *flushCandidates, isLarge bool) []*peer {
	return slices.DeleteFunc(slices.Clone(candidates.peers), func(p *peer) bool { return !r.precedesInFlushing(p, isLarge) })
}

func (r *Replica) hasFencedData() bool {
	for placement := range r.placementCounts {
		if placement < r.fence {
			return true
		}
	}
	return false
}

// selectBacklogBatch takes small tenants' records of a large backlog from the replica that is responsible for them. That one
// starts with the oldest record, and each other one a third of the backlog later, so that they rarely select the same records.
func (r *Replica) selectBacklogBatch(now time.Time, candidates *flushCandidates) []*Record {
	precedingCount := len(r.listPrecedingPeers(candidates, false))
	policy, queue, smallFlushBytes := &r.config.Policy, r.smallQueue, r.flushBytes-r.largeFlushBytes
	if precedingCount == 0 || smallFlushBytes/int64(sharedBacklogFlushes*max(policy.FlushConcurrency, 1)) < policy.FlushBytes {
		r.backlogCursor = 0
		return nil
	}
	start := len(queue) * precedingCount / model.ReplicaCount
	if r.backlogCursor > queue[start/2].storeNumber {
		// Continuing after the previous batch keeps the time range of each object, and the sets of IDs, short.
		start = sort.Search(len(queue), func(index int) bool { return queue[index].storeNumber > r.backlogCursor })
	}
	r.backlogCursor = 0
	records := filterRecords(queue[start:], candidates.available)
	for first := range records {
		batch := r.collectDueRecords(now, records, false, candidates)
		if batch != nil {
			r.backlogCursor = first.storeNumber
		}
		return batch
	}
	return nil
}

// collectDueRecords returns the first records of one class if they fill a flush or one of them is due, or else nil.
//
// A record waits until its timestamps have passed, unless it is requested or fenced. The bucket then holds no entry
// that is later than the start of an outage, so searches of the time since then do not need it. A record beyond the limits
// of waitingRecordCounts is flushed as if its timestamps had passed, which affects only the searches of its own tenant.
func (r *Replica) collectDueRecords(now time.Time, records iter.Seq[*Record], isLarge bool, candidates *flushCandidates) []*Record {
	timeOfDay, clockErr := r.environment.GetTimeOfDay()
	remainingBytes := r.getFlushBytes()
	precedingPeers := r.listPrecedingPeers(candidates, isLarge)
	var batch []*Record
	var waiting waitingRecordCounts
	isDue := false
	for record := range records {
		if record.mayBeInTransit(precedingPeers) || isLarge && !r.hasFallback(record.Tenant, now) {
			continue
		}
		isUrgent := r.isUrgent(record, candidates)
		lead := limitFutureLead(record.futureLead)
		if !isUrgent && clockErr == nil && record.waitsForTimestamps(now, timeOfDay) {
			if waiting.tryAdd(record.Tenant) {
				continue
			}
			lead = 0
		}
		batch = append(batch, record)
		remainingBytes -= record.estimateFlushBytes()
		if remainingBytes <= 0 {
			return batch
		}
		isDue = isDue || isUrgent || now.Sub(record.storeTime) >= r.getFlushAge(isLarge)+lead
	}
	if !isDue {
		return nil
	}
	return batch
}

func (r *Replica) isUrgent(record *Record, candidates *flushCandidates) bool {
	return record.countedPlacement < r.fence || candidates.requested.Contains(record.ID)
}

// mayBeInTransit reports whether one of peers may hold the record although its last summary lacks it.
func (r *Record) mayBeInTransit(peers []*peer) bool {
	return slices.ContainsFunc(peers, func(p *peer) bool { return p.receiveTime.Sub(r.storeTime) < deliveryTimeout })
}

// waitingRecordCounts counts the records that one scan leaves to wait for their timestamps. The zero value is valid.
type waitingRecordCounts struct {
	total    int
	byTenant map[string]int
}

// tryAdd counts a record of tenant, unless that would exceed maxWaitingRecords or maxWaitingRecordsPerTenant.
func (c *waitingRecordCounts) tryAdd(tenant string) bool {
	if c.total >= maxWaitingRecords || c.byTenant[tenant] >= maxWaitingRecordsPerTenant {
		return false
	}
	if c.byTenant == nil {
		c.byTenant = map[string]int{}
	}
	c.total++
	c.byTenant[tenant]++
	return true
}

// waitsForTimestamps reports whether the record has a timestamp that will soon have passed. now is monotonic.
func (r *Record) waitsForTimestamps(now, timeOfDay time.Time) bool {
	return limitFutureLead(time.Unix(0, r.TimeRange.Max).Sub(timeOfDay)) > 0 && now.Sub(r.storeTime) < maxFutureLead
}

// limitFutureLead returns 0 for a lead that only a wrong clock can have accepted. It may last for any time.
func limitFutureLead(lead time.Duration) time.Duration {
	if lead > maxFutureLead {
		return 0
	}
	return lead
}

func (r *Replica) getFlushBytes() int64 {
	if r.flusher.hasFailed() {
		return min(r.config.Policy.FlushBytes, probeBytes)
	}
	return r.config.Policy.FlushBytes
}

func (r *Replica) getFlushAge(isLarge bool) time.Duration {
	if isLarge {
		return min(r.config.Policy.FlushAge, largeFlushAge)
	}
	return r.config.Policy.FlushAge
}

// mayHaveDueRecords reports whether the records of one class, and of any owner, may fill a flush or include an old, a
// requested or a fenced one. It saves a scan of all records at each event.
func (r *Replica) mayHaveDueRecords(now time.Time, isLarge, hasRequest bool) bool {
	if isLarge || len(r.smallQueue) == 0 {
		return isLarge && r.hasAnyFallback(now)
	}
	isFull := r.flushBytes-r.largeFlushBytes >= r.getFlushBytes()
	isOld := now.Sub(r.smallQueue[0].storeTime) >= r.config.Policy.FlushAge
	return hasRequest || r.hasFencedData() || (isFull || isOld) && !now.Before(r.rescanTime)
}

// iterateRecords yields the records in ids, those of small tenants first.
func (r *Replica) iterateRecords(ids model.IDSet) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, isLarge := range [...]bool{false, true} {
			for record := range r.iterateClassRecords(ids, isLarge) {
				if !yield(record) {
					return
				}
			}
		}
	}
}

// iterateClassRecords yields the records of one class in ids.
func (r *Replica) iterateClassRecords(ids model.IDSet, isLarge bool) iter.Seq[*Record] {
	return r.iterateQueue(*r.getQueue(isLarge), selectClass(ids, isLarge))
}

// iterateQueue yields the records of queue that are in ids, oldest first. If ids is much smaller than queue, it yields all records
// in ids instead, in ID order, which spares a replica that is responsible for few records a scan of the whole backlog.
func (r *Replica) iterateQueue(queue []*Record, ids model.IDSet) iter.Seq[*Record] {
	if len(ids) > 0 && ids.Len() >= len(queue)/8 {
		return filterRecords(queue, ids)
	}
	return func(yield func(*Record) bool) {
		for id := range ids.All() {
			if !yield(r.records[id]) {
				return
			}
		}
	}
}

// selectClass returns the IDs of large tenants, or the others. Each class has its own sequences, so no range has both.
func selectClass(ids model.IDSet, isLarge bool) model.IDSet {
	return slices.DeleteFunc(slices.Clone(ids), func(idRange model.IDRange) bool {
		return model.ID{Sequence: idRange.From}.IsLargeTenantObject() != isLarge
	})
}

// filterRecords yields the elements of queue that are in ids.
func filterRecords(queue []*Record, ids model.IDSet) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, record := range queue {
			if ids.Contains(record.ID) && !yield(record) {
				return
			}
		}
	}
}
