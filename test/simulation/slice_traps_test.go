package simulation

import (
	"context"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// These tests script slices that the replicas cut.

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

// A publishes a record, and loses its disk before a peer has heard of that.
func TestRepeatedSliceOfCommittedRecordsUploadsNothing(t *testing.T) {
	s := newSliceTrap(t)
	s.writeEntry(s.client, s.partition)
	s.require("the slice has committed", s.runUntil(time.Minute, func() bool { return s.entries[0].isCommitted }))
	s.restartOn(s.a, newDisk())
	s.waitForRelease()
	s.requireEntryCounts(1, 0)
	if keys := append(s.listKeys("level0/"), s.listKeys("tenants/")...); len(keys) != 1 {
		t.Errorf("the bucket has %v, expected one data object", keys)
	}
}

func TestMissedExpiryOfARecordThatASliceHasRead(t *testing.T) {
	s := newSliceTrap(t)
	s.isolateSummaries(s.a)
	s.runFor(5 * time.Second)
	s.writeExpiringEntry()
	s.expireAndLengthen()
	s.flushAndPublish(s.a)
	if keys := s.listKeys("level0/"); len(keys) > 0 {
		t.Errorf("A has flushed %v, expected no copy of the published record", keys)
	}
}

// B publishes the record that A's paused slice has read.
func TestMissedExpiryPausedSliceIsHidden(t *testing.T) {
	s := newConfiguredTrap(t, 3, func(w *world) { configureSliceTrap(w); w.reservationTimeout = time.Nanosecond })
	s.unhealthyRate = 1
	s.writeExpiringEntry()
	resume := s.pauseBeforeUpload(s.a, "tenants/")
	s.isolateSummaries(s.a)
	s.expireAndLengthen()
	resume()
	s.flushAndPublish(s.a)
	s.requireVisibleCount(0)
}

// One flusher's uploads hang until the timeout of the bucket's client, while its peers still reach the bucket.
func TestPeerTakesOverASliceWhoseUploadTimesOut(t *testing.T) {
	s := newSliceTrap(t)
	s.writeEntry(s.client, s.partition)
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if s.current.owner.host == s.a && operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			s.sleep(30 * time.Second)
			return status.Errorf(status.Unavailable, "simulated timeout")
		}
		return apply()
	}
	s.require("the entry is committed within the default flush interval", s.runUntil(time.Minute-time.Second, func() bool { return s.entries[0].isCommitted }))
	s.requireNoLevel0Object()
}
