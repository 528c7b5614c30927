package garbage

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
)

func TestNothingIsDeletedEarlyAndNoKeyIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const objectCount, capacity, tenant = 50, 32, "acme"
		ctx, memory := t.Context(), buckettest.NewMemory()
		environment := catalog.NewSystemEnvironment()
		var clockStep time.Duration
		environment.Now = func() time.Time { return time.Now().Add(clockStep) }
		store := catalog.NewStore(catalog.Config{Bucket: memory, Environment: &environment})
		deletionCounter := prometheus.NewCounter(prometheus.CounterOpts{})
		collector := NewCollector(store, capacity, deletionCounter)
		requireDeletions := func(expected int, err error) {
			t.Helper()
			if actual := int(testutil.ToFloat64(deletionCounter)); actual != expected || err != nil {
				t.Fatalf("deleted %d objects with the error %v, expected %d", actual, err, expected)
			}
		}
		transaction, err := store.Begin(ctx, tenant)
		requireDeletions(0, err)
		for range objectCount {
			object := transaction.NewObject()
			requireDeletions(0, errors.Join(memory.Put(ctx, object.Key(), nil), collector.DeleteAfter(ctx, []string{object.Key()}, time.Minute)))
		}
		clockStep = time.Hour
		requireDeletions(0, collector.DeleteDueObjects(ctx))

		time.Sleep(time.Minute)
		memory.SetHook(func(context.Context, bucket.Operation, string, func() error) error {
			return errors.New("injected fault")
		})
		if collector.DeleteDueObjects(ctx) == nil {
			t.Fatal("DeleteDueObjects succeeded, although the bucket fails")
		}
		memory.SetHook(nil)
		requireDeletions(capacity, collector.DeleteDueObjects(ctx))

		requireDeletions(capacity, collector.CollectTenant(ctx, tenant, catalog.CollectAllEpochs, time.Minute))
		time.Sleep(time.Minute)
		requireDeletions(objectCount, collector.DeleteDueObjects(ctx))
	})
}
