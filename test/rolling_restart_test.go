package test

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// loadBalancer routes to the nodes that are ready. Like one in an orchestrator, it drains a node before that is stopped.
type loadBalancer struct {
	mutex     sync.RWMutex
	readyURLs []string
}

func (b *loadBalancer) setReadyURLs(urls []string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.readyURLs = urls
}

// pushAndSearch requires that a push needs no retry, and that a search through another node is then exact.
func (b *loadBalancer) pushAndSearch(t *testing.T, writer *sequenceWriter, client apiClient) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	client.baseURL = b.readyURLs[writer.count%len(b.readyURLs)]
	requireNoError(t, writer.pushBatch(client))
	requireEqual(t, 0, writer.retryCount)
	client.baseURL = b.readyURLs[writer.count%len(b.readyURLs)]
	writer.requireExactResults(t, client)
}

// Each node gets requests, and the next one SIGTERM, from the moment that /ready answers 200.
func TestRollingRestartThatWaitsOnlyForReadiness(t *testing.T) {
	t.Parallel()
	for name, isReplaced := range map[string]bool{"same address and disk": false, "new address and empty disk": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{NodeCount: 4})
			balancer := &loadBalancer{readyURLs: cluster.GetNodeURLs()}
			// A search returns a limited number of lines, so each client moves on to a new tenant in time.
			const clientCount, batchesPerTenant = 3, 20
			var writers [clientCount][]*sequenceWriter
			var isFinished atomic.Bool
			var clients sync.WaitGroup
			stopClients := func() {
				isFinished.Store(true)
				clients.Wait()
			}
			defer stopClients()
			baseClient := cluster.getClient(t, 0, "")
			for index := range writers {
				clients.Go(func() {
					for !isFinished.Load() {
						writer := newSequenceWriter("tenant-" + strconv.Itoa(len(writers[index])*clientCount+index))
						writers[index] = append(writers[index], writer)
						for range batchesPerTenant {
							balancer.pushAndSearch(t, writer, baseClient.withHeader("X-Scope-OrgID", writer.tenant))
							time.Sleep(10 * time.Millisecond)
						}
					}
				})
			}
			for index, node := range cluster.Nodes {
				balancer.setReadyURLs(slices.Delete(cluster.GetNodeURLs(), index, index+1))
				node.Stop()
				if isReplaced {
					cluster.Nodes[index] = cloneNode(t, node, t.TempDir())
				}
				restartProcesses(t, cluster.Nodes[index])
			}
			balancer.setReadyURLs(cluster.GetNodeURLs())
			stopClients()
			sequenceLoad{cluster: cluster, writers: slices.Concat(writers[:]...)}.requireExactResults(t, 0, 3)
		})
	}
}
