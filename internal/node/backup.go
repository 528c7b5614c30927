package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"ringlog/internal/admin"
	"ringlog/internal/catalog"
	"ringlog/internal/module"
	"ringlog/internal/ring"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/status"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/transport"
)

// This file has the endpoints that `ringlog admin backup` calls. The command itself copies the objects.

func (s *services) registerBackupRoutes(router module.Router) {
	router.HandleOperator("GET /admin/bucket", s.serveBucket)
	router.HandleOperator("POST /admin/cluster/publish", s.serveClusterPublish, "cluster_id")
}

func (s *services) serveBucket(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", "application/json")
	return json.NewEncoder(writer).Encode(admin.Bucket{URL: s.bucketURL})
}

func (s *services) serveClusterPublish(writer http.ResponseWriter, request *http.Request) error {
	if expected := request.URL.Query().Get("cluster_id"); expected != "" && expected != s.cluster.ID {
		return status.Errorf(status.Conflict, "this node belongs to cluster %s, not to %.128q", s.cluster.ID, expected)
	}
	// The copy finds each tenant with a deferred section, and reports it.
	switch err := s.PublishCluster(request.Context()); {
	case errors.Is(err, compactor.ErrPublicationDamaged):
		return status.Errorf(status.PreconditionFailed, "%w", err)
	case err != nil && !errors.Is(err, compactor.ErrSectionsDeferred):
		return err
	}
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

// PublishCluster returns when the manifests have every line that was acknowledged before the call, and the reachable nodes
// have saved their usage counters.
func (s *services) PublishCluster(ctx context.Context) error {
	s.saveUsageCounters(ctx, s.listServingNodes())
	if _, err := s.FlushCluster(ctx); err != nil {
		return err
	}
	notices, err := s.listNoticesOfQuorums(ctx, s.rings.Current())
	if err != nil {
		return err
	}
	return s.compactor.PublishFlushed(ctx, notices)
}

// listNoticesOfQuorums is listNotices, but fails unless a quorum of each partition answers.
func (s *services) listNoticesOfQuorums(ctx context.Context, current *ring.Ring) (catalog.Level0Set, error) {
	responses, failures := broadcast.CallReplicas(ctx, s.client, current, transport.MethodListNotices)
	if err := broadcast.CheckQuorums(ctx, current, responses, failures, "listed its flushed objects", s.rings.CheckLatestStart); err != nil {
		return nil, err
	}
	return mergeNotices(responses)
}
