package catalog

import (
	"errors"
	"testing"

	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

func TestDelayedPUTDoesNotHideADeletion(t *testing.T) {
	ctx, memory := t.Context(), buckettest.NewMemory()
	store := NewStore(Config{Bucket: memory})
	ledger := store.getLedgerDocument(1)
	if err := errors.Join(store.MarkPublished(ctx, 1, model.NewIDSet(model.ID{Sequence: 1})), memory.Delete(ctx, ledger.Key)); err != nil {
		t.Fatal(err)
	}
	if _, err := ledger.Write(ctx, ledgerSnapshot{}, model.NewIDSet(model.ID{Sequence: 2})); err != nil {
		t.Fatal(err)
	}
	if _, err := store.ReadLedger(ctx, 1); !errors.Is(err, document.ErrDamaged) {
		t.Errorf("ReadLedger returned %v, expected ErrDamaged", err)
	}
}
