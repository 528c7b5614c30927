package test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

const (
	shortDeadTimeout    = "--dead-node-timeout=3s"
	sequenceSearchPath  = `/loki/api/v1/query_range?since=24h&limit=50000&query={app="sequence"}`
	possibleLossMessage = "may have been lost"
)

// stopTogether sends SIGTERM to all nodes at once, and waits for them to exit.
func stopTogether(nodes ...*localcluster.Process) {
	var stops sync.WaitGroup
	for _, node := range nodes {
		stops.Go(node.Stop)
	}
	stops.Wait()
}

func discardDisks(t *testing.T, nodes ...*localcluster.Process) {
	t.Helper()
	for _, node := range nodes {
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}
}

// waitForExactResults requires that each tenant's searches get 503 until they return every acknowledged line.
func (l sequenceLoad) waitForExactResults(t *testing.T, nodeIndex int) {
	t.Helper()
	for _, writer := range l.writers {
		client := l.cluster.getClient(t, nodeIndex, writer.tenant)
		var body string
		waitUntil(t, "a search of "+writer.tenant+" is answered", func() bool {
			received := client.send(http.MethodGet, sequenceSearchPath, nil)
			body = string(received.body)
			return received.statusCode != http.StatusServiceUnavailable
		})
		requireEqual(t, writer.count, strings.Count(body, " shard 0 line 1"))
		writer.requireExactResults(t, client)
	}
}

func hasReportedLoss(node *localcluster.Process) bool {
	return strings.Contains(node.ReadLogTail(10_000), possibleLossMessage)
}

func TestScalingFromNineNodesToThreeLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 9, ServeArguments: []string{shortDeadTimeout}})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 1, 2}, func() {
		// A StatefulSet stops its pods one by one, or all at once.
		cluster.Nodes[8].Stop()
		cluster.Nodes[7].Stop()
		stopTogether(cluster.Nodes[3:7]...)
		discardDisks(t, cluster.Nodes[3:]...)
		cluster.waitForStableRing(t, 3)
	})
	load.requireExactResults(t, 0, 1, 2)
	requireEqual(t, false, slices.ContainsFunc(cluster.Nodes, hasReportedLoss))
}

func TestStoppingAQuorumOfAPartitionFailsNoSearch(t *testing.T) {
	t.Parallel()
	for name, stopNodes := range map[string]func(...*localcluster.Process){
		"together": stopTogether,
		"one by one": func(nodes ...*localcluster.Process) {
			for _, node := range nodes {
				node.Stop()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: 6})
			load := newSequenceLoad(cluster)
			load.pushDuring(t, []int{0, 1, 2}, func() {
				ctx, cancel := context.WithCancel(t.Context())
				go func() {
					defer cancel()
					stopNodes(cluster.Nodes[3:]...)
				}()
				for isStopped := false; !isStopped; {
					isStopped = ctx.Err() != nil
					for _, writer := range load.writers {
						received := cluster.getClient(t, 0, writer.tenant).send(http.MethodGet, sequenceSearchPath, nil)
						if received.statusCode != http.StatusOK {
							t.Errorf("a search got status %d, expected 200: %s", received.statusCode, received.body)
						}
					}
				}
				discardDisks(t, cluster.Nodes[3:]...)
			})
			load.requireExactResults(t, 0, 1, 2)
		})
	}
}

func TestScalingToZeroAndBackLosesNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ nodeCount, restartedCount, addedCount int }{
		"same-nodes":  {3, 3, 0},
		"fewer-nodes": {6, 3, 0},
		"other-ids":   {3, 0, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: test.nodeCount, ServeArguments: []string{shortDeadTimeout}})
			load := newSequenceLoad(cluster)
			load.pushDuring(t, []int{0, 1, 2}, func() {
				cluster.flush(t)
				cluster.compact(t, 0)
			})
			load.pushDuring(t, []int{0, 1, 2}, func() { cluster.flush(t) })
			// Each writer pushes until its node is gone, and resends the failed batch after the restart.
			var writers sync.WaitGroup
			for index, writer := range load.writers {
				writers.Go(func() {
					var err error
					for err == nil && writer.count < 200 {
						err = writer.pushBatch(cluster.getClient(t, index%3, writer.tenant))
					}
				})
			}
			stopTogether(cluster.Nodes...)
			writers.Wait()
			discardDisks(t, cluster.Nodes...)

			restartProcesses(t, cluster.Nodes[:test.restartedCount]...)
			cluster.addNodes(t, test.addedCount, shortDeadTimeout)
			nodeIndex := test.addedCount // The first running node.
			load.pushDuring(t, []int{nodeIndex}, func() {})
			load.waitForExactResults(t, nodeIndex)
			requireEqual(t, false, slices.ContainsFunc(cluster.Nodes, hasReportedLoss))
		})
	}
}

func TestObjectLostWhileScaledToZeroGivesNoShortAnswer(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	store, client := cluster.openBucket(t), cluster.getClient(t, 0, "acme")
	key := cluster.pushToOneObject(t, client, "level0/", "lost")
	client.push(newStream(labels{"app": "a"}, baseTime, "kept"))
	stopTogether(cluster.Nodes...)
	discardDisks(t, cluster.Nodes...)
	requireNoError(t, store.Delete(t.Context(), key))
	cluster.runAdmin(t, append([]string{"verify"}, cluster.getBucketArguments()...)...).requireExit(1, key)

	// The first start withdraws the stop markers, and the second must still know of the object.
	for range 2 {
		for _, node := range cluster.Nodes {
			node.Kill()
		}
		countReports := func(node *localcluster.Process) int {
			return strings.Count(node.ReadLogTail(100_000), key+" is missing")
		}
		ctx, cancel := context.WithCancel(t.Context())
		var starts sync.WaitGroup
		var previousCounts []int
		for _, node := range cluster.Nodes {
			previousCounts = append(previousCounts, countReports(node))
		}
		starts.Go(func() { _ = localcluster.StartProcesses(ctx, cluster.Nodes...) }) // No node becomes ready.
		for index, node := range cluster.Nodes {
			waitUntil(t, "the log names the object", func() bool { return countReports(node) > previousCounts[index] })
		}
		cancel()
		starts.Wait()
		client.get("query_range", `query={app="a"}`).requireStatus(http.StatusServiceUnavailable, "")
	}
	cluster.runAdmin(t, "verify").requireExit(1, key)
	cluster.runAdmin(t, "abandon-object", key, "--confirm").requireExit(0)
	waitUntil(t, "queries succeed", func() bool { return client.get("query_range", `query={app="a"}`).statusCode == http.StatusOK })
	requireEqual(t, []string{"kept"}, client.queryLines(`{app="a"}`))
}

func TestDisksLostAfterACrashAreReported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	crashed := cluster.Nodes[:2]
	for _, node := range crashed {
		node.Kill()
	}
	discardDisks(t, crashed...)
	restartProcesses(t, crashed...)
	index := slices.IndexFunc(crashed, hasReportedLoss)
	if index < 0 {
		t.Fatalf("expected a log line with %q", possibleLossMessage)
	}
	metrics := string(cluster.getClient(t, index, "").send(http.MethodGet, "/metrics", nil).body)
	if !strings.Contains(metrics, "\nringlog_possible_losses_total ") || strings.Contains(metrics, "\nringlog_possible_losses_total 0") {
		t.Fatal("expected ringlog_possible_losses_total to be above 0")
	}
}

func TestStoppingNodeFinishesAnAcceptedPush(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	connection, err := net.Dial("tcp", strings.TrimPrefix(cluster.Nodes[0].HTTPURL, "http://"))
	requireNoError(t, err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	sendAndRequireStatus := func(text string, expected int) {
		_, err := io.WriteString(connection, text)
		requireNoError(t, err)
		received, err := http.ReadResponse(responses, nil)
		requireNoError(t, err)
		defer received.Body.Close()
		requireEqual(t, expected, received.StatusCode)
	}
	body := string(encodeJSONPush(newStream(labels{"app": "slow"}, baseTime, "line")))
	sendAndRequireStatus(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: localhost\r\nX-Scope-OrgID: acme\r\nContent-Type: application/json\r\n"+
		"Expect: 100-continue\r\nContent-Length: %d\r\n\r\n", pushPath, len(body)), http.StatusContinue)
	var stop sync.WaitGroup
	defer stop.Wait()
	stop.Go(cluster.Nodes[0].Stop)
	waitUntil(t, "the node is not ready", func() bool {
		received, err := cluster.getClient(t, 0, "").trySend(http.MethodGet, "/ready", nil)
		return err != nil || received.statusCode != http.StatusOK
	})
	time.Sleep(2500 * time.Millisecond) // The client is slow.
	sendAndRequireStatus(body, http.StatusNoContent)
	requireEqual(t, []string{"line"}, cluster.getClient(t, 1, "acme").queryLines(`{app="slow"}`))
}
