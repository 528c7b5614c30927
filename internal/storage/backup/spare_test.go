package backup

import (
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/flush"
	"ringlog/internal/storage/verify"
	"ringlog/internal/version"
)

func TestRestoredBackupHasTheSpareObjectsOfRootsAndPages(t *testing.T) {
	ctx, f := t.Context(), newFixture(t)
	writer := compactor.New(compactor.Config{RoundInterval: time.Microsecond, Store: catalog.NewStore(catalog.Config{
		Bucket: f.source, PageLimits: catalog.PageLimits{RootObjects: 2, LeafObjects: 2, Children: 2},
		IsFeatureActive: func(version.Feature) bool { return true },
	})})
	const attemptCount = 4
	records := []flush.TenantRecords{{Tenant: "large", Read: func() ([][]byte, error) {
		key := model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "a"}})
		return [][]byte{block.AppendRecord(nil, []model.Run{{Key: key, Entries: []model.Entry{{Timestamp: 1, Line: []byte("resent")}}}})}, nil
	}}}
	for attempt := range uint64(attemptCount) {
		object := require.Value(writer.Flush(ctx, 1, model.ID{Sequence: model.LargeTenantSequence + 1 + attempt}, records))
		require.NoError(t, writer.Publish(ctx, []model.Level0Object{object}))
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
