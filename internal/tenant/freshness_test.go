package tenant

import (
	"context"
	"errors"
	"reflect"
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
			time.Sleep(PropagationTime)
			requireError(t, store.EnsureCurrent(t.Context()), status.Unavailable, rootKey)
		})
	}
}

// getTimeBeforeSuspension returns a reading of time.Now from before a suspension of duration, which only the wall clock
// has counted. Package time has no function that changes one of the two readings.
func getTimeBeforeSuspension(t *testing.T, duration time.Duration) time.Time {
	now := time.Now()
	before := now.Add(-duration)
	*(*int64)(reflect.ValueOf(&before).Elem().FieldByName("ext").Addr().UnsafePointer()) += int64(duration)
	if now.Sub(before) != 0 || now.Round(0).Sub(before) != duration {
		t.Fatalf("the layout of time.Time has changed: %v is not %v with an earlier wall clock", before, now)
	}
	return before
}

func TestSettingsAreReadAgainAfterASuspensionOfTheMachine(t *testing.T) {
	objects := buckettest.NewMemory()
	store := newTestStore(t, objects, "")
	requireNoError(t, store.Start(t.Context(), AuthToken))
	requireNoError(t, setOverrides(t, NewRegistry(objects), "acme", Overrides{Retention: Duration(365 * 24 * time.Hour)}))
	store.refreshTime.Store(new(getTimeBeforeSuspension(t, time.Hour)))
	requireNoError(t, store.EnsureCurrent(t.Context()))
	checkEqual(t, 365*24*time.Hour, store.GetLimits("acme").Retention)
}
