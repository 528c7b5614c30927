package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/wait"
)

const pushPath = "/loki/api/v1/push"

type driver struct {
	urls          []string
	requestCount  atomic.Int64
	preparedLoads map[string]bool
	peak          *outcomes
}

type request struct {
	tenant, path string
	header       http.Header
	body         io.Reader
	// contentLength is needed only for a body of unknown length.
	contentLength int64
	// stopsReading leaves the response unread until the context ends.
	stopsReading bool
	// isSpread sends the request to the next node in turn, instead of the first node.
	isSpread bool
}

func newRead(tenant, endpoint string, form url.Values) request {
	return request{
		tenant: tenant, path: "/loki/api/v1/" + endpoint, body: bytes.NewBufferString(form.Encode()),
		header: http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Accept-Encoding": {"identity"}},
	}
}

func newQuery(tenant, query string, limit int) request {
	return newRead(tenant, "query_range", url.Values{"query": {query}, "limit": {strconv.Itoa(limit)}})
}

func newPush(tenant string, body []byte) request {
	return request{tenant: tenant, path: pushPath, body: bytes.NewReader(body), header: http.Header{"Content-Type": {"application/json"}}}
}

// encodePush returns one stream of count entries.
func encodePush(pod string, count int, getEntry func(index int) (timestamp int64, line string)) []byte {
	values := make([][2]string, count)
	for index := range values {
		timestamp, line := getEntry(index)
		values[index] = [2]string{strconv.FormatInt(timestamp, 10), line}
	}
	// Strings always encode.
	body, _ := json.Marshal(map[string]any{"streams": []any{map[string]any{"stream": map[string]string{"app": "web", "pod": pod}, "values": values}}})
	return body
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}

// sendRequest copies the response to output, and returns the status 0 after a transport error.
func (d *driver) sendRequest(ctx context.Context, sent request, output io.Writer) (statusCode int) {
	nodeURL := d.urls[0]
	if sent.isSpread {
		nodeURL = d.urls[int(d.requestCount.Add(1))%len(d.urls)]
	}
	method := http.MethodPost
	if sent.body == nil {
		method = http.MethodGet
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, nodeURL+sent.path, sent.body)
	if err != nil {
		return 0
	}
	httpRequest.Header = sent.header.Clone()
	httpRequest.Header.Set("X-Scope-OrgID", sent.tenant)
	httpRequest.ContentLength = max(httpRequest.ContentLength, sent.contentLength)
	response, err := client.Do(httpRequest)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if sent.stopsReading && response.StatusCode == http.StatusOK {
		<-ctx.Done()
	}
	if _, err := io.Copy(output, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

var cpuMetricPattern = regexp.MustCompile(
	`(?m)^(?:process_cpu_seconds_total (\S+)|ringlog_scheduler_slot_seconds_total\{class="(?:flush|round|publish|compaction)"\} (\S+))`)

func (d *driver) measureRequestCores(ctx context.Context, duration time.Duration) float64 {
	startSeconds := d.readRequestSeconds(ctx)
	time.Sleep(duration)
	return (d.readRequestSeconds(ctx) - startSeconds) / duration.Seconds()
}

// readRequestSeconds returns the CPU time of all nodes, less the time of their storage work.
func (d *driver) readRequestSeconds(ctx context.Context) (total float64) {
	for index := range d.urls {
		var metrics bytes.Buffer
		(&driver{urls: d.urls[index:]}).sendRequest(ctx, request{path: "/metrics", header: http.Header{}}, &metrics)
		for _, match := range cpuMetricPattern.FindAllStringSubmatch(metrics.String(), -1) {
			// The group that did not match yields 0.
			processSeconds, _ := strconv.ParseFloat(match[1], 64)
			storageSeconds, _ := strconv.ParseFloat(match[2], 64)
			total += processSeconds - storageSeconds
		}
	}
	return total
}

// outcomes summarizes the requests that ended before their context did.
type outcomes struct {
	mutex        sync.Mutex
	statusCounts map[int]int
	// latencies holds those of the successful requests.
	latencies []time.Duration
}

// recordRequest sends sent. After a failure it waits as Retry-After asks.
func (d *driver) recordRequest(ctx context.Context, sent request, results *outcomes) {
	start := time.Now()
	statusCode := d.sendRequest(ctx, sent, io.Discard)
	if ctx.Err() != nil {
		return
	}
	results.mutex.Lock()
	if results.statusCounts == nil {
		results.statusCounts = map[int]int{}
	}
	results.statusCounts[statusCode]++
	isSuccess := statusCode/100 == 2
	if isSuccess {
		results.latencies = append(results.latencies, time.Since(start).Round(time.Millisecond))
	}
	results.mutex.Unlock()
	if !isSuccess {
		wait.Sleep(ctx, time.Second)
	}
}

func (o *outcomes) isWithinTarget() bool {
	return len(o.statusCounts) == 1 && len(o.latencies) > 0 && slices.Max(o.latencies) <= maxLatency
}

func (o *outcomes) String() string {
	sorted := slices.Sorted(slices.Values(o.latencies))
	if len(sorted) == 0 {
		return fmt.Sprint(o.statusCounts)
	}
	return fmt.Sprintf("%v p50 %s p95 %s p99 %s max %s", o.statusCounts, sorted[len(sorted)/2], sorted[len(sorted)*95/100],
		sorted[len(sorted)*99/100], sorted[len(sorted)-1])
}

// runAtRate starts task at each interval until ctx ends, and then waits for all of them.
func runAtRate(ctx context.Context, interval time.Duration, task func()) {
	var tasks sync.WaitGroup
	for next := time.Now(); wait.Sleep(ctx, time.Until(next)) && ctx.Err() == nil; next = next.Add(interval) {
		tasks.Go(task)
	}
	tasks.Wait()
}

// runBystander pushes 50 times and searches 10 times a second, in an open loop.
func (d *driver) runBystander(ctx context.Context, pushes, searches *outcomes) {
	sendSpread := func(sent request, results *outcomes) {
		sent.isSpread = true
		d.recordRequest(context.WithoutCancel(ctx), sent, results)
	}
	var tasks sync.WaitGroup
	tasks.Go(func() {
		runAtRate(ctx, 20*time.Millisecond, func() { sendSpread(newPush("bystander", encodeRandomLines("web-0", 10, 200)), pushes) })
	})
	runAtRate(ctx, 107*time.Millisecond, func() { sendSpread(newQuery("bystander", `{app="web"} |= "a"`, 1000), searches) })
	tasks.Wait()
}
