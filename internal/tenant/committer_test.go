package tenant

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/status"
)

const day = Duration(24 * time.Hour)

// newTestCommitter returns a Committer that forwards nothing, on a started Store.
func newTestCommitter(t *testing.T, objects bucket.Bucket) (*Committer, *Store) {
	store := newTestStore(t, objects, "")
	requireNoError(t, store.Start(t.Context(), AuthToken))
	return NewCommitter(newTestCommitterConfig(store.Registry)), store
}

func newTestCommitterConfig(registry *Registry) CommitterConfig {
	return CommitterConfig{
		Registry: registry, HasData: new(fakeCluster).HasData,
		ConfirmChanges: func(context.Context) error { return nil },
		Forward:        func(context.Context, []byte) ([]byte, error) { return nil, ErrNotForwarded },
	}
}

func newSlowBucket() *buckettest.Memory {
	objects := buckettest.NewMemory()
	objects.SetHook(func(_ context.Context, _ bucket.Operation, _ string, apply func() error) error {
		time.Sleep(20 * time.Millisecond)
		return apply()
	})
	return objects
}

func TestConcurrentChangesShareCommitsAndKeepTheirOwnResults(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := newSlowBucket()
		owner, store := newTestCommitter(t, objects)
		sender, _ := newTestCommitter(t, objects)
		sender.config.Forward = owner.HandleForwardedChange
		const changeCount = 90
		initialVersion := store.GetVersion()
		results, credentials := make([]error, changeCount), make([]string, changeCount)
		var group sync.WaitGroup
		for index := range changeCount {
			committer := []*Committer{owner, sender}[index%2]
			// A third of the changes would delete lines of one of their two tenants.
			sections := Sections{
				ID(fmt.Sprint("a", index)): {MaxLineBytes: 7}, ID(fmt.Sprint("b", index)): {Retention: []Duration{day, 0, 90 * day}[index%3]},
			}
			group.Go(func() { results[index] = committer.MergeOverrides(t.Context(), sections, false) })
			group.Go(func() {
				if created, err := committer.CreateTokens(t.Context(), []TokenRequest{{Tenant: fmt.Sprint("a", index), Scopes: []Scope{ScopeRead}}}); err == nil {
					credentials[index] = created[0].Credential
				}
			})
		}
		group.Wait()
		time.Sleep(time.Minute)
		reader := startStore(t, objects, "")
		for index, err := range results {
			token, tokenErr := reader.VerifyToken(t.Context(), credentials[index])
			requireNoError(t, tokenErr)
			checkEqual(t, fmt.Sprint("a", index), token.Tenant)
			checkEqual(t, index%3 != 0, reader.GetOverrides(token.Tenant).MaxLineBytes == 7)
			checkEqual(t, []Duration{0, 0, 90 * day}[index%3], reader.GetOverrides(fmt.Sprint("b", index)).Retention)
			if index%3 == 0 {
				requireError(t, err, status.Conflict, fmt.Sprintf(`"b%d" from 30d to 1d`, index))
			} else {
				requireNoError(t, err)
			}
		}
		if commitCount := reader.GetVersion() - initialVersion; commitCount > 4 {
			t.Errorf("expected at most two commits for each queue, actual %d", commitCount)
		}
		keys, err := reader.listPageKeys(t.Context())
		requireNoError(t, err)
		references := reader.content.Load().root.Value.Pages
		checkEqual(t, len(slices.DeleteFunc(references[:], func(reference pageReference) bool { return reference.Key == "" })), len(keys))
		objects.SetHook(nil)
		time.Sleep(time.Minute)
	})
}

func TestChangeOfOverridesFailsWithoutItsConfirmation(t *testing.T) {
	objects := buckettest.NewMemory()
	owner, _ := newTestCommitter(t, objects)
	sender, _ := newTestCommitter(t, objects)
	sender.config.Forward = owner.HandleForwardedChange
	owner.config.ConfirmChanges = func(context.Context) error { return status.Errorf(status.Unavailable, "no quorum") }
	// The repetitions change nothing, and must still be confirmed.
	for _, committer := range []*Committer{sender, owner, sender} {
		requireError(t, committer.MergeOverrides(t.Context(), Sections{"acme": {MaxLineBytes: 7}}, false), status.Unavailable, "no quorum")
	}
}

func TestNewTokenIsReturnedWithoutItsConfirmation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committer, _ := newTestCommitter(t, buckettest.NewMemory())
		committer.config.ConfirmChanges = func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		}
		_, err := committer.CreateTokens(t.Context(), []TokenRequest{{Tenant: "acme", Scopes: []Scope{ScopeRead}}})
		requireNoError(t, err)
		time.Sleep(time.Minute)
	})
}

func TestOnlyANewTenantWithoutDataGetsAShortRetentionUnconfirmed(t *testing.T) {
	committer, store := newTestCommitter(t, buckettest.NewMemory())
	setRetention := func(id ID, retention Duration) error {
		return committer.MergeOverrides(t.Context(), Sections{id: {Retention: retention}}, false)
	}
	requireNoError(t, committer.CheckOverrides(t.Context(), Sections{"new": {Retention: day}}, false))
	checkEqual(t, Overrides{}, store.GetOverrides("new"))
	requireNoError(t, setRetention("new", 7*day))
	requireNoError(t, setRetention("new", 7*day))
	requireError(t, setRetention("new", day), status.Conflict, "from 1w to 1d")
	requireError(t, setRetention("acme", 7*day), status.Conflict, "from 30d to 1w")
	requireNoError(t, store.SuspendTenant(t.Context(), "new-suspended"))
	requireError(t, setRetention("new-suspended", 7*day), status.Conflict, "from 30d to 1w")
	committer.config.HasData = func(context.Context, string) (bool, error) { return false, errors.New("injected fault") }
	requireError(t, setRetention("new-unknown", 7*day), status.Unavailable, "injected fault")
	checkEqual(t, Overrides{}, store.GetOverrides("new-unknown"))
}

func TestLengtheningOfSeveralTenantsFencesNoOthers(t *testing.T) {
	committer, store := newTestCommitter(t, buckettest.NewMemory())
	var isFenced func(string) bool
	var fenceErr error
	store.fenceExpiries = func(_ context.Context, isSelected func(string) bool) ([]string, error) {
		isFenced = isSelected
		return nil, fenceErr
	}
	for _, tenantCount := range []int{2, maxFenceListBytes / 4} {
		sections := Sections{}
		for index := range tenantCount {
			sections[ID(fmt.Sprint("acme", index))] = Overrides{Retention: 40*day + Duration(tenantCount)*Duration(time.Second)}
		}
		fenceErr = errors.New("injected fault")
		requireError(t, committer.MergeOverrides(t.Context(), sections, false), status.Unavailable, "injected fault")
		pending := store.getPendingFence()
		checkEqual(t, []bool{true, true, tenantCount > 2}, []bool{pending.coversTenant("acme0"), pending.coversTenant("acme1"), pending.coversTenant("acme")})
		fenceErr, isFenced = nil, nil
		requireNoError(t, committer.MergeOverrides(t.Context(), sections, false))
		checkEqual(t, []bool{true, true, false}, []bool{isFenced("acme0"), isFenced("acme1"), isFenced("acme")})
		checkEqual(t, tenantCount > 2, store.getPendingFence().Version > 0)
	}
}

func TestCanceledChangeFailsNoOtherOfItsGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		committer, store := newTestCommitter(t, newSlowBucket())
		// The second change arrives before or after the first one's timeout, and during its read of the bucket.
		for _, delay := range []time.Duration{5 * time.Millisecond, 15 * time.Millisecond} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			go func() { _ = committer.MergeOverrides(ctx, Sections{"canceled": {MaxLineBytes: 1}}, false) }()
			time.Sleep(delay)
			requireNoError(t, committer.MergeOverrides(t.Context(), Sections{"acme": {MaxLineBytes: Quantity(delay)}}, false))
			checkEqual(t, []Overrides{{}, {MaxLineBytes: Quantity(delay)}}, []Overrides{store.GetOverrides("canceled"), store.GetOverrides("acme")})
			cancel()
			time.Sleep(time.Minute)
		}
	})
}

func TestFailedForwardingCountsTowardTheTimeoutOfTheExpiryCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newExpiryStore(t)
		s.StoredEntries.Publish = func(context.Context) error { return errors.New("injected fault") }
		s.recordExpiry(newExpiryDeletion(100, 1000))
		config := newTestCommitterConfig(s.Registry)
		config.Forward = func(ctx context.Context, _ []byte) ([]byte, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		startTime := time.Now()
		requireNoError(t, NewCommitter(config).MergeOverrides(t.Context(), Sections{"acme": {Retention: day}}, false))
		checkEqual(t, expiryCheckTimeout, time.Since(startTime).Round(time.Second))
	})
}
