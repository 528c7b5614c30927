package compactor

import (
	"context"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// partialReplicas holds payloads by sequence. Only its second node has them, and it returns one at a time.
type partialReplicas [][]byte

func (partialReplicas) ListReplicas(model.PartitionID) []model.NodeID {
	return []model.NodeID{"empty", "complete"}
}

func (r partialReplicas) FetchRecords(_ context.Context, nodes []model.NodeID, _ model.PartitionID, ids []model.ID) (replica.Fetched, error) {
	if nodes[0] == "empty" {
		return replica.Fetched{}, nil
	}
	return replica.Fetched{Records: []replica.FetchedRecord{{Header: replica.Header{ID: ids[0]}, Payload: r[ids[0].Sequence]}}}, nil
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
	var records []*replica.Record
	for _, original := range originals {
		records = append(records, &replica.Record{Header: replica.Header{
			ID: model.ID{Sequence: uint64(len(o.payloads))}, Tenant: largeTenant, RawBytes: 250 * entryCount, EntryCount: entryCount,
			TimeRange: model.TimeRange{Min: end.Add(-time.Second).UnixNano(), Max: end.UnixNano()},
		}})
		o.payloads = append(o.payloads, newAttempt(original, arrival).data)
	}
	requireNoError(o.t, o.node.PublishRecords(o.t.Context(), 1, records, true))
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

func TestRoundOmitsAResentRecordOnlyIfItsOriginalIsStored(t *testing.T) {
	for name, test := range map[string]struct {
		// The arrivals are relative to the first round.
		originalArrival, resendArrival time.Duration
		damage                         func(*fixture, catalog.Object)
		expectedPartCount              float64
	}{
		"intact":         {resendArrival: time.Second, expectedPartCount: 1},
		"earlier copy":   {resendArrival: -time.Second, expectedPartCount: 2},
		"published late": {originalArrival: -time.Minute, expectedPartCount: 2},
		"missing": {expectedPartCount: 2, damage: func(f *fixture, object catalog.Object) {
			requireNoError(f.t, f.bucket.Delete(f.t.Context(), object.Key()))
		}},
		"corrupt": {expectedPartCount: 2, damage: func(f *fixture, object catalog.Object) {
			f.corruptObject(object.Key(), object.Section.Offset+object.Section.Length/2)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				owner := f.newRecordOwner(0)
				start, originals := time.Now(), []record{f.newRecord(push{largeTenant, 5, 2, time.Second})}
				owner.runRound(originals, 10, start, start.Add(test.originalArrival))
				if test.damage != nil {
					test.damage(f, f.listObjects(largeTenant)[0])
				}
				owner.runRound(originals, 10, start, start.Add(test.resendArrival))
				partCount, objectCount := testutil.ToFloat64(owner.node.metrics.mergeParts), len(f.listObjects(largeTenant))
				if partCount != test.expectedPartCount || objectCount != int(test.expectedPartCount) {
					t.Errorf("%v parts wrote %d objects, expected %v of both", partCount, objectCount, test.expectedPartCount)
				}
			})
		})
	}
}
