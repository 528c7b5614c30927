package memory

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestReservationsShrinkTheCache(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		cache := NewCache[int, string](manager)
		fillCache := func() int64 {
			for key := range 200 {
				cache.Set(key, "value", 1<<20)
			}
			return manager.GetCacheBytes()
		}
		fullBytes := fillCache()
		reservation := <-startReserve(t, manager, LogResult, "", 1<<30)
		if actual := manager.GetCacheBytes(); actual > fullBytes-reservation.GetBytes()/3 {
			t.Errorf("expected far less than %d cached bytes, actual %d", fullBytes, actual)
		}
		reservation.Release()
		if actual := fillCache(); actual != fullBytes {
			t.Errorf("expected %d cached bytes again, actual %d", fullBytes, actual)
		}
		manager.AddUnreservedBytes(fullBytes)
		if actual := manager.GetCacheBytes(); actual > fullBytes/10 {
			t.Errorf("expected a nearly empty cache, actual %d bytes", actual)
		}
	})
}

func TestViewsHaveSeparateKeys(t *testing.T) {
	runWithManager(t, func(t *testing.T, manager *Manager) {
		NewCache[int, string](manager).Set(1, "value", 1)
		if actual, isCached := NewCache[int, string](manager).Get(1); isCached {
			t.Errorf("expected no value, actual %q", actual)
		}
	})
}

func TestConcurrentLoadsShareOnlySuccess(t *testing.T) {
	for firstError, expectedLoadCount := range map[error]int{nil: 0, context.Canceled: 1, errors.ErrUnsupported: 5} {
		runWithManager(t, func(t *testing.T, manager *Manager) {
			cache, loads := NewCache[int, string](manager), make(chan struct{}, 5)
			var calls sync.WaitGroup
			calls.Go(func() {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				_, _ = cache.Load(ctx, 1, func() (string, int64, error) {
					time.Sleep(time.Second)
					if errors.Is(firstError, context.Canceled) {
						cancel()
					}
					return "value", 1, firstError
				})
			})
			synctest.Wait()
			for range cap(loads) {
				calls.Go(func() {
					actual, err := cache.Load(t.Context(), 1, func() (string, int64, error) {
						loads <- struct{}{}
						time.Sleep(time.Second)
						return "value", 1, nil
					})
					if actual != "value" {
						t.Errorf("first error %v: expected the value, actual error %v", firstError, err)
					}
				})
			}
			calls.Wait()
			if len(loads) != expectedLoadCount {
				t.Errorf("first error %v: expected %d further loads, actual %d", firstError, expectedLoadCount, len(loads))
			}
		})
	}
}
