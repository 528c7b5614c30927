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
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/storage/compactor"
)

func TestRebuiltRingWaitsOnlyForTheMissingObjectOfAStopMarker(t *testing.T) {
	for _, arguments := range [][]string{{"restore", "--force"}, {"repair-ring", "--rebuild", "--confirm"}} {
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
