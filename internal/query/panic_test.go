package query_test

import (
	"context"
	"testing"

	"ringlog/internal/bucket"
)

func TestPanicInATaskFailsOnlyItsQuery(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(30, 10)
	objectKey := c.flushPartition(0, 300)
	c.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if key == objectKey {
			panic("injected")
		}
		return apply()
	})
	for kind, err := range runAllKinds(t.Context(), c.queriers[0]) {
		if err == nil {
			t.Errorf("query %v succeeded although its task panicked", kind)
		}
	}
	c.store.SetHook(nil)
	for kind, err := range runAllKinds(t.Context(), c.queriers[0]) {
		if err != nil {
			t.Errorf("query %v failed after the panic: %v", kind, err)
		}
	}
}
