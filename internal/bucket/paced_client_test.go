package bucket_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func TestCongestionSlowsUploadsAndRangeReads(t *testing.T) {
	t.Parallel()
	client := startStores(t, 1).openBucket(t)
	client.Pacer.UpdateRates(bucket.PacingInterval, true, 0) // The rate is now 1 MiB/s.
	expected, actual := make([]byte, 256<<10), make([]byte, 256<<10)
	require.Value(rand.NewChaCha8([32]byte{}).Read(expected))
	requirePaced := func(transfer func() error) {
		t.Helper()
		start := time.Now()
		require.NoError(t, transfer())
		if elapsed := time.Since(start); elapsed < 200*time.Millisecond {
			t.Errorf("a transfer of %d bytes took %v, expected at least 200ms", len(expected), elapsed)
		}
	}
	requirePaced(func() error { return client.Put(t.Context(), "object", expected) })
	requirePaced(func() error { return client.ReadRange(t.Context(), "object", 0, actual) })
	require.Equal(t, true, bytes.Equal(expected, actual))
}
