package catalog

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
)

func commitNewObject(ctx context.Context, store *Store) error {
	transaction, err := store.Begin(ctx, testTenant)
	if err != nil {
		return err
	}
	_, err = transaction.Commit(ctx, Change{Add: []Object{transaction.NewObject()}})
	return err
}

// The PUTs of delayedCount commits are in flight while lostCount others complete and the manifest is restored.
func TestI10RollbackBesideCommitsInFlightIsDetected(t *testing.T) {
	for _, lostCount := range []int{1, 2, 40} {
		for _, delayedCount := range []int{1, 2, 3} {
			t.Run(fmt.Sprintf("%d lost, %d delayed", lostCount, delayedCount), func(t *testing.T) {
				checkRollbackBesideCommits(t, lostCount, delayedCount)
			})
		}
	}
}

func checkRollbackBesideCommits(t *testing.T, lostCount, delayedCount int) {
	ctx, memory, rootKey := t.Context(), buckettest.NewMemory(), ManifestKey(testTenant)
	commitInNewProcess := func() error { return commitNewObject(ctx, NewStore(Config{Bucket: memory})) }
	if err := commitInNewProcess(); err != nil {
		t.Fatal(err)
	}
	commitAndRollBack := func() {
		backup, _, err := memory.Get(ctx, rootKey, "")
		for range lostCount {
			err = errors.Join(err, commitInNewProcess())
		}
		if err := errors.Join(err, memory.Put(ctx, rootKey, backup)); err != nil {
			t.Error(err)
		}
	}
	runDelayedCommit := func() {
		if commitInNewProcess() == nil {
			t.Error("a commit to the restored manifest succeeded")
		}
	}
	putCount := 0
	memory.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
		if operation == bucket.OperationPutIf && key == rootKey {
			putCount++
			if putCount < delayedCount {
				runDelayedCommit()
			} else if putCount == delayedCount {
				commitAndRollBack()
			}
		}
		return apply()
	})
	runDelayedCommit()
	if _, err := NewStore(Config{Bucket: memory}).ReadManifest(ctx, testTenant); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("ReadManifest returned %v, expected ErrDamaged", err)
	}
}
