package test

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/klauspost/compress/gzip"

	"ringlog/internal/localcluster"
)

func TestBadInputIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	configFile := writeTemporaryFile(t, "limits.yaml", "tenants:\n  slow:\n    baseline_bytes_per_second: 1000\n")
	cluster := startCluster(t, localcluster.Config{NodeCount: 3, ConfigFile: configFile})
	validPush := encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "valid"))

	t.Run("push", func(t *testing.T) {
		client := cluster.getClient(t, 0, "bad-push")
		client.sendJSONPush(validPush[:len(validPush)/2]).requireStatus(http.StatusBadRequest, "JSON")
		client.send(http.MethodPost, pushPath, validPush).requireStatus(http.StatusBadRequest, "snappy")
		client.withHeader("Content-Encoding", "br").sendJSONPush(validPush).requireStatus(http.StatusUnsupportedMediaType, "br")
		client.send(http.MethodGet, pushPath, nil).requireStatus(http.StatusMethodNotAllowed)

		tooManyLabels := labels{}
		for _, name := range numberLines("label", 500) {
			tooManyLabels[name] = "value"
		}
		client.sendJSONPush(encodeJSONPush(newStream(tooManyLabels, baseTime, "line"))).requireStatus(http.StatusBadRequest, "label count")
		client.sendJSONPush(encodeJSONPush(newStream(labels{"a-b": "c"}, baseTime, "line"))).requireStatus(http.StatusBadRequest, "a-b")
		partlyValid := encodeJSONPush(newStream(labels{"app": "a"}, baseTime, "before", strings.Repeat("x", 2<<20), "after"))
		client.sendJSONPush(partlyValid).requireStatus(http.StatusBadRequest, "1048576")
		requireEqual(t, []string{"before", "after"}, client.queryLines(`{service_name=~".+"}`))
	})

	t.Run("decompressed-size", func(t *testing.T) {
		var body bytes.Buffer
		compressor := gzip.NewWriter(&body)
		for range 256 {
			_, err := compressor.Write(bytes.Repeat([]byte{' '}, 1<<20))
			requireNoError(t, err)
		}
		requireNoError(t, compressor.Close())
		cluster.getClient(t, 0, "large").withHeader("Content-Encoding", "gzip").sendJSONPush(body.Bytes()).
			requireStatus(http.StatusRequestEntityTooLarge, "limit")
	})

	t.Run("body-size", func(t *testing.T) {
		cluster.getClient(t, 0, "large").sendJSONPush(make([]byte, 128<<20)).requireStatus(http.StatusRequestEntityTooLarge, "limit")
	})

	t.Run("rate", func(t *testing.T) {
		client := cluster.getClient(t, 1, "slow")
		for index, line := range numberLines(strings.Repeat("x", 500_000), 200) {
			received := client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, baseTime, line)))
			if received.statusCode != http.StatusNoContent {
				received.requireStatus(http.StatusTooManyRequests)
				if delay, err := strconv.Atoi(received.header.Get("Retry-After")); err != nil || delay < 1 || delay > 30 {
					t.Errorf("expected Retry-After from 1 to 30, actual %d with error %v", delay, err)
				}
				requireEqual(t, strconv.Itoa(index), client.queryValue(`sum(count_over_time({app="a"}[1m]))`, baseTime))
				return
			}
		}
		t.Error("100 MB were accepted at a baseline of 1000 bytes per second")
	})

	t.Run("tenant", func(t *testing.T) {
		for _, tenant := range []string{"..", "a/b", "a|b", strings.Repeat("a", 151)} {
			client := cluster.getClient(t, 0, tenant)
			client.sendJSONPush(validPush).requireStatus(http.StatusBadRequest, "X-Scope-OrgID")
			client.get("labels").requireStatus(http.StatusBadRequest, "X-Scope-OrgID")
		}
		apiClient{t, cluster.Nodes[0].HTTPURL, http.Header{}}.sendJSONPush(validPush).requireStatus(http.StatusNoContent)
		requireEqual(t, []string{"valid"}, cluster.getClient(t, 1, "default").queryLines(`{app="a"}`))
		requireEqual(t, nil, cluster.getClient(t, 1, "other").queryLines(`{app="a"}`))
	})

	t.Run("query", func(t *testing.T) {
		client := cluster.getClient(t, 2, "bad-query")
		const logQuery, metricQuery = `query={app="a"}`, `query=rate({app="a"}[1m])`
		for cause, parameters := range map[string][]string{
			"parse error at line 1": {`query={app=}`},
			"query":                 {},
			"limit":                 {logQuery, "limit=50001"},
			"direction":             {logQuery, "direction=sideways"},
			"start":                 {logQuery, "start=yesterday"},
			"before start":          {logQuery, "start=2", "end=1"},
			"step":                  {metricQuery, "step=0"},
			"11":                    {metricQuery, "step=1ms"},
		} {
			client.get("query_range", parameters...).requireStatus(http.StatusBadRequest, cause)
		}
		client.get("query_range", metricQuery, "start=-99999999999999999999", "end=99999999999999999999", "step=1").requireStatus(http.StatusBadRequest)
		client.get("query_range", "query="+strings.Repeat("(", 100_000)).requireStatus(http.StatusBadRequest)
		client.get("query", logQuery).requireStatus(http.StatusBadRequest, "log quer")
	})

	t.Run("foreign-site", func(t *testing.T) {
		client := cluster.getClient(t, 0, "default")
		client.withHeader("Host", "example.com").send(http.MethodPost, "/admin/flush", nil).requireStatus(http.StatusForbidden, "Host")
		client.withHeader("Origin", "http://example.com").send(http.MethodPost, "/admin/compact", nil).requireStatus(http.StatusForbidden, "Origin")
	})

	for index := range cluster.Nodes {
		cluster.getClient(t, index, "").send(http.MethodGet, "/ready", nil).requireStatus(http.StatusOK)
	}
}
