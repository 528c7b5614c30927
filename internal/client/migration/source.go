package migration

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"

	"ringlog/internal/client"
)

// describeSource sets the TenantHash of h, if server is Ringlog.
func (h *header) describeSource(ctx context.Context, server *client.Client) error {
	body, err := server.Do(ctx, client.Request{Method: http.MethodGet, Path: "/loki/api/v1/drilldown-limits"})
	if err != nil && client.IsRetryable(err) {
		return fmt.Errorf("ask the server for its tenant: %w", err)
	}
	var source struct {
		Tenant    string `json:"tenant"`
		ClusterID string `json:"first_cluster_id"`
	}
	if err == nil && json.Unmarshal(body, &source) == nil && source.Tenant != "" && source.ClusterID != "" {
		h.TenantHash = fmt.Sprintf("%.8x", sha256.Sum256([]byte(source.ClusterID+" "+source.Tenant)))
	}
	return ctx.Err()
}
