package api

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/memory"
	"ringlog/internal/require"
)

func TestRefusalsBeyondTheRateWaitButHoldFewConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDelayedRefusals = memory.DefaultLimitBytes / 8 * 5 / budgetBytesPerDelayedRefusal
		handler := NewHandler(Config{Registry: prometheus.NewRegistry()})
		for range 2 {
			var requests sync.WaitGroup
			var refusalCount atomic.Int64
			const requestCount = 2*maxRefusalsPerSecond + maxDelayedRefusals
			startTime := time.Now()
			for range requestCount {
				requests.Go(func() {
					recorder := httptest.NewRecorder()
					handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, lokiPrefix+"/labels", nil))
					if recorder.Code == http.StatusUnauthorized {
						refusalCount.Add(1)
					}
				})
			}
			synctest.Wait()
			require.Equal(t, requestCount-maxDelayedRefusals, refusalCount.Load())
			requests.Wait()
			require.Equal(t, requestCount, refusalCount.Load())
			require.Equal(t, time.Second, time.Since(startTime))
		}
	})
}
