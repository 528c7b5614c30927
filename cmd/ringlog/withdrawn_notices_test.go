package main

import (
	"io"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// recoverAfterLedgerLoss restarts a node whose stop marker names the level-0 object key, which is not stored. It then deletes the
// ledger and its version marker, rebuilds the ledger, restores the bucket, and returns the result of the recovery.
func recoverAfterLedgerLoss(t *testing.T, isPublished bool) (key string, recoveryError error) {
	ctx := t.Context()
	stopped, start, key := newStoppedCluster(t)
	partition, id, _ := catalog.ParseLevel0Key(key)
	store := catalog.NewStore(catalog.Config{Bucket: stopped})
	_, err := ring.Write(ctx, stopped, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(3)))
	requireErrorIs(t, err, nil)
	_, err = ring.Register(ctx, stopped, ring.Start{Node: start.Node, Token: "second"})
	requireErrorIs(t, err, nil)
	if isPublished {
		requireErrorIs(t, store.MarkPublished(ctx, partition, model.NewIDSet(id)), nil)
	}
	requireErrorIs(t, stopped.Delete(ctx, "ledgers/1"), nil)
	requireErrorIs(t, stopped.Delete(ctx, "versions/ledgers/1"), nil)
	requireErrorIs(t, store.RebuildLedger(ctx, partition), nil)
	requireErrorIs(t, stopped.runAdmin(t, io.Discard, "restore", "--salvage", "--confirm", "--force"), nil)
	return key, recoverLevel0(t, stopped)
}

func TestRestoreAfterALedgerRebuildIgnoresACollectedObject(t *testing.T) {
	key, err := recoverAfterLedgerLoss(t, true)
	if err != nil {
		requireErrorContains(t, err, key)
	}
	knownbug.Expect(t, "A rebuilt ledger reports collected objects as missing", func() error { return err })
}

func TestRestoreAfterALedgerRebuildWaitsForAnUnpublishedObject(t *testing.T) {
	key, err := recoverAfterLedgerLoss(t, false)
	requireErrorContains(t, err, key)
}
