package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/localcluster"
)

func TestI1KeyedPushWithoutTimestampsIsStoredOnce(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for index, test := range []struct{ path, body string }{
		{"/v1/logs", `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"paid"}}]}]}]}`},
		{"/ndjson", `{"message":"paid"}`},
		{"/_bulk", "{\"index\":{}}\n{\"message\":\"paid\"}\n"},
		{"/services/collector/raw", "paid\n"},
	} {
		tenant := fmt.Sprint("tenant", index)
		for keyIndex, key := range []string{"first", "second"} {
			for nodeIndex := range cluster.Nodes {
				cluster.getClient(t, nodeIndex, tenant).withHeader("Content-Type", "application/json").withHeader("Idempotency-Key", key).
					send(http.MethodPost, test.path, []byte(test.body))
				requireEqual(t, 1+keyIndex, len(cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`)))
			}
		}
	}
}

func TestEqualRequestsOfRsyslogAreNewEventsOnlyAfterTheirAcknowledgement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	for tenant, test := range map[string]struct {
		headerName    string
		expectedCount int
	}{"direct": {"X-Other", 4}, "proxied": {"X-Forwarded-For", 2}, "other-client": {"User-Agent", 2}} {
		// Each element has the messages of one connection. A request is a resend unless its connection has acknowledged it.
		for _, messages := range []string{"a b a a", "a b"} {
			transport := &http.Transport{MaxConnsPerHost: 1}
			defer transport.CloseIdleConnections()
			for message := range strings.FieldsSeq(messages) {
				sendRsyslogRequest(t, transport, cluster.Nodes[0].HTTPURL, tenant, test.headerName, message)
			}
		}
		requireEqual(t, test.expectedCount, len(cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`)))
	}
}

func TestEqualMessagesInDifferentRequestsOfRsyslogAreBothStored(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	// The last node is no distributor, so it forwards other pushes.
	cluster.addNodes(t, 1, "--roles=querier")
	for nodeIndex, node := range cluster.Nodes {
		tenant := fmt.Sprint("tenant", nodeIndex)
		// Each element has the requests of one connection. The later connections resend, also in other batches.
		for _, requests := range []string{"a,equal equal,latest", "equal,latest", "a,equal equal,latest", "a,equal,latest"} {
			transport := &http.Transport{MaxConnsPerHost: 1}
			defer transport.CloseIdleConnections()
			for messages := range strings.FieldsSeq(requests) {
				sendRsyslogRequest(t, transport, node.HTTPURL, tenant, "X-Other", strings.Split(messages, ",")...)
			}
			requireEqual(t, 4, len(cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`)))
		}
	}
}

func TestEqualBatchesOfTelegrafWithCoarseTimestampsAreBothStored(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	client := cluster.getClient(t, 0, "acme")
	body := fmt.Sprintf("{\"index\":{}}\n{\"@timestamp\":%d,\"message\":\"equal\"}\n", baseTime.Unix())
	for range 2 {
		client.withHeader("Content-Type", "application/x-ndjson").withHeader("User-Agent", "elastic/6.2.37").send(http.MethodPost, "/_bulk", []byte(body))
	}
	lineCount := len(client.queryLines(`{service_name=~".+"}`))
	if lineCount == 0 {
		t.Fatal("no batch is stored")
	}
	knownbug.Expect(t, "Telegraf with coarse timestamps loses equal batches", func() error {
		if lineCount != 2 {
			return fmt.Errorf("%d of 2 lines are stored", lineCount)
		}
		return nil
	})
}

// sendRsyslogRequest sends messages without IDs, with rsyslog's headers and headerName. The timestamp of each is its length in
// microseconds after baseTime.
func sendRsyslogRequest(t *testing.T, transport *http.Transport, nodeURL, tenant, headerName string, messages ...string) {
	var body strings.Builder
	for _, message := range messages {
		fmt.Fprintf(&body, "{\"index\":{}}\n{\"timegenerated\":%d,\"message\":%q}\n", baseTime.UnixMicro()+int64(len(message)), message)
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, nodeURL+"/_bulk", strings.NewReader(body.String()))
	requireNoError(t, err)
	request.Header = http.Header{"X-Scope-Orgid": {tenant}, "User-Agent": nil, "Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}}
	request.Header.Set(headerName, "127.0.0.1")
	response, err := transport.RoundTrip(request)
	requireNoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	requireEqual(t, http.StatusOK, response.StatusCode)
}
