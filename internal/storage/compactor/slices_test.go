package compactor

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
	"ringlog/internal/storage/table"
)

func runWithSliceNode(t *testing.T, test func(*testing.T, *fixture)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		f.horizon = table.DefaultHorizon
		f.flusher = f.newCompactor()
		test(t, f)
	})
}

// readRecords returns one record at a time.
func (f *fixture) readRecords(_ context.Context, _ model.PartitionID, ids []model.ID) (fetched replica.Fetched, _ error) {
	if payload := f.payloads[ids[0].Sequence-model.LargeTenantSequence-1]; payload != nil {
		fetched.Records = []replica.FetchedRecord{{Header: replica.Header{ID: ids[0]}, Payload: payload}}
	}
	return fetched, nil
}

// storeRecords gives records new IDs.
func (f *fixture) storeRecords(records ...record) (held []*replica.Record) {
	for _, stored := range records {
		held = append(held, &replica.Record{Header: replica.Header{
			ID: model.ID{Writer: model.Incarnation{1: 1}, Sequence: model.LargeTenantSequence + 1 + uint64(len(f.payloads))}, Tenant: stored.tenant, RawBytes: 1 << 20, EntryCount: 1 << 10, TimeRange: model.AllTime,
		}})
		f.payloads = append(f.payloads, stored.data)
	}
	return held
}

func (f *fixture) publishSlice(records ...record) error {
	return f.flusher.PublishSlice(f.t.Context(), 1, f.storeRecords(records...), func() {})
}

// requireKinds checks the numbers of checked, spare and other entries.
func (f *fixture) requireKinds(expected ...int64) {
	f.t.Helper()
	actual := make([]int64, 3)
	for _, object := range f.listObjects(largeTenant) {
		actual[slices.Index([]bool{object.IsChecked, object.IsSpare, true}, true)] += object.Section.EntryCount
	}
	require.Equal(f.t, expected, actual)
	require.Equal(f.t, []string(nil), f.verifyBucket().Problems)
}

func TestSliceStoresRebatchedResendsAsSpareWithoutReadingAnObject(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		// Each record fills several objects.
		first, second := f.newRecord(push{largeTenant, 3, 2000, time.Minute}), f.newRecord(push{largeTenant, 3000, 2, time.Minute})
		counter := f.countRequests(0)
		requireNoError(t, f.publishSlice(first, first))
		requireNoError(t, f.publishSlice(newAttempt(first, time.Now()), second))
		requireNoError(t, f.publishSlice(second))
		require.Equal(t, 0, counter.counts[bucket.OperationReadRange])
		f.requireKinds(12000, 12000, 0)
		f.requireChecked()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestSliceWithEarlierCopiesStaysVisibleToSearchesAfterAMerge(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		original := f.newRecord(push{largeTenant, 2, 2, time.Second})
		requireNoError(t, f.publishSlice(newAttempt(original, time.Now())))
		requireNoError(t, f.publishSlice(newAttempt(original, time.Now().Add(time.Second))))
		require.Equal(t, true, f.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
		requireNoError(t, f.publishSlice(original))
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		if spare := f.listSpareObjects(largeTenant); len(spare) != 1 || spare[0].HasOnlyLaterCopies {
			t.Errorf("the spare objects are %+v, expected one that searches read", spare)
		}
	})
}

func TestSliceCopiesStayVisibleIfANewTableLacksTheArrivalsOfTheirHolder(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		original := f.newRecord(push{largeTenant, 2, 2, time.Second})
		requireNoError(t, f.publishSlice(newAttempt(original, time.Now())))
		f.flusher = f.newCompactor()
		requireNoError(t, f.publishSlice(original))
		require.Equal(t, false, f.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
	})
}

func TestSliceInTheRangeOfALostObjectReadsNoOtherObject(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		lost, kept := f.newRecord(push{largeTenant, 3, 100, time.Minute}), f.newRecord(push{largeTenant, 4, 100, time.Minute})
		requireNoError(t, f.publishSlice(lost))
		lostKey := f.listObjects(largeTenant)[0].Key()
		requireNoError(t, f.publishSlice(kept))
		requireNoError(t, f.bucket.Delete(t.Context(), lostKey))
		requireNoError(t, require.Value(repair.FindDamagedObject(t.Context(), f.flusher.store, lostKey, nil)).Abandon(t.Context()))
		readIngestedBytes := func() int64 {
			return require.Value(f.flusher.store.ReadManifest(t.Context(), largeTenant)).GetIngestionCounter().RawBytes
		}
		expected, keptKey := readIngestedBytes()+250, f.listObjects(largeTenant)[0].Key()
		// The table learns of the abandonment from the validation of this line, which has 250 bytes.
		requireNoError(t, f.publishSlice(f.newRecord(push{largeTenant, 1, 1, time.Second})))
		f.bucket.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
			if key == keptKey {
				t.Errorf("the commit reads object %s", key)
			}
			return apply()
		})
		requireNoError(t, f.publishSlice(lost, kept))
		require.Equal(t, expected, readIngestedBytes())
	})
}

func TestSliceWithCopiesOfARoundStaysVisibleToSearches(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		original := f.newRecord(push{largeTenant, 2, 2, time.Second})
		f.publishInSlices(newAttempt(original, time.Now()))
		requireNoError(t, f.publishSlice(original))
		require.Equal(t, false, f.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
	})
}

func TestSliceLeavesEntriesBeforeTheHorizonToCompaction(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		scattered := f.newRecord(push{largeTenant, 2, 100, 300 * 24 * time.Hour})
		requireNoError(t, f.publishSlice(f.newRecord(push{largeTenant, 1, 1, time.Second})))
		for range 2 {
			requireNoError(t, f.publishSlice(scattered))
		}
		f.requireKinds(1, 0, 400)
		f.requireEntries(2)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestSliceKeepsExtremeTimestampsAndACopyWithAnotherLevel(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		newRecord := func(level model.Level, timestamps ...int64) record {
			run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: "api"}})}
			for _, timestamp := range timestamps {
				run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Level: level})
			}
			return record{largeTenant, block.AppendRecord(nil, []model.Run{run})}
		}
		now := time.Now().UnixNano()
		requireNoError(t, f.publishSlice(newRecord(model.LevelInfo, now)))
		requireNoError(t, f.publishSlice(newRecord(model.LevelFatal, math.MinInt64, now, math.MaxInt64)))
		f.requireKinds(2, 0, 2)
	})
}

func TestSliceNeedsLevel0OnlyAfterAPermanentFailure(t *testing.T) {
	for name, test := range map[string]struct {
		causeFailure func(*fixture, *record)
		isPermanent  bool
	}{
		"released record": {causeFailure: func(_ *fixture, sliced *record) { sliced.data = nil }},
		"outage": {causeFailure: func(f *fixture, _ *record) {
			f.bucket.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
				return status.Errorf(status.Unavailable, "injected outage")
			})
		}},
		"undecodable record": {isPermanent: true, causeFailure: func(_ *fixture, sliced *record) { sliced.data = sliced.data[:20] }},
		"damaged manifest": {isPermanent: true, causeFailure: func(f *fixture, _ *record) {
			f.corruptObject(catalog.ManifestKey(largeTenant), 10)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSliceNode(t, func(t *testing.T, f *fixture) {
				shape := push{largeTenant, 1, 1, time.Second}
				requireNoError(t, f.publishSlice(f.newRecord(shape)))
				sliced := f.newRecord(shape)
				test.causeFailure(f, &sliced)
				if err := f.publishSlice(f.newRecord(shape), sliced); err == nil || errors.Is(err, replica.ErrNeedsLevel0) != test.isPermanent {
					t.Errorf("the slice has ended with %v, expected an error with isPermanent=%t", err, test.isPermanent)
				}
			})
		})
	}
}

func TestRecordsThatAFullRootHasForgottenAreStoredOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stored := f.storeRecords(f.newRecord(push{largeTenant, 1, 1, time.Second}))[0]
		var records []*replica.Record
		for writer := range byte(100) {
			records = append(records, &replica.Record{Header: stored.Header})
			records[writer].ID.Writer[0] = writer
		}
		for _, sliced := range [][]*replica.Record{records[1:], records[:1]} {
			requireNoError(t, f.flusher.PublishSlice(t.Context(), 1, sliced, func() {}))
		}
		require.Equal(t, 1, require.Value(f.flusher.store.ReadManifest(t.Context(), largeTenant)).GetSourceIDs(1).Len())
		requireNoError(t, f.flusher.PublishSlice(t.Context(), 1, records[1:], func() {}))
		f.requireChecked()
	})
}

// A copy in level 0 could be published after the slice has expired.
func TestFlushOfRecordsThatASliceHasCommittedUploadsNothing(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		stored := f.newRecord(push{largeTenant, 1, 1, time.Second})
		held, input := f.storeRecords(stored), groupRecords([]record{stored})
		requireNoError(t, f.flusher.PublishSlice(t.Context(), 1, held, func() {}))
		input[0].Records = held
		_, err := f.flusher.Flush(t.Context(), 1, model.ID{Sequence: model.LargeTenantSequence + 1}, input)
		published, _ := errors.AsType[*replica.PublishedRecordsError](err)
		require.Equal(t, &replica.PublishedRecordsError{IDs: model.NewIDSet(held[0].ID)}, published)
	})
}
