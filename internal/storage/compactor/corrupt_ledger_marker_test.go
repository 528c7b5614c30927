package compactor

import (
	"testing"

	"ringlog/internal/knownbug"
)

// All objects of the partition are published, and no stop marker has a notice.
func TestRecoveryFinishesBesideALedgerWithACorruptMarker(t *testing.T) {
	recoverAfterCorruption := func(keys ...string) (err error) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 2)))
			for _, key := range keys {
				f.corruptObject(key, 5)
			}
			err = f.newCompactor().RecoverPartition(t.Context(), 1, nil)
		})
		return err
	}
	requireNoError(t, recoverAfterCorruption("ledgers/1"))
	knownbug.Expect(t, "A damaged ledger with a corrupt marker stops a recovery", "versions/ledgers/1: corrupt", func() error {
		return recoverAfterCorruption("ledgers/1", "versions/ledgers/1")
	})
}
