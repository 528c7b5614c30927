package compactor

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/sched/checkpoint"
)

// A large merge waits for the memory of the slow scan, and every later request of the class waits behind that merge.
func TestSlowDeletionFilterYieldsItsMemoryAndRunsOncePerLine(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = 40_000
		manager := memory.NewManager(1 << 30)
		defer manager.Close()
		c := f.newCompactorWithConfig(Config{Memory: manager})
		c.budget.ObjectBytes = 32 << 20
		requireNoError(t, c.Publish(t.Context(), []model.Level0Object{f.flushRecords(1, f.newRecord(push{"slow", 4, entryCount / 4, time.Second}))}))
		object := f.listObjects("slow")[0]
		var callCount atomic.Int64
		waiterCallCount := make(chan int64, 1)
		exclusions := block.Exclusions{{TimeRange: model.AllTime, MatchLine: func(line []byte, _ *checkpoint.Counter) bool {
			if callCount.Add(1) == 1 {
				go func() {
					reservation, err := manager.Reserve(context.Background(),
						memory.Request{Class: memory.Compaction, Tenant: "other", Bytes: manager.GetMaxBytes(memory.Compaction)})
					if waiterCallCount <- callCount.Load(); err == nil {
						reservation.Release()
					}
				}()
			}
			time.Sleep(time.Millisecond)
			return strings.Contains(string(line), deletedText)
		}}}
		transaction, err := c.store.Begin(t.Context(), "slow")
		requireNoError(t, err)
		_, excludedCount, err := c.merger.RemoveExcludedEntries(t.Context(), transaction, object, exclusions)
		requireNoError(t, err)
		if total, beforeGrant := callCount.Load(), <-waiterCallCount; excludedCount == 0 || total != object.Section.EntryCount || beforeGrant >= total {
			t.Errorf("the filter ran %d times for %d lines and matched %d; the other tenant got memory after %d calls, expected before the last",
				total, object.Section.EntryCount, excludedCount, beforeGrant)
		}
	})
}

func TestCostlyFiltersOfSeveralTenantsDelayNoOtherDeletion(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const maxScanCount = 100
		manager := memory.NewManager(128 << 20)
		defer manager.Close()
		c := f.newCompactorWithConfig(Config{Memory: manager, Scheduler: sched.New(maxScanCount)})
		c.budget.ObjectBytes = 32 << 20
		tenants, objects := []string{"other", "costly-1", "costly-2", "costly-3"}, map[string]catalog.Object{}
		for _, tenant := range tenants {
			requireNoError(t, c.Publish(t.Context(), []model.Level0Object{f.flushRecords(1, f.newRecord(push{tenant, 1, 1000, time.Second}))}))
			objects[tenant] = f.listObjects(tenant)[0]
		}
		removeEntries := func(ctx context.Context, tenant string, lineTime time.Duration) (excludedCount int64, err error) {
			matchLine := func(line []byte, work *checkpoint.Counter) bool {
				if work.AddWork(1<<20) == nil {
					time.Sleep(lineTime)
				}
				return strings.Contains(string(line), deletedText)
			}
			_, excludedCount, err = c.merger.RemoveExcludedEntries(ctx, require.Value(c.store.Begin(t.Context(), tenant)), objects[tenant],
				block.Exclusions{{TimeRange: model.AllTime, MatchLine: matchLine}})
			return excludedCount, err
		}
		ctx, cancel := context.WithCancel(t.Context())
		var scans sync.WaitGroup
		defer scans.Wait()
		defer cancel()
		for _, tenant := range tenants[1:] {
			for range c.merger.GetExclusionConcurrency(slices.Repeat([]catalog.Object{objects[tenant]}, maxScanCount)) {
				scans.Go(func() { _, _ = removeEntries(ctx, tenant, time.Second) })
			}
		}
		synctest.Wait()
		startTime := time.Now()
		excludedCount := require.Value(removeEntries(ctx, "other", 0))
		if duration := time.Since(startTime); excludedCount == 0 || duration > time.Minute {
			t.Errorf("the other tenant's removal of %d entries took %s", excludedCount, duration)
		}
		// A scan that becomes costly has the same result.
		cancel()
		require.Equal(t, excludedCount, require.Value(removeEntries(t.Context(), "other", time.Second)))
	})
}
