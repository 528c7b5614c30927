package test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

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
				body := fmt.Sprintf("{\"index\":{}}\n{\"timegenerated\":%d,\"message\":%q}\n", baseTime.UnixMicro()+1, message)
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[0].HTTPURL+"/_bulk", strings.NewReader(body))
				requireNoError(t, err)
				request.Header = http.Header{"X-Scope-Orgid": {tenant}, "User-Agent": nil, "Accept": {"*/*"}, "Content-Type": {"application/json; charset=utf-8"}}
				request.Header.Set(test.headerName, "127.0.0.1")
				response, err := transport.RoundTrip(request)
				requireNoError(t, err)
				_, err = io.Copy(io.Discard, response.Body)
				requireNoError(t, errors.Join(err, response.Body.Close()))
				requireEqual(t, http.StatusOK, response.StatusCode)
			}
		}
		requireEqual(t, test.expectedCount, len(cluster.getClient(t, 0, tenant).queryLines(`{service_name=~".+"}`)))
	}
}
