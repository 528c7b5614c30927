package compactor

import (
	"context"
	"testing"
	"time"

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

func TestOnlySparseRoundsOfSeveralPartsPreferLevel0(t *testing.T) {
	for name, testCase := range map[string]struct {
		recordCount, streamCount int
		expected                 bool
	}{"busy streams": {4, 3, false}, "quiet streams": {4, 300, true}, "one part": {1, 300, false}} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.Sleep(time.Hour)
				var payloads partialReplicas
				var records []*replica.Record
				for sequence := range uint64(testCase.recordCount) {
					start := time.Now().UnixNano()
					time.Sleep(time.Second)
					payloads = append(payloads, f.newRecord(push{"acme", testCase.streamCount, 600 / testCase.streamCount, time.Second}).data)
					records = append(records, &replica.Record{Header: replica.Header{
						ID: model.ID{Sequence: sequence}, Tenant: "acme", RawBytes: 4 << 10,
						TimeRange: model.TimeRange{Min: start, Max: time.Now().UnixNano()},
					}})
				}
				actual, err := f.newCompactorWithConfig(Config{Replicas: payloads, RoundPartBytes: 4 << 10}).PublishRecords(t.Context(), 1, records, false)
				if err != nil || actual != testCase.expected {
					t.Errorf("prefersLevel0 is %t, with the error %v; expected %t", actual, err, testCase.expected)
				}
				if !actual {
					f.requireEntries(1)
				} else if keys := f.listKeys("tenants/"); len(keys) > 0 {
					t.Errorf("the declined round has left %v", keys)
				}
			})
		})
	}
}

func TestRecordsThatAFullRootHasForgottenAreStoredOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		node := f.newCompactorWithConfig(Config{Replicas: partialReplicas{f.newRecord(push{"acme", 1, 1, time.Second}).data}})
		var records []*replica.Record
		for writer := range byte(100) {
			records = append(records, &replica.Record{Header: replica.Header{ID: model.ID{Writer: model.Incarnation{writer}}, Tenant: "acme"}})
		}
		for _, offered := range [][]*replica.Record{records[1:], records[:1]} {
			_, err := node.PublishRecords(t.Context(), 1, offered, true)
			requireNoError(t, err)
		}
		manifest, err := node.store.ReadManifest(t.Context(), "acme")
		requireNoError(t, err)
		if count := manifest.GetSourceIDs(1).Len(); count != 1 {
			t.Errorf("the root lists %d records, expected only that of the last round", count)
		}
		_, err = node.PublishRecords(t.Context(), 1, records[1:], true)
		requireNoError(t, err)
		requireNoError(t, node.CompactAll(t.Context(), 0))
		f.requireEntries(1)
	})
}
