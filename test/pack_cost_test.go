package test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
	"ringlog/internal/storage/compactor"
)

var (
	dayLength    = flag.Duration("day-length", 0, "real time for one day of TestMeasureRequestsOfSmallTenants, such as 8m")
	packInterval = flag.Duration("pack-interval", compactor.DefaultPackInterval, "its --pack-interval, before scaling")
)

// requestCounts counts the PUTs and listings of a bucket, by the first component of their keys.
type requestCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (c *requestCounts) addRequest(request *http.Request) {
	kind, key := request.Method, strings.TrimPrefix(request.URL.Path, "/"+objstore.DefaultBucketName+"/")
	if query := request.URL.Query(); query.Has("list-type") {
		kind, key = "LIST", query.Get("prefix")
	} else if kind != http.MethodPut {
		return
	}
	area, _, _ := strings.Cut(strings.TrimPrefix(key, "versions/"), "/")
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts[kind+" "+area]++
}

func (c *requestCounts) takeCounts() (counts map[string]int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts, c.counts = c.counts, map[string]int{}
	return counts
}

func startCountingBucket(t *testing.T) (*localcluster.ExternalBucket, *requestCounts) {
	requests := &requestCounts{counts: map[string]int{}}
	return startInterceptedBucket(t, func(_ http.ResponseWriter, request *http.Request) bool {
		requests.addRequest(request)
		return false
	}), requests
}

// startInterceptedBucket starts an object store that gets only the requests which intercept has not answered.
func startInterceptedBucket(t *testing.T, intercept func(http.ResponseWriter, *http.Request) (isAnswered bool)) *localcluster.ExternalBucket {
	credentialsFile := filepath.Join(t.TempDir(), "credentials")
	keyPair, err := objstore.LoadOrCreateKeyPair(credentialsFile)
	requireNoError(t, err)
	store, err := objstore.Open(objstore.Config{
		DataDirectory: t.TempDir(), BucketName: objstore.DefaultBucketName, KeyPair: keyPair, Faults: objstore.Faults{Latency: 20 * time.Millisecond},
	})
	requireNoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request) {
			store.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	return &localcluster.ExternalBucket{URL: bucket.FormatURL(objstore.DefaultBucketName, server.URL), CredentialsFile: credentialsFile}
}

// Six nodes get one day of every 300th tenant of the workload small, with all rates and timers scaled to -day-length. Commands then
// do the work of midnight. The requests of tenants and manifests stand for 300 times as many.
func TestMeasureRequestsOfSmallTenants(t *testing.T) {
	if *dayLength == 0 {
		t.Skip("this measurement needs -day-length")
	}
	const tenantCount, sampleStep, bytesPerSecond, lineBytes, maxPushesPerSecond = 30_000, 300, 30_000 * 365, 365, 5
	speedup := float64(24*time.Hour) / float64(*dayLength)
	scaleDuration := func(duration time.Duration) time.Duration { return time.Duration(float64(duration) / speedup) }
	external, requests := startCountingBucket(t)
	basePort, err := clustertest.FindFreeBasePort(6)
	requireNoError(t, err)
	started, err := localcluster.Start(t.Context(), localcluster.Config{
		Executable: getBinaryPath(t), DataDirectory: t.TempDir(), NodeCount: 6, BasePort: basePort, ExternalBucket: external,
		ServeArguments: []string{
			fmt.Sprint("--flush-interval=", scaleDuration(time.Minute)), fmt.Sprint("--publish-interval=", scaleDuration(30*time.Minute)),
			fmt.Sprint("--pack-interval=", scaleDuration(*packInterval)), fmt.Sprint("--deletion-delay=", scaleDuration(compactor.DefaultDeletionDelay)),
			fmt.Sprint("--compaction-interval=", scaleDuration(compactor.DefaultCompactionInterval)),
		},
	})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, started.Stop()) })
	cluster := testCluster{started}
	var clients []apiClient
	for index := range tenantCount / sampleStep {
		clients = append(clients, cluster.getClient(t, index%len(cluster.Nodes), fmt.Sprint("tenant-", index)))
		// This line expires during the measurement, like an earlier day.
		clients[index].push(newStream(tailedLabels, time.Now().Add(-30*24*time.Hour+*dayLength/2), "old"))
	}
	cluster.runAdminUntilSuccess(t, "compact")
	t.Log("creation of the tenants:", requests.takeCounts())

	var senders sync.WaitGroup
	endTime := time.Now().Add(*dayLength)
	for index, client := range clients {
		const harmonicNumber = 10.886 // Of tenantCount.
		linesPerSecond := speedup * bytesPerSecond / lineBytes / harmonicNumber / (sampleStep * (float64(index) + 0.5))
		lines := numberLines(strings.Repeat("x", lineBytes-2), max(30, int(math.Ceil(linesPerSecond/maxPushesPerSecond))))
		senders.Go(func() {
			random, meanGap := rand.New(rand.NewPCG(uint64(index), 1)), float64(len(lines))/linesPerSecond*float64(time.Second)
			for next := time.Now(); next.Before(endTime); next = next.Add(time.Duration(random.ExpFloat64() * meanGap)) {
				time.Sleep(time.Until(next))
				client.push(newStream(labels{"app": "a", "pod": fmt.Sprint(random.IntN(20))}, time.Now(), lines...))
			}
		})
	}
	ranges, latencies := []time.Duration{15 * time.Minute, time.Hour, 12 * time.Hour}, map[time.Duration][]time.Duration{}
	for index := 0; time.Now().Before(endTime); index++ {
		startTime, searched := time.Now(), ranges[index%len(ranges)]
		clients[index%len(clients)].queryLines(tailedQuery+` |= "x17"`, "start="+formatTime(startTime.Add(-scaleDuration(searched))), "end="+formatTime(startTime), "limit=100")
		latencies[searched] = append(latencies[searched], time.Since(startTime))
		time.Sleep(100 * time.Millisecond)
	}
	senders.Wait()
	cluster.runAdminUntilSuccess(t, "usage")
	cluster.runAdminUntilSuccess(t, "compact")
	counts := requests.takeCounts()
	t.Logf("%d PUTs an hour for all tenants; the day had %v", (counts["PUT tenants"]+counts["PUT manifests"])*sampleStep/24, counts)
	for _, searched := range ranges {
		sorted := slices.Sorted(slices.Values(latencies[searched]))
		t.Logf("search of %s: p50 %s, p99 %s", searched, sorted[len(sorted)/2], sorted[len(sorted)*99/100])
	}
}
