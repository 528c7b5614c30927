package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// interceptor handles the request with number, counted from 1 over all nodes, in place of node.
type interceptor func(number int64, node http.Handler, writer http.ResponseWriter, request *http.Request)

// startProxies returns the URLs of proxies of the nodes, which pass the requests with pathSuffix to intercept.
func startProxies(t *testing.T, cluster *localcluster.Cluster, pathSuffix string, intercept interceptor) string {
	var urls []string
	var requestCount atomic.Int64
	for _, text := range cluster.GetNodeURLs() {
		nodeURL, _ := url.Parse(text)
		node := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(nodeURL) }}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, pathSuffix) {
				intercept(requestCount.Add(1), node, writer, request)
			} else {
				node.ServeHTTP(writer, request)
			}
		}))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	return strings.Join(urls, ",")
}

// failRequests answers the requests that isSelected selects with statusCode, after the node has handled them if isApplied.
func failRequests(statusCode int, isApplied bool, isSelected func(number int64) bool) interceptor {
	return func(number int64, node http.Handler, writer http.ResponseWriter, request *http.Request) {
		if !isSelected(number) {
			node.ServeHTTP(writer, request)
			return
		}
		if isApplied {
			node.ServeHTTP(httptest.NewRecorder(), request)
		}
		writer.WriteHeader(statusCode)
	}
}

func storeSeventhPushInOtherTenant(number int64, node http.Handler, writer http.ResponseWriter, request *http.Request) {
	if number == 7 {
		request.Header.Set("X-Scope-OrgID", "other")
	}
	node.ServeHTTP(writer, request)
}

func alterOneLine(_ int64, node http.Handler, writer http.ResponseWriter, request *http.Request) {
	response := httptest.NewRecorder()
	node.ServeHTTP(response, request)
	for name, values := range response.Header() {
		writer.Header()[name] = values
	}
	_, _ = io.WriteString(writer, strings.Replace(response.Body.String(), "request completed", "request Completed", 1))
}

func delayRequest(_ int64, node http.Handler, writer http.ResponseWriter, request *http.Request) {
	time.Sleep(300 * time.Millisecond)
	node.ServeHTTP(writer, request)
}

func TestRunFailsForEachDefect(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{NodeCount: nodeCount})
	isSeventh := func(number int64) bool { return number == 7 }
	const closedLoop = "--lines 1000"
	const openLoop = "--workload varied-mixed --rate 1000 --duration 1s --other-rate 0"
	for _, c := range []struct {
		name, arguments, pathSuffix string
		intercept                   interceptor
		// expectedError is a regular expression. In expectedOutput, $1 is its first group: searches are sent until the
		// last push returns, so their number varies.
		expectedError  string
		expectedOutput []string
	}{
		{"lost push", closedLoop, "/push", storeSeventhPushInOtherTenant, "2 answers were wrong", []string{"wrong count", "missing line"}},
		{"altered line", closedLoop, "/query_range", alterOneLine, "answers were wrong", []string{"altered line"}},
		{"two of three nodes without metrics", closedLoop, "/metrics",
			failRequests(http.StatusServiceUnavailable, false, func(number int64) bool { return number%3 > 0 }), "is missing", nil},
		{"failed push that was stored", closedLoop + " --retry-timeout 0s", "/push", failRequests(http.StatusServiceUnavailable, true, isSeventh),
			"push: 1 operations of quiet tenants failed", []string{"resent failed push quiet 1 0", "acknowledged 1,000 lines", "0 violations"}},
		{"failed searches", openLoop, "/query_range", failRequests(http.StatusBadRequest, false, func(int64) bool { return true }),
			`incident rare: ([1-9]\d*) operations of quiet tenants failed`, []string{"incident rare quiet 0 $1 0 0 0 $1 inf inf inf inf"}},
		{"refused push", openLoop, "/push", failRequests(http.StatusTooManyRequests, false, isSeventh), "refused within 10x", []string{"acknowledged 1,000 lines"}},
		{"slow pushes", openLoop, "/push", delayRequest, "push: p99 is", nil},
	} {
		t.Run(c.name, func(t *testing.T) {
			output, err := runBench(t, slices.Concat(smallWorkload, strings.Fields(c.arguments), []string{"--verify-each-stage=false",
				"--skip-compaction", "--urls", startProxies(t, cluster, c.pathSuffix, c.intercept)})...)
			errorPattern := regexp.MustCompile(c.expectedError)
			match := errorPattern.FindString(fmt.Sprint(err))
			if match == "" {
				t.Fatalf("the error is %v; expected %s", err, c.expectedError)
			}
			for _, template := range c.expectedOutput {
				expectOutput(t, output, errorPattern.ReplaceAllString(match, template))
			}
			if c.pathSuffix == "/metrics" && strings.Contains(output, "per CPU-second") {
				t.Errorf("the output has a cost in spite of missing measurements:\n%s", output)
			}
		})
	}
}
