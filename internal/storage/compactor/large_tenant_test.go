package compactor

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

func (f *fixture) newCurrentRecords() []record {
	return []record{f.newRecord(push{largeTenant, 20, 5, 5 * time.Second})}
}

// requireChecked checks that each entry is stored once in a checked object, and otherwise only in spare ones.
func (f *fixture) requireChecked() {
	f.t.Helper()
	f.requireEntries(1)
	if !catalog.AreChecked(catalog.OmitSpareObjects(f.listObjects(largeTenant))) {
		f.t.Fatal("the tenant has an unchecked object")
	}
}

// publishEverySecond publishes the result of getRecords in count slices.
func (f *fixture) publishEverySecond(count int, getRecords func() []record) {
	for range count {
		requireNoError(f.t, f.publishSlice(getRecords()...))
		time.Sleep(time.Second)
	}
}

func TestSlicesStoreLateAndResentEntriesOnce(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		var previous []record
		f.publishEverySecond(30, func() []record {
			resent := previous
			previous = append(f.newCurrentRecords(), f.newRecord(push{largeTenant, 2, 1, 5 * time.Minute}))
			return slices.Concat(resent, previous)
		})
		f.requireChecked()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestSlicesOfScatteredTimestampsEndChecked(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		f.publishEverySecond(2, func() []record { return []record{f.newRecord(push{largeTenant, 2, 150, 80 * day})} })
		f.requireEntries(1)
		f.runInBackground(day, f.flusher)
		f.requireFinalForm()
	})
}

func TestDamagedObjectsStopNoSlice(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		original := f.newRecord(push{largeTenant, 20, 5, time.Minute})
		requireNoError(t, f.publishSlice(original))
		holder := f.listObjects(largeTenant)[0]
		restore := f.corruptObject(holder.Key(), holder.Section.Length-1)
		// The table of a new node cannot load the holder, so the slice must check none of its entries.
		f.flusher = f.newCompactor()
		requireNoError(t, f.publishSlice(original, f.newRecord(push{largeTenant, 20, 5, time.Minute})))
		restore()
		f.requireKinds(100, 0, 200)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

// The owner of an earlier release cannot publish a large tenant's sections without this node.
func TestOfferOfAnEarlierReleaseCommitsItsIntactSectionsAndNoRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.sequence, f.isUpgradePending = model.LargeTenantSequence, true
		intact, damaged := f.flushRecords(1, f.newCurrentRecords()...), f.flushRecords(1, f.newCurrentRecords()...)
		restore := f.corruptObject(catalog.Level0Key(1, damaged.ID), damaged.Sections[0].Offset+10)
		offer := publish.Offer{Objects: []model.Level0Object{intact, damaged}}
		require.Equal(t, catalog.Level0Set{1: model.NewIDSet(damaged.ID)}, require.Value(f.flusher.HandleOffer(t.Context(), offer)).Failed)
		restore()
		require.Equal(t, publish.OfferResult{}, require.Value(f.flusher.HandleOffer(t.Context(), offer)))
		f.requireEntries(1)
		require.Equal(t, "RLC\x04", string(f.readObject(catalog.ManifestKey(largeTenant))[:4]))
		require.Equal(t, true, require.Value(f.flusher.HandleOffer(t.Context(), publish.Offer{})).RecordFailure != "")
		for _, part := range []merge.Part{{}, {Class: sched.Round, Inputs: []merge.Input{{{}}}}} {
			_, err := f.flusher.RunMergePart(t.Context(), part)
			requireErrorNaming(t, err, "round")
		}
	})
}

func TestCompactionOfCheckedObjectsDuringASliceCausesNoRewrite(t *testing.T) {
	runWithSliceNode(t, func(t *testing.T, f *fixture) {
		f.sequence = model.LargeTenantSequence
		publishEntries := func() { f.publishRecords(f.newRecord(push{largeTenant, 5, 5, time.Minute})) }
		publishEntries()
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			requireNoError(t, f.newCompactor().RunTask(t.Context(), Task{Tenants: []string{largeTenant}, DeletionDelay: time.Hour}))
			return apply()
		})
		publishEntries()
		f.requireChecked()
		if count := testutil.ToFloat64(f.flusher.metrics.compacted.Entries); count > 0 {
			t.Errorf("the owner wrote %v entries again, expected none", count)
		}
	})
}

func TestSlicesAreJoinedOnceAndCanBeRebuilt(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const sliceCount = 4
		time.Sleep(time.Minute)
		f.sequence = model.LargeTenantSequence
		f.flusher.budget.ObjectBytes = 32 << 20
		for range sliceCount {
			f.publishRecords(f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
		}
		f.runInBackground(3*time.Hour-time.Minute, f.flusher)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		if count := len(f.listObjects(largeTenant)); count != sliceCount {
			t.Fatalf("the tenant has %d objects before 3 hours, expected %d", count, sliceCount)
		}
		f.runInBackground(2*day, f.flusher)
		joined, report := f.listObjects(largeTenant), f.verifyBucket()
		entryCount, compactedCount := int64(len(f.entries[largeTenant])), int64(testutil.ToFloat64(f.flusher.metrics.compacted.Entries))
		if len(joined) != 1 || !joined[0].IsChecked || compactedCount != entryCount || report.DistinctEntries != entryCount || report.ProblemCount > 0 {
			t.Fatalf("compaction wrote %d entries to %+v, with the report %+v; expected %d in one checked object", compactedCount, joined, report, entryCount)
		}
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(largeTenant)))
		f.requireChecked()
	})
}

func TestForcedCompactionReplacesLaterCopiesAtTheSmallestFanIn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.ObjectBytes = 32 << 20
		var originals []record
		for index := range uint64(4) {
			originals = append(originals, f.newRecord(push{largeTenant, 3, 1, time.Second}))
			entries := block.Merge([]block.Source{block.NewRecordSource(originals[index].data)}, block.ScanOptions{TimeRange: model.AllTime})
			entries.Next()
			entries.Run().Entries[0].Arrival++
			f.sequence = model.LargeTenantSequence + index
			f.publishRecords(record{largeTenant, block.AppendRecord(nil, []model.Run{entries.Run()})}, f.newRecord(push{largeTenant, 30, 300, time.Second}))
			entries.Close()
		}
		f.sequence = 0
		f.publishRecords(originals...)
		f.flusher.budget.MergeBytes = 1
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireChecked()
		if actual, limit := testutil.ToFloat64(f.flusher.metrics.compacted.Entries), 1.01*float64(len(f.entries[largeTenant])); actual > limit {
			t.Errorf("compaction wrote %v entries, expected at most %v", actual, limit)
		}
	})
}

func TestForcedCompactionRemovesExpiredEntriesAndFindsCopiesInJoinedObjects(t *testing.T) {
	for _, isExpiry := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			time.Sleep(time.Minute)
			f.flusher.budget.ObjectBytes = 32 << 20
			original := f.newRecord(push{largeTenant, 1, 1, time.Second})
			entries := block.Merge([]block.Source{block.NewRecordSource(original.data)}, block.ScanOptions{TimeRange: model.AllTime})
			defer entries.Close()
			entries.Next()
			entries.Run().Entries[0].Arrival++
			f.sequence = model.LargeTenantSequence
			f.publishRecords(record{largeTenant, block.AppendRecord(nil, []model.Run{entries.Run()})}, f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
			cutoff := time.Now().Add(-6 * time.Second)
			f.publishRecords(f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
			// A pass between the times at which the two runs are due would join each by itself.
			time.Sleep(4 * time.Hour)
			f.runInBackground(time.Hour, f.flusher)
			if objects := f.listObjects(largeTenant); len(objects) != 1 || !objects[0].IsJoined || len(objects[0].RollupDetails) == 0 {
				t.Fatalf("the tenant has %d objects, expected a joined one", len(objects))
			}
			if isExpiry {
				f.retention = time.Since(cutoff)
			} else {
				f.sequence = 0
				f.publishRecords(original)
			}
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			spareCount := f.countSpareEntries(largeTenant)
			if isExpiry {
				f.requireChecked()
			} else if spareCount != 1 || !catalog.AreChecked(catalog.OmitSpareObjects(f.listObjects(largeTenant))) {
				t.Errorf("the objects are %+v, expected checked ones and a spare one with the earlier copy", f.listObjects(largeTenant))
			}
			if report := f.verifyBucket(); report.StoredEntries != report.DistinctEntries+spareCount || report.ProblemCount > 0 {
				t.Errorf("the report is %+v, expected no problem, and no copies but %d spare ones", report, spareCount)
			}
		})
	}
}
