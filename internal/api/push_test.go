package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/proto"

	"ringlog/internal/peer"
	"ringlog/internal/push"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/tenant"
	"ringlog/internal/transport/transporttest"
	"ringlog/internal/write/distributor"
)

type entryCounter struct{ entryCounts chan int64 }

func (c entryCounter) Append(_ context.Context, _ *ring.Ring, _ ring.Partition, record quorum.Record) error {
	c.entryCounts <- record.EntryCount
	return nil
}

func TestPushResponses(t *testing.T) {
	nodes, appender, limits := ringtest.NewNodes(3), entryCounter{make(chan int64, 100)}, tenant.DefaultLimits
	rpcServer, rpcClient := transporttest.Start(t, nodes[0].ID)
	for i := range nodes {
		nodes[i].RPCAddress = rpcServer.GetAddress()
	}
	limits.BaselineBytesPerSecond = 1
	server := httptest.NewServer(NewHandler(Config{
		Access: Access{Mode: tenant.AuthHeader, IsLoopback: true}, Logger: slog.New(slog.DiscardHandler), Registry: prometheus.NewRegistry(),
		Distributor: distributor.New(distributor.Config{NodeID: nodes[0].ID, Rings: ring.NewStaticProvider(ringtest.NewRing(t, nodes)),
			Server: rpcServer, Client: rpcClient, Appender: appender, GetLimits: func(string) tenant.Limits { return limits },
			Peers: peer.NewNodes(rpcClient.IsHealthy)}),
	}))
	defer server.Close()

	const lokiPath, otlpPath, jsonType, protobufType = lokiPrefix + "/push", "/otlp/v1/logs", "application/json", "application/x-protobuf"
	validEntry := fmt.Sprintf(`["%d","line"]`, time.Now().UnixNano())
	largeEntry := strings.Replace(validEntry, "line", strings.Repeat("x", 1<<20), 1)
	formatLoki := func(entries string) string { return `{"streams":[{"stream":{"app":"a"},"values":[` + entries + `]}]}` }
	formatOTLP := func(records string) string {
		return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + records + `]}]}]}`
	}
	partlyExpired, err := proto.Marshal(&logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{ScopeLogs: []*logs.ScopeLogs{{
		LogRecords: []*logs.LogRecord{{}, {TimeUnixNano: 1}}}}}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		path, contentType, body string
		expectedStatus          int
		expectedBody            string
		expectedEntryCount      int64
	}{
		{lokiPath, jsonType, formatLoki(validEntry), 204, "", 1},
		{lokiPath, jsonType, formatLoki(validEntry + `,["1","old"]`), 400, "1 entries rejected, 1 accepted", 1},
		{lokiPath, jsonType, `{"stream":[]}`, 400, "no streams", 0},
		{lokiPath, jsonType, strings.Repeat(" ", push.MaxBodyBytes+1), 413, "exceeds the limit", 0},
		{otlpPath, jsonType, `{"resourceLogs":[]}`, 200, "{}", 0},
		{otlpPath, protobufType, "", 200, "", 0},
		{otlpPath, jsonType, formatOTLP(`{},{"timeUnixNano":1}`), 200, `"rejectedLogRecords":"1"`, 1},
		{otlpPath, protobufType, string(partlyExpired), 200, "\x08\x01\x12", 1},
		{otlpPath, jsonType, `[`, 400, `{"code":3,"message":"invalid JSON`, 0},
		{otlpPath, protobufType, "\xff", 400, "\x08\x03\x12", 0},
		{lokiPath, jsonType, formatLoki(strings.Repeat(largeEntry+",", 5) + validEntry), 204, "", 6},
		{lokiPath, jsonType, formatLoki(largeEntry), 429, "the limit is 10 bytes per second", 0},
		{otlpPath, jsonType, formatOTLP(`{}`), 429, `"code":8`, 0},
	} {
		response, err := server.Client().Post(server.URL+test.path, test.contentType, strings.NewReader(test.body))
		if err != nil {
			t.Fatal(err)
		}
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		var entryCount int64
		for len(appender.entryCounts) > 0 {
			entryCount += <-appender.entryCounts
		}
		hasExpectedBody := bytes.Contains(body, []byte(test.expectedBody)) && (test.expectedBody != "" || len(body) == 0)
		if response.StatusCode != test.expectedStatus || !hasExpectedBody || entryCount != test.expectedEntryCount {
			t.Errorf("%s %.100q: expected %d %q and %d entries, actual %d %q and %d", test.path, test.body,
				test.expectedStatus, test.expectedBody, test.expectedEntryCount, response.StatusCode, body, entryCount)
		}
		if actual := response.Header.Get("Content-Type"); test.path == otlpPath && actual != test.contentType {
			t.Errorf("%s: expected Content-Type %s, actual %s", test.path, test.contentType, actual)
		}
		if actual := response.Header.Get("Retry-After"); response.StatusCode == http.StatusTooManyRequests && actual != "30" {
			t.Errorf("%s: expected Retry-After 30, actual %q", test.path, actual)
		}
	}
}
