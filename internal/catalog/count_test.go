package catalog

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

func TestObjectsOfHugeManifestAreCountedInFewRequests(t *testing.T) {
	slowtest.SkipIfShort(t)
	synthetic := newSyntheticBucket(t)
	var requestCount atomic.Int64
	synthetic.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		requestCount.Add(1)
		return apply()
	})
	manifest, err := New(Config{Bucket: synthetic}).GetManifest(t.Context(), testTenant, nil)
	require.NoError(t, err)
	for _, duration := range []time.Duration{0, time.Minute, 5 * time.Hour} {
		timeRange := model.TimeRange{Min: int64(100 * time.Hour), Max: int64(100*time.Hour + duration)}
		requestCount.Store(0)
		actual, err := manifest.EstimateObjectCount(t.Context(), timeRange, 0)
		require.NoError(t, err)
		if requestCount.Load() > 25 {
			t.Errorf("%s: the count took %d requests, expected at most 25", duration, requestCount.Load())
		}
		objects, err := manifest.ListObjects(t.Context(), timeRange)
		require.NoError(t, err)
		if expected := int64(len(objects)); actual < expected || actual > expected+expected/8 {
			t.Errorf("%s: expected %d objects or up to an eighth more, actual %d", duration, expected, actual)
		}
	}
}
