package compactor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
)

// newAttempt returns the entries of original with another arrival.
func newAttempt(original record, arrival time.Time) record {
	entries := block.Merge([]block.Source{block.NewRecordSource(original.data)}, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	var runs []model.Run
	for entries.Next() {
		run := model.Run{Key: append(model.StreamKey(nil), entries.Run().Key...)}
		for _, entry := range entries.Run().Entries {
			entry.Line, entry.Arrival = append([]byte(nil), entry.Line...), arrival.UnixMicro()
			run.Entries = append(run.Entries, entry)
		}
		runs = append(runs, run)
	}
	return record{original.tenant, block.AppendRecord(nil, runs)}
}

// importRecords publishes each record in a slice, delay after its arrival.
func (f *fixture) importRecords(records []record, delay time.Duration) {
	f.sequence = max(f.sequence, model.LargeTenantSequence)
	for _, original := range records {
		f.publishRecords(newAttempt(original, time.Now().Add(-delay)))
	}
}

// newImport returns two records, each of which makes a finished run.
func (f *fixture) newImport() []record {
	time.Sleep(time.Minute)
	f.flusher.budget.ObjectBytes = 32 << 20
	shape := push{largeTenant, 30, 300, 12 * time.Second}
	return []record{f.newRecord(shape), f.newRecord(shape)}
}

// countEntriesWithArrival returns the number of stored entries whose last arrival is at least earliest.
func (f *fixture) countEntriesWithArrival(earliest time.Time) (count int) {
	for _, object := range f.listObjects(largeTenant) {
		inputs := []merge.Input{merge.NewInput([]catalog.Object{object})}
		require.Value(merge.CountEntriesWithin(f.t.Context(), f.flusher.store, inputs, merge.CountOptions{
			TimeRange: model.AllTime, VisitRun: func(run model.Run) {
				count += len(slices.DeleteFunc(slices.Clone(run.Entries), func(entry model.Entry) bool {
					return entry.GetLastArrival() < earliest.UnixMicro()
				}))
			},
		}))
	}
	return count
}

func TestCompactionKeepsTheArrivalOfALateResendAndRewritesNoHolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ isUpgradePending, isForced bool }{{false, false}, {false, true}, {true, false},
		{true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				runCompaction := func() {
					time.Sleep(48 * time.Hour)
					if test.isForced {
						requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
					} else {
						requireNoError(t, f.flusher.Maintain(t.Context()))
					}
				}
				records := f.newImport()
				f.importRecords(records, time.Minute)
				time.Sleep(4 * time.Hour)
				requireNoError(t, f.flusher.Maintain(t.Context()))
				holder, resendTime := f.listObjects(largeTenant)[0], time.Now()
				f.sequence, f.isUpgradePending = 0, test.isUpgradePending
				f.publishRecords(newAttempt(records[0], resendTime), newAttempt(records[1], resendTime))
				if runCompaction(); test.isUpgradePending {
					require.Equal(t, 0, f.countSpareEntries(largeTenant))
					f.isUpgradePending = false
					runCompaction()
				}
				require.Equal(t, []catalog.Object{holder}, catalog.OmitSpareObjects(f.listObjects(largeTenant)))
				require.Equal(t, len(f.entries[largeTenant]), f.countEntriesWithArrival(resendTime))
				require.Equal(t, []string(nil), f.verifyBucket().Problems)
			})
		})
	}
}

func TestCompactionDropsALateResendOfEntriesThatWerePublishedOnTime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		records := f.newImport()
		f.importRecords(records, 0)
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		f.sequence = 0
		f.publishRecords(newAttempt(records[0], time.Now()))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		if objects := f.listObjects(largeTenant); len(objects) != 1 || !objects[0].IsJoined {
			t.Errorf("the tenant has %d objects, expected only the joined one", len(objects))
		}
	})
}

// Each holder spans all streams, as slices do, and the unchecked entries take over 20 batches of a probe.
func TestCompactionReadsEachHolderAboutOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		f.flusher.budget.ObjectBytes = 32 << 20
		var resent []record
		for range 6 {
			resent = append(resent, f.newRecord(push{largeTenant, 300, 1, 12 * time.Second}))
			f.sequence = max(f.sequence, model.LargeTenantSequence)
			f.publishRecords(newAttempt(resent[len(resent)-1], time.Now()),
				f.newRecord(push{largeTenant, 300, 30, 12 * time.Second}))
		}
		holders := f.listObjects(largeTenant)
		f.sequence, f.flusher.budget.DenseBlockBytes = 0, 128<<10
		f.publishRecords(append(resent, f.newRecord(push{largeTenant, 300, 30, 12 * time.Second}))...)
		counter := f.countRequests(0)
		requireNoError(t, f.flusher.RunTask(t.Context(), Task{Tenants: []string{largeTenant}, DeletionDelay: time.Hour}))
		if actual, limit := counter.counts[bucket.OperationReadRange], 12*len(holders); actual > limit {
			t.Errorf("compaction made %d reads for %d holders, expected at most %d", actual, len(holders), limit)
		}
		require.Equal(t, 10800.0, testutil.ToFloat64(f.flusher.metrics.compacted.Entries))
		require.Equal(t, 1800, f.countSpareEntries(largeTenant))
		require.Equal(t, false, f.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
		f.requireChecked()
	})
}

func TestCompactionKeepsAFewCopiesInsteadOfVerifyingALargeHolder(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		f.flusher.budget.ObjectBytes = 32 << 20
		small, large := f.newRecord(push{largeTenant, 2, 2, time.Second}),
			f.newRecord(push{largeTenant, 30, 2000, time.Second})
		f.publishRecords(small, large)
		for _, resent := range []record{large, small} {
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			require.Equal(t, 0, f.countSpareEntries(largeTenant))
			f.publishRecords(resent)
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		require.Equal(t, 4, f.countSpareEntries(largeTenant))
		require.Equal(t, true, f.listSpareObjects(largeTenant)[0].HasOnlyLaterCopies)
		f.requireFinalForm()
	})
}

func TestForcedCompactionRemovesACopyThatASliceCommitsMeanwhile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		original := f.newImport()[0]
		f.publishRecords(original)
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			requireNoError(t, f.newCompactor().PublishSlice(t.Context(), 2, f.storeRecords(newAttempt(original, time.Now())), func() {}))
			return apply()
		})
		requireNoError(t, f.flusher.RunTask(t.Context(), Task{Tenants: []string{largeTenant}, DeletionDelay: time.Hour}))
		for description, count := range f.readEntries(largeTenant) {
			if count != 1 {
				t.Fatalf("%s has %d copies, expected 1", description, count)
			}
		}
	})
}
