//go:build integration

package integration

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"

	"ringlog/internal/bench/workload"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/require"
	"ringlog/internal/tenant"
	"ringlog/internal/version"
)

// TestWebPage runs node/web*.test.js against one cluster for each value of --auth.
func TestWebPage(t *testing.T) {
	t.Parallel()
	headerCluster := clustertest.Start(t, localcluster.Config{NodeCount: 3})
	tokenCluster := clustertest.Start(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--auth=token"}})
	store, err := bucket.Open(bucket.Config{URL: tokenCluster.BucketURL, CredentialsFile: tokenCluster.CredentialsFile})
	require.NoError(t, err)
	registry := tenant.NewRegistry(store)
	registry.IsFeatureActive = func(version.Feature) bool { return true }
	tokens, err := registry.CreateTokens(t.Context(), []tenant.TokenRequest{
		{Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeRead, tenant.ScopeWrite}},
		{Tenant: "acme", Scopes: []tenant.Scope{tenant.ScopeRead}, Selectors: []string{`{team="red"}`}},
	})
	require.NoError(t, err)
	output := runCommand(t, newNodeCommand(t, "--test", "--test-reporter=spec", "--test-concurrency=1",
		"web.test.js", "web_accuracy.test.js", "web_burst.test.js", "web_faults.test.js", "web_incident.test.js",
		"web_live.test.js", "web_selection.test.js", "web_stopped_bucket.test.js"),
		"CHROMIUM_PATH="+findProgram(t, "chromium"),
		"OTHER_HEADER_NODE_URL="+headerCluster.Nodes[1].HTTPURL, "NODE_CONTROL_URL="+serveNodeControl(t, headerCluster.Nodes[0]),
		"BUCKET_CONTROL_URL="+serveNodeControl(t, headerCluster.Objstore), "TLS_PROXY_URL="+serveTLSProxy(t, headerCluster.Nodes[1]),
		"HEADER_NODE_URL="+headerCluster.Nodes[0].HTTPURL, "TOKEN_NODE_URL="+tokenCluster.Nodes[0].HTTPURL,
		"TOKEN="+tokens[0].Credential, "RESTRICTED_TOKEN="+tokens[1].Credential)
	t.Log(output)
}

func TestWebPageFindsTheIncidentOfTheDemo(t *testing.T) {
	t.Parallel()
	nodeURL := clustertest.Start(t, localcluster.Config{NodeCount: 3}).Nodes[0].HTTPURL
	ctx, stopDemo := context.WithCancel(t.Context())
	hasHistory, demoError := make(chan struct{}), make(chan error, 1)
	go func() { demoError <- workload.RunDemo(ctx, nodeURL, func() { close(hasHistory) }) }()
	select {
	case <-hasHistory:
	case err := <-demoError:
		t.Fatalf("the demo has ended before its history was pushed: %v", err)
	}
	t.Log(runCommand(t, newNodeCommand(t, "--test", "--test-reporter=spec", "web_demo.test.js"),
		"CHROMIUM_PATH="+findProgram(t, "chromium"), "HEADER_NODE_URL="+nodeURL))
	stopDemo()
	require.NoError(t, <-demoError)
}

// serveTLSProxy returns the URL, with a path prefix, of a reverse proxy of node.
func serveTLSProxy(t *testing.T, node *localcluster.Process) string {
	const prefix = "/logs"
	target, err := url.Parse(node.HTTPURL)
	require.NoError(t, err)
	server := httptest.NewTLSServer(http.StripPrefix(prefix, httputil.NewSingleHostReverseProxy(target)))
	t.Cleanup(server.Close)
	return server.URL + prefix
}

// serveNodeControl returns the URL under which the browser's tests kill and restart node.
func serveNodeControl(t *testing.T, node *localcluster.Process) string {
	router := http.NewServeMux()
	router.HandleFunc("POST /kill", func(http.ResponseWriter, *http.Request) { node.Kill() })
	router.HandleFunc("POST /restart", func(writer http.ResponseWriter, request *http.Request) {
		if err := localcluster.StartProcesses(request.Context(), node); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	return server.URL
}
