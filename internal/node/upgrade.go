package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"ringlog/internal/module"
	"ringlog/internal/ring"
	"ringlog/internal/version"
)

// checkDirectoryVersion precedes every other use of the data directory, which a later release may have written. An older
// directory is fine: its node was absent during an upgrade.
func (n *node) checkDirectoryVersion() error {
	recorded := version.ReadDirectoryRecord(n.config.DataDirectory).Version
	if err := version.Supported.CheckVersion(recorded); err != nil {
		return fmt.Errorf("data directory %s: %w", n.config.DataDirectory, err)
	}
	return nil
}

// followClusterVersion must add the first subscriber of the ring, so that a node that reports a ring version enforces its
// cluster version.
func (n *node) followClusterVersion(s *services) {
	if recorded := version.ReadDirectoryRecord(n.config.DataDirectory); recorded.ClusterID == s.cluster.ID {
		s.versions.RaiseVersion(recorded.Version)
	}
	s.rings.Subscribe(func(r *ring.Ring) {
		record := version.DirectoryRecord{ClusterID: s.cluster.ID, Version: r.GetClusterVersion()}
		if record.Version > max(s.versions.GetActive(), version.FirstCluster) {
			s.logger.Info("the cluster version has increased", "cluster_version", record.Version)
			if err := version.WriteDirectoryRecord(n.config.DataDirectory, record); err != nil {
				s.logger.Warn("cannot record the cluster version in the data directory", "error", err)
			}
		}
		s.versions.RaiseVersion(record.Version)
	})
}

func (s *services) confirmStart(ctx context.Context) error {
	return ring.Updater{Bucket: s.bucket}.ConfirmStart(ctx, s.identity.Versions)
}

// stopWhenOutdated begins the shutdown once the cluster has finalized an upgrade without this process.
func (s *services) stopWhenOutdated(ctx context.Context) error {
	if cause := s.rings.WatchClusterVersion(ctx); cause != nil {
		s.logger.Error("stopping", "error", cause)
		s.stopNode(cause)
	}
	return nil
}

func (s *services) registerUpgradeRoutes(router module.Router) {
	router.HandleOperator("POST /admin/cluster/finalize-upgrade", func(writer http.ResponseWriter, request *http.Request) error {
		result, err := s.rings.FinalizeUpgrade(request.Context())
		if err != nil {
			return err
		}
		writer.Header().Set("Content-Type", "application/json")
		return json.NewEncoder(writer).Encode(result)
	})
}
