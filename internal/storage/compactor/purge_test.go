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
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/purge"
)

const deletedText = "request a"

var testDeletions = model.Deletions{{Query: `{pod=~".+"} |= "` + deletedText + `"`, TimeRange: model.AllTime}}

func (f *fixture) tryErasure(tenant string, deletions model.Deletions) error {
	_, err := f.flusher.EraseTenant(f.t.Context(), purge.Job{Tenant: tenant, Deletions: deletions, IsForced: true})
	return err
}

// eraseTenant applies testDeletions, and checks that exactly the other entries stay, also after a compaction.
func (f *fixture) eraseTenant(tenant string) {
	f.t.Helper()
	stored := f.readEntries(tenant)
	expected := maps.Clone(stored)
	maps.DeleteFunc(expected, func(description string, _ int) bool { return strings.Contains(description, deletedText) })
	requireNoError(f.t, f.tryErasure(tenant, testDeletions))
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

// The deletion ends before the last round, whose block is copied.
func TestPurgeOfJoinedObjects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.importRecords(f.newImport(), 0)
		deletion := model.Deletion{Query: testDeletions[0].Query, TimeRange: model.TimeRange{Max: time.Now().UnixNano()}}
		maps.DeleteFunc(f.entries[largeTenant], func(description string, _ int64) bool { return strings.Contains(description, deletedText) })
		f.importRecords(f.newImport(), 0)
		time.Sleep(4 * time.Hour)
		requireNoError(t, f.flusher.Maintain(t.Context()))
		requireNoError(t, f.tryErasure(largeTenant, model.Deletions{deletion}))
		if objects := f.listObjects(largeTenant); len(objects) != 1 || !objects[0].IsJoined || !objects[0].IsChecked {
			t.Fatalf("the tenant has %d objects, expected one that is joined and checked", len(objects))
		}
		if report := f.verifyBucket(); report.ProblemCount > 0 || report.DistinctEntries != int64(len(f.entries[largeTenant])) {
			t.Fatalf("the report is %+v, expected %d entries", report, len(f.entries[largeTenant]))
		}
		// readEntries expects sorted objects, but a joined one needs a source for each block.
		object, actual := f.listObjects(largeTenant)[0], map[string]int64{}
		read := block.NewBytesReader(f.readObject(object.Key()), 0)
		blocks, err := block.ReadBlockList(object.Section, read)
		requireNoError(t, err)
		for single := range slices.Chunk(blocks, 1) {
			entries := block.Merge([]block.Source{block.NewSectionSource(single, read, 0)}, block.ScanOptions{TimeRange: model.AllTime})
			for entries.Next() {
				for _, entry := range entries.Run().Entries {
					actual[describeEntry(entries.Run().Key, entry)] = entry.Timestamp
				}
			}
			entries.Close()
		}
		if !maps.Equal(f.entries[largeTenant], actual) {
			t.Errorf("the %d entries differ from the %d expected ones", len(actual), len(f.entries[largeTenant]))
		}
	})
}

func TestPurgeOfSortedRunsWithCopies(t *testing.T) {
	useSmallBlocks(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resent := f.newRecord(push{"acme", 20, 100, 3 * 24 * time.Hour})
		for range 8 {
			f.publishRecords(resent, f.newRecord(push{"acme", 20, 50, time.Hour}))
		}
		_, err := f.flusher.PurgeTenant(t.Context(), purge.Job{Tenant: "acme", Deletions: testDeletions, CheckPrecondition: func(context.Context) error { return errInjected }})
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
		failures, err := f.flusher.newPurger().CheckLevel0(t.Context(), map[string]model.Deletions{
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
		deletions := append(model.Deletions{{Query: `{pod="absent"}`, TimeRange: model.AllTime}}, testDeletions...)
		requireNoError(t, f.tryErasure("acme", testDeletions))
		expected := f.readEntries("acme")
		requireNoError(t, f.tryErasure("acme", deletions))
		hasUnpurged := slices.ContainsFunc(f.listObjects("acme"), func(object catalog.Object) bool { return !object.IsPurged(deletions) })
		if actual := f.readEntries("acme"); hasUnpurged || !maps.Equal(actual, expected) {
			t.Errorf("hasUnpurged = %t with %d entries, expected false with %d", hasUnpurged, len(actual), len(expected))
		}
	})
}

func TestPausedPurgeEvaluatesItsPreconditionAgainAfterAFence(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 2, 20, time.Hour}))
		var lengthened error
		// The change adds no object, so a closed epoch does not refuse it.
		job := purge.Job{
			Tenant: "acme", Deletions: model.Deletions{{Query: model.AllStreamsQuery, TimeRange: model.AllTime, IsRetention: true}},
			CheckPrecondition: func(context.Context) error { return lengthened },
		}
		f.interceptOnce(bucket.OperationPutIf, catalog.ManifestKey("acme"), func(apply func() error) error {
			lengthened = errInjected
			f.fenceAndCollect("acme")
			return apply()
		})
		if _, err := f.flusher.PurgeTenant(t.Context(), job); !errors.Is(err, errInjected) {
			t.Errorf("the purge returned %v, expected the error of its precondition", err)
		}
		f.requireEntries(1)
	})
}

func TestDamagedObjectDelaysOnlyItsOwnErasure(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for range 3 {
				f.publishRecords(f.newRecord(push{"acme", 4, 100, time.Minute}))
			}
			key := f.listObjects("acme")[0].Key()
			intact := f.readObject(key)
			if f.corruptObject(key, 1); isMissing {
				requireNoError(t, f.bucket.Delete(t.Context(), key))
			}
			requireErrorNaming(t, f.tryErasure("acme", testDeletions), key)
			for _, object := range f.listObjects("acme") {
				if isDamaged := object.Key() == key; object.IsPurged(testDeletions) == isDamaged {
					t.Errorf("object %s: isDamaged = %t, expected that exactly the intact objects are purged", object.Key(), isDamaged)
				}
			}
			f.putObjects(map[string][]byte{key: intact})
			requireNoError(t, f.tryErasure("acme", testDeletions))
		})
	}
}

func TestWriterThatBeganBeforeAnErasureCannotCommitAfterIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 2, 100, time.Minute}))
		transaction, err := f.flusher.store.Begin(t.Context(), "acme")
		requireNoError(t, err)
		f.eraseTenant("acme")
		if _, err := transaction.Commit(t.Context(), catalog.Change{Add: []catalog.Object{transaction.NewObject()}}); !errors.Is(err, catalog.ErrUploadAgain) {
			t.Errorf("the commit returned %v, expected ErrUploadAgain", err)
		}
	})
}
