package compactor

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/status"
	"ringlog/internal/storage/repair"
)

// Replaced objects await their deletion while a rebuild is interrupted at each of its requests in turn.
func TestInterruptedRebuildListsNoObjectThatAwaitsDeletion(t *testing.T) {
	const key = "manifests/acme"
	for _, isRootLost := range []bool{false, true} {
		for requestLimit, isFinished := int64(1), false; !isFinished; requestLimit += 5 {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				for range 2 {
					f.publishRecords(f.newRecord(push{"acme", 2, 5, 2 * day}))
				}
				requireNoError(t, f.flusher.CompactAll(t.Context(), time.Minute))
				if isRootLost {
					requireNoError(t, f.bucket.Delete(t.Context(), key))
				}
				var requestCount atomic.Int64
				f.bucket.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
					if requestCount.Add(1) > requestLimit {
						return errInjected
					}
					return apply()
				})
				isFinished = f.newCompactor().Rebuild(t.Context(), key) == nil
				f.bucket.SetHook(nil)
				time.Sleep(time.Minute)
				requireNoError(t, f.flusher.DeleteDueObjects(t.Context()))
				if len(f.listKeys(key)) == 0 {
					requireNoError(t, f.newCompactor().Rebuild(t.Context(), key))
				}
				f.requireEntries(2)
			})
		}
	}
}

func TestRebuildsFinishBesideWritersAndEachOther(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 5, 100, 60 * day}))
		keys := f.listKeys("tenants/")
		requireNoError(t, f.bucket.Delete(t.Context(), keys[slices.IndexFunc(keys, func(key string) bool { return strings.HasSuffix(key, ".page") })]))
		// A listing takes as long as several publications.
		f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationList {
				time.Sleep(5 * time.Second)
			}
			return apply()
		})
		var rebuilds sync.WaitGroup
		var runningCount atomic.Int64
		for range 2 {
			runningCount.Add(1)
			rebuilds.Go(func() {
				defer runningCount.Add(-1)
				if err := f.newCompactor().Rebuild(t.Context(), "manifests/acme"); err != nil {
					t.Error(err)
				}
			})
		}
		for ; runningCount.Load() > 0; time.Sleep(1700 * time.Millisecond) {
			f.publishRecords(f.newRecord(push{"acme", 1, 1, time.Second}))
		}
		rebuilds.Wait()
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRebuildRefusesATenantThatNeverExisted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		if err := f.flusher.Rebuild(t.Context(), "manifests/absent"); status.GetCode(err) != status.NotFound || len(f.listKeys("")) > 0 {
			t.Errorf("Rebuild returned %v and stored %v, expected NotFound and no object", err, f.listKeys(""))
		}
	})
}

func TestRebuiltLedgerListsTheObjectsThatWerePublishedAndDeleted(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 1)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		requireNoError(t, f.bucket.Delete(t.Context(), "ledgers/1"))
		requireNoError(t, f.newCompactor().Rebuild(t.Context(), "ledgers/1"))
		for _, object := range objects {
			f.requirePublished(object, true)
		}
	})
}

func TestCopiesOfAnInterruptedRebuildAreCollected(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 2 {
			f.publishRecords(f.newRecord(push{"acme", 2, 5, time.Minute}))
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), time.Minute))
		f.failRequests(bucket.OperationPutIf, "manifests/")
		requireErrorNaming(t, f.flusher.Rebuild(t.Context(), "manifests/acme"), "manifests/acme")
		f.bucket.SetHook(nil)
		f.runInBackground(2*day, f.flusher)
		f.requireFinalForm()
	})
}

// A rewrite on another node would compete with the owner's compaction, and with that of a second rebuild.
func TestRebuildLeavesTheRewriteToTheOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 1)))
		cluster := f.newCluster(2)
		requireNoError(t, cluster.nodes["1"].Rebuild(t.Context(), "manifests/tenant-0"))
		if testutil.ToFloat64(cluster.nodes["0"].metrics.compacted.Entries) == 0 {
			t.Error("the tenant's owner has committed no merge")
		}
		f.requireEntries(1)
	})
}

func TestRebuildNamesTheKeyOfATenantWithCapitals(t *testing.T) {
	_, err := repair.DescribeRebuild("manifests/Default")
	requireErrorNaming(t, err, catalog.ManifestKey("Default"))
}
