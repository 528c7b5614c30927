package compactor

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/merge"
)

// runWithFixture runs test on a virtual clock, at noon.
func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(12 * time.Hour)
		test(t, newFixture(t))
	})
}

func (f *fixture) requirePublished(object model.Level0Object, expected bool) {
	f.t.Helper()
	actual, err := f.flusher.store.IsPublished(f.t.Context(), object.Partition, object.ID)
	if err != nil || actual != expected {
		f.t.Fatalf("IsPublished(%s) = %v, %v; expected %v", object.ID, actual, err, expected)
	}
}

func TestFlushRemovesDuplicatesWithAnyBatchSize(t *testing.T) {
	for _, recordCount := range []int{1, 5, 1000} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.flusher.budget.FlushBatchRecords = recordCount
			records := []record{f.newRecord(push{"other", 1, 1, time.Minute})}
			for range 20 {
				records = append(records, f.newRecord(push{"acme", 10, 5, time.Minute}))
			}
			f.publishRecords(append(records, records[1], records[20])...)
			f.requireEntries(1)
			flushed, duplicates := testutil.ToFloat64(f.flusher.metrics.level0.Entries), testutil.ToFloat64(f.flusher.metrics.duplicates)
			if flushed != 1001 || duplicates != 100 {
				t.Errorf("counted %v entries and %v duplicates, expected 1001 and 100", flushed, duplicates)
			}
		})
	}
}

func TestPublishCoalescesReadsAndOverlapsTenants(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const objectCount, tenantCount, latency = 10, 300, 20 * time.Millisecond
		objects := f.flushTenants(objectCount, tenantCount)
		counter, start := f.countRequests(latency), time.Now()
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		expected := map[bucket.Operation]int{
			bucket.OperationReadRange: objectCount, bucket.OperationPut: tenantCount, bucket.OperationList: 3,
			bucket.OperationGet: tenantCount + 4, bucket.OperationPutIf: 3*tenantCount + 2,
		}
		if roundTrips := time.Since(start) / latency; !maps.Equal(counter.counts, expected) || roundTrips > 50 {
			t.Errorf("sent %v in %d sequential round trips, expected %v in at most 50", counter.counts, roundTrips, expected)
		}
		f.bucket.SetHook(nil)
		f.requireEntries(1)
		f.requirePublished(objects[0], true)
	})
}

func TestPublishWithinASmallBudget(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.GroupBytes, f.flusher.budget.MergeBytes = 20<<10, 1<<20
		objects := f.flushTenants(9, 20)
		for range 5 {
			objects = append(objects, f.flushRecords(1, f.newRecord(push{"large", 50, 60, time.Minute})))
		}
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
		if runCount := len(merge.GroupSortedRuns(f.listObjects("large"))); runCount != 3 {
			t.Errorf("5 inputs at a fan-in of 2 gave %d sorted runs, expected 3", runCount)
		}
	})
}

func TestUnreachableManifestBlocksOnlyItsTenantAndRetriesAddNoCopies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"tenant-2", 1, 1, time.Minute}))
		f.failRequests(bucket.OperationGet, catalog.ManifestKey("tenant-2"))
		objects := append(f.flushTenants(3, 5), f.flushTenants(1, 2)...)
		requireErrorNaming(t, f.flusher.Publish(t.Context(), objects), "tenant-2")
		f.requirePublished(objects[0], false)
		f.requirePublished(objects[3], true)
		if actual, expected := len(f.readEntries("tenant-4")), len(f.entries["tenant-4"]); actual != expected {
			t.Errorf("tenant-4 has %d published entries, expected %d", actual, expected)
		}

		objects = append(objects, f.flushTenants(2, 5)...)
		requireErrorNaming(t, f.newCompactor().Publish(t.Context(), objects), "tenant-2")
		f.failRequests(bucket.OperationPutIf, "ledgers/")
		requireErrorNaming(t, f.newCompactor().Publish(t.Context(), objects), "ledgers/1")
		f.bucket.SetHook(nil)
		counter := f.countRequests(0)
		requireNoError(t, f.newCompactor().Publish(t.Context(), objects))
		if counter.counts[bucket.OperationReadRange] > 0 || counter.counts[bucket.OperationPut] > 0 {
			t.Errorf("the last retry sent %v, expected no request for data", counter.counts)
		}
		f.requirePublished(objects[0], true)
		f.requireEntries(1)
	})
}

func TestConcurrentPublishersStoreOneCopy(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(4, 10)
		f.countRequests(time.Millisecond)
		var publishers sync.WaitGroup
		for range 3 {
			publishers.Go(func() {
				if err := f.newCompactor().Publish(t.Context(), objects); err != nil {
					t.Error(err)
				}
			})
		}
		publishers.Wait()
		f.requireEntries(1)
		for tenant := range f.entries {
			// Each of the two publishers that lose may leave one upload.
			if stored, listed := len(f.listKeys("tenants/"+tenant+"/")), len(f.listObjects(tenant)); stored > listed+2 {
				t.Errorf("%s has %d stored objects, expected at most 2 more than the %d of its manifest", tenant, stored, listed)
			}
			requireNoError(t, f.flusher.collector.CollectTenant(t.Context(), tenant, catalog.CollectAllEpochs, 0))
		}
		f.requireEntries(1)
		if report := f.verifyBucket(); report.UnreferencedCount != int64(len(objects)) {
			t.Errorf("unreferenced objects are %v, expected only the level-0 objects", report.UnreferencedKeys)
		}
	})
}

// interceptOnce replaces the next request of the operation whose key starts with prefix.
func (f *fixture) interceptOnce(intercepted bucket.Operation, prefix string, intercept func(apply func() error) error) {
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation != intercepted || !strings.HasPrefix(key, prefix) {
			return apply()
		}
		f.bucket.SetHook(nil)
		return intercept(apply)
	})
}

func TestT2PublishLosesItsReplyAndCompactionReplacesTheObject(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Minute}))
		other := f.newCompactor()
		f.interceptOnce(bucket.OperationPutIf, "manifests/", func(apply func() error) error {
			requireNoError(t, apply())
			requireNoError(t, other.tenants.CompactTenant(t.Context(), "acme", compact.Forced, time.Minute))
			return errInjected
		})
		f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Minute}))
		time.Sleep(time.Minute)
		requireNoError(t, other.DeleteDueObjects(t.Context()))
		if deletedCount := testutil.ToFloat64(other.metrics.deletedObjects); deletedCount != 2 {
			t.Errorf("deleted %v replaced objects, expected 2", deletedCount)
		}
		f.requireEntries(1)
	})
}

func TestI7PausedPublisherUploadsAgainAfterGarbageCollection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		other := f.newCompactor()
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			requireNoError(t, apply())
			return other.collector.CollectTenant(t.Context(), "acme", catalog.CollectAllEpochs, 0)
		})
		f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Minute}))
		if deletedCount := testutil.ToFloat64(other.metrics.deletedObjects); deletedCount != 1 {
			t.Errorf("collected %v objects, expected 1", deletedCount)
		}
		f.requireEntries(1)
	})
}

func TestPublishOfADamagedObjectNamesIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(3, 1)
		key, section := catalog.Level0Key(1, objects[1].ID), objects[1].Sections[0]
		for _, offset := range []int64{10, section.Length - section.IndexLength - 1, section.Length - 1} {
			restore := f.corruptObject(key, section.Offset+offset)
			requireErrorNaming(t, f.flusher.Publish(t.Context(), objects), key)
			restore()
		}
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		requireErrorNaming(t, f.flusher.Publish(t.Context(), objects), key)
		f.requirePublished(objects[1], false)
	})
}

func TestPublishSplitsExtremeTimestampsByDay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		timestamps := []int64{math.MinInt64, -int64(day), 0, int64(day), math.MaxInt64}
		var records []record
		for _, timestamp := range timestamps {
			run := model.Run{Key: model.StreamKey("a\xff\xff"), Entries: []model.Entry{{Timestamp: timestamp}}}
			records = append(records, record{"acme", block.AppendRecord(nil, []model.Run{run})})
		}
		f.publishRecords(records...)
		var actual []int64
		for _, object := range f.listObjects("acme") {
			actual = append(actual, object.Section.TimeRange.Min)
		}
		if report := f.verifyBucket(); !slices.Equal(actual, timestamps) || report.DistinctEntries != 5 {
			t.Errorf("objects start at %v and have %d entries, expected %v and 5", actual, report.DistinctEntries, timestamps)
		}
	})
}

func TestListUnpublishedRebuildsNotices(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		objects := f.flushTenants(2, 3)
		f.flushRecords(11, f.newRecord(push{"acme", 1, 1, time.Minute}))
		requireNoError(t, f.flusher.Publish(t.Context(), objects[:1]))
		actual, err := f.flusher.ListUnpublished(t.Context(), 1)
		requireNoError(t, err)
		if len(actual) != 1 || actual[0].ID != objects[1].ID || !slices.Equal(actual[0].Sections, objects[1].Sections) {
			t.Errorf("ListUnpublished returned %v, expected %v", actual, objects[1:])
		}
	})
}

func TestPublishCutsALargeTenantIntoTimeSlices(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(time.Hour)
		var objects []model.Level0Object
		for range 6 {
			time.Sleep(time.Minute)
			objects = append(objects, f.flushRecords(1, f.newRecord(push{"acme", 10, 10, time.Second})))
		}
		f.flusher.budget.SliceBytes = objects[0].Sections[0].Length * 5 / 2
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireEntries(1)
		runs := merge.GroupSortedRuns(f.listObjects("acme"))
		for _, run := range runs {
			if span := time.Duration(run.TimeRange.Max - run.TimeRange.Min); len(runs) != 3 || span > time.Minute+time.Second {
				t.Errorf("one of %d runs spans %v, expected 3 runs of two consecutive flushes", len(runs), span)
			}
		}
	})
}
