package identity

import (
	"errors"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

var errRefused = errors.New("injected refusal")

func requireCopy(isCopy bool) error {
	if !isCopy {
		return errRefused
	}
	return nil
}

func prepareNothing(bucket.Bucket, string) error { return nil }

func TestBucketIsNoCopyIfItsListedEndpointFails(t *testing.T) {
	slowtest.SkipIfShort(t)
	stores := newTestStores(t)
	stores.hidesStoreID = true
	store := stores.startStore()
	original, endpoint := stores.openOnNewPort(store, "logs")
	requireLoad(t, original)
	copied, _ := stores.openOnNewPort(stores.startStore(), "logs")
	copyIdentity(t, original, copied)
	_, err := Restore(t.Context(), copied, SalvageSource, requireCopy, prepareNothing)
	require.NoError(t, err)

	alias, _ := stores.openOnNewPort(store, "logs")
	for range 2 {
		_, err = Restore(t.Context(), alias, SalvageSource, requireCopy, prepareNothing)
		require.ErrorIs(t, err, errRefused)
		endpoint.Close()
	}
}

func TestUnfinishedRestoreStartsNoNodeAndIsContinued(t *testing.T) {
	slowtest.SkipIfShort(t)
	ctx, store := t.Context(), newTestStores(t).createBucket()
	original := requireLoad(t, store)
	var innerID string
	outerID, err := Restore(ctx, store, SalvageSource, func(bool) error { return nil }, func(restoring bucket.Bucket, _ string) (err error) {
		_, err = Load(ctx, store, "")
		for _, err := range []error{err, VerifyStored(ctx, store), Rebind(ctx, store, original.ID)} {
			require.ErrorIs(t, err, document.ErrDamaged)
		}
		innerID, err = Restore(ctx, store, SalvageSource, requireCopy, prepareNothing)
		require.NoError(t, err)
		_, err = restoring.PutIf(ctx, "ring/ring.json.gz", nil, "")
		require.ErrorIs(t, err, errRestoreFinished)
		return nil
	})
	require.NoError(t, err)
	if actual := requireLoad(t, store).ID; actual != innerID || actual != outerID || actual == original.ID {
		t.Errorf("cluster %s was restored as %s; expected the new ID that both commands returned, %s and %s", original.ID, actual, innerID, outerID)
	}
}

func TestRebindRestoresTheFirstIDOfALostIdentity(t *testing.T) {
	stores, ctx := newTestStores(t), t.Context()
	store, _ := stores.openOnNewPort(stores.startStore(), "logs")
	clusterID, err := Restore(ctx, store, "move", func(bool) error { return nil }, func(_ bucket.Bucket, clusterID string) error {
		return RecordFirstID(ctx, store, clusterID, Status{ID: "FIRST"})
	})
	require.NoError(t, err)
	for id, expected := range map[string]string{clusterID: "FIRST", "OTHER": ""} {
		require.NoError(t, errors.Join(store.Delete(ctx, idKey), Rebind(ctx, store, id)))
		require.Equal(t, expected, requireLoad(t, store).FirstID)
	}
}
