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
