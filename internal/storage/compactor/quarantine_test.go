package compactor

import (
	"testing"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

func TestUndecodableRecordNeedsNoOperator(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		damaged := f.newRecord(push{"acme", 1, 1, time.Minute})
		damaged.data[len(damaged.data)/2] ^= 1
		tenants := groupRecords([]record{damaged})
		tenants[0].Records = []*replica.Record{{Header: replica.Header{TimeRange: model.TimeRange{Min: 5, Max: 7}, EntryCount: 1}}}
		_, err := f.flusher.Flush(t.Context(), 2, model.ID{Sequence: 100}, tenants)
		requireNoError(t, err)
		knownbug.Expect(t, "An undecodable record needs an operator", func() error { return f.flusher.CompactAll(t.Context(), 0) })
	})
}
