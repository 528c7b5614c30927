package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

func TestOutdatedSettingsAreReadAgainOrReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := newTestStore(t, objects, "")
		requireNoError(t, store.Start(t.Context(), AuthToken))
		requireNoError(t, store.Refresh(t.Context()))
		requireNoError(t, setOverrides(t, NewRegistry(objects), "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
		objects.SetHook(func(context.Context, bucket.Operation, string, func() error) error { return errors.New("outage") })
		requireError(t, store.CatchUpWithBucket(t.Context()), status.Unavailable, "outage")
		objects.SetHook(nil)
		requireNoError(t, store.CatchUpWithBucket(t.Context()))
		checkRetentions(t, map[string]string{"acme": "1y"}, store)
	})
}

func TestNodeKeepsItsCopyOfDamagedSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := newTestStore(t, objects, "")
		requireNoError(t, store.Start(t.Context(), AuthToken))
		requireNoError(t, objects.Delete(t.Context(), rootKey))
		requireNoError(t, store.CatchUpWithBucket(t.Context()))
	})
}

func TestDamagedSettingsDoNotConfirmAnOlderCopy(t *testing.T) {
	for _, damaged := range []string{"root", "page"} {
		synctest.Test(t, func(t *testing.T) {
			objects := buckettest.NewMemory()
			store, other := newTestStore(t, objects, ""), NewRegistry(objects)
			requireNoError(t, store.Start(t.Context(), AuthToken))
			requireNoError(t, setOverrides(t, other, "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
			key := map[string]string{"root": rootKey, "page": getPageKey(other, getPageIndex("acme"))}[damaged]
			requireNoError(t, objects.Delete(t.Context(), key))
			requireError(t, store.CatchUpWithBucket(t.Context()), status.Unavailable, key)
		})
	}
}

func TestRootThatWasSetBackDoesNotConfirmACopyOfItsVersion(t *testing.T) {
	for _, hasCommitAfterRollback := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects := buckettest.NewMemory()
			store := newTestStore(t, objects, "")
			requireNoError(t, store.Start(t.Context(), AuthToken))
			oldRoot, _, err := objects.Get(t.Context(), rootKey, "")
			requireNoError(t, err)
			requireNoError(t, setOverrides(t, NewRegistry(objects), "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
			requireNoError(t, objects.Put(t.Context(), rootKey, oldRoot))
			if hasCommitAfterRollback {
				// The store's copy gets the version of the marker, but other content.
				content := *store.content.Load()
				content.root, err = store.root.Write(t.Context(), content.root, content.root.Value)
				requireNoError(t, err)
				store.advanceContent(&content)
			}
			// The node polls without a gap, and has missed only the announcement.
			requireError(t, store.Refresh(t.Context()), status.Unavailable, rootKey)
			requireError(t, store.CatchUpWithBucket(t.Context()), status.Unavailable, rootKey)
		})
	}
}
