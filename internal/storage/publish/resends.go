package publish

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// One resent push with many streams has copies in nearly every block of an earlier round, and a part would compare them block by
// block. The owner therefore remembers the digests of the records that it has committed, and omits a resend as a whole. It does
// so only if the probe would find a probe.Copy of each entry. Any other record takes the usual path, so forgetting is safe.

const (
	// resendHistoryLifetime exceeds the time for which agents usually retry.
	resendHistoryLifetime = 5 * time.Minute
	// mergeBytesPerRememberedRecord limits the history, with about 200 bytes for each record, to a fifth of Budget.MergeBytes.
	mergeBytesPerRememberedRecord = 1 << 10
)

type resendKey struct {
	tenant string
	digest block.RecordDigest
}

type committedRound struct {
	tenant     string
	commitTime time.Time
	digests    []block.RecordDigest
}

// committedRecord says that each entry of a record was in one of holders, with no arrival after maxArrival.
type committedRecord struct {
	holders    []catalog.ObjectID
	maxArrival int64
}

// resendHistory holds the recent rounds of records of all tenants. It is safe for concurrent use, and the zero value is empty.
type resendHistory struct {
	mutex sync.Mutex
	// rounds is in the order of the commits. recordCount is the number of their digests.
	rounds      []*committedRound
	recordCount int64
	records     map[resendKey]committedRecord
}

// listRecordHolders returns, for each of records, the objects that have its entries after the round from inputs to output.
func listRecordHolders(records []merge.OfferedRecord, inputs []merge.Input, output merge.Output) [][]catalog.ObjectID {
	holders, indexes := make([][]catalog.ObjectID, len(records)), make(map[merge.Record]int, len(records))
	for index := range records {
		indexes[records[index].Record] = index
	}
	for part, input := range inputs {
		for _, record := range input[0].Records {
			recordIndex, isCommitted := indexes[record]
			for index := range output.PartHolders[part] {
				if object := &output.PartHolders[part][index]; isCommitted && object.Section.TimeRange.Overlaps(record.GetTimeRange()) {
					holders[recordIndex] = append(holders[recordIndex], object.ID)
				}
			}
		}
	}
	return holders
}

// addRound remembers records and their holders, and forgets what is too old or beyond maxRecords.
func (h *resendHistory) addRound(tenant string, records []merge.OfferedRecord, holders [][]catalog.ObjectID, now time.Time, maxRecords int64) {
	round := &committedRound{tenant: tenant, commitTime: now}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.records == nil {
		h.records = map[resendKey]committedRecord{}
	}
	for index, record := range records {
		round.digests = append(round.digests, record.Digest)
		h.records[resendKey{tenant, record.Digest}] = committedRecord{holders[index], record.MaxArrival}
	}
	h.rounds, h.recordCount = append(h.rounds, round), h.recordCount+int64(len(records))
	for len(h.rounds) > 0 && (h.recordCount > maxRecords || now.Sub(h.rounds[0].commitTime) > resendHistoryLifetime) {
		oldest := h.rounds[0]
		for _, digest := range oldest.digests {
			delete(h.records, resendKey{oldest.tenant, digest})
		}
		h.rounds[0] = nil
		h.rounds, h.recordCount = h.rounds[1:], h.recordCount-int64(len(oldest.digests))
	}
}

// listHolders returns the objects that had an earlier attempt of record, or nil.
func (h *resendHistory) listHolders(tenant string, record *merge.OfferedRecord) []catalog.ObjectID {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if original := h.records[resendKey{tenant, record.Digest}]; original.maxArrival <= record.MinArrival {
		return original.holders
	}
	return nil
}

// resendSet holds records whose earlier attempts are in checked objects of the manifest.
type resendSet struct {
	records []merge.OfferedRecord
	// holders holds the IDs of those objects for each of records.
	holders [][]catalog.ObjectID
	objects []catalog.Object
}

// separateResends divides records into the known resends and the others.
func (p *publication) separateResends(ctx context.Context, transaction *catalog.Transaction, tenant string, records []merge.OfferedRecord,
) (resends resendSet, others []merge.OfferedRecord, err error) {
	holders, isHolder, timeRange := make([][]catalog.ObjectID, len(records)), map[catalog.ObjectID]bool{}, model.EmptyTimeRange
	for index := range records {
		holders[index] = p.resends.listHolders(tenant, &records[index])
		for _, id := range holders[index] {
			isHolder[id], timeRange = true, timeRange.Union(records[index].GetTimeRange())
		}
	}
	if len(isHolder) == 0 {
		return resends, records, nil
	}
	objects, err := transaction.ListCheckedObjects(ctx, timeRange, nil)
	isListed := map[catalog.ObjectID]bool{}
	for _, object := range objects {
		if isHolder[object.ID] && object.IsPublishedOnTime {
			resends.objects, isListed[object.ID] = append(resends.objects, object), true
		}
	}
	for index, record := range records {
		if holders[index] != nil && containsAll(isListed, holders[index]) {
			resends.records, resends.holders = append(resends.records, record), append(resends.holders, holders[index])
		} else {
			others = append(others, record)
		}
	}
	return resends, others, err
}

func containsAll(set map[catalog.ObjectID]bool, ids []catalog.ObjectID) bool {
	return !slices.ContainsFunc(ids, func(id catalog.ObjectID) bool { return !set[id] })
}

// verifyResends divides the records of resends by whether all their holders are intact in the bucket.
func (p *publication) verifyResends(ctx context.Context, resends resendSet) (verified, unverified []merge.OfferedRecord) {
	isIntact := map[catalog.ObjectID]bool{}
	for index, result := range p.config.Merger.FindIntactObjects(ctx, resends.objects) {
		isIntact[resends.objects[index].ID] = result
	}
	for index, record := range resends.records {
		if containsAll(isIntact, resends.holders[index]) {
			verified = append(verified, record)
		} else {
			unverified = append(unverified, record)
		}
	}
	return verified, unverified
}
