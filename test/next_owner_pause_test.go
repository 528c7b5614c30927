package test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/bench/objstore"
	"ringlog/internal/bucket"
	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

var pauseSeed = flag.Uint64("pause-seed", 1, "seed of TestPausedWritersDoNotReachTheNextOwner")

const (
	nextOwnerText = "nextowner"
	// blockingPauseTimeout ends the pause of a request for which the deletion may wait. A write then fails, and still applies later.
	blockingPauseTimeout = 500 * time.Millisecond
)

// pausedWriter is an activity of a tenant's previous owner. Its steps are its bucket requests with one of keyParts.
type pausedWriter struct {
	name          string
	keyParts      []string
	stepCount     int
	blocksErasure bool
	// isQuery also delays the repetitions of the paused request, so that the query finds its object deleted, and lists its sources again.
	isQuery bool
	// run returns when the activity has ended, with what the previous owner has received.
	run func(*pauseCase) []byte
}

// pauseCase is one tenant, whose writer is paused at one step.
type pauseCase struct {
	pausedWriter
	tenant string
	client apiClient
	// isAppliedFirst delays the response instead of the request.
	isAppliedFirst bool
	timestampLead  time.Duration
	// remainingSteps reaches 0 at the paused step.
	remainingSteps          atomic.Int64
	paused, resumed, hasRun chan struct{}
}

func (c *pauseCase) isPausedRequest(request *http.Request, body []byte) bool {
	path := request.URL.Path + "?" + request.URL.Query().Get("prefix")
	isOfTenant := strings.Contains(path, c.tenant) || strings.Contains(path, "/level0/") && bytes.Contains(body, []byte(c.tenant))
	if !isOfTenant || !slices.ContainsFunc(c.keyParts, func(part string) bool { return strings.Contains(path, part) }) {
		return false
	}
	remainingCount := c.remainingSteps.Add(-1)
	if remainingCount < 0 && c.isQuery && request.Header.Get("Range") != "" {
		<-c.resumed
	}
	return remainingCount == 0
}

// pauseRequest returns the response of apply, which it calls before or after the tenant is resumed.
func (c *pauseCase) pauseRequest(isRead bool, apply func() *httptest.ResponseRecorder) *httptest.ResponseRecorder {
	if apply = sync.OnceValue(apply); c.isAppliedFirst {
		apply()
	}
	close(c.paused)
	go func() {
		defer close(c.hasRun)
		<-c.resumed
		apply()
	}()
	var timeout <-chan time.Time
	if c.blocksErasure {
		timeout = time.After(blockingPauseTimeout)
	}
	select {
	case <-c.resumed:
	case <-timeout:
		if !isRead {
			return &httptest.ResponseRecorder{Code: http.StatusInternalServerError, Body: new(bytes.Buffer)}
		}
	}
	return apply()
}

// startPausingProxy restarts the nodes with empty caches, behind a proxy of the bucket that pauses the steps of activeCases.
func (c testCluster) startPausingProxy(t *testing.T, activeCases *atomic.Pointer[[]*pauseCase]) {
	target, err := url.Parse(c.Objstore.HTTPURL)
	requireNoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		forwarded := request.Clone(context.Background())
		forwarded.Body = io.NopCloser(bytes.NewReader(body))
		cases := *activeCases.Load()
		index := slices.IndexFunc(cases, func(current *pauseCase) bool { return current.isPausedRequest(request, body) })
		if index < 0 {
			forwarder.ServeHTTP(writer, forwarded)
			return
		}
		recorded := cases[index].pauseRequest(request.Method == http.MethodGet, func() *httptest.ResponseRecorder {
			recorder := httptest.NewRecorder()
			forwarder.ServeHTTP(recorder, forwarded)
			return recorder
		})
		for name, values := range recorded.Header() {
			writer.Header()[name] = values
		}
		writer.WriteHeader(recorded.Code)
		_, _ = recorded.Body.WriteTo(writer)
	}))
	t.Cleanup(proxy.Close)
	for _, node := range c.Nodes {
		node.Kill()
		requireNoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "object-cache")))
		node.Argv = append(node.Argv, "--bucket", bucket.FormatURL(objstore.DefaultBucketName, proxy.URL))
		t.Cleanup(node.Kill)
	}
	restartProcesses(t, c.Nodes...)
}

// sendUnchecked returns the body of the response. Any outcome is valid for a request that overlaps the deletion.
func (c apiClient) sendUnchecked(method, path, body string) []byte {
	received, _ := c.trySend(method, path, []byte(body))
	return received.body
}

// formatOwnerGroup returns a group with the same name for each owner, whose alert always fires.
func formatOwnerGroup(owner string) string {
	return "{name: group, interval: 1s, rules: [{alert: Always, expr: vector(1), labels: {owner: " + owner + "}}]}"
}

const ownerRulesPath, allOwnersQuery = lokiAPIPath + "rules/namespace", `{service_name=~".+"} |~ "."`

// listWriterRounds returns groups of writers whose cases run concurrently.
func listWriterRounds() [][]pausedWriter {
	uploadRules := func(c *pauseCase) []byte {
		return c.client.sendUnchecked(http.MethodPost, ownerRulesPath, formatOwnerGroup(secretText))
	}
	newAdminCall := func(path string) func(*pauseCase) []byte {
		var sharedCall sync.Once
		return func(c *pauseCase) []byte {
			sharedCall.Do(func() { c.client.sendUnchecked(http.MethodPost, path, "") })
			return nil
		}
	}
	return [][]pausedWriter{{
		{name: "push", keyParts: []string{"arrivals/"}, stepCount: 2, blocksErasure: true, run: func(c *pauseCase) []byte {
			client := c.client.withHeader("Idempotency-Key", "key").withHeader("Content-Type", "application/x-ndjson")
			return client.sendUnchecked(http.MethodPost, "/ndjson", `{"message":"`+secretText+`"}`)
		}},
		{name: "query", keyParts: []string{".data"}, stepCount: 1, isQuery: true, run: func(c *pauseCase) []byte {
			return c.client.sendUnchecked(http.MethodGet, lokiAPIPath+"query_range?"+encodeParameters("query="+allOwnersQuery,
				"start="+formatTime(baseTime), "end="+formatTime(time.Now().Add(time.Hour))), "")
		}},
		{name: "rules", keyParts: []string{"rules/"}, stepCount: 6, run: uploadRules},
		{name: "alerts", keyParts: []string{"rules/alerts/"}, stepCount: 3, run: func(c *pauseCase) []byte {
			uploadRules(c)
			select {
			case <-c.paused:
			case <-c.client.t.Context().Done():
			}
			return nil
		}},
	}, {
		{name: "flush", keyParts: []string{"level0/"}, stepCount: 1, blocksErasure: true, run: newAdminCall("/admin/cluster/flush")},
	}, {
		{name: "compaction", keyParts: []string{"tenants/", "manifests/"}, stepCount: 12, blocksErasure: true, run: newAdminCall("/admin/compact")},
	}, {
		{name: "erasure", keyParts: []string{"/"}, stepCount: 30, blocksErasure: true, run: func(*pauseCase) []byte { return nil }},
	}}
}

func (c *pauseCase) pushLines(text string, timestamp time.Time) {
	c.client.push(newStream(labels{"app": "shop"}, timestamp, text), newStream(labels{"app": "shop"}, time.Now().Add(c.timestampLead), text))
}

// changeOwner starts the writer, and gives the tenant's ID to the next owner while that is paused.
func (c *pauseCase) changeOwner(t *testing.T, cluster testCluster) {
	c.client.t = t
	resume := sync.OnceFunc(func() { close(c.resumed) })
	defer resume()
	var received []byte
	hasEnded := make(chan struct{})
	go func() {
		defer close(hasEnded)
		received = c.run(c)
	}()
	select {
	case <-c.paused:
	case <-hasEnded:
		if c.isQuery {
			t.Fatal("the query has read no object")
		}
	}
	cluster.runAdmin(t, "tenant", "delete", c.tenant, "--confirm").requireExit(0)
	waitUntil(t, "the tenant is resumed", func() bool {
		path := "/admin/tenants/" + c.tenant
		return bytes.Contains(c.client.send(http.MethodGet, path+"/lifecycle", nil).body, []byte(`"processed"`)) &&
			c.client.send(http.MethodPost, path+"/resume", nil).statusCode == http.StatusOK
	})
	isPaused := c.remainingSteps.Swap(0) <= 0
	c.pushLines(nextOwnerText, time.Now())
	c.client.send(http.MethodPost, ownerRulesPath, []byte(formatOwnerGroup(nextOwnerText))).requireStatus(http.StatusAccepted)
	if !c.blocksErasure {
		cluster.flush(t)
	}
	if resume(); isPaused {
		<-c.hasRun
	} else if t.Log("the writer has fewer steps"); strings.HasSuffix(c.tenant, "-01") {
		t.Error("the writer was not paused at its first step")
	}
	if <-hasEnded; bytes.Contains(received, []byte(nextOwnerText)) {
		t.Errorf("the previous owner has received %s", received)
	}
	c.checkAnswers(t)
}

func (c *pauseCase) checkAnswers(t *testing.T) {
	c.client.t = t
	requireEqual(t, []string{nextOwnerText, nextOwnerText}, c.client.queryLines(allOwnersQuery, "end="+formatTime(time.Now().Add(time.Hour))))
	waitUntil(t, "the next owner's alert fires", func() bool {
		body := string(c.client.send(http.MethodGet, "/prometheus/api/v1/rules", nil).body)
		if strings.Contains(body, secretText) {
			t.Fatalf("the next owner has received %s", body)
		}
		return strings.Contains(body, nextOwnerText) && strings.Contains(body, `"state":"firing"`)
	})
}

// The seed selects each case's node, the lead of its timestamps, and whether the request or the response is delayed. Package backup has
// the same test of a backup and a salvage.
func TestPausedWritersDoNotReachTheNextOwner(t *testing.T) {
	clustertest.RequireObjstore(t)
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ServeArguments: []string{"--flush-interval=1h", "--compaction-interval=10s"}})
	var activeCases atomic.Pointer[[]*pauseCase]
	activeCases.Store(new([]*pauseCase))
	random := rand.New(rand.NewPCG(*pauseSeed, 0))
	var allCases []*pauseCase
	for _, writers := range listWriterRounds() {
		var cases []*pauseCase
		var steps []int64
		for _, writer := range writers {
			for step := 1; step <= writer.stepCount; step++ {
				tenant := fmt.Sprintf("%s-%02d", writer.name, step)
				cases, steps = append(cases, &pauseCase{
					pausedWriter: writer, tenant: tenant, client: cluster.getClient(t, random.IntN(len(cluster.Nodes)), tenant),
					isAppliedFirst: random.IntN(2) == 0 && !writer.isQuery, timestampLead: time.Second + time.Duration(random.Int64N(int64(9*time.Minute))),
					paused: make(chan struct{}), resumed: make(chan struct{}), hasRun: make(chan struct{}),
				}), append(steps, int64(step))
				cases[len(cases)-1].pushLines(secretText, baseTime)
			}
		}
		cluster.flush(t)
		cluster.compact(t, 0)
		if allCases == nil {
			cluster.startPausingProxy(t, &activeCases)
		}
		for index, current := range cases {
			// A publication would read the object that the query has paused.
			if !current.isQuery {
				current.pushLines(secretText, baseTime.Add(time.Second))
			}
			if current.name == "erasure" {
				current.client.send(http.MethodPost, ownerRulesPath, []byte(formatOwnerGroup(secretText))).requireStatus(http.StatusAccepted)
			}
			current.remainingSteps.Store(steps[index])
		}
		activeCases.Store(&cases)
		var running sync.WaitGroup
		for _, current := range cases {
			running.Go(func() { t.Run(current.tenant, func(t *testing.T) { current.changeOwner(t, cluster) }) })
		}
		running.Wait()
		allCases = append(allCases, cases...)
	}
	var kinds []string
	defer func() { t.Logf("-pause-seed=%d; the previous owners' text is in %q", *pauseSeed, kinds) }()
	waitUntil(t, "no object or WAL has the previous owners' text", func() bool {
		cluster.compact(t, 0)
		kinds = cluster.findStoredText(t, secretText)
		return kinds == nil
	})
	for _, current := range allCases {
		current.checkAnswers(t)
	}
}
