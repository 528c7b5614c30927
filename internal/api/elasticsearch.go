package api

import (
	"fmt"
	"net/http"

	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// elasticsearchPrefix is for the clients that first request the version at their base URL, where a node has its web page.
const elasticsearchPrefix = "/elasticsearch"

func (s *server) registerElasticsearchRoutes() {
	for _, prefix := range []string{"", elasticsearchPrefix} {
		for _, method := range []string{http.MethodPost, http.MethodPut} {
			s.handleTenant(method+" "+prefix+"/_bulk", tenant.ScopeWrite, writeTextError, s.serveBulk)
			s.handleTenant(method+" "+prefix+"/{index}/_bulk", tenant.ScopeWrite, writeTextError, s.serveBulk)
		}
	}
	for _, path := range []string{elasticsearchPrefix, elasticsearchPrefix + "/{$}", elasticsearchPrefix + "/_cluster/health"} {
		s.handleTenant("GET "+path, tenant.ScopeWrite, writeTextError, serveElasticsearchInfo)
	}
}

// setElasticsearchHeader sets the header without which Elastic's client libraries refuse a response.
func setElasticsearchHeader(writer http.ResponseWriter) {
	writer.Header().Set("X-Elastic-Product", "Elasticsearch")
}

// serveElasticsearchInfo answers the checks of the version and of the health.
func serveElasticsearchInfo(writer http.ResponseWriter, request *http.Request, _ string) error {
	setElasticsearchHeader(writer)
	return writeJSON(writer, request, map[string]any{"cluster_name": "ringlog", "status": "green", "version": map[string]string{"number": "8.0.0"}})
}

func (s *server) serveBulk(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if index := request.PathValue("index"); len(index) > push.MaxLabelValueBytes {
		return status.Errorf(status.InvalidArgument, "the index in the path has %d bytes; the limit is %d", len(index), push.MaxLabelValueBytes)
	}
	rejection, err := s.pushBody(request, tenantID, push.ParseElasticsearchHeaders)
	if err != nil {
		return err
	}
	setElasticsearchHeader(writer)
	streamJSON(writer, request, func(stream *jsonStream) {
		stream.writeRaw(fmt.Sprintf(`{"took":0,"errors":%t,"items":`, rejection.EntryCount > 0))
		reason := rejection.Message
		writeArray(stream, []byte(rejection.BulkItems), func(item byte) {
			if item&push.BulkItemCreate != 0 {
				stream.writeRaw(`{"create":`)
			} else {
				stream.writeRaw(`{"index":`)
			}
			if item&push.BulkItemRejected == 0 {
				stream.writeRaw(`{"status":201}}`)
				return
			}
			stream.writeRaw(`{"status":400,"error":{"type":"illegal_argument_exception","reason":`)
			stream.writeString(reason)
			stream.writeRaw(`}}}`)
			reason = "see the first error"
		})
		stream.writeRaw("}")
	})
	return nil
}
