package catalog

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// The root is restored between a commit's PUT and that of its marker, and another writer commits on the restored root.
// A commit that succeeds lets its caller release the sources, so the manifest must then list its object or be damaged.
func TestCommitDetectsARestoreBeforeItsMarker(t *testing.T) {
	for _, otherCommitCount := range []int{1, 2} {
		t.Run(fmt.Sprint(otherCommitCount, " other commits"), func(t *testing.T) {
			ctx, memory := t.Context(), buckettest.NewMemory()
			store, otherStore := newTestStore(memory, PageLimits{}), newTestStore(memory, PageLimits{})
			replaceObjects(t, store)
			rootKey := ManifestKey(testTenant)
			backup, _, err := memory.Get(ctx, rootKey, "")
			require.NoError(t, err)

			transaction := beginTransaction(t, store)
			object := uploadObject(t, transaction, model.TimeRange{Min: 1, Max: 2})
			memory.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
				if operation == bucket.OperationPutIf && key == markerPrefix+rootKey {
					memory.SetHook(nil)
					require.NoError(t, memory.Put(ctx, rootKey, backup))
					for range otherCommitCount {
						replaceObjects(t, otherStore)
					}
				}
				return apply()
			})
			if _, err := transaction.Commit(ctx, Change{Add: []Object{object}}); err != nil {
				return
			}
			manifest, err := otherStore.ReadManifest(ctx, testTenant)
			if err != nil {
				return
			}
			listed, err := manifest.ListObjects(ctx, model.AllTime)
			require.NoError(t, err)
			if !slices.Contains(getSortedKeys(listed), object.Key()) {
				t.Errorf("Commit and ReadManifest succeeded, but the manifest lacks the committed object %s", object.Key())
			}
		})
	}
}
