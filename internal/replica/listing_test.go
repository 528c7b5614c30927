package replica

import (
	"math/rand/v2"
	"slices"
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

func TestListingByTimeIndexEqualsAFullScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := newBacklogReplica(0)
	for sequence := range uint64(3000) {
		// A few records are late or early.
		start := int64(sequence) + int64(random.ExpFloat64()*random.NormFloat64()*20)
		r.addRecord(&Record{Header: Header{
			ID: model.ID{Sequence: sequence + 1}, Tenant: testTenant,
			TimeRange: model.TimeRange{Min: start, Max: start + random.Int64N(5)},
		}})
		if held := r.tenantRecords[testTenant]; random.IntN(200) == 0 {
			var dropped model.IDSet
			for _, record := range held[random.IntN(3)*len(held)/4:][:random.IntN(len(held)/2+1)] {
				dropped.Add(record.ID)
			}
			r.dropRecords(dropped)
		}
		start = random.Int64N(int64(sequence) + 10)
		timeRange := model.TimeRange{Min: start, Max: start + random.Int64N(300)}
		expected := slices.DeleteFunc(slices.Clone(r.tenantRecords[testTenant]),
			func(record *Record) bool { return !record.TimeRange.Overlaps(timeRange) })
		if actual := r.List(testTenant, timeRange).Records; !slices.Equal(expected, actual) {
			t.Fatalf("after %d records, %v lists %d records; expected %d", sequence+1, timeRange, len(actual),
				len(expected))
		}
	}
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
