package api

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"ringlog/internal/admin"
	"ringlog/internal/logql"
	"ringlog/internal/push"
	"ringlog/internal/tenant"
	"ringlog/internal/ui"
)

// otlpPath is the path that Loki has, and defaultOTLPPath the one that exporters use unless they are told otherwise.
const otlpPath, defaultOTLPPath = "/otlp/v1/logs", "/v1/logs"

func (s *server) registerRoutes() {
	s.handlePublic(ui.PagePattern, s.serveRoot)
	s.handlePublic(ui.AssetPattern, s.serveWebFile)
	s.handlePublic(signInPattern, s.serveSignIn)
	s.handlePublic("GET /ready", s.serveReadiness)
	s.handlePublic("GET "+lokiPrefix+"/status/buildinfo", serveBuildInfo)

	s.handlePlainPush("POST "+lokiPrefix+"/push", push.ParseLokiHeaders)
	s.handlePlainPush("POST /api/prom/push", push.ParseLokiHeaders)
	s.handlePlainPush("POST /import/push", push.LokiImport.ParseHeaders)
	s.handleTenant("GET /import/push", tenant.ScopeWrite, s.serveImportTarget)
	s.handlePlainPush("POST /ndjson", push.ParseJSONLinesHeaders)
	s.handlePlainPush("POST /{$}", push.ParseJSONLinesHeaders) // The default path of Fluent Bit's HTTP output.
	s.handlePush("POST "+otlpPath, push.ParseOTLPHeaders, s.serveOTLPPush)
	s.handlePush("POST "+defaultOTLPPath, push.ParseOTLPHeaders, s.serveOTLPPush)
	s.handlePush("POST "+grpcExportPath, parseGRPCHeaders, s.serveGRPCPush)
	s.registerElasticsearchRoutes()
	s.registerSplunkRoutes()
	s.registerDeletionRoutes()
	s.registerTenantTokenRoutes()

	s.handleRead("/query_range", s.serveQueryRange)
	s.handleRead("/query", s.serveInstantQuery)
	s.handleRead("/labels", s.serveLabels)
	s.handleRead("/label", s.serveLabels)
	s.handleRead("/label/{name}/values", s.serveLabels)
	s.handleRead("/series", s.serveSeries)
	s.handleRead("/index/stats", s.serveIndexStats)
	s.handleRead("/index/volume", s.newVolumeHandler(logql.ResultVector))
	s.handleRead("/index/volume_range", s.newVolumeHandler(logql.ResultMatrix))
	s.handleRead("/detected_labels", s.serveDetectedLabels)
	s.handleRead("/detected_fields", s.serveDetectedFields)
	s.handleRead("/detected_field/{name}/values", s.serveDetectedFields)
	s.handleRead("/patterns", s.servePatterns)
	s.handleRead("/ingestion_rules/preview", s.serveIngestionPreview)
	s.handleRead("/format_query", s.serveFormatQuery)
	s.handleRead("/drilldown-limits", s.serveDrilldownLimits)
	// serveTail authorizes the request itself, since a browser sends its credentials as subprotocols.
	s.handle("GET "+lokiPrefix+"/tail", s.serveTail)

	s.registerAdminRoutes()
	metrics := promhttp.HandlerFor(s.Registry, promhttp.HandlerOpts{})
	s.handle("GET /metrics", func(writer http.ResponseWriter, request *http.Request) error {
		// The metrics name tenants.
		err := s.Access.authorizeOperator(request, tenant.ScopeMetrics)
		if err == nil {
			metrics.ServeHTTP(writer, request)
		}
		return err
	})
}

func (s *server) registerAdminRoutes() {
	s.handleOperator("GET /admin/ring", s.serveRing)
	s.handleOperator("POST /admin/nodes/{id}/remove", s.serveNodeRemoval, admin.OtherNodeParameter)
	s.handleOperator("POST /admin/nodes/{id}/lost", s.serveNodeLoss, admin.ConfirmParameter)
	s.handleOperator("POST /admin/partitions/{id}/lost", s.servePartitionLoss, admin.ConfirmParameter)

	s.handleOperator("POST /admin/flush", s.serveFlush)
	s.handleOperator("POST /admin/cluster/flush", s.serveClusterFlush)
	s.handleOperator("POST /admin/compact", s.serveCompact, deletionDelayParameter)
	s.registerStorageRoutes()

	s.handleOperator("GET /admin/auth", s.serveAuthMode)
	s.handleOperator("PUT /admin/auth", s.withBaseVersion(s.serveAuthModeChange), "mode", admin.ConfirmParameter)
	s.handleOperator("GET /admin/settings/version", s.serveSettingsVersion)
	s.handleOperator("POST /admin/settings/apply-retention", s.withBaseVersion(s.serveRetentionChange), admin.ConfirmParameter)
	s.handleOperator("POST /admin/settings/repair", s.serveSettingsRepair, admin.ConfirmParameter)
	s.handleOperator("GET /admin/tenants", s.serveTenantList)
	s.handleOperator("POST /admin/tenants", s.withBaseVersion(s.withBulkBody(s.serveTenantFile)), admin.ConfirmParameter, admin.DryRunParameter)
	s.handleOperator("GET /admin/tenants/{id}", s.serveTenant)
	s.handleOperator("PATCH /admin/tenants/{id}", s.withBaseVersion(s.serveOverridesUpdate), admin.ConfirmParameter)
	s.handleOperator("DELETE /admin/tenants/{id}", s.withBaseVersion(s.serveOverridesDeletion), "key", admin.ConfirmParameter)
	s.handleOperator("GET /admin/tokens", s.serveTokenList, "tenant")
	s.handleOperator("POST /admin/tokens", s.serveTokenCreation)
	s.handleOperator("POST /admin/tokens/bulk", s.withBulkBody(s.serveBulkTokenCreation))
	s.handleOperator("DELETE /admin/tokens/{id}", s.serveTokenRevocation)
	s.handleOperator("POST /admin/tokens/confirm", s.withBaseVersion(s.serveTokenConfirmation))
}
