package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
)

// addDeletedEntry returns an entry with a timestamp of its own, and deletions that select it.
func (s *trap) addDeletedEntry() (*entry, []model.Deletion) {
	s.runFor(time.Millisecond)
	e := s.addEntry("a")
	s.runFor(time.Millisecond)
	return e, []model.Deletion{{Query: `{app=~".+"}`, TimeRange: model.TimeRange{Min: e.timestamp, Max: e.timestamp}}}
}

func (s *trap) startPurge(host int, deleted *entry, deletions []model.Deletion) (wait func()) {
	deleted.isAcknowledged = false
	return s.startOnNode(host, func(storage *compactor.Compactor) error {
		_, err := storage.NewPurger().PurgeTenant(context.Background(), "a", deletions, nil)
		return err
	})
}

// requireUnpurgedCount checks the number of objects whose summaries a query under deletions does not use.
func (s *trap) requireUnpurgedCount(deletions []model.Deletion, expected int) {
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
	s := newRoundTrap(t)
	first := s.addEntry("a")
	e, deletions := s.addDeletedEntry()
	s.startRound(s.b, first, s.addEntry("a"))()
	waitForOwner := s.startRound(s.a, e, s.addEntry("a"))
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
	s := newRoundTrap(t)
	kept := s.addEntry("a")
	first, earlier := s.addDeletedEntry()
	second, later := s.addDeletedEntry()
	later = slices.Concat(earlier, later)
	s.startRound(s.b, kept, first, second, s.addEntry("a"))()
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
	s := newRoundTrap(t)
	e, deletions := s.addDeletedEntry()
	s.startRound(s.b, e, s.addEntry("a"))()
	s.startRound(s.b, s.addEntry("a"))()
	waitForCompaction := s.startCompaction(s.a)
	resume := s.pauseAfterUpload(s.a)
	s.startPurge(s.b, e, deletions)()
	resume()
	waitForCompaction()
	s.requireEntryCounts(2, 0)
}
