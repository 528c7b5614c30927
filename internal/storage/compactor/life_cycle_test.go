package compactor

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/storage/compact"
)

func TestMediumTenantIsPublishedInItsFinalForm(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.ObjectBytes = 32 << 20
		resent := f.newRecord(push{"acme", 1, 10, time.Minute})
		for range 2 {
			f.publishRecords(resent, f.newRecord(push{"acme", 10, 1000, time.Minute}))
		}
		f.runInBackground(2*day, f.flusher)
		f.requireFinalForm()
		if actual := testutil.ToFloat64(f.flusher.metrics.compacted.Entries); actual != 0 {
			t.Errorf("compaction rewrote %v entries, expected 0", actual)
		}
	})
}

func TestFinalRunsAreCutByTime(t *testing.T) {
	for _, mode := range []compact.Mode{compact.Background, compact.Forced} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			const runCount, entriesPerRun = 3, 5000
			for range runCount {
				f.publishRecords(f.newRecord(push{"acme", 500, entriesPerRun / 500, 11 * time.Hour}))
			}
			time.Sleep(day)
			// The day has about 40 slices, which takes two cuts.
			f.flusher.budget.SliceBytes = int64(testutil.ToFloat64(f.flusher.metrics.published.Bytes)) / 40
			for range 2 {
				requireNoError(t, f.flusher.tenants.CompactTenant(t.Context(), "acme", mode, 0))
				if mode == compact.Forced {
					break
				}
				time.Sleep(2 * time.Hour)
			}
			f.requireEntries(1)
			f.requireMinuteOverlap("acme", runCount*entriesPerRun/10)
		})
	}
}

// requireMinuteOverlap checks that all objects are checked, and that those of any one minute have at most maxEntries.
func (f *fixture) requireMinuteOverlap(tenant string, maxEntries int64) {
	f.t.Helper()
	objects := f.listObjects(tenant)
	for _, object := range objects {
		end := object.Section.TimeRange.Max
		var entryCount int64
		for _, other := range objects {
			if other.Section.TimeRange.Overlaps(model.TimeRange{Min: end, Max: end + int64(time.Minute)}) {
				entryCount += other.Section.EntryCount
			}
		}
		if entryCount > maxEntries || !object.IsChecked {
			f.t.Fatalf("a minute overlaps objects with %d entries, expected at most %d; IsChecked is %v", entryCount, maxEntries, object.IsChecked)
		}
	}
}

func TestIdleAndExpiredTenantsCostNoRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const tenantCount = 20
		f.retention = 5 * day
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(2, tenantCount)))
		for _, expectedObjectCount := range []int{tenantCount, 0} {
			f.runInBackground(3*day, f.flusher)
			f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
				if strings.Contains(key, "tenant-") {
					t.Errorf("sent %v for %s, expected no request for a tenant", operation, key)
				}
				return apply()
			})
			f.runInBackground(day, f.flusher)
			f.bucket.SetHook(nil)
			if actual := len(f.listKeys("tenants/")); actual != expectedObjectCount {
				t.Errorf("the tenants have %d objects, expected %d", actual, expectedObjectCount)
			}
		}
	})
}
