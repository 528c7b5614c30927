package publish

import (
	"sync"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// One resent push with many streams has copies in nearly every block of an earlier round, and a part would compare them block by
// block. The owner therefore remembers the digests of the records that it has committed, and writes a later resend to spare objects
// without a probe. Any other record takes the usual path, so forgetting is safe.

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

// committedRecord says that each entry of a record was committed, with no arrival after maxArrival, to a manifest with lossMark.
type committedRecord struct {
	lossMark   catalog.LossMark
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

// addRound remembers records, whose transaction began with lossMark, and forgets what is too old or beyond maxRecords.
func (h *resendHistory) addRound(tenant string, records []merge.OfferedRecord, lossMark catalog.LossMark, now time.Time, maxRecords int64) {
	round := &committedRound{tenant: tenant, commitTime: now}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.records == nil {
		h.records = map[resendKey]committedRecord{}
	}
	for _, record := range records {
		round.digests = append(round.digests, record.Digest)
		h.records[resendKey{tenant, record.Digest}] = committedRecord{lossMark, record.MaxArrival}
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

// separateResends divides records into those whose entries have a holder in the manifest of transaction, and the others.
func (h *resendHistory) separateResends(transaction *catalog.Transaction, tenant string, records []merge.OfferedRecord,
) (resends, others []merge.OfferedRecord) {
	lossMark, allowsSpare := transaction.GetLossMark(), transaction.AllowsSpareObjects()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, record := range records {
		original, isKnown := h.records[resendKey{tenant, record.Digest}]
		if allowsSpare && isKnown && original.lossMark == lossMark && original.maxArrival <= record.MinArrival {
			resends = append(resends, record)
		} else {
			others = append(others, record)
		}
	}
	return resends, others
}
