package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/wait"
)

func TestTenantDeletionPublishesIfOnlyTheManifestHasRemovals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		for _, hasRemovals := range []bool{false, true} {
			var isPublished bool
			s.StoredEntries.MayHaveRemovals = func(context.Context, string) bool { return hasRemovals }
			s.StoredEntries.Publish = func(context.Context) error {
				isPublished = true
				return nil
			}
			s.PublishBeforeTenantDeletion(t.Context(), "acme", time.Now)
			checkEqual(t, hasRemovals, isPublished)
		}
	})
}

// StoredEntries.Publish covers the whole cluster, so its duration depends on the other tenants.
func TestTenantDeletionFollowsASlowPublication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		publicationError := errors.New("the deletion proceeds before the publication has finished")
		s.StoredEntries.MayHaveRemovals = func(context.Context, string) bool { return true }
		s.StoredEntries.Publish = func(ctx context.Context) error {
			if wait.Sleep(ctx, 15*time.Second) {
				publicationError = nil
			}
			return ctx.Err()
		}
		s.PublishBeforeTenantDeletion(t.Context(), "acme", time.Now)
		knownbug.Expect(t, "`tenant delete` omits usage if its publication takes over 10 s", func() error { return publicationError })
	})
}
