package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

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

// runCopier runs the copier of the settings' owner for a few intervals.
func (s *expiryStore) runCopier(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 4*recordInterval)
	defer cancel()
	s.runExpiryCopier(ctx, new(fakeCluster))
}

func TestRepairKeepsTheIdentityOfAnImport(t *testing.T) {
	for _, query := range []string{model.AllStreamsQuery, `{app="a"}`} {
		synctest.Test(t, func(t *testing.T) {
			s, original := newExpiryStore(t), newExpiryDeletion(100, 1000)
			original.Query = query
			if s.recordExpiry(original); query != model.AllStreamsQuery {
				original.ArrivalEnd = lengtheningTime
			}
			s.lengthenAndCheck(t, original)
			if query == model.AllStreamsQuery {
				// Like the catalog, this replaces the record of the earlier expiry.
				s.recordExpiry(newExpiryDeletion(50, 2000))
			}
			requireNoError(t, s.bucket.Put(t.Context(), expiryCopyKey, []byte("corrupt")))
			s.runCopier(t)
			repairer := s.repairLostPage(t)
			requireNoError(t, checkImportExemption(original, repairer.GetExpiryDeletions("acme")))
			checkEqual(t, model.Deletions{original}, repairer.GetDeletions("acme", time.Now))
		})
	}
}

func TestRepairPrefersAPageToAnOlderCopyOfItsDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, first, second := newExpiryStore(t), newExpiryDeletion(100, 1000), newExpiryDeletion(200, 2000)
		s.recordExpiry(first)
		s.lengthenAndCheck(t, first)
		s.runCopier(t)
		_, _, err := s.bucket.Get(t.Context(), expiryCopyKey, "")
		requireNoError(t, err)
		s.recordExpiry(second)
		s.lengthenAndCheck(t, second)
		requireNoError(t, s.bucket.Delete(t.Context(), rootKey))
		repairer := NewRegistry(s.bucket)
		requireNoError(t, repairer.RepairSettings(t.Context(), true))
		checkEqual(t, model.Deletions{second}, repairer.GetExpiryDeletions("acme"))
	})
}

func TestOwnerReplacesACopyOfLaterSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		later := expiryCopy{SettingsVersion: 100, Expired: map[string]expiredEntries{"acme": {Deletions: model.Deletions{newExpiryDeletion(100, 1000)}}}}
		data, err := expiryCopyCodec.Encode(later, 1)
		requireNoError(t, errors.Join(err, s.bucket.Put(t.Context(), expiryCopyKey, data)))
		s.runCopier(t)
		checkEqual(t, 0, len(s.repairLostPage(t).GetExpiryDeletions("acme")))
	})
}
