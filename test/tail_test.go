package test

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/localcluster"
	"ringlog/internal/localcluster/clustertest"
)

var tailedLabels = labels{"app": "a"}

const tailedQuery = `{app="a"}`

func TestTail(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	run := func(tenant string, test func(t *testing.T, clients []apiClient)) {
		t.Run(tenant, func(t *testing.T) {
			t.Parallel()
			test(t, []apiClient{cluster.getClient(t, 0, tenant), cluster.getClient(t, 1, tenant), cluster.getClient(t, 2, tenant)})
		})
	}

	run("pushes-through-other-nodes", func(t *testing.T, clients []apiClient) {
		tail, lines := clients[0].openTail(tailedQuery), numberLines("line ", 1000)
		for index, batch := range slices.Collect(slices.Chunk(lines, 100)) {
			clients[1+index%2].push(newStream(tailedLabels, baseTime, batch...))
		}
		tail.requireLines(lines...)
		tail.requireNoRepeats()
	})

	run("client-messages", func(t *testing.T, clients []apiClient) {
		tail := clients[0].openTail(tailedQuery)
		requireNoError(t, tail.connection.Write(t.Context(), websocket.MessageText, []byte("keepalive")))
		requireNoError(t, tail.connection.Write(t.Context(), websocket.MessageBinary, make([]byte, 32<<10)))
		tail.requireNoRepeats()
		requireNoError(t, tail.connection.Write(t.Context(), websocket.MessageBinary, make([]byte, 32<<10+1)))
		_, err := tail.tryRead()
		requireEqual(t, websocket.StatusMessageTooBig, websocket.CloseStatus(err))
	})

	run("invalid-utf8", func(t *testing.T, clients []apiClient) {
		tail := clients[0].openTail(tailedQuery + " | logfmt")
		clients[1].pushProtobuf(tailedQuery, "first", "a\xff\xfeb", "last")
		tail.requireLines("first", "a\uFFFD\uFFFDb", "last")
		tail.requireNoRepeats()
	})

	run("backlog-and-late-entries", func(t *testing.T, clients []apiClient) {
		clients[1].pushProtobuf(tailedQuery, numberLines("old ", 10)...)
		tail := clients[0].openTail(tailedQuery+` != "filtered"`, "limit=3")
		requireEqual(t, []string{"old 8", "old 9", "old 10"}, tail.readLines(3))
		clients[1].push(newStream(tailedLabels, baseTime, "same", "same", "filtered"), newStream(labels{"app": "b"}, baseTime, "other"))
		clients[2].push(newStream(tailedLabels, baseTime.Add(-48*time.Hour), "late"))
		tail.requireLines("same", "same", "late")
		clients[2].push(newStream(tailedLabels, baseTime.Add(-48*time.Hour), "late"))
		tail.requireNoRepeats()
	})

	run("delay-orders-entries", func(t *testing.T, clients []apiClient) {
		tail, undelayedTail := clients[0].openTail(tailedQuery, "delay_for=5"), clients[0].openTail(`{app=~"a|marker"}`)
		// Two polls of undelayedTail enclose one of tail, which therefore reads "second" before "first" is pushed.
		clients[1].push(newStream(tailedLabels, baseTime.Add(time.Second), "second"))
		undelayedTail.requireLines("second")
		clients[1].push(newStream(labels{"app": "marker"}, baseTime, "marker"))
		undelayedTail.requireLines("marker")
		clients[1].push(newStream(tailedLabels, baseTime, "first"))
		requireEqual(t, []string{"first", "second"}, tail.readLines(2))
	})

	run("browser", func(t *testing.T, clients []apiClient) {
		browser := apiClient{t, clients[0].baseURL, http.Header{"Origin": {clients[0].baseURL}}}
		subprotocols := []string{"ringlog.v1", "ringlog.categorize-labels", "ringlog.tenant." + base64.RawURLEncoding.EncodeToString([]byte("browser"))}
		tail, handshake := browser.dialTail(subprotocols, "query="+tailedQuery+" | logfmt")
		requireEqual(t, "ringlog.v1", handshake.requireStatus(http.StatusSwitchingProtocols).header.Get("Sec-WebSocket-Protocol"))
		clients[1].push(newStream(tailedLabels, baseTime, "n=1"))
		message := tail.readMessage()
		requireEqual(t, []string{"categorize-labels"}, message.EncodingFlags)
		requireEqual(t, labels{"app": "a", "service_name": "a"}, message.Streams[0].Stream)
		requireEqual(t, "map[parsed:map[n:1] structuredMetadata:map[detected_level:unknown]]", fmt.Sprint(message.Streams[0].Values[0][2]))

		_, handshake = browser.withHeader("Origin", "http://example.com").dialTail(subprotocols, "query="+tailedQuery)
		handshake.requireStatus(http.StatusForbidden, "Origin")
		_, handshake = browser.withHeader("X-Scope-OrgID", "set-by-gateway").dialTail(subprotocols, "query="+tailedQuery)
		handshake.requireStatus(http.StatusBadRequest, "several tenants")
	})

	run("refusals", func(t *testing.T, clients []apiClient) {
		for cause, parameter := range map[string]string{
			"parse error": "query={", "log query": "query=vector(1)", "delay_for": "delay_for=6", "limit": "limit=50001",
		} {
			_, handshake := clients[2].dialTail(nil, "query="+tailedQuery, parameter)
			handshake.requireStatus(http.StatusBadRequest, cause)
		}
		clients[2].get("tail", "query="+tailedQuery).requireStatus(http.StatusBadRequest, "WebSocket")
		var last *tailConnection
		for range 10 {
			last = clients[2].openTail(tailedQuery)
		}
		_, handshake := clients[2].dialTail(nil, "query="+tailedQuery)
		handshake.requireStatus(http.StatusTooManyRequests, "10 open tails")
		requireNoError(t, last.connection.CloseNow())
		waitUntil(t, "the closed tail no longer counts", func() bool {
			opened, _ := clients[2].dialTail(nil, "query="+tailedQuery)
			return opened != nil
		})
	})
}

func TestTailSendsEachEntryOnceAcrossFlushesAndNodeFailures(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 4, ServeArguments: []string{"--dead-node-timeout=1s"}})
	writer := cluster.getClient(t, 1, "acme")
	writer.pushProtobuf(tailedQuery, "beyond the limit", "backlog")
	tail := cluster.getClient(t, 0, "acme").openTail(tailedQuery, "limit=1")
	tail.requireLines("backlog")
	var expected []string
	// Each round pushes lines and repeats the previous push. A flush or compaction that follows at once usually ends
	// before the tail's next poll.
	var previous []stream
	pushRound := func() {
		lines := numberLines(fmt.Sprintf("push %d line ", len(expected)), 20)
		current := newStream(tailedLabels, baseTime.Add(-time.Duration(len(expected))*time.Minute), lines...)
		for _, pushed := range append(previous, current) {
			writer.push(pushed)
		}
		expected, previous = append(expected, lines...), []stream{current}
	}
	for round := range 12 {
		pushRound()
		if cluster.flush(t); round%2 == 1 {
			cluster.compact(t, 2)
		}
	}
	cluster.Nodes[3].Kill()
	waitUntil(t, "the partitions of the dead node are replaced and retired", func() bool {
		pushRound()
		time.Sleep(100 * time.Millisecond)
		var ring struct{ Partitions []struct{ Replicas []string } }
		requireNoError(t, json.Unmarshal(writer.send(http.MethodGet, "/admin/ring", nil).requireStatus(http.StatusOK).body, &ring))
		return len(ring.Partitions) > 0 && !strings.Contains(fmt.Sprint(ring), cluster.Nodes[3].ID)
	})
	for range 10 {
		pushRound()
		cluster.flush(t, 0, 1, 2)
	}
	tail.requireLines(expected...)
	tail.requireNoRepeats()
}

func TestTailContinuesWithoutTheBucket(t *testing.T) {
	t.Parallel()
	clustertest.RequireObjstore(t)
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	tail := cluster.getClient(t, 0, "acme").openTail(tailedQuery)
	cluster.Objstore.Stop()
	cluster.Nodes[2].Kill()
	tail.requireNoRepeats()
}

func TestTailReportsWhatASlowClientMisses(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	tail := client.openTail(tailedQuery)
	// The lines exceed what the sockets and the tail's queue hold.
	const entryCount = 300
	var expected, actual []string
	var entries []stream
	for index := range entryCount {
		timestamp := baseTime.Add(time.Duration(index))
		entries = append(entries, newStream(tailedLabels, timestamp, strings.Repeat("x", 100_000)))
		expected = append(expected, formatTime(timestamp))
	}
	// Each push waits for an fsync, and the node closes a tail that has read nothing for a minute.
	for batch := range slices.Chunk(entries, 10) {
		client.push(batch...)
	}
	waitUntil(t, "the tail drops an entry", func() bool { return cluster.getMetric(t, 0, "ringlog_tail_dropped_entries_total") > 0 })
	droppedCount := 0
	for len(actual) < entryCount {
		message := tail.readMessage()
		for _, result := range message.Streams {
			for _, value := range result.Values {
				actual = append(actual, value[0].(string))
			}
		}
		for _, dropped := range message.Dropped {
			requireEqual(t, labels{"app": "a", "service_name": "a"}, dropped.Labels)
			actual, droppedCount = append(actual, dropped.Timestamp), droppedCount+1
		}
	}
	requireEqual(t, expected, slices.Sorted(slices.Values(actual)))
	if droppedCount == 0 {
		t.Error("no entry was dropped, so the server buffered 30 MB")
	}
	tail.requireNoRepeats()
}
