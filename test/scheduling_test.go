package test

import (
	"net/http"
	"testing"

	"ringlog/internal/localcluster"
)

func TestWorkIsChargedToItsClass(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	for _, line := range []string{"first", "second"} {
		client.push(newStream(labels{"app": "web"}, baseTime, line))
		cluster.flush(t)
		cluster.getClient(t, 0, "").send(http.MethodPost, "/admin/compact", nil)
	}
	client.send(http.MethodGet, "/loki/api/v1/series?match[]={}", nil)
	for _, class := range []string{"push", "flush", "publish", "compaction", "search"} {
		var seconds float64
		for index := range cluster.Nodes {
			seconds += cluster.getMetric(t, index, `ringlog_scheduler_slot_seconds_total{class="`+class+`"}`)
		}
		if seconds == 0 {
			t.Errorf("no work of class %s held a CPU slot", class)
		}
	}
}
