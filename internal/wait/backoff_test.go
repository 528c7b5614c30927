package wait

import (
	"testing"
	"time"

	"ringlog/internal/require"
)

func TestBackoffDoublesUpToMaxUntilItIsReset(t *testing.T) {
	backoff := Backoff{Min: 3, Max: 20}
	for range 2 {
		for _, expected := range []time.Duration{3, 6, 12, 20, 20} {
			require.Equal(t, expected, backoff.Next())
		}
		backoff.Reset()
	}
}
