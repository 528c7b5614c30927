package compactor

import (
	"context"
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/storage/merge"
)

// One tenant's filter takes a second for each line. A reservation of all compaction memory stands for a large merge.
func TestLargeMergeBesideACostlyFilterDelaysNoOtherDeletion(t *testing.T) {
	removeBesideCostlyFilter := func(hasLargeMerge bool) (err error) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			manager := memorytest.NewManager(t, 128<<20)
			c := f.newCompactorWithConfig(Config{Memory: manager, Scheduler: sched.New(4)})
			c.budget.ObjectBytes = 32 << 20
			for _, tenant := range []string{"costly", "other"} {
				requireNoError(t, c.Publish(t.Context(), []model.Level0Object{f.flushRecords(1, f.newRecord(push{tenant, 1, 1000, time.Second}))}))
			}
			ctx, cancel := context.WithCancel(t.Context())
			removeEntries := func(tenant string, lineTime time.Duration) error {
				matchLine := func(line []byte, work *checkpoint.Counter) bool {
					if work.AddWork(1<<20) == nil {
						time.Sleep(lineTime)
					}
					return strings.Contains(string(line), deletedText)
				}
				_, _, err := c.merger.RemoveExcludedEntries(ctx, require.Value(c.store.Begin(t.Context(), tenant)), f.listObjects(tenant)[0],
					block.Exclusions{{TimeRange: model.AllTime, MatchLine: matchLine}})
				return err
			}
			var tasks sync.WaitGroup
			defer tasks.Wait()
			defer cancel()
			tasks.Go(func() { _ = removeEntries("costly", time.Second) })
			time.Sleep(time.Minute)
			if hasLargeMerge {
				tasks.Go(func() {
					request := memory.Request{Class: memory.Compaction, Tenant: "large", Bytes: manager.GetMaxBytes(memory.Compaction)}
					if reservation, err := manager.Reserve(ctx, request); err == nil {
						reservation.Release()
					}
				})
			}
			synctest.Wait()
			startTime := time.Now()
			requireNoError(t, removeEntries("other", 0))
			if duration := time.Since(startTime); duration > time.Minute {
				err = fmt.Errorf("the other tenant's removal took %s, expected at most 1m", duration)
			}
		})
		return err
	}
	requireNoError(t, removeBesideCostlyFilter(false))
	requireNoError(t, removeBesideCostlyFilter(true))
}

func TestCostlyScanResumesWithinABlockAndEvaluatesNoLineAgain(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		c := f.newCompactorWithConfig(Config{Memory: memorytest.NewManager(t, 128<<20), Scheduler: sched.New(4)})
		requireNoError(t, c.Publish(t.Context(), []model.Level0Object{f.flushRecords(1, f.newRecord(push{"costly", 1, 1000, time.Second}))}))
		object := f.listObjects("costly")[0]
		removeEntries := func(lineTime time.Duration) (excludedCount int64, keptLines []string, callCount int) {
			var exclusions block.Exclusions
			for _, divisor := range []uint32{2, 3} {
				exclusions = append(exclusions, block.Exclusion{TimeRange: model.AllTime, MatchLine: func(line []byte, work *checkpoint.Counter) bool {
					if work.AddWork(1<<20) == nil {
						time.Sleep(lineTime)
						callCount++
					}
					return crc32.ChecksumIEEE(line)%divisor == 0
				}})
			}
			remaining, excludedCount, err := c.merger.RemoveExcludedEntries(t.Context(), require.Value(c.store.Begin(t.Context(), "costly")), object, exclusions)
			requireNoError(t, err)
			_, err = c.merger.CountExcludedEntries(t.Context(), merge.Section{Key: remaining[0].Key(), Summary: remaining[0].Section, IsDense: remaining[0].IsDense},
				block.Exclusions{{TimeRange: model.AllTime, MatchLine: func(line []byte, _ *checkpoint.Counter) bool {
					keptLines = append(keptLines, string(line))
					return false
				}}})
			requireNoError(t, err)
			return excludedCount, keptLines, callCount
		}
		expectedCount, expectedLines, expectedCallCount := removeEntries(0)
		excludedCount, keptLines, callCount := removeEntries(300 * time.Millisecond)
		require.Equal(t, true, expectedCount > 0)
		require.Equal(t, expectedCount, excludedCount)
		require.Equal(t, expectedLines, keptLines)
		// The scan repeats only the calls from before it counts as costly.
		if callCount > expectedCallCount*11/10 {
			t.Errorf("the filters were called %d times, expected about %d", callCount, expectedCallCount)
		}
	})
}
