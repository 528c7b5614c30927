package memory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/wait"
)

func TestRandomOverflowsProgressWithinTheirLimits(t *testing.T) {
	manager := NewManager(256 << 20)
	defer manager.Close()
	const nestedBytes = 1 << 20
	nestedClasses := map[OverflowClass]OverflowClass{BodyOverflow: DecodeOverflow, ListOverflow: TaskOverflow}
	var limitBytes int64
	for class := range nestedClasses {
		limitBytes += manager.GetOverflowCapacityBytes(class) + maxAllowanceCount*manager.getAllowanceBytes(class) + nestedBytes
	}
	synctest.Test(t, func(t *testing.T) {
		var tasks sync.WaitGroup
		for seed := range uint64(200) {
			tasks.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				time.Sleep(time.Duration(random.Int64N(int64(time.Minute))))
				isCanceledEarly, timeout := random.IntN(4) == 0, time.Hour
				if isCanceledEarly {
					timeout = time.Duration(random.Int64N(int64(3 * time.Second)))
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				class, tenant := OverflowClass(random.IntN(2)), fmt.Sprint(random.IntN(6))
				outer, err := manager.AcquireOverflow(ctx, OverflowRequest{
					Class: class, Tenant: tenant, Bytes: manager.GetOverflowCapacityBytes(class) >> random.IntN(5),
					AcceptsPartialGrant: random.IntN(4) == 0, Preempt: cancel,
				})
				if err != nil && !isCanceledEarly {
					t.Errorf("task %d got no memory in %s", seed, timeout)
				}
				defer outer.Release()
				nested, _ := manager.AcquireOverflow(t.Context(), OverflowRequest{Class: nestedClasses[class], Tenant: tenant})
				nested.Resize(nestedBytes)
				time.Sleep(100 * time.Millisecond)
				if actual := manager.GetOverflowBytes(); actual > limitBytes {
					t.Errorf("the pool holds %d bytes, expected at most %d", actual, limitBytes)
				}
				if manager.TryAcquireOverflow(OverflowRequest{Class: nestedClasses[class], Tenant: "other"}) != nil {
					t.Errorf("class %d has two holders", nestedClasses[class])
				}
				nested.Release()
				wait.Sleep(ctx, time.Duration(random.Int64N(int64(5*time.Second))))
			})
		}
		tasks.Wait()
	})
	if manager.GetOverflowBytes() != 0 || manager.store.unreservedBytes != 0 {
		t.Errorf("%d bytes are still held, and %d still shrink the cache", manager.GetOverflowBytes(), manager.store.unreservedBytes)
	}
}
