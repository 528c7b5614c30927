package compactor

import (
	"bytes"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
)

func TestUndecodableRecordIsKeptAndNamedByEachCompaction(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		damaged := f.newRecord(push{"acme", 1, 1, time.Minute})
		damaged.data[len(damaged.data)/2] ^= 1
		tenants := groupRecords([]record{damaged})
		tenants[0].Records = []*replica.Record{{Header: replica.Header{TimeRange: model.TimeRange{Min: 5, Max: 7}, EntryCount: 1}}}
		object, err := f.flusher.Flush(t.Context(), 2, model.ID{Sequence: 100}, tenants)
		requireNoError(t, err)
		key := catalog.Level0Key(2, object.ID)
		for range 2 {
			requireErrorNaming(t, f.newCompactor().CompactAll(t.Context(), 0), key)
		}
		f.requirePublished(object, false)
		if !bytes.Contains(f.readObject(key), damaged.data) {
			t.Errorf("object %s does not have the record", key)
		}
	})
}
