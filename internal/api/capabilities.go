package api

import (
	"cmp"
	"encoding/json"
	"net/http"

	prometheusmodel "github.com/prometheus/common/model"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/query/logs"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// This file holds the tenant endpoints that read no entries.

func serveBuildInfo(writer http.ResponseWriter, request *http.Request) error {
	info := version.GetInfo()
	return writeJSON(writer, request, map[string]string{
		"version": info.Version, "revision": info.Revision, "buildDate": info.CommitTime, "goVersion": info.GoVersion,
		"branch": "", "buildUser": "",
	})
}

// serveDrilldownLimits tells Grafana's Logs Drilldown which of its features work. The names are those of Loki's settings.
func (s *server) serveDrilldownLimits(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	// An export names its source by the tenant and the cluster's first ID.
	current := s.Rings.Current()
	if current == nil {
		return status.Errorf(status.Unavailable, "this node has not joined a ring yet")
	}
	return writeJSON(writer, request, map[string]any{
		"cluster_id": current.ClusterID, "first_cluster_id": cmp.Or(s.FirstClusterID, current.ClusterID), "cluster_version": current.GetClusterVersion(),
		"limits": map[string]any{
			"volume_enabled": true, "discover_log_levels": true, "pattern_persistence_enabled": false,
			"max_entries_limit_per_query": logs.MaxLimit,
			"retention_period":            prometheusmodel.Duration(s.Tenants.GetLimits(tenantID).Retention).String(),
		},
		"pattern_ingester_enabled": true,
		"tenant":                   tenantID, // For the web page, whose user may know only a token.
		"version":                  version.GetInfo().Version,
	})
}

var importIdentityFeature = version.Feature{Name: "the import of rows with identities", Version: 3}

// serveImportTarget names the tenant as serveDrilldownLimits does, to an import that may lack the scope read. An import
// sends model.PushedIdentityName only after this response.
func (s *server) serveImportTarget(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	current := s.Rings.Current()
	if current == nil {
		return status.Errorf(status.Unavailable, "this node has not joined a ring yet")
	}
	if err := s.Versions.RequireFeature(importIdentityFeature); err != nil {
		return err
	}
	clusterID := cmp.Or(s.FirstClusterID, current.ClusterID)
	return writeJSON(writer, request, map[string]string{"tenant": tenantID, "first_cluster_id": clusterID})
}

func (s *server) serveFormatQuery(writer http.ResponseWriter, request *http.Request, _ string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.parseQuery(parameters.values.Get("query"), labelpolicy.Restriction{})
	if parameters.err == nil {
		return writeJSON(writer, request, map[string]string{"status": "success", "data": query.String()})
	}
	setJSONHeaders(writer.Header())
	writer.WriteHeader(int(status.GetCode(parameters.err)))
	// An error means that the client has disconnected.
	_ = json.NewEncoder(writer).Encode(map[string]string{"status": "invalid-query", "error": parameters.err.Error()})
	return nil
}
