package catalog

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

const testTenant = "acme"

var (
	errInjected     = errors.New("injected fault")
	smallPageLimits = PageLimits{RootObjects: 4, LeafObjects: 4, Children: 3}
)

func newTestStore(memory bucket.Bucket, limits PageLimits) *Store {
	environment := NewSystemEnvironment()
	environment.Sleep = func(context.Context, time.Duration) error { return nil }
	return NewStore(Config{Bucket: memory, Environment: &environment, PageLimits: limits})
}

func beginTransaction(t testing.TB, store *Store) *Transaction {
	t.Helper()
	transaction, err := store.Begin(t.Context(), testTenant)
	require.NoError(t, err)
	return transaction
}

func uploadObject(t testing.TB, transaction *Transaction, timeRange model.TimeRange) Object {
	t.Helper()
	object := transaction.NewObject()
	object.Section.TimeRange = timeRange
	require.NoError(t, transaction.store.bucket.Put(t.Context(), object.Key(), []byte("data")))
	return object
}

// replaceObjects commits one new object in place of removed, and deletes the keys that this makes obsolete.
func replaceObjects(t testing.TB, store *Store, removed ...Object) Object {
	t.Helper()
	transaction := beginTransaction(t, store)
	object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
	obsoleteKeys, err := transaction.Commit(t.Context(), Change{Add: []Object{object}, Remove: removed})
	require.NoError(t, err)
	for _, key := range obsoleteKeys {
		require.NoError(t, store.bucket.Delete(t.Context(), key))
	}
	return object
}

func getSortedKeys(objects []Object) []string {
	keys := make([]string, len(objects))
	for index := range objects {
		keys[index] = objects[index].Key()
	}
	slices.Sort(keys)
	return keys
}

// requireObjects checks that the current manifest lists exactly expected, and that each of them exists.
func requireObjects(t testing.TB, store *Store, expected ...Object) {
	t.Helper()
	manifest, err := store.ReadManifest(t.Context(), testTenant)
	require.NoError(t, err)
	actual, err := manifest.ListObjects(t.Context(), model.AllTime)
	require.NoError(t, err)
	if !slices.Equal(getSortedKeys(actual), getSortedKeys(expected)) {
		t.Fatalf("manifest lists %v, expected %v", getSortedKeys(actual), getSortedKeys(expected))
	}
	for _, object := range actual {
		_, _, err := store.bucket.Get(t.Context(), object.Key(), "")
		require.NoError(t, err)
	}
}

func collectGarbage(t testing.TB, store *Store, mode CollectionMode) (deletedKeys []string) {
	t.Helper()
	require.NoError(t, store.CollectGarbage(t.Context(), testTenant, mode, func(key string) error {
		deletedKeys = append(deletedKeys, key)
		return store.bucket.Delete(t.Context(), key)
	}))
	return deletedKeys
}

// interceptOnce replaces the next operation of the given kind with intercept.
func interceptOnce(memory *buckettest.Memory, intercepted bucket.Operation, intercept func(apply func() error) error) {
	memory.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation != intercepted {
			return apply()
		}
		memory.SetHook(nil)
		return intercept(apply)
	})
}
