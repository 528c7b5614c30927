package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
)

func TestLinkIsFullOnlyWhileManySegmentsAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector LossDetector
		counts := SegmentCounts{Sent: 1e6, Lost: 1e5}
		requireFullAfter := func(duration time.Duration, sentCount, lostCount float64, expected bool) {
			t.Helper()
			var actual bool
			for range duration / UpdateInterval {
				time.Sleep(UpdateInterval)
				counts = SegmentCounts{counts.Sent + sentCount, counts.Lost + lostCount}
				actual = detector.Update(counts)
			}
			require.Equal(t, expected, actual)
		}
		requireFullAfter(time.Second, 10, 1, false)
		requireFullAfter(time.Minute, 10_000, 10, false)
		requireFullAfter(time.Second, 10_000, 200, true)
		requireFullAfter(fullLinkTimeout, 10_000, 0, true)
		requireFullAfter(5*time.Second, 10_000, 0, false)
	})
}

func TestLowerTargetRemovesTheGrowthOfAWindow(t *testing.T) {
	window, request := NewBurstWindow(4*modelPushBytes, time.Second), excessRequest
	request.Bytes = modelPushBytes
	window.limitBytes *= 10
	checkLimit := func(expected int64) {
		t.Helper()
		window.Acquire(t.Context(), request, 0)
		window.Release(request, testTargetDelay*3/2)
		actual, _ := window.GetUsage()
		require.Equal(t, expected, actual)
	}
	checkLimit(10 * window.minBytes)
	window.SetTargetDelay(testTargetDelay)
	checkLimit(window.minBytes)
}
