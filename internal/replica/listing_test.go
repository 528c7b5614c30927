package replica

import (
	"testing"

	"ringlog/internal/model"
)

// newBacklogReplica returns a replica with recordCount records, whose sequence numbers start at 1.
func newBacklogReplica(recordCount int) *Replica {
	r := newTestPartition(nil).nodes[0].Replica
	for index := range recordCount {
		r.addRecord(&Record{Header: Header{ID: model.ID{Sequence: uint64(index + 1)}, Tenant: testTenant, TimeRange: testRange}})
	}
	return r
}

func TestPreparedListingIgnoresLaterChanges(t *testing.T) {
	r := newBacklogReplica(3)
	complete := r.PrepareListing(testTenant, model.AllTime)
	r.dropRecords(model.NewIDSet(model.ID{Sequence: 2}))
	r.addRecord(&Record{Header: Header{ID: model.ID{Sequence: 4}, Tenant: testTenant, TimeRange: testRange}})
	var sequences []uint64
	for _, record := range complete().Records {
		sequences = append(sequences, record.ID.Sequence)
	}
	requireEqualSlices(t, "the listed sequence numbers", sequences, 1, 2, 3)
}

// BenchmarkListing compares a whole listing with the part that needs the replica's lock.
func BenchmarkListing(b *testing.B) {
	r := newBacklogReplica(470_000)
	b.Run("whole", func(b *testing.B) {
		for b.Loop() {
			r.List(testTenant, model.AllTime)
		}
	})
	b.Run("locked", func(b *testing.B) {
		for b.Loop() {
			r.PrepareListing(testTenant, model.AllTime)
		}
	})
}
