package query_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/table"
	"ringlog/internal/storage/table/tabletest"
	"ringlog/internal/version"
)

func (f *followTest) readRecords(_ context.Context, partition model.PartitionID, ids []model.ID) (replica.Fetched, error) {
	payload, err := f.ReadRecord(partition%partitionCount, ids[0], nil)
	return replica.Fetched{Records: []replica.FetchedRecord{{Header: replica.Header{ID: ids[0]}, Payload: payload}}}, err
}

// makeTenantLarge applies to all later records.
func (f *followTest) makeTenantLarge() {
	f.sequence += model.LargeTenantSequence
	f.startTables()
}

// startTables replaces the compactor by one that publishes slices, unless it has done so before.
func (f *followTest) startTables() {
	if f.tables != nil {
		return
	}
	store := catalog.NewStore(catalog.Config{Bucket: f.store, IsFeatureActive: func(version.Feature) bool { return true }})
	f.compactor = compactor.New(compactor.Config{
		Store: store, ReadRecords: f.readRecords, GetTables: func() *table.Service { return f.tables }, Logger: slog.New(slog.DiscardHandler),
	})
	f.tables = tabletest.NewService(store, table.DefaultHorizon, f.compactor.CommitSlices)
}

// commitRecords commits the partition's records in a slice. Without listsRecords, the root does not name them, as after the early
// commit of a slice's checked objects.
func (f *followTest) commitRecords(partition model.PartitionID, listsRecords bool) (records []*replica.Record) {
	for _, listed := range mustSucceed(f.List(f.t.Context(), testTenant, model.AllTime, 1<<20, nil)).Records {
		if listed.Partition == partition {
			records = append(records, &replica.Record{Header: replica.Header{
				ID: listed.ID, Tenant: testTenant, TimeRange: listed.TimeRange, EntryCount: uint32(listed.EntryCount),
			}})
		}
	}
	if !listsRecords {
		partition += partitionCount
	}
	if len(records) > 0 {
		mustSucceed(0, f.compactor.PublishSlice(f.t.Context(), partition, records, func() {}))
	}
	return records
}

// publishRecords commits the partition's records, and releases them.
func (f *followTest) publishRecords(partition model.PartitionID) {
	records := f.commitRecords(partition, true)
	f.withLock(func() {
		for _, record := range records {
			delete(f.records, quorum.RecordKey{Partition: partition, ID: record.ID})
			f.publishedThrough = max(f.publishedThrough, record.TimeRange.Max)
		}
		f.publishCount++
	})
}

func TestFollowerReplaysARecordThatWasPublishedUnread(t *testing.T) {
	f := newFollowTest(t)
	f.makeTenantLarge()
	f.requireLines(f.pushRange(0, 1, 2)...)
	unread := f.pushRange(0, 3, 2)
	f.publishRecords(0)
	f.requireLines(unread...)
}

func TestFollowerNeedsNoObjectForPublishedRecordsThatItHasRead(t *testing.T) {
	f := newFollowTest(t)
	f.makeTenantLarge()
	f.requireLines(f.pushRange(0, 1, 2)...)
	f.publishRecords(0)
	f.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if strings.HasSuffix(key, ".data") {
			return errors.New("injected failure")
		}
		return apply()
	})
	f.requireLines(f.pushRange(0, 3, 2)...)
}

func TestFollowerModelWithSlices(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range *followSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newFollowModel(t, seed, seed%4 < 2)
			m.hasSlices = true
			m.makeTenantLarge()
			m.runSteps(seed%8 < 4)
		})
	}
}
