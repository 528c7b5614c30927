package tenant

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

func TestHideLateCopiesRetriesDamageOnlyBriefly(t *testing.T) {
	checkBriefPublicationRetry(t, ErrStorageDamaged)
}

func TestHideLateCopiesRetriesARejectedRequestOnlyBriefly(t *testing.T) {
	checkBriefPublicationRetry(t, bucket.ErrRejected)
}

func checkBriefPublicationRetry(t *testing.T, publicationErr error) {
	synctest.Test(t, func(t *testing.T) {
		s, expected := newExpiryStore(t), newExpiryDeletion(100, 1000)
		s.recordExpiry(expected)
		s.readExpiries = func(context.Context, []string, func(string) bool) (map[string][]model.Expiry, error) {
			return map[string][]model.Expiry{"acme": s.expiries}, nil
		}
		startTime := time.Now()
		s.StoredEntries.Publish = func(context.Context) error {
			if time.Since(startTime) < expiryCheckTimeout/2 {
				return publicationErr
			}
			return nil
		}
		requireNoError(t, s.HideLateCopies(t.Context(), []string{"acme"}))
		if duration := time.Since(startTime); duration > maxPublicationDelay {
			t.Errorf("HideLateCopies took %v, expected at most %v", duration, maxPublicationDelay)
		}
		s.lengthenAndCheck(t, expected) // A longer retention waits for the repair.
	})
}
