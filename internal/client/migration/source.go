package migration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"

	"ringlog/internal/client"
	"ringlog/internal/version"
)

// importIdentityClusterVersion is the first cluster version whose nodes and commands all import importIdentityVersion.
const importIdentityClusterVersion version.Cluster = 2

// describeSource sets the Version and the TenantHash of h, if server is Ringlog. A cluster that can still be rolled back gets a
// version that its previous release imports.
func (h *header) describeSource(ctx context.Context, server *client.Client) error {
	body, err := server.Do(ctx, client.Request{Method: http.MethodGet, Path: "/loki/api/v1/drilldown-limits"})
	if err != nil && client.IsRetryable(err) {
		return fmt.Errorf("ask the server for its tenant: %w", err)
	}
	var source struct {
		Tenant         string          `json:"tenant"`
		ClusterID      string          `json:"first_cluster_id"`
		ClusterVersion version.Cluster `json:"cluster_version"`
	}
	switch isRinglog := err == nil && json.Unmarshal(body, &source) == nil && source.Tenant != ""; {
	case isRinglog && source.ClusterVersion < importIdentityClusterVersion:
		h.Version = importIdentityVersion - 1
	case isRinglog:
		h.TenantHash = fmt.Sprintf("%.8x", sha256.Sum256([]byte(source.ClusterID+" "+source.Tenant)))
	}
	return ctx.Err()
}
