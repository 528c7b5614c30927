package test

import (
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/localcluster"
)

func TestMetricCountsPartitionsWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	readMetrics := func() string { return string(cluster.getClient(t, 0, "").send(http.MethodGet, "/metrics", nil).body) }
	cluster.Nodes[1].Kill()
	requireSubstring(t, "ringlog_partitions_without_quorum 0", readMetrics())
	cluster.Nodes[2].Kill()
	waitUntil(t, "the metric counts all partitions", func() bool { return strings.Contains(readMetrics(), "ringlog_partitions_without_quorum 3") })
}
