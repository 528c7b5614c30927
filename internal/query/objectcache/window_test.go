package objectcache

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

// simulatedStore serves one request in each serviceTime, in arrival order, and adds latency to each.
type simulatedStore struct {
	*buckettest.Memory
	serviceTime, latency        atomic.Int64
	requestCount, canceledCount atomic.Int64

	mutex     sync.Mutex
	busyUntil time.Time
}

func newSimulatedStore(serviceTime, latency time.Duration) *simulatedStore {
	store := &simulatedStore{Memory: buckettest.NewMemory()}
	store.serviceTime.Store(int64(serviceTime))
	store.latency.Store(int64(latency))
	return store
}

func (s *simulatedStore) ReadRange(ctx context.Context, _ string, _ int64, _ []byte) error {
	s.requestCount.Add(1)
	s.mutex.Lock()
	s.busyUntil = time.Now().Add(max(time.Until(s.busyUntil), 0) + time.Duration(s.serviceTime.Load()))
	delay := time.Until(s.busyUntil) + time.Duration(s.latency.Load())
	s.mutex.Unlock()
	select {
	case <-time.After(delay):
		return nil
	case <-ctx.Done():
		s.canceledCount.Add(1)
		return ctx.Err()
	}
}

// measureReads returns the time that count concurrent reads of key take.
func measureReads(t *testing.T, reader *Reader, tenant, key string, count int) time.Duration {
	start := time.Now()
	var group sync.WaitGroup
	for range count {
		group.Go(func() {
			if _, err := reader.readExtent(t.Context(), &Account{Tenant: tenant}, Extent{key, 0, 1}); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	return time.Since(start)
}

// saturateReader keeps 500 reads of key pending until the test ends.
func saturateReader(t *testing.T, reader *Reader, key string) {
	var group sync.WaitGroup
	for range 500 {
		group.Go(func() {
			for t.Context().Err() == nil {
				_, _ = reader.readExtent(t.Context(), &Account{Tenant: "heavy"}, Extent{key, 0, 1})
			}
		})
	}
	t.Cleanup(func() {
		group.Wait()
		time.Sleep(cancellationDelay)
	})
}

func TestHealthyStoreKeepsFullParallelism(t *testing.T) {
	for _, latency := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			reader := NewReader(bucket.NewSharded(newSimulatedStore(0, latency)))
			reader.meanLatency.Store(int64(latency)) // Prevents hedging.
			if expected, actual := 20*latency, measureReads(t, reader, "a", "key", 20*maxShardRequests); actual != expected {
				t.Errorf("latency %s: expected %s, actual %s", latency, expected, actual)
			}
		})
	}
}

func TestQueueFormsOutsideASaturatedStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newSimulatedStore(10*time.Millisecond, 20*time.Millisecond)
		reader := NewReader(bucket.NewSharded(store))
		saturateReader(t, reader, "key")
		time.Sleep(10 * time.Second)
		start, startCount := time.Now(), store.requestCount.Load()
		for range 20 {
			// Behind maxShardRequests reads, it would take 1.3 s.
			if actual := measureReads(t, reader, "small", "key", 1); actual > 500*time.Millisecond {
				t.Fatalf("expected at most 500ms for the other tenant's read, actual %s", actual)
			}
		}
		if actual := float64(store.requestCount.Load()-startCount) / time.Since(start).Seconds(); actual < 90 {
			t.Errorf("expected about 100 requests a second, actual %.0f", actual)
		}

		store.serviceTime.Store(0)
		time.Sleep(3 * time.Second)
		if actual, _ := reader.windows[0].requests.GetLoad(); actual < maxShardRequests*9/10 {
			t.Errorf("expected about %d requests in flight after the recovery, actual %d", maxShardRequests, actual)
		}
	})
}

func TestSlowShardDelaysNoOtherShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 20 * time.Millisecond
		store := bucket.NewSharded(newSimulatedStore(0, latency), newSimulatedStore(time.Second, latency))
		var keys [2]string
		for index := 0; keys[0] == "" || keys[1] == ""; index++ {
			keys[store.GetShardIndex(fmt.Sprint(index))] = fmt.Sprint(index)
		}
		reader := NewReader(store)
		saturateReader(t, reader, keys[1])
		time.Sleep(time.Second)
		if actual := measureReads(t, reader, "heavy", keys[0], maxShardRequests); actual != latency {
			t.Errorf("expected %s, actual %s", latency, actual)
		}
	})
}

func TestExpiredReadsSendNoRequestAndCloseNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 100 * time.Millisecond
		store := newSimulatedStore(0, latency)
		reader := NewReader(bucket.NewSharded(store))
		reader.meanLatency.Store(int64(latency))
		expiring, cancelExpiring := context.WithTimeout(t.Context(), latency/2)
		defer cancelExpiring()
		if _, err := reader.readExtent(expiring, new(Account), Extent{"key", 0, 1}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("expected context.DeadlineExceeded, actual %v", err)
		}

		canceled, cancel := context.WithCancel(t.Context())
		time.AfterFunc(latency/2, cancel)
		for range 3 * maxShardRequests {
			go func() { _, _ = reader.readExtent(canceled, new(Account), Extent{"key", 0, 1}) }()
		}
		time.Sleep(2 * cancellationDelay)
		if sentCount, canceledCount := store.requestCount.Load(), store.canceledCount.Load(); sentCount != maxShardRequests || canceledCount != 0 {
			t.Errorf("expected %d requests and none canceled, actual %d and %d", maxShardRequests, sentCount, canceledCount)
		}
	})
}
