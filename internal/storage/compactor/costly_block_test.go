package compactor

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/sched"
	"ringlog/internal/sched/checkpoint"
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
	knownbug.Expect(t, "A large merge waits for a costly delete filter", func() error { return removeBesideCostlyFilter(true) })
}
