package bucket

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/wait"
)

func TestOnlyASlowListingOutlastsTheSilenceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runSlowRequest := func(ctx context.Context, operation Operation) error {
			store := &s3Bucket{endpoint: newEndpoint(nil), metrics: newS3Metrics(nil)}
			return store.runRequest(ctx, operation, "tenants/", 0, func(ctx context.Context) (int, error) {
				wait.Sleep(ctx, time.Minute)
				return 0, context.Cause(ctx)
			})
		}
		slowCtx := WithSlowListings(t.Context())
		if err := runSlowRequest(slowCtx, OperationList); err != nil {
			t.Errorf("the slow listing failed: %v", err)
		}
		for _, err := range []error{runSlowRequest(t.Context(), OperationList), runSlowRequest(slowCtx, OperationGet)} {
			if !errors.Is(err, errEndpointSilent) {
				t.Errorf("expected error %v, actual %v", errEndpointSilent, err)
			}
		}
	})
}
