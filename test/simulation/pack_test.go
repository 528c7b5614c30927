package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring/controller"
	"ringlog/internal/storage/compactor"
)

const (
	// packedTenantBytes is the size of 5 entries.
	packedTenantBytes = 20
	packEvent         = "packs replace level-0 objects"
	tenantRangeEvent  = "a range of the tenants of packs is committed"
	repackEvent       = "a ring change packs a pack again"
)

func (r *nodeReplica) Pack(request replica.PackRequest, done func([]model.Level0Object, error)) {
	r.node.world.publicationCount++
	r.node.startStorageJob(func() { done(r.node.storage.Pack(context.Background(), request)) })
}

func (r *nodeReplica) ReleasePacked(request replica.PackRequest, packCount int, done func(error)) {
	r.node.startStorageJob(func() {
		err := r.node.storage.ReleasePacked(context.Background(), request, packCount)
		if err == nil && packCount > 0 {
			r.node.world.countEvent(map[bool]string{false: packEvent, true: repackEvent}[request.Notices[0].Object.ID.IsPack()])
		}
		done(err)
	})
}

func (r *nodeReplica) CommitSections(objects []model.Level0Object, done func(error)) {
	r.node.world.countEvent(tenantRangeEvent)
	r.node.startStorageJob(func() { done(r.node.storage.CommitSections(context.Background(), objects)) })
}

// recoverWithPacks is runPublication with all checks of the product. Their requests would change the runs of the regression seeds.
func (t *term) recoverWithPacks(ctx context.Context, publication controller.Publication) error {
	if publication.Partition == controller.AllPartitions {
		return t.storage.RecoverLevel0(ctx)
	}
	return t.storage.RecoverPartition(ctx, publication.Partition, publication.Notices)
}

func TestRandomFaultsWithPacks(t *testing.T) {
	t.Parallel()
	counts := map[string]int{packEvent: 0, repackEvent: 0, tenantRangeEvent: 0}
	for index := range max(*seedCount/10, 2) {
		seed := *firstSeed + index
		var workloads []func(*faultInjector) func()
		if seed%4 == 0 {
			workloads = append(workloads, (*faultInjector).startDeletions)
		}
		w := runConfiguredSeed(seed, func(w *world) {
			// Most objects must be packed before another node adopts them.
			w.policy.FlushAge, w.policy.PublishAge = w.drawDuration(time.Second, 4*time.Second), w.drawDuration(time.Millisecond, 2*time.Second)
			w.policy.PackAge = w.drawDuration(time.Second, 25*time.Second)
			if seed%3 == 0 {
				w.policy.PublishBytes = 256 // Each tenant of the packs is then a range.
			}
		}, workloads...)
		for event := range counts {
			counts[event] += w.eventCounts[event]
		}
		if w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
	if t.Log(counts); counts[packEvent] == 0 {
		t.Errorf("in no seed %s", packEvent)
	}
}

// newPackTrap returns a cluster with one flushed entry, which A packs after 5 s.
func newPackTrap(t *testing.T) *trap {
	s := newConfiguredTrap(t, 3, func(w *world) {
		w.policy.FlushAge, w.policy.PublishAge, w.policy.PackAge = time.Second, 5*time.Second, time.Hour
	})
	s.writeEntry(s.client, s.partition)
	s.runFor(3 * time.Second)
	return s
}

func (s *trap) holdsOnlyAPack(host int) bool {
	ids := slices.Collect(s.getReplica(host).GetNoticeIDs().All())
	return len(ids) == 1 && ids[0].IsPack()
}

func (s *trap) waitForPacking() {
	s.require("a pack has replaced the flush", s.runUntil(10*time.Second, func() bool {
		return s.holdsOnlyAPack(s.a) && s.holdsOnlyAPack(s.b) && s.holdsOnlyAPack(s.c)
	}))
}

// B and C cannot fetch the notice of the pack, but receive the summaries of A. Then only they answer.
func TestPackReachesAllReplicasBeforeTheRelease(t *testing.T) {
	s := newPackTrap(t)
	s.dropFetchesFrom(s.a, s.b, s.c)
	s.runFor(6 * time.Second)
	s.setDelaysTo(listMessage, map[int]time.Duration{s.a: dropped})
	s.runQuery()
	s.require("A holds the flush and the pack", s.getReplica(s.a).GetNoticeIDs().Len() == 2)
	s.runFor(15 * time.Second)
	s.checkPublished()
}

// A backup asks C for a publication while A uploads the pack.
func TestPackIsPublishedForAnEarlierRequest(t *testing.T) {
	s := newPackTrap(t)
	resume := s.pauseBeforeUpload(s.a, "level0/")
	isPublished := false
	s.getReplica(s.c).RequestPublish(func() { isPublished = true })
	resume()
	s.require("the request is complete", s.runUntil(time.Minute, func() bool { return isPublished }))
	s.require("the packing has finished", s.eventCounts[packEvent] == 1)
	s.checkPublished()
}

// A whole packing runs between a recovery's listing and its read of the ledger.
func TestPackIsRequiredByTheLedger(t *testing.T) {
	s := newPackTrap(t)
	s.interceptBucket = func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if s.current.owner.host == s.b && operation == bucket.OperationList && strings.HasPrefix(key, "level0/") {
			s.interceptBucket = nil
			defer s.sleep(15 * time.Second)
		}
		return apply()
	}
	waitForRecovery := s.startOnNode(s.b, func(storage *compactor.Compactor) error {
		if storage.RecoverPartition(context.Background(), s.partition.ID, nil) == nil {
			return nil
		}
		return storage.RecoverPartition(context.Background(), s.partition.ID, nil)
	})
	s.waitForPacking()
	waitForRecovery()
	s.checkPublished()
}

// Two queries of one node have listed the flush. The first finds it deleted, and caches the ledger for the second.
func TestPackIsListedAfterACachedLedger(t *testing.T) {
	s := newPackTrap(t)
	flushKey := s.listKeys("level0/")[0]
	s.client.listingDelays = []time.Duration{15 * time.Second, 20 * time.Second}
	for range s.client.listingDelays {
		s.startTask(s.client.process, func() { s.checkError(s.client.runQuery("a", trapRange)) })
	}
	s.waitForPacking()
	s.checkError(s.bucket.Delete(context.Background(), flushKey))
	s.require("both queries succeed", s.runUntil(time.Minute, func() bool { return s.eventCounts["a query succeeds"] == 2 }))
}

// A pauses before its upload, and B publishes the flush. The pack would return those entries after their expiry or erasure.
func TestPackOfPublishedObjectsIsDiscarded(t *testing.T) {
	s := newPackTrap(t)
	resume := s.pauseBeforeUpload(s.a, "level0/")
	publishAll := func(storage *compactor.Compactor) error { return storage.PublishAll(context.Background()) }
	s.startOnNode(s.b, publishAll)()
	resume()
	s.runFor(10 * time.Second)
	s.startOnNode(s.b, publishAll)()
	if copyCount := s.checkPublished(); copyCount > 0 {
		t.Errorf("the manifest has %d further copies, expected 0", copyCount)
	}
}

func TestPackOutlastsTheLossOfAllDisks(t *testing.T) {
	s := newPackTrap(t)
	s.waitForPacking()
	for _, host := range []int{s.a, s.b, s.c} {
		s.restartOn(host, newDisk())
	}
	s.runQuery()
	s.require("no tenant object is stored", len(s.listKeys("tenants/")) == 0)
}

func TestPackKeepsItsAgeAcrossRestarts(t *testing.T) {
	s := newPackTrap(t)
	s.waitForPacking()
	s.runFor(time.Minute)
	s.policy.PackAge = 80 * time.Second
	for _, host := range []int{s.a, s.b, s.c} {
		s.restartOn(host, s.getDisk(host))
	}
	s.runFor(40 * time.Second)
	s.require("the pack is published", len(s.getReplica(s.a).GetNoticeIDs()) == 0)
	s.checkPublished()
}
