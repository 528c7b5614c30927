package test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

func TestI1KeyedPushWithoutTimestampsIsStoredOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for index, test := range []struct{ path, body string }{
		{"/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"paid"}}]}]}]}`},
		{"/ndjson", `{"message":"paid"}`},
		{"/_bulk", "{\"index\":{}}\n{\"message\":\"paid\"}\n"},
		{"/services/collector/raw", "paid\n"},
	} {
		tenant := fmt.Sprint("tenant", index)
		for keyIndex, key := range []string{"first", "second"} {
			for nodeIndex := range cluster.Nodes {
				cluster.getClient(t, nodeIndex, tenant).withHeader("Content-Type", "application/json").withHeader("Idempotency-Key", key).
					send(http.MethodPost, test.path, []byte(test.body))
				requireEqual(t, 1+keyIndex, len(cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`)))
			}
		}
	}
}

func TestElasticsearchDocumentsAreMergedOnlyIfTheyProveAResend(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	// The last node is no distributor, so it forwards.
	cluster.addNodes(t, 1, "--roles=querier")
	formatItem := func(id string, offset time.Duration) string {
		timestamp := baseTime.Truncate(time.Second).Add(offset).UnixNano()
		return fmt.Sprintf("{\"index\":{\"_id\":%q}}\n{\"@timestamp\":%d,\"message\":\"equal\"}\n", id, timestamp)
	}
	for tenant, test := range map[string]struct {
		body          string
		expectedCount int
	}{
		"seconds":      {formatItem("", 0) + formatItem("", time.Second), 8},
		"one-read":     {formatItem("", time.Microsecond), 4},
		"nanoseconds":  {formatItem("", time.Nanosecond), 1},
		"milliseconds": {formatItem("", time.Millisecond) + formatItem("", 2*time.Millisecond), 2},
		"ids":          {formatItem("a", 0) + formatItem("b", 0), 2},
	} {
		for nodeIndex := range cluster.Nodes {
			cluster.getClient(t, nodeIndex, tenant).send(http.MethodPost, "/_bulk", []byte(test.body))
		}
		if lines := cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`); len(lines) != test.expectedCount {
			t.Errorf("%s: expected %d lines, actual %d", tenant, test.expectedCount, len(lines))
		}
	}
}
