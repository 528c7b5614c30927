package backup

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/knownbug"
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
		source, destination, target := buckettest.NewMemory(), buckettest.NewMemory(), buckettest.NewMemory()
		resolveArrival(t, source, 0, 100)
		time.Sleep(time.Minute)
		for index := range uint64(firstarrival.MaxBackedUpCount) {
			resolveArrival(t, source, 1+index, 100)
		}
		inventory := require.Value(writeBackup(t.Context(), source, destination, Inventory{Format: inventoryFormat}, newReporter(t)))
		require.Value(copyEntries(t.Context(), destination, target, inventory.Objects, false, newReporter(t)))
		require.Equal(t, 100, resolveArrival(t, target, 1, 200))
		require.Equal(t, 100, resolveArrival(t, target, firstarrival.MaxBackedUpCount, 200))
		knownbug.Expect(t, "A late resend without timestamps is stored again after a restore", func() error {
			if arrival := resolveArrival(t, target, 0, 200); arrival != 100 {
				return fmt.Errorf("the resend has the arrival %d, and the first attempt 100", arrival)
			}
			return nil
		})
	})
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
