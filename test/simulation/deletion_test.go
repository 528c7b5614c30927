package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/purge"
)

// addDeletedEntry returns an entry with a timestamp of its own, and deletions that select it.
func (s *trap) addDeletedEntry() (*entry, model.Deletions) {
	s.runFor(time.Millisecond)
	e := s.addEntry("a")
	s.runFor(time.Millisecond)
	return e, model.Deletions{{Query: `{app=~".+"}`, TimeRange: model.TimeRange{Min: e.timestamp, Max: e.timestamp}}}
}

func (s *trap) startPurge(host int, deleted *entry, deletions model.Deletions) (wait func()) {
	deleted.isAcknowledged = false
	return s.startOnNode(host, func(storage *compactor.Compactor) error {
		_, err := storage.PurgeTenant(context.Background(), purge.Job{Tenant: "a", Deletions: deletions, DeletionDelay: time.Hour})
		return err
	})
}

// requireUnpurgedCount checks the number of objects whose summaries a query under deletions does not use.
func (s *trap) requireUnpurgedCount(deletions model.Deletions, expected int) {
	manifest, err := s.checkerCatalog.ReadManifest(context.Background(), "a")
	s.checkError(err)
	objects, err := manifest.ListObjects(context.Background(), model.AllTime)
	s.checkError(err)
	if actual := len(slices.DeleteFunc(objects, func(object catalog.Object) bool { return object.IsPurged(deletions) })); actual != expected {
		s.fail("%d objects are not purged, expected %d", actual, expected)
	}
}

// A paused owner commits e after its deletion has ended.
func TestT15LateCommitIsNotPurged(t *testing.T) {
	s := newScriptedTrap(t)
	first := s.addEntry("a")
	e, deletions := s.addDeletedEntry()
	s.startSlice(s.b, first, s.addEntry("a"))()
	waitForOwner := s.startSlice(s.a, e, s.addEntry("a"))
	resume := s.pauseAfterUpload(s.a)
	s.requireUnpurgedCount(deletions, 1)
	s.startPurge(s.b, e, deletions)()
	s.requireUnpurgedCount(deletions, 0)
	resume()
	waitForOwner()
	s.requireEntryCounts(4, 0)
	s.requireUnpurgedCount(deletions, 1)
	s.startPurge(s.b, e, deletions)()
	s.requireEntryCounts(3, 0)
	s.requireUnpurgedCount(deletions, 0)
}

// A paused purge commits an object that it built before a second deletion.
func TestT15PurgeRecordsOnlyItsOwnDeletions(t *testing.T) {
	s := newScriptedTrap(t)
	kept := s.addEntry("a")
	first, earlier := s.addDeletedEntry()
	second, later := s.addDeletedEntry()
	later = slices.Concat(earlier, later)
	s.startSlice(s.b, kept, first, second, s.addEntry("a"))()
	waitForPurge := s.startPurge(s.a, first, earlier)
	s.pauseAfterUpload(s.a)()
	waitForPurge()
	s.requireUnpurgedCount(earlier, 0)
	s.requireUnpurgedCount(later, 1)
	s.startPurge(s.b, second, later)()
	s.requireEntryCounts(2, 0)
	s.requireUnpurgedCount(later, 0)
}

// A paused compaction has merged e before its deletion.
func TestT15PausedCompactionDoesNotRestoreAnEntry(t *testing.T) {
	s := newScriptedTrap(t)
	e, deletions := s.addDeletedEntry()
	s.startSlice(s.b, e, s.addEntry("a"))()
	s.startSlice(s.b, s.addEntry("a"))()
	waitForCompaction := s.startCompaction(s.a)
	resume := s.pauseAfterUpload(s.a)
	s.startPurge(s.b, e, deletions)()
	resume()
	waitForCompaction()
	s.requireEntryCounts(2, 0)
}

// startDeletions adds a deletion of one stream of tenant "a" every few seconds, and erases on any nodes at once. The other checks
// show that no further entry is lost. The result runs after the recovery, and checks that one erasure then leaves no deleted entry.
func (f *faultInjector) startDeletions() (checkErased func()) {
	job := purge.Job{Tenant: "a", IsForced: true}
	erase := func(n *node, job purge.Job) error {
		failures, level0Error := n.storage.EraseLevel0(context.Background(), map[string]model.Deletions{job.Tenant: job.Deletions}, n.storage.PublishAndDeleteLevel0)
		removedCount, err := n.storage.EraseTenant(context.Background(), job)
		f.eventCounts[purgeEvent] += int(removedCount)
		return errors.Join(append(slices.Collect(maps.Values(failures)), level0Error, err)...)
	}
	f.isDeleted = func(e *entry) bool {
		return e.tenant == job.Tenant && string(e.key.Get("app")) == "x" && job.Deletions.Overlaps(model.TimeRange{Min: e.timestamp, Max: e.timestamp})
	}
	f.repeatUntilHealed(4*time.Second, func() {
		end := f.getTime().Add(-f.drawDuration(0, 10*time.Second))
		timeRange := model.TimeRange{Min: end.Add(-f.drawDuration(0, 8*time.Second)).UnixNano(), Max: end.UnixNano()}
		job.Deletions = append(job.Deletions, model.Deletion{Query: `{app="x"}`, TimeRange: timeRange, Created: f.getTime().UnixMicro()})
		f.deletions = map[string]model.Deletions{job.Tenant: job.Deletions}
		if n, started := f.nodes[f.drawHost()], job; n != nil && n.isServing {
			n.startStorageJob(func() { _ = erase(n, started) }) // Its errors are those of the injected faults.
		}
	})
	return func() {
		n := f.getServingNodes()[0]
		// A commit of slices can take longer than storageTimeout without any fault.
		f.extraStorageTimeout = time.Minute
		f.checkError(f.runTask(n.process, time.Minute, func() error { return erase(n, job) }))
		f.checkPublished()
		f.requireNoDeletedEntry(job)
	}
}

// requireNoDeletedEntry reads every data object of the tenant, whether or not the manifest lists it.
func (w *world) requireNoDeletedEntry(job purge.Job) {
	ctx := context.Background()
	exclusions, err := logql.CompileDeletions(job.Deletions)
	w.checkError(err)
	w.checkError(w.bucket.List(ctx, "tenants/", func(info bucket.ObjectInfo) error {
		if !catalog.IsDataKey(job.Tenant, info.Key) {
			return nil
		}
		footer, err := merge.ReadTenantFooter(ctx, w.bucket, info.Key, info.Size)
		if err != nil {
			return err
		}
		source, err := w.openSection(info.Key, footer.Sections[0])
		if err != nil {
			return err
		}
		merged := block.Merge([]block.Source{source}, block.ScanOptions{TimeRange: model.AllTime})
		defer merged.Close()
		for merged.Next() {
			if run := merged.Run(); slices.ContainsFunc(run.Entries, func(stored model.Entry) bool { return exclusions.Contains(run.Key, &stored) }) {
				return fmt.Errorf("object %s has a deleted entry after the erasure", info.Key)
			}
		}
		return merged.Err()
	}))
}

const purgeEvent = "a purge removes an entry"

func TestRandomFaultsWithDeletions(t *testing.T) {
	t.Parallel()
	removedCount := 0
	for index := range max(*seedCount/5, 2) {
		w := runSeed(*firstSeed+index, (*faultInjector).startDeletions)
		if removedCount += w.eventCounts[purgeEvent]; w.violation != nil {
			t.Errorf("seed %d: %v", *firstSeed+index, w.violation)
		}
	}
	if t.Logf("%d times: %s", removedCount, purgeEvent); removedCount == 0 {
		t.Errorf("in no seed %s", purgeEvent)
	}
}
