package test

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

var (
	throttledObjectCount = flag.Int("throttled-objects", 250, "objects that TestThrottledSearchSucceeds searches")
	throttledReadRate    = flag.Int("throttled-rate", 30, "GETs per second that its bucket permits")
)

// prefixThrottle answers SlowDown to the GETs of the tenant acme that exceed a rate, as S3 does.
type prefixThrottle struct {
	mutex sync.Mutex
	// interval is the time that each GET takes of the rate. It is 0 without a limit.
	interval                     time.Duration
	usedUntil                    time.Time
	permittedCount, refusedCount int
}

func (p *prefixThrottle) refuseRequest(writer http.ResponseWriter, request *http.Request) (isRefused bool) {
	const maxBurst = 200 * time.Millisecond
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.interval == 0 || request.Method != http.MethodGet || !strings.Contains(request.URL.Path, "/tenants/acme/") {
		return false
	}
	if time.Until(p.usedUntil) > maxBurst {
		p.refusedCount++
		writer.WriteHeader(http.StatusServiceUnavailable)
		_, _ = fmt.Fprint(writer, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
		return true
	}
	p.permittedCount++
	p.usedUntil = time.Now().Add(max(time.Until(p.usedUntil), 0) + p.interval)
	return false
}

func TestThrottledSearchSucceeds(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	const day = 24 * time.Hour
	var throttle prefixThrottle
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ExternalBucket: startInterceptedBucket(t, throttle.refuseRequest)})
	client := cluster.getClient(t, 0, "acme")
	cluster.runAdmin(t, "tenant", "set", "acme", fmt.Sprintf("retention=%dd", *throttledObjectCount+2)).requireExit(0)
	// Each day gets an object.
	var streams []stream
	for age := range *throttledObjectCount {
		streams = append(streams, newStream(labels{"app": "old"}, baseTime.Add(-time.Duration(age+1)*day), fmt.Sprint("line ", age)))
	}
	client.push(streams...)
	cluster.compact(t, 0)
	// A restart empties the caches.
	for _, node := range cluster.Nodes {
		node.Kill()
	}
	restartProcesses(t, cluster.Nodes...)

	throttle.mutex.Lock()
	throttle.interval = time.Second / time.Duration(*throttledReadRate)
	throttle.mutex.Unlock()
	startTime := time.Now()
	requireEqual(t, *throttledObjectCount, len(client.queryLines(`{app="old"} |= "line"`, fmt.Sprintf("since=%dd", *throttledObjectCount+1), "limit=5000")))
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.interval = 0
	t.Logf("the search took %s, with %d permitted and %d refused GETs", time.Since(startTime), throttle.permittedCount, throttle.refusedCount)
	if throttle.refusedCount == 0 {
		t.Error("the bucket has refused no request")
	}
}
