package test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestNodeBehindASlowLinkIsUnready(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, HasLinks: true})
	writer := newSequenceWriter("acme")
	requireNoError(t, writer.pushBatch(cluster.getClient(t, 0, writer.tenant)))
	cluster.flush(t)
	waitUntil(t, "the slow node is unready", func() bool {
		requireNoError(t, cluster.Links.SetRoundTrip(0, cluster.Nodes[0].PID, 400*time.Millisecond))
		answer := cluster.getClient(t, 0, "").send(http.MethodGet, "/ready", nil)
		return answer.statusCode == http.StatusServiceUnavailable && strings.Contains(string(answer.body), "much slower than its peers")
	})
	waitUntil(t, "the slow node closes a reused connection", func() bool {
		response, err := http.Post(cluster.Nodes[0].HTTPURL+"/loki/api/v1/push", "application/json",
			strings.NewReader(`{"streams":[]}`))
		requireNoError(t, err)
		_, _ = io.Copy(io.Discard, response.Body)
		requireNoError(t, response.Body.Close())
		return response.Close
	})
	client := cluster.getClient(t, 1, writer.tenant)
	requireNoError(t, writer.pushBatch(client))
	writer.requireExactResults(t, client)
}
