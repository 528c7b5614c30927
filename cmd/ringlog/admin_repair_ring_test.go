package main

import (
	"errors"
	"io"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/compactor"
)

func TestRebuiltRingWaitsOnlyForTheMissingObjectOfAStopMarker(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, arguments := range [][]string{{"restore", "--salvage", "--confirm", "--force"}, {"repair-ring", "--rebuild", "--confirm"}} {
		t.Run(arguments[0], func(t *testing.T) {
			ctx := t.Context()
			store, endpoints, credentialsFile := startTestBucket(t, 1)
			var warnings strings.Builder
			runAdmin := func(arguments ...string) error {
				command := newAdminCommand()
				command.SetOut(io.Discard)
				command.SetErr(&warnings)
				command.SetArgs(append(arguments, "--bucket", bucket.FormatURL("logs", endpoints...), "--bucket-credentials-file", credentialsFile))
				return command.ExecuteContext(ctx)
			}
			collectedID, missingID := model.ID{Sequence: 1}, model.ID{Sequence: 2}
			catalogStore := catalog.NewStore(catalog.Config{Bucket: store})
			start := ring.Start{Node: ringtest.NewNodes(1)[0], Token: "token"}
			stop := ring.Stop{RingVersion: 1, NextPartitionID: 2, IsFlushed: true, Markers: map[model.PartitionID]*replica.StopMarker{
				1: {Generation: 1, Notices: model.NewIDSet(collectedID, missingID)},
			}}
			rebindError := runAdmin("rebind", "--force", "--cluster-id", "original")
			_, registerError := ring.Register(ctx, store, start)
			err := errors.Join(rebindError, registerError, ring.WriteStop(ctx, store, start, stop),
				catalogStore.MarkPublished(ctx, 1, model.NewIDSet(collectedID)), runAdmin(arguments...))
			if err != nil {
				t.Fatal(err)
			}
			missingKey := catalog.Level0Key(1, missingID)
			if output := warnings.String(); !strings.Contains(output, missingKey) || strings.Contains(output, catalog.Level0Key(1, collectedID)) {
				t.Errorf("expected a warning that names only %s, actual %q", missingKey, output)
			}
			storage := compactor.New(compactor.Config{Store: catalogStore})
			if err := storage.RecoverLevel0(ctx); err == nil || !strings.Contains(err.Error(), missingKey) {
				t.Fatalf("RecoverLevel0 returned %v, expected an error that names %s", err, missingKey)
			}
			if err := errors.Join(catalogStore.MarkPublished(ctx, 1, model.NewIDSet(missingID)), storage.RecoverLevel0(ctx)); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// newStoppedCluster returns a bucket in which the stop marker of node names the level-0 object key, which is not stored.
func newStoppedCluster(t *testing.T) (stopped servedBucket, start ring.Start, key string) {
	stopped, id := newTestMove(t).former, model.ID{Sequence: 1}
	nodes := ringtest.NewNodes(3)
	start = ring.Start{Node: nodes[0], Token: "token"}
	_, err := ring.Register(t.Context(), stopped, start)
	require.NoError(t, err)
	require.ErrorIs(t, ring.WriteStop(t.Context(), stopped, start, ring.Stop{IsFlushed: true, Markers: map[model.PartitionID]*replica.StopMarker{
		1: {Generation: 1, Notices: model.NewIDSet(id)},
	}}), nil)
	return stopped, start, catalog.Level0Key(1, id)
}

func recoverLevel0(t *testing.T, store bucket.Bucket) error {
	return compactor.New(compactor.Config{Store: catalog.NewStore(catalog.Config{Bucket: store})}).RecoverLevel0(t.Context())
}

func TestRestoreIgnoresACorruptMarkerOfARegistration(t *testing.T) {
	slowtest.SkipIfShort(t)
	stopped, start, key := newStoppedCluster(t)
	require.NoError(t, stopped.Put(t.Context(), "versions/ring/nodes/"+string(start.Node.ID), []byte("{")))
	require.NoError(t, stopped.runAdmin(t, io.Discard, "restore", "--salvage", "--confirm", "--force"))
	require.ErrorContains(t, recoverLevel0(t, stopped), key)
}

func TestRebuiltRingWaitsForAnObjectThatIsLostAfterTheRebuild(t *testing.T) {
	slowtest.SkipIfShort(t)
	stopped, _, key := newStoppedCluster(t)
	require.NoError(t, stopped.Put(t.Context(), key, []byte("object")))
	var warnings strings.Builder
	for range 2 {
		require.NoError(t, stopped.runAdmin(t, &warnings, "repair-ring", "--rebuild", "--confirm"))
	}
	if strings.Contains(warnings.String(), key) {
		t.Errorf("expected no warning about the stored object, actual %q", warnings.String())
	}
	require.NoError(t, stopped.Delete(t.Context(), key))
	require.ErrorContains(t, recoverLevel0(t, stopped), key)
}

func TestRestoreOfACorruptIdentityDoesNotAdviseARebind(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newTestMove(t)
	m.copyObjects("")
	require.NoError(t, m.target.Put(t.Context(), "cluster/id.json", []byte("{")))
	require.ErrorContains(t, m.target.runAdmin(t, io.Discard, "restore", "--salvage", "--confirm", "--force"), "in a copy, delete it and run `ringlog admin restore --salvage --force`")
}
