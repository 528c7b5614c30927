package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/ring"
)

// The tests here script recoveries that wait for more than the affected tenant's data.

// Six nodes stop with one level-0 object of tenant "a", and three of them start again. Its partition must then retire.
func TestMissingObjectOfAScaleDownFailsOnlyQueriesThatNameIt(t *testing.T) {
	queryAfterScaleDown := func(isMissing bool) error {
		s := newConfiguredTrap(t, 6, func(w *world) { w.deadTimeout = 5 * time.Second })
		_, shard := s.readRing().Ring.GetWriteShard("a")
		s.writeEntry(s.client, shard[slices.IndexFunc(shard, func(p ring.Partition) bool { return p.GetRank(s.deployments[3].id) >= 0 })])
		s.flushReplicas()
		keys := s.listKeys("level0/")
		s.require("the bucket has one level-0 object", len(keys) == 1)
		if s.entries[0].mayBeLost = isMissing; isMissing {
			s.checkError(s.bucket.Delete(context.Background(), keys[0]))
		}
		for _, n := range s.getServingNodes() {
			n.stopGracefully(func(bool) {})
		}
		s.runFor(stopTimeout)
		for _, d := range s.deployments[:3] {
			s.restartNode(d)
		}
		s.runFor(2 * time.Minute)
		return s.runTask(s.client.process, time.Minute, func() error {
			s.checkError(s.client.refreshRing())
			for _, tenant := range slices.DeleteFunc(slices.Clone(tenants), func(tenant string) bool { return tenant == "a" }) {
				if err := s.client.runQuery(tenant, trapRange); err != nil && !strings.Contains(err.Error(), keys[0]) {
					return fmt.Errorf("the error of tenant %q does not name %s: %w", tenant, keys[0], err)
				}
			}
			return nil
		})
	}
	if err := queryAfterScaleDown(false); err != nil {
		t.Fatalf("with the object: %v", err)
	}
	knownbug.Expect(t, "A missing level-0 object stops a recovery or a scale-down", "does not name level0/",
		func() error { return queryAfterScaleDown(true) })
}

// Failing uploads of tenant objects stand for a publication that takes long. The pack is readable throughout.
func TestQueriesAfterALossDoNotWaitForThePublicationOfPacks(t *testing.T) {
	queryAfterLoss := func(isPublicationBlocked bool) error {
		s := newPackTrap(t)
		s.waitForPacking()
		if isPublicationBlocked {
			s.failTenantUploads()
		}
		s.killNodes(s.b, s.c)
		s.declareLost(s.b, s.c)
		s.addNode()
		s.addNode()
		return s.retryQuery()
	}
	if err := queryAfterLoss(false); err != nil {
		t.Fatalf("after the publication: %v", err)
	}
	knownbug.Expect(t, "A recovery waits until all packs are published", "still being published",
		func() error { return queryAfterLoss(true) })
}

// Only the first node has read the empty manifest before its deletion.
func TestDeletedEmptyManifestIsRebuiltThroughAnyNode(t *testing.T) {
	rebuildThrough := func(host int) error {
		s := newTrap(t, 3)
		ctx, key, reader := context.Background(), catalog.ManifestKey("a"), s.nodes[0]
		s.checkError(s.runTask(reader.process, time.Minute, func() error {
			if _, err := reader.catalog.Begin(ctx, "a"); err != nil {
				return err
			}
			_, err := reader.catalog.ReadManifest(ctx, "a")
			return err
		}))
		s.damagedDocuments[key] = true
		s.checkError(s.bucket.Delete(ctx, key))
		return s.runTask(s.nodes[host].process, time.Minute, func() error { return s.nodes[host].storage.Rebuild(ctx, key) })
	}
	if err := rebuildThrough(0); err != nil {
		t.Fatalf("through the node that has read the manifest: %v", err)
	}
	knownbug.Expect(t, "Only some nodes can rebuild a deleted empty manifest", "no manifest and no object",
		func() error { return rebuildThrough(1) })
}
