package admission

import (
	"context"
	"hash/maphash"
	"math/bits"
	"sync"
	"time"
)

// signatureLifetime is the time after which a query must show its cost again.
const signatureLifetime = 10 * time.Second

// maxNarrowRange is the longest interval of rounds. A longer range can list most of a large tenant's unpublished data.
const maxNarrowRange = 10 * time.Second

var signatureSeed = maphash.MakeSeed()

// PredictCost returns the refusal of the query of ctx, if an equal query was a scan recently, and its tenant still has too many of
// those. Only a listing shows the real cost, and under overload the listings of refused queries and their retries would take much
// of the CPU time. Queries are equal if text and limit are, and rangeLength is within about a factor of 2. Any other
// query of over maxNarrowRange moves to classWide, so that those listings cause no refusal of a search for a few new lines.
func PredictCost(ctx context.Context, rangeLength time.Duration, text, limit string) error {
	updateQuery(ctx, func(query *runningQuery) {
		type signatureFields struct {
			tenant, text, limit string
			rangeBitCount       int
		}
		tenant, controller := query.key.Tenant, query.controller
		query.signature = maphash.Comparable(signatureSeed, signatureFields{tenant, text, limit, bits.Len64(uint64(rangeLength))})
		if controller.hasRecentRefusal(windowKey{Tenant: tenant, Class: classScan}) && controller.recentScans.hasSignature(query.signature) {
			query.raiseClass(classScan)
		} else if rangeLength > maxNarrowRange {
			query.raiseClass(classWide)
		}
	})
	return context.Cause(ctx)
}

// signatureTable is a direct-mapped set of the signatures of the last signatureLifetime. It is safe for concurrent use.
type signatureTable struct {
	mutex   sync.Mutex
	entries [1024]signatureEntry
}

type signatureEntry struct {
	signature uint64
	addedTime time.Time
}

func (t *signatureTable) addSignature(signature uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries[signature%uint64(len(t.entries))] = signatureEntry{signature, time.Now()}
}

func (t *signatureTable) hasSignature(signature uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[signature%uint64(len(t.entries))]
	return entry.signature == signature && time.Since(entry.addedTime) < signatureLifetime
}
