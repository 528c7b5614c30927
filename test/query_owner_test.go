package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/require"
)

// startClusterWithOwner also returns the index of the node that runs the queries of tenant acme.
func startClusterWithOwner(t *testing.T) (_ testCluster, ownerIndex int) {
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--slow-query-threshold=0s"}})
	attemptCount := 0
	waitUntil(t, "one node runs the queries of all nodes", func() bool {
		attemptCount++
		marker := fmt.Sprintf("marker-%d-", attemptCount)
		for index := range cluster.Nodes {
			cluster.getClient(t, index, "acme").queryLines(`{app="` + marker + `"}`)
		}
		for ownerIndex = range cluster.Nodes {
			if strings.Count(cluster.readNodeLog(t, ownerIndex), marker) == len(cluster.Nodes) {
				return true
			}
		}
		return false
	})
	return cluster, ownerIndex
}

func TestSearchesSeeEachNewLineThroughAFailureOfTheirOwner(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*localcluster.Process) error{
		"kill":  func(owner *localcluster.Process) error { owner.Kill(); return nil },
		"pause": func(owner *localcluster.Process) error { return owner.SetSpeed(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, ownerIndex := startClusterWithOwner(t)
			var answerCount atomic.Int64
			var isFinished atomic.Bool
			var viewers sync.WaitGroup
			defer viewers.Wait()
			defer isFinished.Store(true)
			// More viewers than permits send one query, so that they share executions.
			for viewer := range 24 {
				client := cluster.getClient(t, (ownerIndex+1+viewer%3)%len(cluster.Nodes), "acme")
				viewers.Go(func() {
					for number := 0; !isFinished.Load(); number++ {
						line := fmt.Sprintf("line %d of viewer %d", number, viewer)
						pushed := encodeJSONPush(newStream(labels{"app": "a"}, time.Now(), line))
						if client.sendJSONPush(pushed).statusCode != http.StatusNoContent {
							continue
						}
						answer := client.get("query_range", `query={app="a"}`, "limit=5000")
						if answer.statusCode != http.StatusOK || !strings.Contains(string(answer.body), line+`"`) {
							t.Errorf("the answer lacks %q: status %d, %.200s", line, answer.statusCode, answer.body)
						}
						answerCount.Add(1)
					}
				})
			}
			waitUntil(t, "searches run", func() bool { return answerCount.Load() >= 100 })
			require.NoError(t, injectFault(cluster.Nodes[ownerIndex]))
			earlierCount := answerCount.Load()
			waitUntil(t, "searches continue", func() bool { return answerCount.Load() >= earlierCount+200 })
		})
	}
}

func TestStoppingOwnerFinishesAResponseThatHasBegun(t *testing.T) {
	t.Parallel()
	cluster, ownerIndex := startClusterWithOwner(t)
	client := cluster.getClient(t, (ownerIndex+1)%len(cluster.Nodes), "acme")
	// The response exceeds the buffers of the client's connection.
	const pushCount, linesPerPush = 10, 40
	for index := range pushCount {
		client.push(newStream(labels{"app": "a"}, time.Now(), numberLines(strings.Repeat("x", 60_000)+fmt.Sprint(index, " "), linesPerPush)...))
	}
	request := require.Value(http.NewRequestWithContext(t.Context(), http.MethodGet,
		client.baseURL+lokiAPIPath+"query_range?"+encodeParameters(`query={app="a"}`, "limit=1000"), nil))
	request.Header = client.withHeader("Accept-Encoding", "identity").header
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var stop sync.WaitGroup
	defer stop.Wait()
	stop.Go(cluster.Nodes[ownerIndex].Stop)
	waitUntil(t, "the owner has flushed", func() bool { return strings.Contains(cluster.readNodeLog(t, ownerIndex), "recorded the stop") })
	body := string(require.Value(io.ReadAll(response.Body)))
	require.Equal(t, pushCount*linesPerPush, strings.Count(body, `"xxx`))
}
