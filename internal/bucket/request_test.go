package bucket

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/wait"
)

func TestSlowReadSucceedsOnlyWithLongTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runSlowRequest := func(ctx context.Context, operation Operation) error {
			store := &remoteBucket{endpoint: &endpoint{}, metrics: newRequestMetrics(nil)}
			return store.runRequest(ctx, operation, "tenants/", 0, func(ctx context.Context) (int, error) {
				wait.Sleep(ctx, time.Minute)
				return 0, context.Cause(ctx)
			})
		}
		for _, operation := range []Operation{OperationList, OperationGet} {
			if err := runSlowRequest(WithLongTimeouts(t.Context()), operation); err != nil {
				t.Errorf("%s with long timeouts failed: %v", operation, err)
			}
			if err := runSlowRequest(t.Context(), operation); !errors.Is(err, errEndpointSilent) {
				t.Errorf("%s: expected error %v, actual %v", operation, errEndpointSilent, err)
			}
		}
	})
}
