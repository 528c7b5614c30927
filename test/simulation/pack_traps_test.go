package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/publish"
	"ringlog/internal/storage/verify"
)

// packAge is the publish interval of these tests.
const packAge = 20 * time.Second

// newPackTrap returns a cluster that packs the tenants with one entry, and commits those with more.
func newPackTrap(t *testing.T) *trap {
	w := newWorld(1)
	w.policy.FlushAge = time.Second
	w.policy.PublishAge = packAge
	w.packLimits = publish.PackLimits{TenantBytes: 8, MinTenants: 1}
	w.deletionDelay = time.Nanosecond
	return startTrap(t, w, 3)
}

// flushEntries writes one entry for each element of entryTenants, and waits for the flush.
func (s *trap) flushEntries(entryTenants ...string) {
	for _, tenant := range entryTenants {
		s.checkError(s.runTask(s.client.process, time.Minute, func() error { return s.client.writeEntry(s.addEntry(tenant), s.partition) }))
	}
	s.runFor(3 * time.Second)
}

// waitForDescriptor runs until host has stored the notice of a pack descriptor, and returns that.
func (s *trap) waitForDescriptor(host int) (descriptor model.PackDescriptor) {
	s.require("a replica has a pack descriptor", s.runUntil(2*packAge, func() bool {
		return slices.ContainsFunc(s.getDisk(host).notices, func(notice *replica.Notice) bool {
			if notice.Object.Descriptor != nil {
				descriptor = *notice.Object.Descriptor
			}
			return notice.Object.Descriptor != nil
		})
	}))
	s.runFor(2 * time.Second)
	return descriptor
}

// A pack omits the tenant, which was committed instead. The reader's cached manifest lacks that commit too.
func TestT13PackRaisesTheMarkAndTheWatermark(t *testing.T) {
	for _, hasCachedManifest := range []bool{false, true} {
		s := newPackTrap(t)
		s.stopController()
		if hasCachedManifest {
			s.publishEntry()
		}
		s.flushEntries("a", "a", "b")
		s.learnMarks()
		s.waitForDescriptor(s.c)
		s.runQuery()
	}
}

// B learns of a pack and its descriptor from A, which then fails. B cannot store the pack, so it must keep the flush.
func TestI5DescriptorIsStoredOnlyAfterItsPacks(t *testing.T) {
	for _, isPackerFailing := range []bool{false, true} {
		s := newPackTrap(t)
		s.isNoticeRefused = func(host int, id model.ID) bool { return id.GetSeries().IsPack() && (host != s.a || isPackerFailing) }
		s.interceptBucket = failRequests(bucket.OperationPutIf) // A commit would hide the loss.
		s.flushEntries("a")
		s.runFor(packAge + 2*time.Second)
		s.require("a pack is uploaded", s.eventCounts["packs replace flushes"] > 0)
		s.killNode(s.deployments[s.a])
		s.runQuery()
	}
}

// A pack is lost. The flushes that it replaced are still stored, so abandoning it loses nothing.
func TestI7ReplacedFlushesOutliveTheirPacks(t *testing.T) {
	s := newPackTrap(t)
	s.flushEntries("a")
	ctx, storage := context.Background(), s.nodes[s.b].storage
	packs := s.waitForDescriptor(s.c).Packs
	s.checkError(storage.DeletePublishedLevel0(ctx, 0))
	for id := range packs.All() {
		key := catalog.Level0Key(s.partition.ID, id)
		s.checkError(s.bucket.Delete(ctx, key))
		damaged, err := verify.FindDamagedObject(ctx, s.checkerCatalog.Store, key, catalog.Level0Set{s.partition.ID: packs})
		if err != nil {
			t.Fatal(err)
		}
		s.checkError(damaged.Abandon(ctx))
	}
	s.getReplica(s.a).RequestPublish(func() {})
	s.require("the notices are dropped", s.runUntil(time.Minute, s.isAllPublished))
	s.checkError(storage.DeletePublishedLevel0(ctx, 0))
	s.checkFinalForm(s.client)
}

func TestReplicasWithoutDisksRecoverPacksInsteadOfTheReplacedFlushes(t *testing.T) {
	s := newPackTrap(t)
	s.flushEntries("a")
	s.flushEntries("b")
	descriptor := s.waitForDescriptor(s.c)
	for _, host := range []int{s.a, s.b, s.c} {
		s.restartOn(host, newDisk())
	}
	s.require("the cluster has recovered", s.runUntil(time.Minute, s.isStable))
	s.runQuery()
	if actual := s.getReplica(s.a).GetNoticeIDs(); len(descriptor.Packs.Subtract(actual)) > 0 || len(actual.Intersect(descriptor.Replaced)) > 0 {
		t.Errorf("the notices are %v, expected the packs of %v and none of the replaced objects", actual, descriptor)
	}
}

// A rebuild empties the ledger while one pack of a descriptor is published, but not deleted yet.
func TestDescriptorIsPublishedAfterALedgerRebuild(t *testing.T) {
	s := newPackTrap(t)
	s.interceptBucket = failRequests(bucket.OperationDelete)
	s.flushEntries("a", "b")
	packs := s.waitForDescriptor(s.c).Packs
	const lifetime = replica.PackLifetimeFactor * packAge
	s.require("one pack is published", s.runUntil(lifetime, func() bool { return s.getReplica(s.a).GetNoticeIDs().Intersect(packs).Len() == 1 }))
	s.checkError(s.checkerCatalog.ResetLedger(context.Background(), s.partition.ID))
	s.require("all data is published", s.runUntil(lifetime, s.isAllPublished))
	s.checkPublished()
}
