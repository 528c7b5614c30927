package plan

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
)

func TestOnlyTheLastTasksAreStragglers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const taskCount, usualDuration = 4 * stragglerDivisor, 100 * time.Millisecond
		var detector stragglerDetector
		detector.startRound(taskCount)
		time.Sleep(usualDuration)
		for range taskCount - 4 {
			require.Equal(t, false, detector.isLate(time.Hour))
			detector.endTask()
		}
		// A later round of one task has nothing else to compare it with.
		for range 2 {
			require.Equal(t, false, detector.isLate(stragglerFactor*usualDuration))
			require.Equal(t, true, detector.isLate(stragglerFactor*usualDuration+1))
			detector.startRound(1)
		}
	})
}
