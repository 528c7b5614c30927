package objectcache

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/memory/memorytest"
)

func newTestCache(t *testing.T) (*Cache[[]byte], *buckettest.Memory, []byte) {
	store, data := buckettest.NewMemory(), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if err := store.Put(t.Context(), "object", data); err != nil {
		t.Fatal(err)
	}
	cache := NewCache[[]byte](NewReader(bucket.NewSharded(store)), memorytest.NewManager(t, memorytest.MinLimitBytes))
	return cache, store, data
}

func checkExtents(t *testing.T, cache *Cache[[]byte], data []byte, extents ...Extent) (requestCount int64) {
	t.Helper()
	var account Account
	values, err := cache.Get(t.Context(), &account, extents, KeepBytes)
	if err != nil {
		t.Errorf("Get(%v): %v", extents, err)
	}
	for index, value := range values {
		if !bytes.Equal(value, data[extents[index].Offset:][:extents[index].Length]) {
			t.Errorf("extent %v has the wrong bytes", extents[index])
		}
	}
	return account.RequestCount.Load()
}

func TestNearbyExtentsShareRequest(t *testing.T) {
	cache, _, data := newTestCache(t)
	cache.reader.meanLatency.Store(1 << 40) // Prevents hedging.
	extents := []Extent{{"object", 900_000, 10}, {"object", 5000, 100}, {"object", 0, 6000}, {"object", 9000, 1}, {"object", 9000, 1}}
	for _, expected := range []int64{2, 0} {
		if actual := checkExtents(t, cache, data, extents...); actual != expected {
			t.Errorf("expected %d requests, actual %d", expected, actual)
		}
	}
}

func TestFailedAndStuckRequestsAreRepeated(t *testing.T) {
	cache, store, data := newTestCache(t)
	var requestCount atomic.Int64
	store.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
		switch requestCount.Add(1) {
		case 1:
			<-ctx.Done()
			return ctx.Err()
		case 2:
			return errors.New("injected failure")
		}
		return apply()
	})
	checkExtents(t, cache, data, Extent{"object", 0, 10})

	_, err := cache.Get(t.Context(), new(Account), []Extent{{"absent", 0, 1}}, KeepBytes)
	if failure, isRead := errors.AsType[*Error](err); !isRead || failure.Key != "absent" || !errors.Is(err, bucket.ErrNotFound) {
		t.Errorf("expected ErrNotFound for the key absent, actual %v", err)
	}
}

func TestCanceledOwnerDoesNotFailOtherReaders(t *testing.T) {
	cache, store, data := newTestCache(t)
	ownerContext, cancelOwner := context.WithCancel(t.Context())
	started := make(chan struct{}, maxRequestAttempts)
	store.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, apply func() error) error {
		if ownerContext.Err() != nil {
			return apply()
		}
		started <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	})
	extent := Extent{"object", 7, 10}
	var group sync.WaitGroup
	group.Go(func() {
		if _, err := cache.Get(ownerContext, new(Account), []Extent{extent}, KeepBytes); !errors.Is(err, context.Canceled) {
			t.Errorf("owner: expected context.Canceled, actual %v", err)
		}
	})
	<-started
	group.Go(func() { checkExtents(t, cache, data, extent) })
	<-started // The hedged request gives the second reader time to join.
	cancelOwner()
	group.Wait()
}
