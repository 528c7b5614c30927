package test

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

func TestObjectThatAnotherNodeReadsIntactIsNotAbandoned(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client, lines := cluster.getClient(t, 1, "acme"), numberLines("line ", 100)
	key := cluster.pushToOneObject(t, client, "tenants/", lines...)

	target, err := url.Parse(cluster.Objstore.HTTPURL)
	requireNoError(t, err)
	corrupter := httputil.NewSingleHostReverseProxy(target)
	corrupter.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode != http.StatusPartialContent || !strings.HasSuffix(response.Request.URL.Path, key) {
			return nil
		}
		original := response.Body
		defer original.Close()
		body, err := io.ReadAll(original)
		if err == nil {
			body[len(body)/2] ^= 1
			response.Body = io.NopCloser(bytes.NewReader(body))
		}
		return err
	}
	proxy := httptest.NewServer(corrupter)
	t.Cleanup(proxy.Close)
	node := cluster.Nodes[0]
	node.Stop()
	node.Argv = append(node.Argv, "--bucket", bucket.FormatURL(objstore.DefaultBucketName, proxy.URL))
	startWithoutWaiting(node)
	waitUntil(t, "another node reads the object intact", func() bool {
		result := cluster.runAdmin(t, "abandon-object", key, "--confirm", "--url", node.HTTPURL)
		_, _, err := cluster.openBucket(t).Get(t.Context(), key, "")
		requireNoError(t, err)
		return strings.Contains(result.stderr, "check its path to the bucket")
	})
	requireEqual(t, lines, client.queryLines(`{app="a"}`))
}
