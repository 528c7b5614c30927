package test

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"ringlog/internal/localcluster"
)

// userCase restates a reported failure of another log store. Its name is also its tenant.
type userCase struct {
	name string
	// push returns the check of the pushed data.
	push func(t *testing.T, cluster testCluster, tenant string) checkFunction
}

type checkFunction func(t *testing.T, client apiClient)

var userCases = []userCase{
	{"identical-lines", pushIdenticalLines},
	{"equal-timestamps", pushEqualTimestamps},
	{"history-import", pushHistory},
	{"high-cardinality", pushHighCardinality},
	{"invalid-utf8", pushInvalidUTF8},
	{"malformed-pushes", pushMalformedBodies},
	{"large-batch", pushLargeBatch},
	{"or-after-negative-filter", pushOrOperands},
	{"regexp-alternatives", pushRegexpAlternatives},
	{"label-values-selector", pushLabelValues},
	{"otlp-responses", pushOTLP},
	{"warning-levels", pushWarnings},
	{"decoded-values", pushEncodedValues},
}

func TestUserCases(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	checks := map[string]checkFunction{}
	addCase := func(userCase userCase) {
		t.Run("push/"+userCase.name, func(t *testing.T) {
			checks[userCase.name] = userCase.push(t, cluster, userCase.name)
			checks[userCase.name](t, cluster.getClient(t, 1, userCase.name))
		})
	}
	runChecks := func(phase string, nodeIndex int) {
		for name, check := range checks {
			t.Run(phase+"/"+name, func(t *testing.T) { check(t, cluster.getClient(t, nodeIndex, name)) })
		}
	}
	// This case flushes, so it runs before the others have pushed.
	addCase(userCase{"resent-batch", pushResentBatch})
	for _, userCase := range userCases {
		addCase(userCase)
	}
	cluster.flush(t)
	runChecks("flushed", 2)
	cluster.compact(t, 1)
	runChecks("compacted", 0)
}

func pushIdenticalLines(t *testing.T, cluster testCluster, tenant string) checkFunction {
	lines := slices.Repeat([]string{"GET / 200"}, 1000)
	client := cluster.getClient(t, 0, tenant)
	client.push(newStream(labels{"app": "web"}, baseTime, lines...))
	client.push(slices.Repeat([]stream{newStream(labels{"app": "split"}, baseTime, lines[0])}, len(lines))...)
	return func(t *testing.T, client apiClient) {
		for _, selector := range []string{`{app="web"}`, `{app="split"}`} {
			requireEqual(t, lines, client.queryLines(selector))
			requireEqual(t, "1000", client.queryValue("sum(count_over_time("+selector+"[1m]))", baseTime.Add(time.Second)))
		}
	}
}

func pushEqualTimestamps(t *testing.T, cluster testCluster, tenant string) checkFunction {
	lines := numberLines("frame ", 21)
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, lines...))
	reversed := slices.Clone(lines)
	slices.Reverse(reversed)
	return func(t *testing.T, client apiClient) {
		requireEqual(t, lines, client.queryLines(`{app="a"}`))
		requireEqual(t, reversed, client.queryLines(`{app="a"}`, "direction=backward"))
		requireEqual(t, lines[:5], client.queryLines(`{app="a"}`, "limit=5"))
		requireEqual(t, reversed[:5], client.queryLines(`{app="a"}`, "direction=backward", "limit=5"))
	}
}

func pushResentBatch(t *testing.T, cluster testCluster, tenant string) checkFunction {
	lines := numberLines("line ", 100)
	batch := newStream(labels{"app": "a"}, baseTime, lines...)
	cluster.getClient(t, 0, tenant).push(batch)
	cluster.getClient(t, 1, tenant).push(batch)
	cluster.flush(t)
	cluster.getClient(t, 2, tenant).push(batch)
	return func(t *testing.T, client apiClient) {
		requireEqual(t, lines, client.queryLines(`{app="a"}`))
		requireEqual(t, "100", client.queryValue(`sum(count_over_time({app="a"}[1m]))`, baseTime))
	}
}

func pushHistory(t *testing.T, cluster testCluster, tenant string) checkFunction {
	const day = 24 * time.Hour
	client := cluster.getClient(t, 0, tenant)
	for _, age := range []time.Duration{0, 3 * time.Hour, 20 * day, time.Second} {
		client.push(newStream(labels{"app": "a"}, baseTime.Add(-age), age.String()))
	}
	expired := baseTime.Add(-40 * day).UTC()
	oldestAccepted := time.Now().Add(-30 * day).UTC()
	client.sendJSONPush(encodeJSONPush(newStream(labels{"app": "a"}, expired, "expired"))).
		requireStatus(http.StatusBadRequest, expired.Format(time.RFC3339), oldestAccepted.Format("2006-01-"))
	return func(t *testing.T, client apiClient) {
		requireEqual(t, []string{"480h0m0s", "3h0m0s", "1s", "0s"}, client.queryLines(`{app="a"}`, "since=21d"))
	}
}

func pushHighCardinality(t *testing.T, cluster testCluster, tenant string) checkFunction {
	var streams []stream
	for id := range 50_000 {
		streams = append(streams, newStream(labels{"app": "jobs", "id": strconv.Itoa(id)}, baseTime, "job "+strconv.Itoa(id)))
	}
	for batch := range slices.Chunk(streams, 10_000) {
		cluster.getClient(t, 0, tenant).push(batch...)
	}
	return func(t *testing.T, client apiClient) {
		requireEqual(t, "50000", client.queryValue(`sum(count_over_time({app="jobs"}[1h]))`, time.Now()))
		requireEqual(t, []string{"job 49999"}, client.queryLines(`{id="49999"}`))
	}
}

func pushInvalidUTF8(t *testing.T, cluster testCluster, tenant string) checkFunction {
	cluster.getClient(t, 0, tenant).pushProtobuf(`{app="a"}`, "first", "a\xff\xfeb", "last")
	return func(t *testing.T, client apiClient) {
		expected := []string{"first", "a\uFFFD\uFFFDb", "last"}
		requireEqual(t, expected, client.queryLines(`{app="a"}`))
		requireEqual(t, expected, client.queryLines(`{app="a"} | logfmt`))
	}
}

func pushMalformedBodies(t *testing.T, cluster testCluster, tenant string) checkFunction {
	for body, cause := range map[string]string{
		`{"stream":[]}`:           "streams",
		`{"streams":[{"x":"y"}]}`: "values",
		string(encodeJSONPush(newStream(labels{}, baseTime, "line"))): "label",
	} {
		cluster.getClient(t, 0, tenant).sendJSONPush([]byte(body)).requireStatus(http.StatusBadRequest, cause)
	}
	return func(t *testing.T, client apiClient) {
		requireEqual(t, nil, client.queryLines(`{service_name=~".+"}`))
	}
}

func pushLargeBatch(t *testing.T, cluster testCluster, tenant string) checkFunction {
	var lines []string
	for index := range 70 {
		lines = append(lines, strings.Repeat(strconv.Itoa(1000+index), 50_000))
	}
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, lines...))
	return func(t *testing.T, client apiClient) {
		if actual := client.queryLines(`{app="a"}`); !slices.Equal(lines, actual) {
			t.Fatalf("the %d returned lines differ from the %d pushed lines", len(actual), len(lines))
		}
	}
}

func pushOrOperands(t *testing.T, cluster testCluster, tenant string) checkFunction {
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, "test", "foo", "bar", "other"))
	return func(t *testing.T, client apiClient) {
		requireEqual(t, []string{"other"}, client.queryLines(`{app="a"} != "test" != "foo" or "bar"`))
		requireEqual(t, []string{"foo", "bar"}, client.queryLines(`{app="a"} != "test" |= "foo" or "bar" or "test"`))
	}
}

func pushRegexpAlternatives(t *testing.T, cluster testCluster, tenant string) checkFunction {
	lines := []string{"Error one", "ERROR two", "an exception", "fine"}
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, lines...))
	return func(t *testing.T, client apiClient) {
		// Without detected_level, all lines are in one group of the response.
		requireEqual(t, lines[:3], client.queryLines(`{app="a"} |~ "(?i)error|exception" | drop detected_level`))
		requireEqual(t, lines[:2], client.queryLines(`{app="a"} |~ "(?i).*error.*"`))
	}
}

func pushLabelValues(t *testing.T, cluster testCluster, tenant string) checkFunction {
	cluster.getClient(t, 0, tenant).push(
		newStream(labels{"kind": "request", "id": "1"}, baseTime, "line"),
		newStream(labels{"kind": "request", "id": "2"}, baseTime, "line"),
		newStream(labels{"kind": "result", "id": "3"}, baseTime, "line"))
	return func(t *testing.T, client apiClient) {
		requireEqual(t, []string{"3"}, decodeData[[]string](client.get("label/id/values", `query={kind="result"}`)))
		client.get("label/id/values", `query={kind="none"}`).requireStatus(http.StatusOK, `"data":[]`)
		for _, endpoint := range []string{"query", "query_range"} {
			client.get(endpoint, `query=count_over_time({kind="none"}[1h])`).requireStatus(http.StatusOK, `"result":[]`)
		}
		requireEqual(t, []string{"id", "kind", "service_name"}, decodeData[[]string](client.get("labels")))
		requireEqual(t, []labels{{"kind": "result", "id": "3", "service_name": "unknown_service"}},
			decodeData[[]labels](client.get("series", `match[]={kind="result"}`)))
	}
}

func pushOTLP(t *testing.T, cluster testCluster, tenant string) checkFunction {
	encodeJSON := func(line string) []byte {
		return []byte(`{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"a"}}]},` +
			`"scopeLogs":[{"logRecords":[{"timeUnixNano":"` + formatTime(baseTime) + `","body":{"stringValue":"` + line + `"}}]}]}]}`)
	}
	// LogsData has the same fields as ExportLogsServiceRequest.
	var logs logspb.LogsData
	requireNoError(t, protojson.Unmarshal(encodeJSON("protobuf"), &logs))
	protobufBody, err := proto.Marshal(&logs)
	requireNoError(t, err)
	export := func(contentType string, body []byte, expected string) {
		received := cluster.getClient(t, 0, tenant).withHeader("Content-Type", contentType).send(http.MethodPost, "/otlp/v1/logs", body)
		requireEqual(t, contentType, received.requireStatus(http.StatusOK).header.Get("Content-Type"))
		requireEqual(t, expected, strings.TrimSpace(string(received.body)))
	}
	export("application/x-protobuf", protobufBody, "")
	export("application/json", encodeJSON("json"), "{}")
	export("application/json", []byte(`{"resourceLogs":[]}`), "{}")
	return func(t *testing.T, client apiClient) {
		requireEqual(t, []string{"protobuf", "json"}, client.queryLines(`{service_name="a"}`))
	}
}

func pushWarnings(t *testing.T, cluster testCluster, tenant string) checkFunction {
	lines := []string{`{"msg":"an error was retried","level":"WARNING"}`, "12:00:01 WARN cache error"}
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, lines...))
	return func(t *testing.T, client apiClient) {
		requireEqual(t, lines, client.queryLines(`{app="a"} | detected_level="warn"`))
		requireEqual(t, nil, client.queryLines(`{app="a"} | detected_level="error"`))
	}
}

func pushEncodedValues(t *testing.T, cluster testCluster, tenant string) checkFunction {
	linesByStages := map[string]string{
		`| detected_level="error"`:             `{"stream":"stdout","log":"{\"msg\":\"no info\",\"level\":50}"}`,
		`| detected_level="warn"`:              `{"EventID":1014,"Level":3,"Message":"error"}`,
		`| json | status="500"`:                "\ufeff" + `{"status":500}`,
		`| pattern "GET <code>" | code="404"`:  "GET 404\r",
		`| logfmt | color="\x1b[31m"`:          `color="\x1b[31m"`,
		`| logfmt | peer = ip("192.0.2.0/24")`: "peer=::ffff:192.0.2.7",
		`|= ip("198.51.100.7")`:                "from ::FFFF:C633:6407",
		`|= "ids" | label_format id="{{index (fromJson __line__).ids 0}}" | id="912345678901234567"`: `{"ids":[912345678901234567]}`,
	}
	cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "a"}, baseTime, slices.Sorted(maps.Values(linesByStages))...))
	return func(t *testing.T, client apiClient) {
		for stages, line := range linesByStages {
			requireEqual(t, []string{line}, client.queryLines(`{app="a"} `+stages))
		}
	}
}
