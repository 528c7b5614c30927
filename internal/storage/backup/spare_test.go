package backup

import (
	"context"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/table"
	"ringlog/internal/storage/table/tabletest"
	"ringlog/internal/storage/verify"
	"ringlog/internal/version"
)

func TestRestoredBackupHasTheSpareObjectsOfRootsAndPages(t *testing.T) {
	ctx, f := t.Context(), newFixture(t)
	store := catalog.NewStore(catalog.Config{
		Bucket: f.source, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 2, Children: 2},
		IsFeatureActive: func(version.Feature) bool { return true },
	})
	key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}})
	payload := block.AppendRecord(nil, []model.Run{{Key: key, Entries: []model.Entry{{Timestamp: 1, Line: []byte("resent")}}}})
	var tables *table.Service
	writer := compactor.New(compactor.Config{
		Store: store, GetTables: func() *table.Service { return tables },
		ReadRecords: func(_ context.Context, _ model.PartitionID, ids []model.ID) (replica.Fetched, error) {
			return replica.Fetched{Records: []replica.FetchedRecord{{Header: replica.Header{ID: ids[0]}, Payload: payload}}}, nil
		},
	})
	tables = tabletest.NewService(store, table.DefaultHorizon, writer.CommitSlices)
	const attemptCount = 4
	for attempt := range uint64(attemptCount) {
		header := replica.Header{ID: model.ID{Sequence: model.LargeTenantSequence + 1 + attempt}, Tenant: "large"}
		require.NoError(t, writer.PublishSlice(ctx, 1, []*replica.Record{{Header: header}}, func() {}))
	}
	inventory, _ := f.requireBackup()
	target := buckettest.NewMemory()
	copied := require.Value(copyEntries(ctx, f.destination, target, inventory.Objects, false, newReporter(t)))
	require.NoError(t, finishTarget(ctx, target, "restored", 1, copied, newReporter(t)))

	restored := catalog.NewStore(catalog.Config{Bucket: target})
	objects := require.Value(require.Value(restored.ReadManifest(ctx, "large")).ListObjects(ctx, model.AllTime))
	require.Equal(t, [2]int{attemptCount, 1}, [2]int{len(objects), len(catalog.OmitSpareObjects(objects))})
	report := require.Value(verify.Run(ctx, restored, verify.Options{}))
	require.Equal(t, [2]int64{0, f.entryCount + 1}, [2]int64{report.ProblemCount, report.DistinctEntries})
}
