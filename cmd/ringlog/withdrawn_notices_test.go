package main

import (
	"context"
	"io"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/compactor"
)

// recoverAfterLedgerLoss restarts a node whose stop marker names the level-0 object key, which is not stored. It then deletes the
// ledger and its version marker, rebuilds the ledger with the reports of its replicas, restores the bucket, and returns the result
// of the recovery.
func recoverAfterLedgerLoss(t *testing.T, reports ...replica.NoticeReport) (key string, recoveryError error) {
	ctx := t.Context()
	stopped, start, key := newStoppedCluster(t)
	store := catalog.NewStore(catalog.Config{Bucket: stopped})
	_, err := ring.Write(ctx, stopped, ring.Stored{}, ringtest.NewRing(t, ringtest.NewNodes(3)))
	require.NoError(t, err)
	_, err = ring.Register(ctx, stopped, ring.Start{Node: start.Node, Token: "second"})
	require.NoError(t, err)
	require.NoError(t, stopped.Delete(ctx, "ledgers/1"))
	require.NoError(t, stopped.Delete(ctx, "versions/ledgers/1"))
	reportNotices := func(context.Context, model.PartitionID) []replica.NoticeReport { return reports }
	require.NoError(t, compactor.New(compactor.Config{Store: store, ReportNotices: reportNotices}).Rebuild(ctx, "ledgers/1"))
	require.NoError(t, stopped.runAdmin(t, io.Discard, "restore", "--salvage", "--confirm", "--force"))
	return key, recoverLevel0(t, stopped)
}

// droppedNotice is the report of a replica that no longer holds the notice in the stop marker of newStoppedCluster.
var droppedNotice = replica.NoticeReport{Earlier: model.NewIDSet(model.ID{Sequence: 1})}

func TestRestoreAfterALedgerRebuildIgnoresACollectedObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, err := recoverAfterLedgerLoss(t, droppedNotice, replica.NoticeReport{}, replica.NoticeReport{})
	require.NoError(t, err)
}

func TestRestoreAfterALedgerRebuildWaitsForAnUnpublishedObject(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, reports := range map[string][]replica.NoticeReport{
		"no replica runs":              nil,
		"one replica does not report":  {droppedNotice, droppedNotice},
		"one replica holds the notice": {droppedNotice, droppedNotice, {Held: droppedNotice.Earlier}},
	} {
		t.Run(name, func(t *testing.T) {
			key, err := recoverAfterLedgerLoss(t, reports...)
			require.ErrorContains(t, err, key)
		})
	}
}
