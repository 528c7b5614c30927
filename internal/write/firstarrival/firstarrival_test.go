package firstarrival

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/goldentest"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
)

func resolveArrival(t *testing.T, store *Store, tenantID string, arrival int64) int64 {
	t.Helper()
	resolved, err := store.ResolveArrival(t.Context(), tenantID, 7, arrival)
	if err != nil {
		t.Errorf("resolve the arrival %d: %v", arrival, err)
	}
	return resolved
}

func TestI1ConcurrentAttemptsGetOneArrival(t *testing.T) {
	memory := buckettest.NewMemory()
	memory.SetHook(buckettest.RepeatRequests(nil))
	var resolved [8]int64
	var attempts sync.WaitGroup
	for index := range resolved {
		attempts.Go(func() { resolved[index] = resolveArrival(t, New(Config{Bucket: memory}), "acme", int64(1+index)) })
	}
	attempts.Wait()
	for _, arrival := range resolved {
		require.Equal(t, max(resolved[0], 1), arrival)
	}
}

func TestUnavailableBucketGivesNoArrival(t *testing.T) {
	memory := buckettest.NewMemory()
	memory.SetHook(func(context.Context, bucket.Operation, string, func() error) error { return errors.New("outage") })
	if arrival, err := New(Config{Bucket: memory}).ResolveArrival(t.Context(), "acme", 7, 1); err == nil {
		t.Errorf("expected an error, actual the arrival %d", arrival)
	}
}

func TestCallsFailAtOnceWhileTheBucketDoesNotAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := buckettest.NewMemory()
		memory.SetHook(func(ctx context.Context, _ bucket.Operation, _ string, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		store := New(Config{Bucket: memory})
		measureFailure := func() time.Duration {
			start := time.Now()
			if _, err := store.ResolveArrival(t.Context(), "acme", 7, 1); err == nil {
				t.Error("expected an error")
			}
			return time.Since(start)
		}
		require.Equal(t, resolveTimeout, measureFailure())
		var probe sync.WaitGroup
		probe.Go(func() { measureFailure() })
		synctest.Wait()
		require.Equal(t, time.Duration(0), measureFailure())
		probe.Wait()
		memory.SetHook(nil)
		require.Equal(t, int64(1), resolveArrival(t, store, "acme", 1))
	})
}

func TestArrivalLastsUntilItsRetentionOrTheDeletionOfItsTenant(t *testing.T) {
	memory := buckettest.NewMemory()
	store := New(Config{
		Bucket:      memory,
		ConfirmTime: func(context.Context) (time.Time, error) { return time.Now().Add(48 * time.Hour), nil },
		ReadRetention: func(_ context.Context, tenantID string) (time.Duration, error) {
			if strings.HasSuffix(tenantID, "Short") {
				return 24 * time.Hour, nil
			}
			return tenant.DefaultLimits.Retention, nil
		},
	})
	expectedArrivals := map[string]int64{"a.Short": 2, "deleted": 2, "deleted2": 1, "Long": 1}
	for tenantID := range expectedArrivals {
		resolveArrival(t, store, tenantID, 1)
	}
	for tenantID := range expectedArrivals {
		require.NoError(t, store.DeleteExpiredObjects(t.Context(), tenantID))
	}
	require.NoError(t, DeleteTenant(t.Context(), memory, "deleted"))
	for tenantID, expected := range expectedArrivals {
		require.Equal(t, expected, resolveArrival(t, store, tenantID, 2))
	}
}

func TestManyArrivalsAreListedInParallel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = maxUndividedKeys + 1
		memory := buckettest.NewMemory()
		for index := range uint64(keyCount) {
			if index == keyCount/10 {
				time.Sleep(2 * time.Hour)
			}
			require.NoError(t, memory.Put(t.Context(), fmt.Sprintf("arrivals/acme/%016x", bits.Reverse64(index)), nil))
		}
		memory.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationList {
				time.Sleep(time.Second)
			}
			return apply()
		})
		start := time.Now()
		require.NoError(t, New(Config{
			Bucket: memory, ConfirmTime: func(context.Context) (time.Time, error) { return start, nil },
			ReadRetention: func(context.Context, string) (time.Duration, error) { return time.Hour, nil },
		}).DeleteExpiredObjects(t.Context(), "acme"))
		require.Equal(t, (1+256/maxParallelPrefixes)*time.Second, time.Since(start))
		remainingCount := 0
		require.NoError(t, memory.List(t.Context(), "", func(bucket.ObjectInfo) error { remainingCount++; return nil }))
		require.Equal(t, keyCount-keyCount/10, remainingCount)
	})
}

func TestStoredArrivalIsPartOfTheFormat(t *testing.T) {
	memory := buckettest.NewMemory()
	resolveArrival(t, New(Config{Bucket: memory}), "acme", 1_800_000_000_000_000)
	data, _, err := memory.Get(t.Context(), "arrivals/acme/0000000000000007", "")
	require.NoError(t, err)
	goldentest.RequireBytes(t, "arrival-v1.bin", data)
	pack := require.Value(EncodePack([]PackedObject{{Name: "0000000000000007", Data: data}}))
	goldentest.RequireBytes(t, "pack-v1.bin", pack)
	require.Equal(t, string(data), string(require.Value(DecodePack(pack))[0].Data))
}

func TestArrivalLastsForTheLongestRetentionInTheBucket(t *testing.T) {
	memory := buckettest.NewMemory()
	settings := require.Value(tenant.NewStore(tenant.Config{Bucket: memory}))
	require.NoError(t, settings.Start(t.Context(), tenant.AuthHeader))
	store := New(Config{
		Bucket: memory, ReadRetention: settings.ReadRetention,
		ConfirmTime: func(context.Context) (time.Time, error) { return time.Now().Add(40 * 24 * time.Hour), nil },
	})
	resolveArrival(t, store, "acme", 1)
	resolveArrival(t, store, "other", 1)
	// The collector's copy of the settings lacks this change.
	overrides := require.Value(tenant.ParseAssignments([]string{`retention_stream=[{selector: '{app="audit"}', period: 90d}]`}))
	require.NoError(t, tenant.NewRegistry(memory).UpdateOverrides(t.Context(), "acme", true, func(tenant.Overrides) (tenant.Overrides, error) {
		return overrides, nil
	}))
	require.NoError(t, errors.Join(store.DeleteExpiredObjects(t.Context(), "acme"),
		store.DeleteExpiredObjects(t.Context(), "other")))
	require.Equal(t, int64(1), resolveArrival(t, store, "acme", 2))
	require.Equal(t, int64(2), resolveArrival(t, store, "other", 2))
}
