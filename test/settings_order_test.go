package test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"ringlog/internal/admin"
	"ringlog/internal/localcluster"
)

func TestLateCommandUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	nodeURL, err := url.Parse(cluster.Nodes[0].HTTPURL)
	requireNoError(t, err)
	// The proxy stands for a node that is paused before it reads the change.
	delayedRequests := make(chan func(apiClient) response, 1)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			httputil.NewSingleHostReverseProxy(nodeURL).ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		method, path, version := request.Method, request.RequestURI, request.Header.Get(admin.BaseVersionHeader)
		delayedRequests <- func(client apiClient) response {
			return client.withHeader(admin.BaseVersionHeader, version).send(method, path, body)
		}
		writer.WriteHeader(http.StatusBadRequest)
	}))
	defer proxy.Close()
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=1d", "--confirm", "--url", proxy.URL).requireExit(1)
	cluster.runAdmin(t, "tenant", "set", "acme", "retention=90d").requireExit(0)
	sendDelayed := <-delayedRequests
	for index := range cluster.Nodes {
		sendDelayed(cluster.getClient(t, index, "")).requireStatus(http.StatusPreconditionFailed, "acme/retention")
	}
	// Without the header, a node cannot tell whether a request is delayed.
	for _, request := range [][3]string{
		{http.MethodPatch, "/admin/tenants/acme", `{"retention":"1d"}`}, {http.MethodDelete, "/admin/tenants/acme"}, {http.MethodPost, "/admin/tenants/acme/delete"},
	} {
		cluster.getClient(t, 0, "").send(request[0], request[1]+"?confirm=true", []byte(request[2])).
			requireStatus(http.StatusPreconditionRequired, admin.BaseVersionHeader)
	}
	cluster.getClient(t, 0, "").send(http.MethodPatch, "/admin/tenants/acme?confirm=true", []byte(`{"max_line_bytes":9}`)).requireStatus(http.StatusOK)
	cluster.getClient(t, 0, "").send(http.MethodGet, "/admin/tenants/acme", nil).requireStatus(http.StatusOK, "90d")

	// Commands that run at the same time may apply in any order.
	runConcurrently(t, 4, 4, func(index int) {
		cluster.runAdmin(t, "tenant", "set", "acme", "max_line_bytes=1"+strings.Repeat("0", index)).requireExit(0)
	})
}
