package tenant

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket/buckettest"
)

func TestLengtheningFencesExpiriesUntilThatSucceeds(t *testing.T) {
	store := newTestStore(t, buckettest.NewMemory(), "")
	var fenced []string
	var fenceError error
	store.fenceExpiries = func(_ context.Context, isSelected func(string) bool) ([]string, error) {
		if fenceError == nil {
			fenced = append(fenced, slices.DeleteFunc([]string{"acme", "other"}, func(tenant string) bool { return !isSelected(tenant) })...)
		}
		return nil, fenceError
	}
	setRetention := func(retention time.Duration) error {
		return store.UpdateOverrides(t.Context(), "acme", true, func(Overrides) (Overrides, error) {
			return Overrides{Retention: Duration(retention)}, nil
		})
	}
	fenceError = errors.New("injected fault")
	requireNoError(t, setRetention(time.Hour))
	if err := setRetention(2 * time.Hour); !errors.Is(err, fenceError) {
		t.Fatalf("the lengthening returned %v, expected the error of the fence", err)
	}
	fenceError = nil
	for range 2 {
		requireNoError(t, setRetention(2*time.Hour))
	}
	if expected := []string{"acme"}; !slices.Equal(fenced, expected) {
		t.Errorf("fenced %v, expected %v", fenced, expected)
	}
}

func setAcmeRetention(store *Store, retention time.Duration) error {
	return store.UpdateOverrides(context.Background(), "acme", true, func(Overrides) (Overrides, error) {
		return Overrides{Retention: Duration(retention)}, nil
	})
}

// newStoreAfterFailedFence returns a second node's Store, after the first node has stored a longer retention without a fence.
func newStoreAfterFailedFence(t *testing.T, isFenced *atomic.Bool) *Store {
	memory := buckettest.NewMemory()
	first, second := newTestStore(t, memory, ""), newTestStore(t, memory, "")
	first.fenceExpiries = func(context.Context, func(string) bool) ([]string, error) { return nil, errors.New("injected fault") }
	second.fenceExpiries = func(_ context.Context, isSelected func(string) bool) ([]string, error) {
		isFenced.Store(isSelected("acme"))
		return nil, nil
	}
	requireNoError(t, setAcmeRetention(first, time.Hour))
	if setAcmeRetention(first, 2*time.Hour) == nil {
		t.Fatal("the lengthening succeeded without a fence")
	}
	return second
}

func TestLengtheningThatIsRepeatedThroughAnotherNodeFencesExpiries(t *testing.T) {
	var isFenced atomic.Bool
	requireNoError(t, setAcmeRetention(newStoreAfterFailedFence(t, &isFenced), 2*time.Hour))
	if !isFenced.Load() {
		t.Error("the repeated lengthening succeeded without a fence")
	}
}

type settingsOwner struct{ Cluster }

func (settingsOwner) IsSettingsOwner() bool { return true }

func TestOwnerFinishesTheFenceOfAnotherNodeOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFenced atomic.Bool
		store := newStoreAfterFailedFence(t, &isFenced)
		go func() { _ = store.Run(t.Context(), settingsOwner{}) }()
		for _, expected := range []bool{true, false} {
			time.Sleep(PropagationTime)
			if actual := isFenced.Swap(false); actual != expected {
				t.Fatalf("fenced: %v, expected %v", actual, expected)
			}
		}
	})
}

func TestStalledFenceDelaysNoStartAndNoOtherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, buckettest.NewMemory(), "")
		requireNoError(t, store.Start(t.Context(), ""))
		var callCount atomic.Int64
		store.fenceExpiries = func(context.Context, func(string) bool) ([]string, error) {
			callCount.Add(1)
			time.Sleep(time.Minute)
			return nil, nil
		}
		start := time.Now()
		requireNoError(t, store.applyFile([]byte("limits: {retention: 90d}")))
		requireNoError(t, store.Start(t.Context(), ""))
		go func() { _ = store.Run(t.Context(), settingsOwner{}) }()
		time.Sleep(time.Second)
		requireNoError(t, store.update(t.Context(), func(t *transaction) error {
			t.editPage(0).Overrides["acme"] = Overrides{Retention: Duration(time.Hour)}
			return nil
		}))
		if elapsed := time.Since(start); elapsed > time.Second || callCount.Load() != 1 {
			t.Errorf("the changes ended after %s, beside %d fences; expected 1s and 1", elapsed, callCount.Load())
		}
		time.Sleep(2 * time.Minute)
	})
}

func TestRetryDelayOfAFailedFenceDelaysNoLaterFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing, isFenced atomic.Bool
		store := newTestStore(t, buckettest.NewMemory(), "")
		store.fenceExpiries = func(context.Context, func(string) bool) ([]string, error) {
			if isFailing.Load() {
				return nil, errors.New("injected fault")
			}
			isFenced.Store(true)
			return nil, nil
		}
		requireNoError(t, store.Start(t.Context(), ""))
		go func() { _ = store.Run(t.Context(), settingsOwner{}) }()
		isFailing.Store(true)
		requireNoError(t, store.applyFile([]byte("limits: {retention: 60d}")))
		time.Sleep(5 * time.Minute)
		isFailing.Store(false)
		requireNoError(t, store.applyFile([]byte("limits: {retention: 90d}")))
		time.Sleep(time.Second)
		if !isFenced.Load() {
			t.Error("the second lengthening is not fenced within 1 s")
		}
	})
}

func TestRepairThatSuspendsTheRetentionsLeavesAFencePending(t *testing.T) {
	memory := buckettest.NewMemory()
	requireNoError(t, setAcmeRetention(newTestStore(t, memory, ""), time.Hour))
	requireNoError(t, memory.Delete(t.Context(), rootKey))
	registry := NewRegistry(memory)
	requireNoError(t, registry.RepairSettings(t.Context(), true))
	if pending := registry.getPendingFence(); !pending.coversTenant("acme") {
		t.Errorf("the pending fence is %+v, expected one for all tenants", pending)
	}
}

func TestRetryOfAFenceOmitsTheFinishedTenants(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, buckettest.NewMemory(), "")
		var damagedCount, intactCount atomic.Int64
		store.fenceExpiries = func(_ context.Context, isSelected func(string) bool) ([]string, error) {
			for tenant, count := range map[string]*atomic.Int64{"damaged": &damagedCount, "intact": &intactCount} {
				if isSelected(tenant) {
					count.Add(1)
				}
			}
			return []string{"intact"}, errors.New("injected fault")
		}
		go func() { _ = store.Run(t.Context(), settingsOwner{}) }()
		for fenceCount := int64(1); fenceCount <= 2; fenceCount++ {
			requireNoError(t, store.update(t.Context(), func(change *transaction) error {
				change.root.Value.PendingFence = pendingFence{Version: change.root.Version + 1}
				return nil
			}))
			time.Sleep(time.Minute)
			if intactCount.Load() != fenceCount || damagedCount.Load() < 3*fenceCount {
				t.Fatalf("%d fences ran %d times for the intact tenant, and %d times for the damaged one", fenceCount, intactCount.Load(), damagedCount.Load())
			}
		}
	})
}
