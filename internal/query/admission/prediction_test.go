package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/status"
)

func TestRepeatedScanIsRefusedBeforeItsListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		controller.sendUpdate = func(_ context.Context, update leaseUpdate) error {
			if update.Window.Class == classScan {
				return status.Errorf(status.RateLimited, "the window of scans is full")
			}
			return nil
		}
		predictCost := func(tenant string, rangeLength time.Duration, text string, costBytes int64) error {
			ctx, _ := controller.Admit(t.Context(), tenant)
			defer MarkFinished(ctx)
			err := PredictCost(ctx, rangeLength, text, "")
			if err == nil {
				AddCost(ctx, costBytes)
				time.Sleep(2 * leaseDelay)
			}
			return err
		}
		require.NoError(t, predictCost("busy", time.Hour, "scan", 2*maxCheapBytes))
		require.NoError(t, predictCost("other", time.Hour, "another scan", 2*maxCheapBytes))
		for range 2 {
			require.ErrorCode(t, predictCost("busy", time.Hour+time.Second, "scan", 0), status.RateLimited)
			require.NoError(t, predictCost("busy", time.Hour, "cheap", 1))
			require.NoError(t, predictCost("busy", time.Minute, "scan", 1))
			require.NoError(t, predictCost("other", time.Hour, "scan", 1))
		}
		time.Sleep(signatureLifetime)
		require.NoError(t, predictCost("busy", time.Hour, "scan", 1))
	})
}
