package backup

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/require"
	"ringlog/internal/write/firstarrival"
)

func resolveArrival(t *testing.T, store bucket.Bucket, contentHash uint64, arrival int64) int64 {
	return require.Value(firstarrival.New(firstarrival.Config{Bucket: store}).ResolveArrival(t.Context(), "acme", contentHash, arrival))
}

func TestResendAfterAMoveGetsTheFirstArrival(t *testing.T) {
	m := newTestMove(t)
	resolveArrival(t, m, 7, 100)
	requireErrorIs(t, m.runMove(), nil)
	require.Equal(t, 100, resolveArrival(t, m.target, 7, 200))
}

func TestResendAfterARestoreGetsTheFirstArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pushCount, hashMultiplier = 10_001, 0x9E3779B97F4A7C15
		source, destination, target := buckettest.NewMemory(), buckettest.NewMemory(), buckettest.NewMemory()
		for index := range uint64(pushCount) {
			resolveArrival(t, source, index*hashMultiplier, int64(100+index))
		}
		inventory := require.Value(writeBackup(t.Context(), source, destination, Inventory{Format: inventoryFormat}, newReporter(t)))
		require.Equal(t, 16, len(inventory.Objects))
		// The second copy stands for a repeated command.
		for _, expectedCount := range []int64{pushCount, 0} {
			reporter := newReporter(t)
			copied := require.Value(copyEntries(t.Context(), destination, target, inventory.Objects, false, reporter))
			require.NoError(t, checkUploaded(t.Context(), target, copied, reporter))
			require.Equal(t, expectedCount, reporter.ObjectCount.Load())
		}
		for index := range uint64(pushCount) {
			require.Equal(t, int64(100+index), resolveArrival(t, target, index*hashMultiplier, 1))
		}
	})
}

func TestShortListingsHideNoArrivalFromABackup(t *testing.T) {
	f, target := newFixture(t), buckettest.NewMemory()
	resolveArrival(t, f.source, 7, 100)
	short := buckettest.ShortListings{Bucket: f.source}
	inventory := require.Value(writeBackup(t.Context(), short, f.destination, Inventory{Format: inventoryFormat}, newReporter(t)))
	require.Value(copyEntries(t.Context(), f.destination, target, inventory.Objects, false, newReporter(t)))
	require.Equal(t, 100, resolveArrival(t, target, 7, 200))
}

func TestRestoreFailsIfTheTargetDropsAnArrival(t *testing.T) {
	source, destination, target := buckettest.NewMemory(), buckettest.NewMemory(), buckettest.NewMemory()
	resolveArrival(t, source, 7, 100)
	inventory := require.Value(writeBackup(t.Context(), source, destination, Inventory{Format: inventoryFormat}, newReporter(t)))
	target.SetHook(func(_ context.Context, _ bucket.Operation, key string, apply func() error) error {
		if strings.HasSuffix(key, "0007") {
			return bucket.ErrConditionFailed
		}
		return apply()
	})
	if _, err := copyEntries(t.Context(), destination, target, inventory.Objects, false, newReporter(t)); err == nil || !strings.Contains(err.Error(), "lacks object") {
		t.Errorf("the copy has the error %v; expected a missing object", err)
	}
}

func TestRestoreCanOmitADamagedArrival(t *testing.T) {
	source, destination := buckettest.NewMemory(), buckettest.NewMemory()
	resolveArrival(t, source, 7, 100)
	inventory := require.Value(writeBackup(t.Context(), source, destination, Inventory{Format: inventoryFormat}, newReporter(t)))
	flipBit(t, destination, inventory.Objects[0].getStoredKey(), 0)
	_, err := copyEntries(t.Context(), destination, buckettest.NewMemory(), inventory.Objects, false, newReporter(t))
	requireErrorIs(t, err, errCorrupt)
	require.Equal(t, 0, len(require.Value(copyEntries(t.Context(), destination, buckettest.NewMemory(), inventory.Objects, true, newReporter(t)))))
}
