package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/ring"
)

// These tests script rounds that read their records from the replicas.

// newRecordTrap returns a cluster in which every tenant is large, and each record is a part of its own.
func newRecordTrap(t *testing.T) *trap {
	return newConfiguredTrap(t, 3, func(w *world) {
		w.policy.OfferAge, w.largeRecordRate, w.roundPartBytes, w.deletionDelay = time.Second, 1, 1, time.Hour
	})
}

func (s *trap) writeTo(p ring.Partition, e *entry) {
	s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(e, p) }))
}

// waitForRelease runs queries until the running replicas hold nothing.
func (s *trap) waitForRelease() {
	holdsData := func() bool {
		for _, n := range s.getServingNodes() {
			for _, r := range n.replicas {
				if status := r.GetStatus(); status.RecordCount+status.NoticeCount > 0 {
					return true
				}
			}
		}
		return false
	}
	for deadline := s.now + time.Minute; holdsData() && s.now < deadline; s.runFor(100 * time.Millisecond) {
		s.runQuery()
		s.openManifest("a")
	}
	s.require("the replicas hold nothing", !holdsData())
}

func TestRoundOfRecordsWritesNoLevel0Object(t *testing.T) {
	s := newRecordTrap(t)
	for _, p := range s.readRing().Ring.GetReadSet("a") {
		s.writeEntry(s.client, p)
	}
	s.waitForRelease()
	s.requireEntryCounts(3, 0)
	if keys := s.listKeys("level0/"); len(keys) > 0 {
		t.Errorf("the bucket has %v, expected no level-0 object", keys)
	}
}

func TestI5RecordsOfAFailedRoundAreFlushed(t *testing.T) {
	s := newRecordTrap(t)
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			return errTimeout
		}
		return apply()
	}
	s.writeEntry(s.client, s.partition)
	s.require("the record is flushed", s.runUntil(time.Minute, func() bool { return s.getReplica(s.c).GetStatus().NoticeCount > 0 }))
	s.interceptBucket = nil
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
}

// A builder pauses after its upload, which garbage collection deletes.
func TestI7PausedBuilderOfRecordsLosesNothing(t *testing.T) {
	s := newRecordTrap(t)
	s.unhealthyRate = 1
	s.writeEntry(s.client, s.partition)
	resume := s.pauseAfterUpload(s.a)
	s.checkError(s.runTask(s.nodes[s.b].process, time.Minute, func() error { return s.nodes[s.b].storage.CompactAll(context.Background(), 0) }))
	resume()
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
}

// e is resent in a batch with another time range, so its copies are in different parts of one round.
func TestI13PartsOfRecordsShareNoEntry(t *testing.T) {
	s := newConfiguredTrap(t, 3, func(w *world) {
		w.policy.OfferAge, w.largeRecordRate, w.roundPartBytes, w.roundInterval = time.Second, 1, 1, 20*time.Second
	})
	s.writeEntry(s.client, s.partition)
	e := s.addEntry("a")
	resent := s.newLaterCopy(e)
	resent.batchSpan = time.Second
	s.writeTo(s.partition, e)
	s.writeTo(s.partition, resent)
	s.waitForRelease()
	s.requireEntryCounts(2, 1) // The part of the resend is first, so the original is an earlier copy (T11).
	s.startCompaction(s.a)()
	s.requireEntryCounts(2, 0)
}

// The owner knows the digest of each copy after the first round.
func TestT11RoundOfRecordsOmitsOnlyLaterResends(t *testing.T) {
	s := newRecordTrap(t)
	e := s.addEntry("a")
	for _, resent := range []*entry{s.newLaterCopy(e), s.newLaterCopy(e)} {
		s.writeTo(s.partition, resent)
		s.waitForRelease()
		s.requireEntryCounts(1, 0)
	}
	s.writeTo(s.partition, e)
	s.waitForRelease()
	s.requireEntryCounts(1, 1)
}

// A publishes a record, and loses its disk before a peer has heard of that.
func TestRepeatedOfferOfRecordsUploadsNothing(t *testing.T) {
	s := newRecordTrap(t)
	s.writeEntry(s.client, s.partition)
	s.require("the round has committed", s.runUntil(time.Minute, func() bool { return s.entries[0].isCommitted }))
	s.restartOn(s.a, newDisk())
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
	if keys := append(s.listKeys("level0/"), s.listKeys("tenants/")...); len(keys) != 1 {
		t.Errorf("the bucket has %v, expected one data object", keys)
	}
}

func TestMissedExpiryOfARecordThatARoundHasRead(t *testing.T) {
	s := newRecordTrap(t)
	s.isolateSummaries(s.a)
	s.runFor(5 * time.Second)
	s.writeExpiringEntry()
	s.expireAndLengthen()
	s.flushAndPublish(s.a)
	if keys := s.listKeys("level0/"); len(keys) > 0 {
		t.Errorf("A has flushed %v, expected no copy of the published record", keys)
	}
}

// B flushes the record that A's paused round has read.
func TestMissedExpiryPausedRoundIsHidden(t *testing.T) {
	s := newRecordTrap(t)
	s.unhealthyRate = 1
	s.writeExpiringEntry()
	resume := s.pauseBeforeUpload(s.a, "tenants/")
	s.isolateSummaries(s.a)
	s.getReplica(s.b).ObserveTail(expiringTenant, nil)
	s.expireAndLengthen()
	resume()
	s.flushAndPublish(s.a)
	s.requireVisibleCount(0)
}
