package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestLeadingObjectsOfHugeManifestAreCompleteAndFew(t *testing.T) {
	synthetic := newSyntheticBucket(t)
	var requestCount atomic.Int64
	synthetic.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		requestCount.Add(1)
		return apply()
	})
	manifest, err := New(Config{Bucket: synthetic}).GetManifest(t.Context(), testTenant, nil)
	require.NoError(t, err)
	for _, timeRange := range []model.TimeRange{model.AllTime, {Min: int64(100 * time.Hour), Max: int64(600 * time.Hour)}} {
		for _, isBackward := range []bool{false, true} {
			requestCount.Store(0)
			objects, listedRange, err := manifest.ListLeadingObjects(t.Context(), timeRange, ListLimit{16 << 10, isBackward})
			require.NoError(t, err)
			isLeading := isBackward && listedRange.Max == timeRange.Max || !isBackward && listedRange.Min == timeRange.Min
			if !isLeading || len(objects) == 0 || requestCount.Load() > 25 {
				t.Fatalf("%v, isBackward %t: %d objects of %v in %d requests", timeRange, isBackward, len(objects), listedRange, requestCount.Load())
			}
			expected, err := manifest.ListObjects(t.Context(), listedRange)
			require.NoError(t, err)
			if !slices.Equal(getSortedKeys(expected), getSortedKeys(objects)) {
				t.Errorf("%v: expected %d objects, actual %d", listedRange, len(expected), len(objects))
			}
		}
	}
}
