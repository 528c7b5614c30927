package worker

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/query/wire"
)

func TestTenantsTakeTurnsWithOversizedResults(t *testing.T) {
	manager := memorytest.NewManager(t, memorytest.MinLimitBytes)
	synctest.Test(t, func(t *testing.T) {
		worker := New(Config{Bucket: bucket.NewSharded(buckettest.NewMemory()), Memory: manager})
		var order []string
		var tasks sync.WaitGroup
		for _, tenant := range append(slices.Repeat([]string{"busy"}, 10), "other") {
			task := &Task{worker: worker, header: wire.Header{Tenant: tenant}, resultBytes: wire.GetMaxResultBytes(manager)}
			tasks.Go(func() {
				if err := task.waitForOverflow(t.Context()); err != nil {
					t.Error(err)
				}
				defer task.releaseOverflow()
				order = append(order, tenant)
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		tasks.Wait()
		if actual := slices.Index(order, "other"); actual > 2 {
			t.Errorf("the other tenant waited for %d tasks, expected at most 2", actual)
		}
	})
}
