package catalog

import (
	"context"
	"errors"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
)

// A rebuild lists the first of a transaction's two objects, and replaces the root just before the transaction's PUT.
func TestCommitDoesNotMistakeARebuildForItsOwnPUT(t *testing.T) {
	ctx, memory := t.Context(), buckettest.NewMemory()
	store := NewStore(Config{Bucket: memory})
	transaction, err := store.Begin(ctx, "acme")
	if err != nil {
		t.Fatal(err)
	}
	first, second := transaction.NewObject(), transaction.NewObject()
	memory.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation == bucket.OperationPutIf {
			memory.SetHook(nil)
			if err := errors.Join(memory.Put(ctx, first.Key(), []byte("data")),
				store.RebuildManifest(ctx, "acme", func(context.Context, *Object, string) error { return nil })); err != nil {
				t.Error(err)
			}
		}
		return apply()
	})
	if _, err := transaction.Commit(ctx, Change{Add: []Object{first, second}}); !errors.Is(err, ErrUploadAgain) {
		t.Errorf("Commit returned %v, expected ErrUploadAgain", err)
	}
}
