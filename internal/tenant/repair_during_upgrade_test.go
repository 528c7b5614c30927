package tenant

import (
	"testing"
	"testing/synctest"

	"ringlog/internal/knownbug"
)

// TestRepairKeepsTheIdentityOfAnImport has the same history after the finalization.
func TestRepairBeforeTheFinalizationKeepsTheIdentityOfAnImport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(original)
		s.lengthenAndCheck(t, original)
		// Like the catalog, this replaces the record of the earlier expiry.
		s.recordExpiry(newExpiryDeletion(50, 2000))
		s.runCopier(t)
		requireNoError(t, checkImportExemption(original, s.GetExpiryDeletions("acme")))
		deletions := s.repairLostPage(t).GetExpiryDeletions("acme")
		knownbug.Expect(t, "A repair during the upgrade can double a resent import", func() error { return checkImportExemption(original, deletions) })
	})
}
