package compactor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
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
