package simulation

import (
	"context"
	"math"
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
	s := newRoundTrap(t)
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
	s.flushAndPublish(s.b)
	s.runFor(time.Minute)
	s.retention = time.Second
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.CompactAll(context.Background(), time.Hour) })()
	s.retention = 0
	s.requireExpiringSources(0)
}

// requireExpiringSources checks the number of entries that a query of expiringTenant would read.
func (s *trap) requireExpiringSources(expectedCount int64) {
	s.checkError(s.runTask(s.client.process, time.Minute, func() error {
		listing, err := s.client.quorum.List(context.Background(), expiringTenant, model.AllTime, math.MaxInt, nil)
		s.checkError(err)
		manifest, err := s.checkerCatalog.ReadManifest(context.Background(), expiringTenant)
		if err != nil {
			return err
		}
		objects, err := manifest.ListObjects(context.Background(), model.AllTime)
		entryCount := int64(len(listing.Records) + len(listing.Objects))
		for _, object := range objects {
			entryCount += object.Section.EntryCount
		}
		if entryCount != expectedCount {
			s.fail("a query would read %d entries, expected %d", entryCount, expectedCount)
		}
		return err
	}))
}

// pauseBeforeUpload runs until host sends a PUT for a key with prefix. The request applies only after resume is called.
func (s *trap) pauseBeforeUpload(host int, prefix string) (resume func()) {
	isResumed := false
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if s.current.owner.host == host && operation == bucket.OperationPut && strings.HasPrefix(key, prefix) {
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

func TestMissedExpiryIsolatedReplicaFlushesOnlyUnpublishedRecords(t *testing.T) {
	s := newExpiryTrap(t)
	s.expireAndLengthen()
	s.writeExpiringEntry()
	s.flushAndPublish(s.a)
	s.requireExpiringSources(1)
}

func TestMissedExpiryPausedFlushIsDiscarded(t *testing.T) {
	s := newExpiryTrap(t)
	s.getReplica(s.a).RequestFlush(func() {})
	resume := s.pauseBeforeUpload(s.a, "level0/")
	s.expireAndLengthen()
	resume()
	s.flushAndPublish(s.a)
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) })()
	s.requireExpiringSources(0)
}

// The second publication on B makes the root forget the source that A has merged.
func TestMissedExpiryPausedPublicationIsRefused(t *testing.T) {
	s := newExpiryTrap(t)
	s.getReplica(s.a).RequestFlush(func() {})
	s.require("A has flushed", s.runUntil(time.Minute, func() bool { return s.getReplica(s.a).GetStatus().NoticeCount == 1 }))
	s.getReplica(s.a).RequestPublish(func() {})
	resume := s.pauseBeforeUpload(s.a, "tenants/")
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) })()
	s.flushAndPublish(s.b)
	s.runFor(time.Minute)
	s.retention = time.Second
	s.startOnNode(s.b, func(storage *compactor.Compactor) error { return storage.CompactAll(context.Background(), time.Hour) })()
	s.retention = 0
	resume()
	s.flushAndPublish(s.a)
	s.requireExpiringSources(0)
}
