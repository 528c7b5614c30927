package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/status"
)

// startQueryAfterListing returns the context of a query of costBytes that runs until the test ends. Its listing takes 2s.
func startQueryAfterListing(t *testing.T, controller *Controller, costBytes int64) context.Context {
	ctx, _ := controller.Admit(t.Context(), "busy")
	time.AfterFunc(2*time.Second, func() { AddCost(ctx, costBytes) })
	return ctx
}

func TestScansWithSlowListingsAreRefusedInsteadOfCheapQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController()
		var scans, cheapQueries []context.Context
		for range 60 {
			for range 5 {
				scans = append(scans, startQueryAfterListing(t, controller, 2*maxCheapBytes))
				time.Sleep(200 * time.Millisecond)
			}
			cheap := startQueryAfterListing(t, controller, 1)
			time.AfterFunc(3*time.Second, func() { MarkFinished(cheap) })
			cheapQueries = append(cheapQueries, cheap)
		}
		time.Sleep(4 * time.Second)
		for _, scan := range scans[len(scans)/2:] {
			require.ErrorCode(t, context.Cause(scan), status.RateLimited)
		}
		for _, cheap := range cheapQueries {
			require.NoError(t, context.Cause(cheap))
		}
	})
}
