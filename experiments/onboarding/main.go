// Command onboarding measures how fast single calls create tenants on a `ringlog cluster`, and the latency of another tenant's
// pushes meanwhile. See journal/decisions/onboarding.md.
package main

import (
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

var (
	basePort    = flag.Int("base-port", 3100, "that of the cluster")
	nodeCount   = flag.Int("nodes", 3, "that of the cluster")
	clientCount = flag.Int("clients", 24, "concurrent clients, each of which sets a tenant's overrides and then creates its token")
	overrides   = flag.String("overrides", "baseline_bytes_per_second: 100000", "YAML of each tenant")
	duration    = flag.Duration("duration", 10*time.Second, "time during which clients start calls")

	mutex     sync.Mutex
	latencies = map[string][]time.Duration{}
)

func sendRequest(kind, method, path, body string) {
	start := time.Now()
	request, err := http.NewRequest(method, fmt.Sprintf("http://127.0.0.1:%d%s", *basePort+rand.N(*nodeCount), path), strings.NewReader(body))
	if err != nil {
		log.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	if text, err := io.ReadAll(response.Body); err != nil || response.StatusCode >= http.StatusMultipleChoices {
		log.Printf("%s %s: %s %s %v", method, path, response.Status, text, err)
		kind += " (failed)"
	}
	mutex.Lock()
	defer mutex.Unlock()
	latencies[kind] = append(latencies[kind], time.Since(start).Round(100*time.Microsecond))
}

func main() {
	flag.Parse()
	http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 100
	start := time.Now()
	var group sync.WaitGroup
	for range *clientCount {
		group.Go(func() {
			for time.Since(start) < *duration {
				tenant := fmt.Sprintf("t%x", rand.Uint64())
				sendRequest("call", http.MethodPatch, "/admin/tenants/"+tenant, *overrides)
				sendRequest("call", http.MethodPost, "/admin/tokens", fmt.Sprintf(`{"tenant":%q,"scopes":["write"]}`, tenant))
			}
		})
	}
	for ticks := time.Tick(10 * time.Millisecond); time.Since(start) < *duration; {
		body := fmt.Sprintf(`{"streams":[{"stream":{"app":"a"},"values":[["%d","line"]]}]}`, (<-ticks).UnixNano())
		group.Go(func() { sendRequest("push", http.MethodPost, "/loki/api/v1/push", body) })
	}
	group.Wait()
	for kind, values := range latencies {
		slices.Sort(values)
		fmt.Printf("%s: %.1f a second, p50 %s, p99 %s\n", kind, float64(len(values))/time.Since(start).Seconds(), values[len(values)/2], values[len(values)*99/100])
	}
}
