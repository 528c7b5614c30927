package test

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

// sequenceWriter pushes numbered lines to several streams of one tenant, and remembers what was acknowledged.
type sequenceWriter struct {
	tenant   string
	expected map[string][]string // Lines by the value of the label shard.
	count    int
	// retryCount counts the responses with status 503.
	retryCount int
}

func newSequenceWriter(tenant string) *sequenceWriter {
	return &sequenceWriter{tenant: tenant, expected: map[string][]string{}}
}

// pushBatch resends the batch after a 503, as agents do.
func (w *sequenceWriter) pushBatch(client apiClient) error {
	const shardCount = 8
	var streams []stream
	for shard := range shardCount {
		timestamp := baseTime.Add(time.Duration(w.count) * time.Millisecond)
		lines := numberLines(fmt.Sprintf("batch %d shard %d line ", w.count, shard), 3)
		streams = append(streams, newStream(labels{"app": "sequence", "shard": strconv.Itoa(shard)}, timestamp, lines...))
	}
	client = client.withHeader("Content-Type", "application/json")
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(100 * time.Millisecond) {
		received, err := client.trySend(http.MethodPost, pushPath, encodeJSONPush(streams...))
		if err != nil {
			return err
		}
		if received.statusCode == http.StatusNoContent {
			break
		}
		if received.statusCode != http.StatusServiceUnavailable || time.Now().After(deadline) {
			return fmt.Errorf("push %d of %s: status %d: %s", w.count, w.tenant, received.statusCode, received.body)
		}
		w.retryCount++
	}
	for _, pushed := range streams {
		for _, value := range pushed.Values {
			w.expected[pushed.Labels["shard"]] = append(w.expected[pushed.Labels["shard"]], value[1])
		}
	}
	w.count++
	return nil
}

// requireExactResults requires that a search and a count return each acknowledged line once, in order.
func (w *sequenceWriter) requireExactResults(t *testing.T, client apiClient) {
	t.Helper()
	actual, lineCount := map[string][]string{}, 0
	for _, result := range client.queryStreams(`{app="sequence"}`) {
		for _, value := range result.Values {
			actual[result.Labels["shard"]] = append(actual[result.Labels["shard"]], value[1])
			lineCount++
		}
	}
	requireEqual(t, w.expected, actual)
	requireEqual(t, strconv.Itoa(lineCount), client.queryValue(`sum(count_over_time({app="sequence"}[1h]))`, time.Now()))
}

// sequenceLoad is one sequenceWriter for each of several tenants.
type sequenceLoad struct {
	cluster testCluster
	writers []*sequenceWriter
	// isStrict requires that no push needs a retry, and that a search after each push is exact.
	isStrict bool
}

func newSequenceLoad(cluster testCluster) sequenceLoad {
	load := sequenceLoad{cluster: cluster}
	for index := range 4 {
		load.writers = append(load.writers, newSequenceWriter("tenant-"+strconv.Itoa(index)))
	}
	return load
}

// pushDuring pushes through the given nodes from before action starts until after it has ended.
func (l sequenceLoad) pushDuring(t *testing.T, nodeIndexes []int, action func()) {
	t.Helper()
	const marginBatchCount = 5
	var started, finished sync.WaitGroup
	actionEnded := make(chan struct{})
	for _, writer := range l.writers {
		started.Add(1)
		finished.Go(func() {
			reportStart := sync.OnceFunc(started.Done)
			defer reportStart()
			for remaining := marginBatchCount; remaining > 0; {
				if err := writer.pushBatch(l.cluster.getClient(t, nodeIndexes[writer.count%len(nodeIndexes)], writer.tenant)); err != nil {
					t.Error(err)
					return
				}
				if l.isStrict {
					requireEqual(t, 0, writer.retryCount)
					writer.requireExactResults(t, l.cluster.getClient(t, nodeIndexes[writer.count%len(nodeIndexes)], writer.tenant))
				}
				reportStart()
				select {
				case <-actionEnded:
					remaining--
				case <-time.After(30 * time.Millisecond):
				}
			}
		})
	}
	defer finished.Wait()
	defer close(actionEnded)
	started.Wait()
	action()
}

func (l sequenceLoad) requireExactResults(t *testing.T, nodeIndexes ...int) {
	t.Helper()
	for _, writer := range l.writers {
		for _, nodeIndex := range nodeIndexes {
			writer.requireExactResults(t, l.cluster.getClient(t, nodeIndex, writer.tenant))
		}
	}
}

func TestOneNodeFailureLosesNothing(t *testing.T) {
	t.Parallel()
	type nodeAction func(*testing.T, *localcluster.Process)
	kill := func(_ *testing.T, node *localcluster.Process) { node.Kill() }
	restart := func(t *testing.T, node *localcluster.Process) { restartProcesses(t, node) }
	sendSignal := func(signal os.Signal) nodeAction {
		return func(t *testing.T, node *localcluster.Process) { requireNoError(t, node.Signal(signal)) }
	}
	for name, fault := range map[string]struct{ inject, recover nodeAction }{
		"killed": {kill, restart},
		"paused": {sendSignal(syscall.SIGSTOP), sendSignal(syscall.SIGCONT)},
		"disk-lost": {kill, func(t *testing.T, node *localcluster.Process) {
			requireNoError(t, os.RemoveAll(node.DataDirectory))
			restart(t, node)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: 3})
			load := newSequenceLoad(cluster)
			load.pushDuring(t, []int{0, 1, 2}, func() { cluster.flush(t) })

			load.pushDuring(t, []int{1, 2}, func() { fault.inject(t, cluster.Nodes[0]) })
			load.requireExactResults(t, 1, 2)
			load.pushDuring(t, []int{1, 2}, func() { cluster.flush(t, 1, 2) })
			load.requireExactResults(t, 1, 2)

			load.pushDuring(t, []int{1, 2}, func() { fault.recover(t, cluster.Nodes[0]) })
			load.requireExactResults(t, 0, 1, 2)

			// The recovered node is now needed for every quorum.
			load.pushDuring(t, []int{0, 2}, cluster.Nodes[1].Kill)
			load.requireExactResults(t, 0, 2)
			cluster.flush(t, 0, 2)
			cluster.compact(t, 0)
			load.requireExactResults(t, 0, 2)
		})
	}
}

func TestWholeClusterCrashLosesNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 5})
	allNodes := []int{0, 1, 2, 3, 4}
	load := newSequenceLoad(cluster)
	// At the crash, some lines are compacted, some are flushed and some are only in the write-ahead logs.
	load.pushDuring(t, allNodes, func() {
		cluster.flush(t)
		cluster.compact(t, 3)
	})
	load.pushDuring(t, allNodes, func() { cluster.flush(t) })
	processes := slices.Clone(cluster.Nodes)
	if cluster.Objstore != nil {
		processes = append(processes, cluster.Objstore)
	}
	for _, process := range processes {
		process.Kill()
	}
	restartProcesses(t, processes...)
	load.requireExactResults(t, allNodes...)

	load.pushDuring(t, allNodes, func() { cluster.flush(t) })
	cluster.compact(t, 0)
	load.requireExactResults(t, 4)
}

func TestPushesContinueWithoutTheObjectStore(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 1, 2}, cluster.Objstore.Kill)
	load.requireExactResults(t, 0, 1, 2)

	restartProcesses(t, cluster.Objstore)
	cluster.flush(t)
	cluster.compact(t, 0)
	load.requireExactResults(t, 0, 1, 2)
}

func TestFlushedDataSurvivesTheLossOfAllDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	load := newSequenceLoad(cluster)
	load.pushDuring(t, []int{0, 1, 2}, func() {})
	cluster.flush(t)
	cluster.compact(t, 0)
	for _, node := range cluster.Nodes {
		node.Kill()
		requireNoError(t, os.RemoveAll(node.DataDirectory))
	}
	restartProcesses(t, cluster.Nodes...)
	load.requireExactResults(t, 0, 1, 2)
}

func TestObjectStoreFaultsChangeNoResult(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	keyPair, err := bucket.ReadKeyPair(cluster.CredentialsFile)
	requireNoError(t, err)
	faults := objstore.Faults{Jitter: 10 * time.Millisecond, ErrorRate: 0.04, ThrottleRate: 0.04, LostReplyRate: 0.08}
	requireNoError(t, objstore.SetFaults(t.Context(), cluster.Objstore.HTTPURL, keyPair, faults))
	load := newSequenceLoad(cluster)
	for nodeIndex := range cluster.Nodes {
		load.pushDuring(t, []int{0, 1, 2}, func() {
			cluster.flush(t)
			waitUntil(t, "a compaction succeeds", func() bool {
				client := cluster.getClient(t, nodeIndex, "")
				return client.send(http.MethodPost, "/admin/compact?deletion_delay=0s", nil).statusCode == http.StatusOK
			})
		})
	}
	requireNoError(t, objstore.SetFaults(t.Context(), cluster.Objstore.HTTPURL, keyPair, objstore.Faults{}))
	load.requireExactResults(t, 0, 1, 2)
}
