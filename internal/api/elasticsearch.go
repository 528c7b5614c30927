package api

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"ringlog/internal/push"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// rsyslogPath is the default index and type of rsyslog, which sends one document in each request unless it is told otherwise.
const rsyslogIndex, rsyslogPath = "system", "/system/events"

func (s *server) registerElasticsearchRoutes() {
	for _, pattern := range []string{"POST /_bulk", "PUT /_bulk", "POST /{index}/_bulk", "PUT /{index}/_bulk"} {
		s.handlePush(pattern, push.ElasticsearchBulk.ParseHeaders, s.serveBulk)
	}
	for _, pattern := range []string{"POST /{index}/_doc", "POST /{index}/_doc/{$}", "POST " + rsyslogPath} {
		s.handlePush(pattern, push.ElasticsearchDocument.ParseHeaders, s.serveDocument)
	}
	// Agents exit at their start unless these succeed. Only Telegraf installs a template that exists, which has no effect.
	s.handleTenant("GET /_cluster/health", tenant.ScopeWrite, newFixedHandler(elasticsearchInfo))
	for _, path := range []string{"/_template/{name}", "/_index_template/{name}"} {
		s.handleTenant("GET "+path, tenant.ScopeWrite, newFixedHandler(`{}`))
	}
	s.handleTenant("PUT /_template/telegraf", tenant.ScopeWrite, newFixedHandler(`{"acknowledged":true}`))
}

func newFixedHandler(body string) tenantHandler {
	return func(writer http.ResponseWriter, _ *http.Request, _ string) error {
		writeElasticsearchResponse(writer, http.StatusOK, body)
		return nil
	}
}

func isElasticsearchPath(path string) bool {
	_, endpoint, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return strings.HasPrefix(path, "/_") || path == rsyslogPath || endpoint == "_bulk" || endpoint == "_doc" || endpoint == "_doc/"
}

const elasticsearchInfo = `{"cluster_name":"ringlog","status":"green","version":{"number":"8.0.0","build_flavor":"default"}}`

// serveRoot serves the web page, or the version to an Elasticsearch client, which asks for JSON at its base URL.
func (s *server) serveRoot(writer http.ResponseWriter, request *http.Request) error {
	writer.Header().Set("Vary", "Accept, Content-Type")
	if types := request.Header.Get("Accept") + request.Header.Get("Content-Type"); strings.Contains(types, "json") && !strings.Contains(types, "html") {
		writeElasticsearchResponse(writer, http.StatusOK, elasticsearchInfo)
		return nil
	}
	return s.serveWebFile(writer, request)
}

// setProductHeader sets the header without which Elastic's client libraries refuse a response.
func setProductHeader(header http.Header) { header.Set("X-Elastic-Product", "Elasticsearch") }

func writeElasticsearchResponse(writer http.ResponseWriter, httpStatus int, body string) {
	setProductHeader(writer.Header())
	writeJSONText(writer, httpStatus, body)
}

func (s *server) serveDocument(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	if request.URL.Path == rsyslogPath {
		request.SetPathValue("index", rsyslogIndex)
	}
	if err := requireAllAccepted(s.pushBody(writer, request, tenantID, push.ElasticsearchDocument.ParseHeaders)); err != nil {
		return err
	}
	writeElasticsearchResponse(writer, http.StatusCreated, `{"result":"created"}`)
	return nil
}

// serveBulk answers with an item for each action, from which a client learns what to discard.
func (s *server) serveBulk(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	rejection, err := s.pushBody(writer, request, tenantID, push.ElasticsearchBulk.ParseHeaders)
	if err != nil {
		return err
	}
	setProductHeader(writer.Header())
	hasErrors := slices.ContainsFunc([]byte(rejection.Items), func(item byte) bool {
		return item&(push.ItemRejected|push.ItemKept) == push.ItemRejected
	})
	streamJSON(writer, request, func(stream *jsonStream) {
		stream.buffer = fmt.Appendf(stream.buffer, `{"took":0,"errors":%t,"items":`, hasErrors)
		reason := rejection.Message
		writeArray(stream, []byte(rejection.Items), func(item byte) {
			stream.writeRaw(`{"`)
			stream.writeRaw(push.BulkActions[item&^(push.ItemRejected|push.ItemKept)])
			if item&push.ItemRejected == 0 {
				stream.writeRaw(`":{"status":201}}`)
				return
			}
			stream.writeRaw(`":{"status":400,"error":{"type":"illegal_argument_exception","reason":`)
			stream.writeString(reason)
			stream.writeRaw(`}}}`)
			reason = "invalid item; only the first error has its cause"
		})
		stream.writeRaw("}")
	})
	return nil
}

var elasticsearchErrorTypes = map[status.Code]string{
	status.InvalidArgument:      "illegal_argument_exception",
	status.TooLarge:             "illegal_argument_exception",
	status.UnsupportedMediaType: "media_type_header_exception",
	status.Unauthenticated:      "security_exception",
	status.PermissionDenied:     "security_exception",
	status.RateLimited:          "es_rejected_execution_exception",
	status.Unavailable:          "unavailable_shards_exception",
}

func writeElasticsearchError(writer http.ResponseWriter, request *http.Request, err error) {
	httpStatus := prepareErrorResponse(writer.Header(), err)
	if httpStatus == http.StatusUnauthorized {
		// rsyslog sends its password only after this challenge.
		writer.Header().Add("WWW-Authenticate", `Basic realm="ringlog"`)
	}
	body := fmt.Sprintf(`{"error":{"type":"%s","reason":"%s"},"status":%d}`,
		cmp.Or(elasticsearchErrorTypes[status.GetCode(err)], "exception"), appendEscapedText(nil, err.Error()), httpStatus)
	if writer.Header().Get("Retry-After") != "" && isRsyslog(request) {
		// rsyslog ignores the status, and discards its batch after any complete response. It resends it after an incomplete one.
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	}
	writeElasticsearchResponse(writer, httpStatus, body)
}

// isRsyslog recognizes the headers of omelasticsearch, which does not name itself.
func isRsyslog(request *http.Request) bool {
	return request.UserAgent() == "" && request.Header.Get("Accept") == "*/*" && request.Header.Get("Content-Type") == "application/json; charset=utf-8"
}

// isTelegraf recognizes Telegraf by its client library. It resends a batch for as long as the response has "errors":true, whatever
// the statuses of the items, and sends no later line meanwhile. So its rejected documents are kept, with a marker.
func isTelegraf(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "elastic/6.")
}
