package compactor

import (
	"bytes"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

func TestT10CompactionKeepsEntriesWhoseStoredCopiesAreInADamagedObject(t *testing.T) {
	for name, damageObject := range map[string]func(*fixture, catalog.Object){
		"intact": nil,
		"missing": func(f *fixture, object catalog.Object) {
			requireNoError(f.t, f.bucket.Delete(f.t.Context(), object.Key()))
		},
		"corrupt lines":   func(f *fixture, object catalog.Object) { f.corruptObject(object.Key(), 10) },
		"corrupt summary": func(f *fixture, object catalog.Object) { f.corruptObject(object.Key(), object.SummaryOffset+10) },
		"corrupt block of another service": func(f *fixture, object catalog.Object) {
			blocks, err := block.ReadBlockList(object.Section, merge.NewBucketReader(f.t.Context(), f.bucket, object.Key()))
			requireNoError(f.t, err)
			f.corruptObject(object.Key(), blocks[0].Frames[0].Offset+1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				time.Sleep(time.Hour)
				f.sequence = model.LargeTenantSequence
				const entryCount = 20
				resent := f.newRecord(push{largeTenant, 4, entryCount / 4, time.Second})
				f.publishRecords(resent, record{largeTenant, block.AppendRecord(nil, []model.Run{{
					Key:     model.AppendStreamKey(nil, model.Labels{{Name: model.ServiceNameLabel, Value: "large"}}),
					Entries: []model.Entry{{Timestamp: time.Now().UnixNano(), Line: bytes.Repeat([]byte("x"), merge.FinishedRunBytes)}},
				}})})
				first := f.listObjects(largeTenant)[0]
				f.sequence = 0
				f.publishRecords(resent)
				// A compaction drops the unchecked copies, or fails at a damaged object.
				expectedCount := int64(0)
				if damageObject != nil {
					damageObject(f, first)
					expectedCount = entryCount
				}
				_ = f.flusher.CompactAll(t.Context(), 0)
				var actualCount int64
				for _, object := range f.listObjects(largeTenant) {
					if object.ID != first.ID {
						actualCount += object.Section.EntryCount
					}
				}
				if actualCount != expectedCount {
					t.Errorf("the resend has %d stored entries, expected %d", actualCount, expectedCount)
				}
			})
		})
	}
}
