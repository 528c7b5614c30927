package garbage

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
)

func TestNeitherAFullQueueNorAFailedRequestLosesAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, capacity = 45_000, 1 << 15
		memory := buckettest.NewMemory()
		collector := NewCollector(catalog.NewStore(catalog.Config{Bucket: memory}), capacity, prometheus.NewCounter(prometheus.CounterOpts{}))
		var deletionCount atomic.Int64
		var isFailing atomic.Bool
		memory.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
			if isFailing.Load() {
				return errors.New("injected fault")
			}
			deletionCount.Add(1)
			return nil
		})
		for index := range keyCount {
			if err := collector.DeleteAfter(t.Context(), []string{strconv.Itoa(index)}, time.Minute); err != nil {
				t.Fatal(err)
			}
		}
		if actual := len(collector.queue.dueTimes); actual > capacity || actual < capacity*7/8 {
			t.Errorf("the queue holds %d keys, expected nearly %d", actual, capacity)
		}
		time.Sleep(time.Minute)
		for _, expectsError := range []bool{true, false} {
			isFailing.Store(expectsError)
			if err := collector.DeleteDueObjects(t.Context()); (err != nil) != expectsError {
				t.Fatalf("DeleteDueObjects returned %v, with expectsError %v", err, expectsError)
			}
		}
		if actual := deletionCount.Load(); actual != keyCount {
			t.Errorf("deleted %d keys, expected %d", actual, keyCount)
		}
	})
}
