package catalog

import (
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestOnlyARebuiltEmptyLedgerLacksNoPublication(t *testing.T) {
	memory, ctx := buckettest.NewMemory(), t.Context()
	store := NewStore(Config{Bucket: memory})
	var published model.IDSet
	published.Add(model.ID{Sequence: 1})
	for id := range published.All() {
		require.NoError(t, memory.Put(ctx, Level0Key(1, id), []byte("data")))
	}
	requireMissingCount := func(expected int) {
		t.Helper()
		if missing, err := store.FindMissingPublications(ctx, 1, published); err != nil || len(missing) != expected {
			t.Fatalf("FindMissingPublications returned %v and %v, expected %d ranges", missing, err, expected)
		}
	}
	require.NoError(t, store.CreateMissingLedgers(ctx))
	requireMissingCount(1)
	require.NoError(t, store.RebuildLedger(ctx, 1))
	requireMissingCount(0)
}
