package tenant

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

const importTimestamp = 75

// checkImportExemption returns an error unless deletions exempt an entry at importTimestamp from original.ArrivalEnd, which is part
// of the identity of that entry.
func checkImportExemption(original model.Deletion, deletions model.Deletions) error {
	for _, deletion := range slices.Backward(deletions) {
		if deletion.TimeRange.Contains(importTimestamp) {
			if deletion.ArrivalEnd != original.ArrivalEnd {
				return fmt.Errorf("a resend is exempt from the arrival end %d; expected %d", deletion.ArrivalEnd, original.ArrivalEnd)
			}
			return nil
		}
	}
	return fmt.Errorf("a resend is exempt from no deletion; expected the arrival end %d", original.ArrivalEnd)
}

// repairLostPage deletes the page of "acme", and returns the Registry that has repaired the settings.
func (s *expiryStore) repairLostPage(t *testing.T) *Registry {
	requireNoError(t, s.bucket.Delete(t.Context(), s.content.Load().root.Value.Pages[getPageIndex("acme")].Key))
	repairer := NewRegistry(s.bucket)
	repairer.SetExpiryReader(newAcmeExpiryReader(s.expiries...), newEmptyStoredEntries())
	requireNoError(t, repairer.RepairSettings(t.Context(), true))
	return repairer
}

func TestRepairKeepsTheIdentityOfAnImport(t *testing.T) {
	const issueName = "A repair of the settings can double a resent import"
	t.Run("later expiry", func(t *testing.T) {
		s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(original)
		s.lengthenAndCheck(t, original)
		// Like the catalog, this replaces the record of the earlier expiry.
		s.recordExpiry(newExpiryDeletion(50, 2000))
		requireNoError(t, checkImportExemption(original, s.GetExpiryDeletions("acme")))
		knownbug.Expect(t, issueName, func() error { return checkImportExemption(original, s.repairLostPage(t).GetExpiryDeletions("acme")) })
	})
	t.Run("stream retention", func(t *testing.T) {
		s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
		original.Query = `{app="a"}`
		s.recordExpiry(original)
		original.ArrivalEnd = lengtheningTime
		s.lengthenAndCheck(t, original)
		requireNoError(t, checkImportExemption(original, s.GetExpiryDeletions("acme")))
		knownbug.Expect(t, issueName, func() error { return checkImportExemption(original, s.repairLostPage(t).GetExpiryDeletions("acme")) })
	})
}

// The settings' owner is a node of the previous release, which finishes no unchecked deletion.
func TestRepairKeepsTheIdentityOfAnImportForThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(original)
		s.lengthenAndCheck(t, original)
		reader := s.repairLostPage(t)
		go func() { _ = s.Run(t.Context(), new(followerCluster)) }()
		time.Sleep(2 * recordReportInterval)
		requireNoError(t, reader.Refresh(t.Context()))
		requireNoError(t, checkImportExemption(original, reader.GetExpiryDeletions("acme")))
		data, err := json.Marshal(reader.content.Load().getExpiredEntries("acme"))
		requireNoError(t, err)
		var previous storedExpiredEntries
		requireNoError(t, json.Unmarshal(data, &previous))
		knownbug.Expect(t, "Old nodes double a resent import after a repair", func() error { return checkImportExemption(original, previous.Deletions) })
	})
}
