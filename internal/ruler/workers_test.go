package ruler

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/wait"
)

func TestNewStateEndsOnlyTheBackoffOfANodeThatWasNotEvaluating(t *testing.T) {
	for stepError, expectedCallCount := range map[error]int64{errNotEvaluating: 2, errUnavailableReceiver: 1} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			pool := workerPool{logger: slog.New(slog.DiscardHandler), signals: map[workerID]wait.Signal{}}
			var callCount atomic.Int64
			for range 2 {
				pool.wakeWorker(ctx, workerID{}, func(context.Context) (time.Duration, error) {
					callCount.Add(1)
					return 0, stepError
				})
				synctest.Wait()
			}
			cancel()
			pool.tasks.Wait()
			require.Equal(t, expectedCallCount, callCount.Load())
		})
	}
}
