package compactor

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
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

// importRecords publishes each record in a round, delay after its arrival.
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

func (f *fixture) requireLastArrivals(earliest time.Time) {
	f.t.Helper()
	for _, object := range f.listObjects(largeTenant) {
		data, _, err := f.bucket.Get(f.t.Context(), object.Key(), "")
		requireNoError(f.t, err)
		read := block.NewBytesReader(data, 0)
		blocks, err := block.ReadBlockList(object.Section, read)
		requireNoError(f.t, err)
		entries := block.Merge([]block.Source{block.NewSectionSource(blocks, read, 1<<20)}, block.ScanOptions{TimeRange: model.AllTime})
		for entries.Next() {
			if actual := entries.Run().Entries[0].GetLastArrival(); actual < earliest.UnixMicro() {
				f.t.Fatalf("an entry has the last arrival %d, expected at least %d", actual, earliest.UnixMicro())
			}
		}
		requireNoError(f.t, entries.Err())
		entries.Close()
	}
}

func TestOneCompactionMergesALateResendAndKeepsItsArrival(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct{ isJoined, isForced bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.isUpgradePending = true // Otherwise the resend stays in a spare object.
				records := f.newImport()
				f.importRecords(records, time.Minute)
				if test.isJoined {
					time.Sleep(4 * time.Hour)
					requireNoError(t, f.flusher.Maintain(t.Context()))
				}
				resendTime := time.Now()
				f.importRecords(records, 0)
				if test.isForced {
					requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
				} else {
					requireNoError(t, f.flusher.Maintain(t.Context()))
				}
				f.requireChecked()
				f.requireLastArrivals(resendTime)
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

func TestCompactionRewritesACheckedObjectOnceForManyLateResends(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.isUpgradePending = true
		var resent []record
		for range 10 {
			resent = append(resent, f.newRecord(push{largeTenant, 1, 1, time.Nanosecond}))
		}
		f.sequence, f.flusher.budget.ObjectBytes = model.LargeTenantSequence, 32<<20
		f.publishRecords(append(resent, f.newRecord(push{largeTenant, 30, 300, time.Second}))...)
		f.importRecords(resent, 0)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		f.requireChecked()
		if expected, actual := float64(len(f.entries[largeTenant])), testutil.ToFloat64(f.flusher.metrics.compacted.Entries); actual != expected {
			t.Errorf("compaction wrote %v entries, expected %v", actual, expected)
		}
	})
}

func TestForcedCompactionRemovesACopyThatARoundCommitsMeanwhile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		original := f.newImport()[0]
		f.publishRecords(original)
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			f.sequence = model.LargeTenantSequence
			requireNoError(t, f.newCompactor().Publish(t.Context(), []model.Level0Object{f.flushRecords(2, newAttempt(original, time.Now()))}))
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
