package simulation

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
)

// In each test here, A misses the publication and the expiry of an entry, and the retention is then lengthened.

// newExpiryTrap returns a cluster with one entry of expiringTenant, in which A exchanges no summaries.
func newExpiryTrap(t *testing.T) *trap {
	s := newScriptedTrap(t)
	s.writeExpiringEntry()
	s.runFor(2 * time.Second)
	s.isolateSummaries(s.a)
	return s
}

func (s *trap) isolateSummaries(host int) {
	s.setDelay(summaryMessage, func(from, to int) time.Duration {
		if from == host || to == host {
			return dropped
		}
		return 0
	})
}

func (s *trap) writeExpiringEntry() {
	s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.addEntry(expiringTenant), s.partition) }))
}

// flushAndPublish waits until the replica on host holds nothing.
func (s *trap) flushAndPublish(host int) {
	for _, request := range []func(func()) func(){s.getReplica(host).RequestFlush, s.getReplica(host).RequestPublish} {
		isDone := false
		request(func() { isDone = true })
		s.require("the replica has flushed and published", s.runUntil(time.Minute, func() bool { return isDone }))
	}
}

// expireAndLengthen has B publish and expire every entry, and ends the retention.
func (s *trap) expireAndLengthen() {
	s.expireWith(compactAll)
	s.requireVisibleCount(0)
}

func compactAll(storage *compactor.Compactor) error {
	return storage.CompactAll(context.Background(), time.Hour)
}

// expireWith has B publish every entry, run compact under a retention that they exceed, and end that retention.
func (s *trap) expireWith(compact func(*compactor.Compactor) error) {
	s.flushAndPublish(s.b)
	s.runFor(time.Minute)
	s.retention = time.Second
	expiredCount := len(s.entries)
	s.isDeleted = func(e *entry) bool { return e.index < expiredCount }
	s.startOnNode(s.b, compact)()
	s.endRetention()
	manifest, err := s.checkerCatalog.ReadManifest(context.Background(), expiringTenant)
	s.checkError(err)
	objects, err := manifest.ListObjects(context.Background(), model.AllTime)
	s.require("every published entry has expired", err == nil && len(objects) == 0)
}

// requireVisibleCount checks the number of the entries that a query of expiringTenant returns.
func (s *trap) requireVisibleCount(expectedCount int) {
	s.checkError(s.runTask(s.client.process, time.Minute, func() error {
		if err := s.client.runQuery(expiringTenant, model.AllTime); err != nil || s.lastResultCount == expectedCount {
			return err
		}
		return fmt.Errorf("a query has returned %d entries, expected %d", s.lastResultCount, expectedCount)
	}))
	// The client's copy of the manifest may predate a late commit.
	if actual := len(s.findEarlierEntries(s.expiries)); actual > expectedCount {
		s.fail("the manifest has %d visible entries, expected at most %d", actual, expectedCount)
	}
}

// pauseBeforeUpload runs until host sends a PUT for a key with prefix. The request applies only after resume is called.
func (s *trap) pauseBeforeUpload(host int, prefix string) (resume func()) {
	isResumed := false
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		isPut := operation == bucket.OperationPut || operation == bucket.OperationPutIf
		if s.current.owner.host == host && isPut && strings.HasPrefix(key, prefix) {
			for s.interceptBucket = nil; !isResumed; {
				s.sleep(100 * time.Millisecond)
			}
		}
		return apply()
	}
	s.require("the writer has started an upload", s.runUntil(time.Minute, func() bool { return s.interceptBucket == nil }))
	return func() { isResumed = true }
}

func TestMissedExpiryQueryOmitsARecordThatAPeerHasPublished(t *testing.T) {
	s := newExpiryTrap(t)
	s.expireAndLengthen()
	s.require("A still holds the record", s.getReplica(s.a).GetStatus().RecordCount == 1)
}

func TestMissedExpiryIsolatedReplicaAddsOnlyItsNewEntry(t *testing.T) {
	s := newExpiryTrap(t)
	s.expireAndLengthen()
	s.writeExpiringEntry()
	s.flushAndPublish(s.a)
	s.requireVisibleCount(1)
}

func TestMissedExpiryPausedFlushIsHidden(t *testing.T) {
	s := newExpiryTrap(t)
	s.getReplica(s.a).RequestFlush(func() {})
	resume := s.pauseBeforeUpload(s.a, "level0/")
	s.expireAndLengthen()
	resume()
	s.flushAndPublish(s.a)
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) })()
	s.requireVisibleCount(0)
}

// The second publication on B makes the root forget the source that A has merged.
func TestMissedExpiryPausedPublicationIsHidden(t *testing.T) {
	s := newExpiryTrap(t)
	s.getReplica(s.a).RequestFlush(func() {})
	s.require("A has flushed", s.runUntil(time.Minute, func() bool { return s.getReplica(s.a).GetStatus().NoticeCount == 1 }))
	s.getReplica(s.a).RequestPublish(func() {})
	resume := s.pauseBeforeUpload(s.a, "tenants/")
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) })()
	s.expireWith(compactAll)
	resume()
	s.flushAndPublish(s.a)
	s.requireVisibleCount(0)
}

// In each case, a second copy of the entry is published after the first one has expired.
func TestMissedExpiryOfASecondCopy(t *testing.T) {
	for name, publishCopy := range map[string]func(s *trap){
		"only A has a failed attempt": func(s *trap) {
			s.setDelaysTo(appendMessage, map[int]time.Duration{s.b: dropped, s.c: dropped})
			err := s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.entries[0], s.partition) })
			s.require("the attempt has failed", err != nil)
			s.setDelaysTo(appendMessage, nil)
			s.expireWith(compactAll)
			s.flushAndPublish(s.a)
		},
		"A is killed after a delayed upload": func(s *trap) {
			s.getReplica(s.a).RequestFlush(func() {})
			resume := s.pauseBeforeUpload(s.a, "level0/")
			s.expireAndLengthen()
			objectCount := len(s.listKeys("level0/"))
			resume()
			s.require("the upload has applied", s.runUntil(time.Minute, func() bool { return len(s.listKeys("level0/")) > objectCount }))
			s.killNodes(s.a)
			s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) })()
		},
		"A has flushed before the publication": func(s *trap) {
			s.getReplica(s.a).RequestFlush(func() {})
			s.require("A has flushed", s.runUntil(time.Minute, func() bool { return s.getReplica(s.a).GetStatus().NoticeCount == 1 }))
			s.expireWith(func(storage *compactor.Compactor) error {
				return storage.RunTask(context.Background(), compactor.Task{Tenants: []string{expiringTenant}, DeletionDelay: time.Hour})
			})
			s.flushAndPublish(s.a)
		},
		"A flushes after the expiry": func(s *trap) {
			s.expireAndLengthen()
			s.flushAndPublish(s.a)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newExpiryTrap(t)
			publishCopy(s)
			s.require("the manifest has the second copy", len(s.openManifest(expiringTenant)) == 1)
			s.requireVisibleCount(0)
			s.writeExpiringEntry()
			s.requireVisibleCount(1)
			s.flushAndPublish(s.b)
			s.startOnNode(s.b, compactAll)()
			s.requireVisibleCount(1)
		})
	}
}

// B's conditional PUT of an expiry is in flight during the change, and A then publishes its copy.
func TestMissedExpiryCommitInFlightIsBelowTheFloor(t *testing.T) {
	s := newExpiryTrap(t)
	s.flushAndPublish(s.b)
	s.runFor(time.Minute)
	s.retention = time.Second
	waitForExpiry := s.startOnNode(s.b, compactAll)
	resume := s.pauseBeforeUpload(s.b, "manifests/")
	s.isDeleted = s.isBelowFloor
	s.endRetention()
	s.requireVisibleCount(0)
	resume()
	waitForExpiry()
	s.flushAndPublish(s.a)
	s.requireVisibleCount(0)
}
