package replica

import (
	"slices"
	"time"

	"ringlog/internal/model"
)

// Record is a durable record. Its exported fields are immutable.
type Record struct {
	Header
	Location  model.WALLocation
	storeTime time.Time
	// countedPlacement is Placement, or the later one to which the record was promoted.
	countedPlacement uint64
	// storeNumber increases in the order of storing.
	storeNumber uint64
	// futureLead is how far the latest timestamp was in the future at storeTime, or 0.
	futureLead time.Duration
	// isLarge is set if the record is flushed with those of large tenants.
	isLarge       bool
	isPlaceholder bool
}

// GetAge returns the time since the replica stored the record. now is a result of Environment.Now.
func (r *Record) GetAge(now time.Time) time.Duration { return now.Sub(r.storeTime) }

// Notice announces that a level-0 object holds the entries of some records. It is immutable.
type Notice struct {
	Object model.Level0Object
	Covers model.IDSet
	// Placement is the least placement of the covered records.
	Placement uint64
	// PackedAt is when the oldest entries of a pack were first packed, in Unix seconds, or 0. It keeps their age across restarts.
	PackedAt int64 `cbor:",omitempty"`
}

type storedNotice struct {
	*Notice
	storeTime time.Time
	// countedPlacement is as in Record.
	countedPlacement uint64
	// After a failed publication of its object, the notice joins no batch until retryTime.
	backoff   time.Duration
	retryTime time.Time
}

// holdings indexes the durable records and notices of a replica.
type holdings struct {
	records map[model.ID]*Record
	// The queues and each slice of tenantRecords are in the order of storing. Listings share the latter, so their
	// elements are never overwritten. Each class has its own queue, so that no flush scans a large tenant's backlog.
	smallQueue, largeQueue []*Record
	tenantRecords          map[string][]*Record
	timeIndexes            map[string]timeIndex
	lastStoreNumber        uint64
	// largeRecordCounts counts the records with isLarge by tenant. It has no zero.
	largeRecordCounts map[string]int
	// largeDecodedBytes has the same keys, and holds their sum of EstimateDecodedBytes.
	largeDecodedBytes map[string]int64
	// largeProgressTimes has them too. It holds when the last of those records was dropped, or else the first one stored.
	largeProgressTimes map[string]time.Time
	// recordBytes and flushBytes are the sums of Size and of estimateFlushBytes.
	// largeFlushBytes is the part of flushBytes that belongs to records with isLarge.
	recordBytes, flushBytes, largeFlushBytes int64
	// recordIDs and damagedIDs partition the keys of records. The last read of a damaged record failed: it is still
	// listed, so that a query reads it elsewhere or fails, but it does not count as a copy.
	recordIDs, damagedIDs model.IDSet

	// notices is in the order of storing. coveredIDs is the union of their Covers.
	notices               []storedNotice
	noticeIDs, coveredIDs model.IDSet

	// noticesInProgress holds the IDs of the notices that are being saved.
	noticesInProgress model.IDSet
	// placementCounts counts the records and notices of each placement, including those being stored.
	placementCounts map[uint64]int
}

func newHoldings() holdings {
	return holdings{
		records: map[model.ID]*Record{}, tenantRecords: map[string][]*Record{}, largeRecordCounts: map[string]int{},
		timeIndexes:       map[string]timeIndex{},
		largeDecodedBytes: map[string]int64{}, largeProgressTimes: map[string]time.Time{}, placementCounts: map[uint64]int{},
	}
}

func (h *holdings) getQueue(isLarge bool) *[]*Record {
	if isLarge {
		return &h.largeQueue
	}
	return &h.smallQueue
}

func (h *holdings) countPlacement(placement uint64, delta int) {
	h.placementCounts[placement] += delta
	if h.placementCounts[placement] == 0 {
		delete(h.placementCounts, placement)
	}
}

// selectUnknown returns the IDs in ids of which the replica holds no intact copy, in any form.
func (r *Replica) selectUnknown(ids model.IDSet) model.IDSet {
	return r.state.selectUnpublished(ids.Subtract(r.recordIDs).Subtract(r.noticeIDs).Subtract(r.coveredIDs))
}

func (r *Replica) addRecord(record *Record) {
	siblings := r.tenantRecords[record.Tenant]
	if len(siblings) > 0 {
		record.Tenant = siblings[0].Tenant // Shares one string.
	}
	r.tenantRecords[record.Tenant] = append(siblings, record)
	r.records[record.ID] = record
	r.recordIDs.Add(record.ID)
	r.recordBytes += int64(record.Size)
	r.flushBytes += record.estimateFlushBytes()
	record.countedPlacement = record.Placement
	r.countPlacement(record.Placement, 1)
	r.promoteRecord(record)
	r.lastStoreNumber++
	record.storeNumber = r.lastStoreNumber
	r.timeIndexes[record.Tenant] = r.timeIndexes[record.Tenant].addLastRecord(r.tenantRecords[record.Tenant])
	if timeOfDay, err := r.environment.GetTimeOfDay(); err == nil && record.TimeRange.Max > timeOfDay.UnixNano() {
		record.futureLead = time.Duration(record.TimeRange.Max - timeOfDay.UnixNano())
	}
	record.isLarge = record.ID.IsLargeTenantObject()
	queue := r.getQueue(record.isLarge)
	*queue = append(*queue, record)
	if record.isLarge {
		r.largeFlushBytes += record.estimateFlushBytes()
		r.largeDecodedBytes[record.Tenant] += record.EstimateDecodedBytes()
		if r.largeRecordCounts[record.Tenant]++; r.largeRecordCounts[record.Tenant] == 1 {
			r.largeProgressTimes[record.Tenant] = record.storeTime
		}
	}
}

// dropRecords releases those of the records ids that the replica holds, intact or damaged.
func (r *Replica) dropRecords(ids model.IDSet) { r.unlistRecords(ids, r.environment.ReleaseRecord) }

// unlistRecords removes the records ids from the holdings, and passes those that are in the WAL to release.
func (r *Replica) unlistRecords(ids model.IDSet, release func(*Record)) {
	ids = r.recordIDs.Union(r.damagedIDs).Intersect(ids)
	dropped := map[*Record]bool{}
	tenantCounts, largeCount, now := map[string]int{}, 0, r.environment.Now()
	for id := range ids.All() {
		record := r.records[id]
		dropped[record] = true
		tenantCounts[record.Tenant]++
		delete(r.records, id)
		r.recordBytes -= int64(record.Size)
		r.flushBytes -= record.estimateFlushBytes()
		if record.isLarge {
			largeCount++
			r.largeDecodedBytes[record.Tenant] -= record.EstimateDecodedBytes()
			r.largeProgressTimes[record.Tenant] = now
			r.largeFlushBytes -= record.estimateFlushBytes()
			if r.largeRecordCounts[record.Tenant]--; r.largeRecordCounts[record.Tenant] == 0 {
				delete(r.largeRecordCounts, record.Tenant)
				delete(r.largeDecodedBytes, record.Tenant)
				delete(r.largeProgressTimes, record.Tenant)
			}
		}
		r.countPlacement(record.countedPlacement, -1)
		if !record.isPlaceholder {
			release(record)
		}
	}
	r.isStateDirty = r.isStateDirty || len(r.damagedIDs.Intersect(ids)) > 0
	r.recordIDs, r.damagedIDs = r.recordIDs.Subtract(ids), r.damagedIDs.Subtract(ids)
	r.smallQueue = removeRecords(r.smallQueue, dropped, len(dropped)-largeCount)
	r.largeQueue = removeRecords(r.largeQueue, dropped, largeCount)
	for tenant, count := range tenantCounts {
		r.tenantRecords[tenant] = removeRecords(slices.Clone(r.tenantRecords[tenant]), dropped, count)
		if r.tenantRecords[tenant] == nil {
			delete(r.tenantRecords, tenant)
			delete(r.timeIndexes, tenant)
		}
	}
}

// removeRecords removes the count records of queue that are in dropped. Old records are flushed first, so it
// touches only the front of the queue.
func removeRecords(queue []*Record, dropped map[*Record]bool, count int) []*Record {
	if count == len(queue) {
		return nil
	}
	var kept []*Record
	end := 0
	for ; end-len(kept) < count; end++ {
		if !dropped[queue[end]] {
			kept = append(kept, queue[end])
		}
	}
	copy(queue[count:], kept)
	clear(queue[:count])
	return queue[count:]
}

// addNotice indexes a durable notice, and drops the records that it covers.
func (r *Replica) addNotice(notice *Notice, now time.Time) {
	r.notices = append(r.notices, storedNotice{Notice: notice, storeTime: now, countedPlacement: notice.Placement})
	r.noticeIDs.Add(notice.Object.ID)
	r.coveredIDs = r.coveredIDs.Union(notice.Covers)
	r.countPlacement(notice.Placement, 1)
	r.promoteNotice(&r.notices[len(r.notices)-1])
	r.dropRecords(notice.Covers)
	if notice.Object.ID.IsPack() {
		r.extendPublishRequests(notice.Object.ID)
	}
}

// dropPublished drops the records and notices that the saved state marks as published.
func (r *Replica) dropPublished() {
	r.recordReleases()
	r.dropRecords(r.savedState.selectPublished(r.recordIDs.Union(r.damagedIDs)))
	published := r.savedState.selectPublished(r.noticeIDs)
	if len(published) == 0 {
		return
	}
	r.noticeIDs, r.coveredIDs = r.noticeIDs.Subtract(published), nil
	r.notices = slices.DeleteFunc(r.notices, func(notice storedNotice) bool {
		if r.noticeIDs.Contains(notice.Object.ID) {
			r.coveredIDs = r.coveredIDs.Union(notice.Covers)
			return false
		}
		r.countPlacement(notice.countedPlacement, -1)
		r.environment.DeleteNotice(notice.Object.ID)
		return true
	})
}

// GetRecord returns the record id, or nil if the replica does not hold it.
func (r *Replica) GetRecord(id model.ID) *Record { return r.records[id] }

// GetNotice returns the notice id, or nil if the replica does not hold it.
func (r *Replica) GetNotice(id model.ID) *Notice {
	if !r.noticeIDs.Contains(id) {
		return nil
	}
	return r.notices[slices.IndexFunc(r.notices, func(notice storedNotice) bool { return notice.Object.ID == id })].Notice
}

// GetNoticeIDs returns the IDs of the notices that the replica holds.
func (r *Replica) GetNoticeIDs() model.IDSet { return slices.Clone(r.noticeIDs) }

// NoticeReport tells the rebuild of a lost ledger which level-0 objects a replica that has caught up still needs.
type NoticeReport struct {
	// Held has the IDs of the replica's notices.
	Held model.IDSet `cbor:"1,keyasint"`
	// Earlier has the IDs of notices that the replica has held, and that its node may compare with the ledger.
	Earlier model.IDSet `cbor:"2,keyasint"`
}

// ReportNotices returns nil unless the replica has caught up, since the absence of a notice proves nothing before that.
func (r *Replica) ReportNotices() *NoticeReport {
	if !r.GetVote().IsReady {
		return nil
	}
	return &NoticeReport{Held: r.GetNoticeIDs().Union(r.noticesInProgress), Earlier: slices.Clone(r.state.LastPublishedNotices)}
}

// GetRecordIDs returns the IDs of the intact records of all tenants.
func (r *Replica) GetRecordIDs() model.IDSet { return slices.Clone(r.recordIDs) }
