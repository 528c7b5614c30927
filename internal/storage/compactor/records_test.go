package compactor

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// partialReplicas holds payloads by sequence. Only its second node has them, and it returns one at a time.
type partialReplicas [][]byte

func (partialReplicas) ListReplicas(model.PartitionID) []model.NodeID {
	return []model.NodeID{"empty", "complete"}
}

func (r partialReplicas) FetchRecords(_ context.Context, nodes []model.NodeID, _ model.PartitionID, ids []model.ID) (replica.Fetched, error) {
	index := slices.IndexFunc(ids, func(id model.ID) bool { return r[id.Sequence] != nil })
	if nodes[0] == "empty" || index < 0 {
		return replica.Fetched{}, nil
	}
	return replica.Fetched{Records: []replica.FetchedRecord{{Header: replica.Header{ID: ids[index]}, Payload: r[ids[index].Sequence]}}}, nil
}

func TestRecordsThatAFullRootHasForgottenAreStoredOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		node := f.newCompactorWithConfig(Config{Replicas: partialReplicas{f.newRecord(push{"acme", 1, 1, time.Second}).data}})
		var records []*replica.Record
		for writer := range byte(100) {
			records = append(records, &replica.Record{Header: replica.Header{ID: model.ID{Writer: model.Incarnation{writer}}, Tenant: "acme"}})
		}
		for _, offered := range [][]*replica.Record{records[1:], records[:1]} {
			requireNoError(t, node.PublishRecords(t.Context(), 1, offered, true))
		}
		manifest, err := node.store.ReadManifest(t.Context(), "acme")
		requireNoError(t, err)
		if count := manifest.GetSourceIDs(1).Len(); count != 1 {
			t.Errorf("the root lists %d records, expected only that of the last round", count)
		}
		requireNoError(t, node.PublishRecords(t.Context(), 1, records[1:], true))
		requireNoError(t, node.CompactAll(t.Context(), 0))
		f.requireEntries(1)
	})
}

// recordOwner is a node that holds records, and runs their rounds.
type recordOwner struct {
	*fixture
	node     *Compactor
	payloads partialReplicas
}

func (f *fixture) newRecordOwner(partBytes int64) *recordOwner {
	time.Sleep(time.Hour)
	owner := &recordOwner{fixture: f}
	owner.node = f.newCompactorWithConfig(Config{Replicas: &owner.payloads, RoundPartBytes: partBytes})
	owner.node.budget.ObjectBytes = 32 << 20
	return owner
}

// runRound publishes attempts of originals, which have entryCount entries from the second before end, with the given arrival.
func (o *recordOwner) runRound(originals []record, entryCount uint32, end, arrival time.Time) {
	requireNoError(o.t, o.node.PublishRecords(o.t.Context(), 1, o.storeRecords(originals, entryCount, end, arrival), true))
}

// storeRecords takes the parameters of runRound.
func (o *recordOwner) storeRecords(originals []record, entryCount uint32, end, arrival time.Time) (records []*replica.Record) {
	for _, original := range originals {
		records = append(records, &replica.Record{Header: replica.Header{
			ID: model.ID{Sequence: uint64(len(o.payloads))}, Tenant: largeTenant, RawBytes: 250 * entryCount, EntryCount: entryCount,
			TimeRange: model.TimeRange{Min: end.Add(-time.Second).UnixNano(), Max: end.UnixNano()},
		}})
		o.payloads = append(o.payloads, newAttempt(original, arrival).data)
	}
	return records
}

// storeNewRecords stores count records with one entry each.
func (o *recordOwner) storeNewRecords(count int) []*replica.Record {
	originals := make([]record, count)
	for index := range originals {
		originals[index] = o.newRecord(push{largeTenant, 1, 1, time.Second})
	}
	return o.storeRecords(originals, 1, time.Now(), time.Now())
}

// startOffer returns a second after the start of an offer of offered.
func (o *recordOwner) startOffer(ctx context.Context, offered *replica.Record) <-chan error {
	result := make(chan error, 1)
	go func() { result <- o.node.PublishRecords(ctx, 1, []*replica.Record{offered}, false) }()
	time.Sleep(time.Second)
	return result
}

func (o *recordOwner) requirePartCount(expected float64) {
	o.t.Helper()
	if actual := testutil.ToFloat64(o.node.metrics.mergeParts); actual != expected {
		o.t.Errorf("the node has built %v parts, expected %v", actual, expected)
	}
}

func TestLaggingRoundRefusesNewOffersAndFinishesTheOthers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.newRecordOwner(0)
		records := owner.storeNewRecords(3)
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			time.Sleep(2 * time.Minute)
			return apply()
		})
		running := owner.startOffer(t.Context(), records[0])
		time.Sleep(30 * time.Second)
		queued := owner.startOffer(t.Context(), records[1])
		time.Sleep(30 * time.Second)
		start := time.Now()
		if err := owner.node.PublishRecords(t.Context(), 1, records[2:], false); !errors.Is(err, replica.ErrRoundsLag) || time.Since(start) > 0 {
			t.Errorf("the offer returned %v after %s, expected an immediate refusal", err, time.Since(start))
		}
		requireNoError(t, errors.Join(owner.node.PublishRecords(t.Context(), 1, records[2:], true), <-running, <-queued))
		owner.requirePartCount(2)
		f.requireChecked()
	})
}

func TestRoundIsCanceledOnlyWithItsLastOffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.newRecordOwner(0)
		var canceledCount atomic.Int64
		f.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation != bucket.OperationPut {
				return apply()
			}
			<-ctx.Done()
			canceledCount.Add(1)
			return ctx.Err()
		})
		// The newest offer starts the round.
		var cancelOffers []func()
		for _, offered := range owner.storeNewRecords(2) {
			ctx, cancel := context.WithCancel(t.Context())
			owner.startOffer(ctx, offered)
			cancelOffers = slices.Insert(cancelOffers, 0, func() { cancel() })
		}
		time.Sleep(time.Minute)
		for expectedCount, cancelOffer := range cancelOffers {
			cancelOffer()
			synctest.Wait()
			if actual := canceledCount.Load(); actual != int64(expectedCount) {
				t.Errorf("%d uploads were canceled, expected %d", actual, expectedCount)
			}
		}
	})
}

func TestReleasedRecordFailsOnlyItsOwnOffer(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		owner := f.newRecordOwner(0)
		records := owner.storeNewRecords(2)
		intact, incomplete := owner.startOffer(t.Context(), records[0]), owner.startOffer(t.Context(), records[1])
		payload := owner.payloads[1]
		f.interceptOnce(bucket.OperationGet, "", func(apply func() error) error {
			owner.payloads[1] = nil
			return apply()
		})
		requireNoError(t, <-intact)
		requireErrorNaming(t, <-incomplete, records[1].ID.String())
		// Neither the root nor the history of resends may list the record.
		owner.payloads[1] = payload
		requireNoError(t, <-owner.startOffer(t.Context(), records[1]))
		owner.requirePartCount(2)
		f.requireChecked()
	})
}

func TestRoundOfRecordsStoresEachEntryOnce(t *testing.T) {
	for _, streamCount := range []int{1, 60} {
		runWithFixture(t, func(_ *testing.T, f *fixture) {
			owner := f.newRecordOwner(20 << 10)
			var originals []record
			for range 20 {
				originals = append(originals, f.newRecord(push{largeTenant, streamCount, 60 / streamCount, time.Second}))
			}
			owner.runRound(append(originals, originals[0]), 60, time.Now(), time.Now())
			f.requireChecked()
			f.requireEntries(1)
		})
	}
}
