package test

import (
	"fmt"
	"math"
	"net/http"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// clockError exceeds the default retention.
const clockError = 40 * 24 * time.Hour

// requireCurrentLinesSurvive pushes a current line through each node. Every tail must send it, and every node must
// return it before and after a compaction.
func requireCurrentLinesSurvive(t *testing.T, cluster testCluster, tenant string, queryParameters ...string) {
	t.Helper()
	const selector = `{app="clock"}`
	var tails []*tailConnection
	for index := range cluster.Nodes {
		tails = append(tails, cluster.getClient(t, index, tenant).openTail(selector, queryParameters...))
	}
	expected := numberLines("line ", len(cluster.Nodes))
	for index, line := range expected {
		cluster.getClient(t, index, tenant).push(newStream(labels{"app": "clock"}, time.Now().Add(-time.Second), line))
		for _, tail := range tails {
			tail.requireLines(line)
		}
	}
	requireAllLines := func() {
		for index := range cluster.Nodes {
			requireEqual(t, expected, cluster.getClient(t, index, tenant).queryLines(selector, queryParameters...))
		}
	}
	requireAllLines()
	cluster.flush(t)
	for index := range cluster.Nodes {
		cluster.compact(t, index)
	}
	requireAllLines()
}

func TestNodesWithWrongClocksUseTheCorrectedTime(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	wallClockErrors := []time.Duration{clockError, -2 * time.Hour}
	for index, wallClockError := range wallClockErrors {
		node := cluster.Nodes[index]
		node.Stop()
		node.Argv = append(node.Argv, fmt.Sprint("--wall-clock-error=", wallClockError))
		restartProcesses(t, node)
	}
	requireCurrentLinesSurvive(t, cluster, "acme")

	for index, expected := range wallClockErrors {
		if actual := cluster.getMetric(t, index, "ringlog_clock_offset_seconds"); math.Abs(actual-expected.Seconds()) > 2 {
			t.Errorf("node %d: expected the offset %s, actual %v s", index, expected, actual)
		}
		tenant := fmt.Sprint("otlp-", index)
		const withoutTimestamp = `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"undated"}}]}]}]}`
		cluster.getClient(t, index, tenant).withHeader("Content-Type", "application/json").
			send(http.MethodPost, "/otlp/v1/logs", []byte(withoutTimestamp))
		requireEqual(t, []string{"undated"}, cluster.getClient(t, 2, tenant).queryLines(`{service_name=~".+"}`, "end="+formatTime(time.Now().Add(time.Minute))))
	}
}

// When all nodes agree against the bucket, either side may be right.
func TestDisagreementWithTheBucketLosesNoLine(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	timeRange := []string{"start=" + formatTime(baseTime), "end=" + formatTime(baseTime.Add(24*time.Hour))}
	for name, test := range map[string]struct{ nodeError, bucketError time.Duration }{
		"fast nodes": {nodeError: clockError}, "slow nodes": {nodeError: -clockError},
		"fast bucket": {bucketError: clockError}, "slow bucket": {bucketError: -clockError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{fmt.Sprint("--wall-clock-error=", test.nodeError)}})
			keyPair, err := bucket.ReadKeyPair(cluster.CredentialsFile)
			requireNoError(t, err)
			requireNoError(t, objstore.SetFaults(t.Context(), cluster.Objstore.HTTPURL, keyPair, objstore.Faults{ClockOffset: test.bucketError}))
			for index := range cluster.Nodes {
				waitUntil(t, "the node reports the disagreement", func() bool { return cluster.getMetric(t, index, "ringlog_bucket_clock_offset_seconds") != 0 })
			}
			requireCurrentLinesSurvive(t, cluster, "acme", timeRange...)
		})
	}
}
