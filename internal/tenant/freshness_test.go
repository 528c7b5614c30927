package tenant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/knownbug"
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
		requireNoError(t, store.EnsureCurrent(t.Context()))

		time.Sleep(PropagationTime)
		requireError(t, store.EnsureCurrent(t.Context()), status.Unavailable, "outage")
		objects.SetHook(nil)
		requireNoError(t, store.EnsureCurrent(t.Context()))
		checkRetentions(t, map[string]string{"acme": "1y"}, store)
	})
}

func TestNodeKeepsItsCopyOfDamagedSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := newTestStore(t, objects, "")
		requireNoError(t, store.Start(t.Context(), AuthToken))
		requireNoError(t, objects.Delete(t.Context(), rootKey))
		time.Sleep(PropagationTime)
		requireNoError(t, store.EnsureCurrent(t.Context()))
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
			time.Sleep(PropagationTime)
			requireError(t, store.EnsureCurrent(t.Context()), status.Unavailable, key)
		})
	}
}

func TestRootThatWasSetBackDoesNotConfirmACopyOfItsVersion(t *testing.T) {
	var confirmationErr error
	synctest.Test(t, func(t *testing.T) {
		objects := buckettest.NewMemory()
		store := newTestStore(t, objects, "")
		requireNoError(t, store.Start(t.Context(), AuthToken))
		oldRoot, _, err := objects.Get(t.Context(), rootKey, "")
		requireNoError(t, err)
		requireNoError(t, setOverrides(t, NewRegistry(objects), "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
		requireNoError(t, objects.Put(t.Context(), rootKey, oldRoot))
		time.Sleep(PropagationTime)
		confirmationErr = store.EnsureCurrent(t.Context())
	})
	knownbug.Expect(t, "A settings root that is set back confirms an outdated retention", func() error {
		if confirmationErr == nil {
			return errors.New("the copy counts as current")
		}
		return nil
	})
}
