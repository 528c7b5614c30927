package node

import (
	"context"
	"errors"
	"slices"
	"sync"

	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/transport"
	"ringlog/internal/version"
)

// migrateCluster opens the bucket of a stopped cluster whose version precedes version.Supported. It runs before this process
// listens for RPCs or converts the settings, so a refused start leaves the earlier release undisturbed.
func (s *services) migrateCluster(ctx context.Context) error {
	// Unlike MigrateCluster, this read ignores a damaged ring, whose repair may need this node's registration.
	recorded, err := ring.ReadClusterVersion(ctx, s.bucket)
	if errors.Is(err, envelope.ErrUnsupportedVersion) || err == nil && (recorded == 0 || recorded >= version.Supported.Min) {
		return nil // confirmStart reports a later version.
	}
	if err != nil {
		return err
	}
	s.logger.Info("migrating the cluster", "cluster_version", recorded, "next_cluster_version", version.Supported.Min)
	return ring.Updater{Bucket: s.bucket}.MigrateCluster(ctx, version.Supported,
		func(nodes []ring.Node) []model.NodeID { return s.findRunningNodes(ctx, nodes) },
		func() error {
			err := catalog.NewStore(catalog.Config{Bucket: s.bucket}).CreateMissingMarkers(ctx)
			if catalog.IsDamage(err) {
				return nil // Its repair needs a running node, and writes the marker.
			}
			return err
		})
}

// findRunningNodes returns the sorted IDs of the nodes that answer a probe, or refuse it because of their release.
func (s *services) findRunningNodes(ctx context.Context, nodes []ring.Node) []model.NodeID {
	client := newAnonymousClient(s.cluster.GetRPCName(), nodes...)
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, findProbeTimeout)
	defer cancel()
	ids := make([]model.NodeID, len(nodes))
	var calls sync.WaitGroup
	for index, member := range nodes {
		calls.Go(func() {
			_, err := transport.CallTyped[struct{}, struct{}](ctx, client, member.GetPeer(), transport.MethodProbe, struct{}{})
			if err == nil || errors.Is(err, envelope.ErrUnsupportedVersion) {
				ids[index] = member.ID
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(ids, func(id model.NodeID) bool { return id == "" })
}
