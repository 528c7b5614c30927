package test

import (
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestOnlyRequestsThatAllowItGetPartialAnswers(t *testing.T) {
	t.Parallel()
	const partialHeader, allowPartial, selector = "X-Ringlog-Partial", "allow_partial=true", `{app="partial"}`
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "default")
	client.push(newStream(labels{"app": "partial"}, baseTime, "first", "second"))
	cluster.compact(t, 0)
	complete := client.get("query_range", "query="+selector, allowPartial).requireStatus(http.StatusOK, `{"status":"success","data":`)
	requireEqual(t, "", complete.header.Get(partialHeader))
	client.get("labels", "allow_partial=maybe").requireStatus(http.StatusBadRequest, "allow_partial")

	// Both fail at once, however long the first takes to exit.
	requireNoError(t, cluster.Nodes[2].SetSpeed(0))
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	for endpoint, parameter := range map[string]string{
		"query_range": "query=" + selector, "query": "query=count_over_time(" + selector + "[1h])", "labels": "query=" + selector,
		"series": "match[]=" + selector, "index/stats": "query=" + selector,
	} {
		client.get(endpoint, parameter).requireStatus(http.StatusServiceUnavailable, "node-1", "node-2", allowPartial)
		warning := client.get(endpoint, parameter, allowPartial).requireStatus(http.StatusOK).header.Get(partialHeader)
		requireEqual(t, true, strings.Contains(warning, "node-1, node-2"))
	}
	client.get("query_range", "query="+selector, allowPartial).requireStatus(http.StatusOK, `"warnings":["partial answer`)

	var warnings strings.Builder
	command := exec.Command(getBinaryPath(t), "query", selector, "--url", cluster.Nodes[0].HTTPURL, "--output=raw", "--allow-partial")
	command.Stderr = &warnings
	output, err := command.Output()
	requireNoError(t, err)
	requireEqual(t, "second\nfirst\n", string(output))
	requireEqual(t, 1, strings.Count(warnings.String(), "node-1, node-2"))
}
