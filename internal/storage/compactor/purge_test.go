package compactor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const deletedText = "request a"

var testDeletions = []model.Deletion{{Query: `{pod=~".+"} |= "` + deletedText + `"`, TimeRange: model.AllTime}}

// eraseTenant applies testDeletions, and checks that exactly the other entries stay, also after a compaction.
func (f *fixture) eraseTenant(tenant string) {
	f.t.Helper()
	stored := f.readEntries(tenant)
	expected := maps.Clone(stored)
	maps.DeleteFunc(expected, func(description string, _ int) bool { return strings.Contains(description, deletedText) })
	requireNoError(f.t, f.flusher.NewPurger().EraseTenant(f.t.Context(), tenant, testDeletions))
	if actual := f.readEntries(tenant); !maps.Equal(actual, expected) || len(expected) == len(stored) {
		f.t.Fatalf("%d of %d entries stay, expected %d", len(actual), len(stored), len(expected))
	}
	for range 2 {
		if report := f.verifyBucket(); report.ProblemCount > 0 || report.DistinctEntries != int64(len(expected)) {
			f.t.Fatalf("the report is %+v, expected %d entries", report, len(expected))
		}
		requireNoError(f.t, f.flusher.CompactAll(f.t.Context(), 0))
	}
}

func TestPurgeOfJoinedObjects(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		f.flusher.budget.RoundPartBytes = 8 << 10
		var objects []model.Level0Object
		for partition := range model.PartitionID(5) {
			runs := f.newServiceRuns(time.Now().Add(-time.Second), 32, "first", "second")
			if partition%2 == 0 { // These blocks are copied.
				for index := range runs {
					runs[index].Entries = slices.DeleteFunc(runs[index].Entries, func(entry model.Entry) bool { return strings.Contains(string(entry.Line), deletedText) })
				}
			}
			objects = append(objects, f.flushRecords(partition, encodeRuns(runs, 1, map[string]int64{})))
		}
		requireNoError(t, cluster.nodes["3"].Publish(t.Context(), objects))
		if !slices.ContainsFunc(f.listObjects(largeTenant), func(object catalog.Object) bool { return object.IsJoined }) {
			t.Fatal("the round wrote no joined object")
		}
		f.eraseTenant(largeTenant)
	})
}

func TestPurgeOfSortedRunsWithCopies(t *testing.T) {
	useSmallBlocks(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resent := f.newRecord(push{"acme", 20, 100, 3 * 24 * time.Hour})
		for range 8 {
			f.publishRecords(resent, f.newRecord(push{"acme", 20, 50, time.Hour}))
		}
		_, err := f.flusher.NewPurger().PurgeTenant(t.Context(), "acme", testDeletions, func(context.Context) error { return errInjected })
		if !errors.Is(err, errInjected) {
			t.Fatalf("a purge without confirmation returned %v", err)
		}
		f.requireEntries(8)
		f.eraseTenant("acme")
	})
}

func TestQuarantinedRecordDelaysOnlyTheDeletionsThatMaySelectIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var writer block.QuarantineWriter
		for _, tenant := range []string{"acme", "later"} {
			writer.AddRecord(tenant, model.TimeRange{Min: 5, Max: 7}, 1, []byte("undecodable"))
		}
		data, _ := writer.Finish()
		key := catalog.Level0Key(2, model.ID{Sequence: 1})
		requireNoError(t, f.bucket.Put(t.Context(), key, data))
		flushed := f.flushRecords(1, f.newRecord(push{"flushed", 2, 100, time.Minute}))
		failures, err := f.flusher.NewPurger().CheckLevel0(t.Context(), map[string][]model.Deletion{
			"acme": testDeletions, "flushed": testDeletions, "other": testDeletions, "later": {{Query: "{}", TimeRange: model.TimeRange{Min: 8, Max: 9}}},
		})
		requireNoError(t, errors.Join(err, failures["other"], failures["later"]))
		requireErrorNaming(t, failures["acme"], key)
		requireErrorNaming(t, failures["flushed"], catalog.Level0Key(1, flushed.ID))
	})
}

// The first erasure closes the epoch of the objects that the second one leaves unchanged.
func TestPurgeRecordsUnchangedObjectsOfClosedEpochs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 8 {
			f.publishRecords(f.newRecord(push{"acme", 20, 20, 3 * 24 * time.Hour}))
		}
		deletions := append([]model.Deletion{{Query: `{pod="absent"}`, TimeRange: model.AllTime}}, testDeletions...)
		requireNoError(t, f.flusher.NewPurger().EraseTenant(t.Context(), "acme", testDeletions))
		expected := f.readEntries("acme")
		requireNoError(t, f.flusher.NewPurger().EraseTenant(t.Context(), "acme", deletions))
		hasUnpurged := slices.ContainsFunc(f.listObjects("acme"), func(object catalog.Object) bool { return !object.IsPurged(deletions) })
		if actual := f.readEntries("acme"); hasUnpurged || !maps.Equal(actual, expected) {
			t.Errorf("hasUnpurged = %t with %d entries, expected false with %d", hasUnpurged, len(actual), len(expected))
		}
	})
}
