package ring_test

import (
	"errors"
	"strings"
	"testing"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/buckettest"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/version"
)

func newFirstVersionBucket(t *testing.T) bucket.Bucket {
	store, state := buckettest.NewMemory(), ringtest.NewRing(t, ringtest.NewNodes(3)).Clone()
	state.ClusterVersion = version.FirstCluster
	require.Value(ring.Write(t.Context(), store, ring.Stored{}, require.Value(ring.New(state))))
	return store
}

func findNoNodes([]ring.Node) []model.NodeID { return nil }

func TestMigrationRaisesTheVersionOfAStoppedClusterAfterItsData(t *testing.T) {
	ctx, store := t.Context(), newFirstVersionBucket(t)
	errData, updater := errors.New("injected failure"), ring.Updater{Bucket: store}
	for _, test := range []struct {
		dataErr, expectedErr error
		expected             version.Cluster
	}{{errData, errData, version.FirstCluster}, {nil, nil, version.Supported.Min}, {errData, nil, version.Supported.Min}} {
		err := updater.MigrateCluster(ctx, version.Supported, findNoNodes, func() error { return test.dataErr })
		require.Equal(t, true, errors.Is(err, test.expectedErr))
		require.Equal(t, test.expected, require.Value(ring.ReadClusterVersion(ctx, store)))
	}
}

func TestMigrationIsRefusedWhileAnEarlierReleaseRuns(t *testing.T) {
	ctx, store := t.Context(), newFirstVersionBucket(t)
	err := ring.Updater{Bucket: store}.MigrateCluster(ctx, version.Supported,
		func([]ring.Node) []model.NodeID { return []model.NodeID{"running"} },
		func() error { return errors.New("the data was migrated") })
	if !errors.Is(err, version.ErrUnsupportedCluster) || !strings.Contains(err.Error(), "[running]") {
		t.Errorf("expected ErrUnsupportedCluster with the node's ID, actual %v", err)
	}
	require.Equal(t, version.FirstCluster, require.Value(ring.ReadClusterVersion(ctx, store)))
}

func TestMigrationIgnoresTheNodeThatHasMigratedMeanwhile(t *testing.T) {
	ctx, updater := t.Context(), ring.Updater{Bucket: newFirstVersionBucket(t)}
	migrateNothing := func() error { return nil }
	require.NoError(t, updater.MigrateCluster(ctx, version.Supported, func(nodes []ring.Node) []model.NodeID {
		require.NoError(t, updater.MigrateCluster(ctx, version.Supported, findNoNodes, migrateNothing))
		return []model.NodeID{nodes[0].ID}
	}, migrateNothing))
}

func TestRebuildLeavesTheMigrationToTheNextStart(t *testing.T) {
	for store, expected := range map[bucket.Bucket]version.Cluster{
		newFirstVersionBucket(t): version.FirstCluster, buckettest.NewMemory(): version.Supported.Min,
	} {
		recoveryState := require.Value(ring.ReadRecoveryState(t.Context(), store, nil))
		require.Equal(t, expected, require.Value(recoveryState.Rebuild(t.Context(), "cluster")).Ring.ClusterVersion)
	}
}
