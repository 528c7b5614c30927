package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/repair"
)

// These tests script the counterexamples of checked objects. They cut their slices themselves, so that they can choose each flusher.

// newSliceJob returns the publication of entries, which count as acknowledged, in one slice.
func (s *trap) newSliceJob(entries ...*entry) func(*compactor.Compactor) error {
	if s.scriptedRecords == nil {
		s.scriptedRecords = map[model.ID][]byte{}
	}
	var records []*replica.Record
	writer := s.drawIncarnation()
	for index, e := range entries {
		id := model.ID{Writer: writer, Sequence: model.LargeTenantSequence + 1 + uint64(index)}
		s.scriptedRecords[id], e.isUploaded, e.isAcknowledged = e.payload, true, true
		records = append(records, &replica.Record{Header: replica.Header{ID: id, Tenant: "a", TimeRange: model.AllTime}})
	}
	return func(storage *compactor.Compactor) error {
		return storage.PublishSlice(context.Background(), s.partition.ID, records, func() {})
	}
}

// startSlice publishes entries on host. The result waits for the commit.
func (s *trap) startSlice(host int, entries ...*entry) (wait func()) {
	return s.startOnNode(host, s.newSliceJob(entries...))
}

func (s *trap) startCompaction(host int) (wait func()) {
	return s.startOnNode(host, func(storage *compactor.Compactor) error {
		return storage.RunTask(context.Background(), compactor.Task{Tenants: []string{"a"}, DeletionDelay: time.Hour})
	})
}

// startOnNode runs job on host. The result waits for its end, and checks I13 meanwhile.
func (s *trap) startOnNode(host int, job func(*compactor.Compactor) error) (wait func()) {
	isDone := false
	s.startTask(s.nodes[host].process, func() {
		s.checkError(job(s.nodes[host].storage))
		isDone = true
	})
	return func() {
		for deadline := s.now + time.Minute; !isDone && s.now < deadline; s.runFor(20 * time.Millisecond) {
			s.openManifest("a")
		}
		s.require("the storage job has ended", isDone)
	}
}

// pauseAfterUpload runs until host has uploaded a data object. It withholds the reply until resume is called.
func (s *trap) pauseAfterUpload(host int) (resume func()) {
	isResumed := false
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		err := apply()
		if s.current.owner.host == host && operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
			s.interceptBucket = nil
			for !isResumed {
				s.sleep(100 * time.Millisecond)
			}
		}
		return err
	}
	s.require("the writer has uploaded an object", s.runUntil(time.Minute, func() bool { return s.interceptBucket == nil }))
	return func() { isResumed = true }
}

// newScriptedTrap returns a cluster with tables, whose own records are those of small tenants.
func newScriptedTrap(t *testing.T) *trap {
	return newConfiguredTrap(t, 3, func(w *world) { w.usesSlices, w.unhealthyRate = true, 1 })
}

// requireEntryCounts checks the manifest, and the numbers of entries in its checked and in its unchecked objects, without the spare ones.
func (s *trap) requireEntryCounts(checkedCount, uncheckedCount int64) {
	s.checkPublished()
	manifest, err := s.checkerCatalog.ReadManifest(context.Background(), "a")
	s.checkError(err)
	counts := map[bool]int64{}
	for object, err := range manifest.ScanObjects(context.Background(), catalog.Filter{TimeRange: model.AllTime}) {
		s.checkError(err)
		if !object.IsSpare {
			counts[object.IsChecked] += object.Section.EntryCount
		}
	}
	if actual, expected := []int64{counts[true], counts[false]}, []int64{checkedCount, uncheckedCount}; !slices.Equal(actual, expected) {
		s.fail("the checked and the unchecked objects have %v entries, expected %v", actual, expected)
	}
}

// e is published, resent to another partition, and sliced again.
func TestT7SliceChecksNoPublishedEntry(t *testing.T) {
	s := newScriptedTrap(t)
	e := s.addEntry("a")
	s.startSlice(s.a, e)()
	s.startSlice(s.a, s.newLaterCopy(e), s.addEntry("a"))()
	s.requireEntryCounts(2, 0)
}

// Two flushers have e, and the first pauses after its upload.
func TestT8ConcurrentSlicesCheckAnEntryOnce(t *testing.T) {
	s := newScriptedTrap(t)
	e := s.addEntry("a")
	waitForFirst := s.startSlice(s.a, e, s.addEntry("a"))
	resume := s.pauseAfterUpload(s.a)
	waitForSecond := s.startSlice(s.b, e)
	s.runFor(3 * time.Second)
	resume()
	waitForFirst()
	waitForSecond()
	s.requireEntryCounts(2, 0)
}

// The objects of two flushers overlap but share no entry, so the second one is checked without another upload.
func TestOverlappingSlicesWriteEachEntryOnce(t *testing.T) {
	s := newScriptedTrap(t)
	var sections [2][]*entry
	for index := range 20 {
		sections[index%2] = append(sections[index%2], s.addEntry("a"))
		s.runFor(time.Millisecond)
	}
	waitForFirst := s.startSlice(s.a, sections[0]...)
	resume := s.pauseAfterUpload(s.a)
	s.startSlice(s.b, sections[1]...)()
	resume()
	waitForFirst()
	s.requireEntryCounts(20, 0)
	if uploads := slices.DeleteFunc(s.listKeys("tenants/a/"), func(key string) bool { return !strings.HasSuffix(key, ".data") }); len(uploads) != 2 {
		t.Errorf("the data objects are %v, expected one of each flusher", uploads)
	}
}

// A slice has the time range of one that is committed already.
func TestT9RecordsAreCommittedWholeAndByID(t *testing.T) {
	s := newScriptedTrap(t)
	var sections [2][]*entry
	for range 2 {
		s.runFor(20 * time.Second)
		for index := range sections {
			sections[index] = append(sections[index], s.addEntry("a"))
		}
	}
	for _, entries := range sections {
		s.startSlice(s.a, entries...)()
	}
	s.requireEntryCounts(4, 0)
}

// A flusher uploads e and dies. A later slice must not take the upload for a published copy.
func TestT10UncommittedUploadIsNoHolder(t *testing.T) {
	s := newScriptedTrap(t)
	e := s.addEntry("a")
	s.startSlice(s.a, e)
	s.pauseAfterUpload(s.a)
	s.restartOn(s.a, s.nodes[s.a].disk)
	s.startSlice(s.b, e)()
	s.requireEntryCounts(1, 0)
}

// The resend of e is published first. The original must stay, because it decides the order of equal timestamps.
func TestT11EarlierCopyIsKept(t *testing.T) {
	for _, isSliced := range []bool{true, false} {
		s := newScriptedTrap(t)
		e := s.addEntry("a")
		s.startSlice(s.a, s.newLaterCopy(e))()
		if isSliced {
			s.startSlice(s.a, e)()
		} else {
			s.writeTo(s.partition, e)
			s.runFor(time.Second)
			s.flushAndPublish(s.a)
			s.requireEntryCounts(1, 1)
		}
		s.startCompaction(s.a)()
		s.requireEntryCounts(1, 0)
	}
}

// A compaction merges an unchecked e with a checked object. Meanwhile, a slice commits another copy of e as checked.
func TestT14MergeOfUncheckedInputNeedsAProbe(t *testing.T) {
	s := newScriptedTrap(t)
	s.publishEntry()
	s.startSlice(s.a, s.addEntry("a"))()
	s.requireEntryCounts(1, 1)
	waitForCompaction := s.startCompaction(s.a)
	resume := s.pauseAfterUpload(s.a)
	s.startSlice(s.b, s.entries[0])()
	resume()
	waitForCompaction()
	s.requireEntryCounts(2, 0)
}

// The only evidence of a missing level-0 object is in the stop markers of its partition.
func TestObjectOfStoppedReplicasCanBeAbandoned(t *testing.T) {
	s := newTrap(t, 3)
	s.writeEntry(s.client, s.partition)
	for _, n := range s.getServingNodes() {
		n.stopGracefully(func(bool) {})
	}
	s.runFor(stopTimeout)
	ctx, key := context.Background(), s.listKeys("level0/")[0]
	s.checkError(s.bucket.Delete(ctx, key))
	notices, err := s.readRing().Ring.ReadStoppedNotices(ctx, s.bucket, s.partition.ID)
	s.checkError(err)
	damaged, err := repair.FindDamagedObject(ctx, s.checkerCatalog.Store, key, catalog.Level0Set{s.partition.ID: notices})
	if err == nil {
		err = damaged.Abandon(ctx)
	}
	s.checkError(err)
}

// Scale-out keeps some partitions in the tenant's shard, and later moves it away from them.
func TestT16DataIsDrainedWhenItsPartitionLeavesTheShard(t *testing.T) {
	s := newTrap(t, 3)
	original := s.readRing().Ring.GetReadSet("a")
	for _, p := range original {
		s.writeEntry(s.client, p)
	}
	for len(s.deployments) < maxNodes {
		for range model.ReplicaCount {
			s.addNode()
		}
		s.runFor(30 * time.Second)
		s.require("the ring is stable", s.runUntil(time.Minute, s.isStable))
		s.runQuery()
	}
	r := s.readRing().Ring
	s.require("the tenant has left a partition that still exists", slices.ContainsFunc(original, func(p ring.Partition) bool {
		return slices.Contains(r.Partitions, p) && !slices.Contains(r.GetReadSet("a"), p)
	}))
}
