package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/localcluster"
)

// TestGrafanaRequests sends what Grafana's Loki data source and Logs Drilldown send, and compares the response text,
// since Grafana depends on the order of its members.
func TestGrafanaRequests(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{NodeCount: 3})
	const jsonLine = `{"level":"error","http":{"status":500},"app":"x"}`
	const firstLogfmtLine, secondLogfmtLine = "level=info took=15ms size=2KB ratio=1 ok=true", "level=info took=2s size=1MiB ratio=0.5 ok=7"
	getTime := func(seconds int) time.Time { return baseTime.Add(time.Duration(seconds) * time.Second) }
	writer := cluster.getClient(t, 0, "acme")
	writer.push(newStream(labels{"app": "api", "pod": "a"}, getTime(1), jsonLine), newStream(labels{"app": "db"}, getTime(1), "ready"))
	writer.push(newStream(labels{"app": "api", "pod": "b"}, getTime(1), firstLogfmtLine),
		newStream(labels{"app": "api", "pod": "b"}, getTime(3), secondLogfmtLine))

	start, end := "start="+formatTime(baseTime), "end="+formatTime(getTime(4))
	rfc3339Start, rfc3339End := "start="+baseTime.Format(time.RFC3339), "end="+getTime(4).UTC().Format("2006-01-02T15:04:05.000Z")
	const pipeline = `query={service_name="api", __stream_shard__=""} | json | logfmt | drop __error__, __error_details__`
	formatPoint := func(seconds, value int) string { return fmt.Sprintf(`[%d,"%d"]`, getTime(seconds).Unix(), value) }
	formatSample := func(metric string, value int) string {
		return `{"metric":` + metric + `,"value":` + formatPoint(4, value) + `}`
	}
	formatResult := func(elements ...string) string {
		return `"result":[` + strings.Join(elements, ",") + `],"stats":{"summary":{`
	}
	logfmtBytes := len(firstLogfmtLine + secondLogfmtLine)
	apiBytes := len(jsonLine) + logfmtBytes
	levelHistogram := formatResult(`{"metric":{"detected_level":"error"},"values":[`+formatPoint(2, 1)+`]}`,
		`{"metric":{"detected_level":"info"},"values":[`+formatPoint(2, 1)+`,`+formatPoint(4, 1)+`]}`)
	formatPodB := func(seconds int, line string) string {
		return formatResult(`{"stream":{"app":"api","pod":"b","service_name":"api"},"values":[["` + formatTime(getTime(seconds)) + `","` + line +
			`",{"structuredMetadata":{"detected_level":"info"}}]]}`)
	}

	requests := []struct {
		name, endpoint string
		parameters     []string
		expected       string
	}{
		{"health-check", "query", []string{"direction=backward", "query=vector(1)+vector(1)", "time=4000000000"},
			`"resultType":"vector",` + formatResult(`{"metric":{},"value":[4000000000,"2"]}`)},
		{"explore", "query_range", []string{"query={pod=\"b\"} |= ``", "limit=1", "direction=backward", "step=2000ms"},
			`{"status":"success","data":{"resultType":"streams","encodingFlags":["categorize-labels"],` + formatPodB(3, secondLogfmtLine)},
		{"log-volume", "query_range", []string{`query=sum by (level, detected_level) (count_over_time({app="api"} | drop __error__ [2s]))`, "step=2000ms"}, levelHistogram},
		{"context-before", "query_range", []string{`query={app="api",pod="b"}`, "direction=backward", "limit=10", "end=" + formatTime(getTime(3))}, formatPodB(1, firstLogfmtLine)},
		{"context-after", "query_range", []string{`query={app="api",pod="b"}`, "direction=forward", "limit=10", "start=" + formatTime(getTime(3))}, formatPodB(3, secondLogfmtLine)},
		{"labels", "labels", nil, `{"status":"success","data":["app","pod","service_name"]}`},
		{"label-values", "label/pod/values", []string{`query={app="api"}`}, `"data":["a","b"]`},
		{"stream-shards", "label/__stream_shard__/values", nil, `"data":[]`},
		{"series", "series", []string{`match[]={app="db"}`}, `"data":[{"app":"db","service_name":"db"}]`},
		{"format", "format_query", []string{`query={app = "api"}|="x"`}, `{"data":"{app=\"api\"} |= \"x\"","status":"success"}`},
		{"stats", "index/stats", []string{`query={app="api"}`}, `"entries":3,"streams":2}`},
		{"stats-without-streams", "index/stats", []string{`query={app="none"}`}, `{"bytes":0,"chunks":0,"entries":0,"streams":0}`},
		{"services", "index/volume", []string{`query={service_name=~".+"}`, "limit=5000", rfc3339Start, rfc3339End},
			`"resultType":"vector",` + formatResult(formatSample(`{"service_name":"api"}`, apiBytes), formatSample(`{"service_name":"db"}`, 5))},
		{"volume-of-target-labels", "index/volume", []string{`query={app=~".+"}`, "targetLabels=pod,app", "limit=1"},
			formatResult(formatSample(`{"app":"api","pod":"b"}`, logfmtBytes))},
		{"volume-by-labels", "index/volume", []string{`query={app=~".+",pod!="c"}`, "aggregateBy=labels"},
			formatResult(formatSample(`{"app":""}`, apiBytes+5), formatSample(`{"pod":""}`, apiBytes))},
		{"volume-without-streams", "index/volume", []string{`query={app="db"}`, "targetLabels=pod"}, formatResult()},
		{"volume-range", "index/volume_range", []string{`query={pod="b"}`, "step=3"}, `"resultType":"matrix",` +
			formatResult(`{"metric":{"pod":"b"},"values":[`+formatPoint(3, len(firstLogfmtLine))+`,`+formatPoint(4, len(secondLogfmtLine))+`]}`)},
		{"service-levels", "query_range", []string{`query=sum by (detected_level) (count_over_time({service_name="api"} | drop __error__ [2s]))`, "step=2s"}, levelHistogram},
		{"detected-labels", "detected_labels", []string{pipeline, rfc3339Start, rfc3339End},
			`{"detectedLabels":[{"label":"app","cardinality":1},{"label":"pod","cardinality":2},{"label":"service_name","cardinality":1}]}`},
		{"patterns", "patterns", []string{pipeline, "step=10s"},
			fmt.Sprintf(`"data":[{"pattern":"level=info took=<_> size=<_> ratio=<_> ok=<_>","level":"info","samples":[[%d,2]],"regexp":"^level=info took=`, baseTime.Unix())},
		{"second-pattern", "patterns", []string{pipeline, "step=10s"}, `$"},{"pattern":`},
		{"detected-fields", "detected_fields", []string{pipeline, rfc3339Start, rfc3339End}, `{"fields":[` +
			`{"label":"app_extracted","type":"string","cardinality":1,"parsers":["json"],"jsonPath":["app"]},` +
			`{"label":"detected_level","type":"string","cardinality":2,"parsers":null},` +
			`{"label":"http_status","type":"int","cardinality":1,"parsers":["json"],"jsonPath":["http","status"]},` +
			`{"label":"level","type":"string","cardinality":2,"parsers":["json","logfmt"],"jsonPath":["level"]},` +
			`{"label":"ok","type":"string","cardinality":2,"parsers":["logfmt"]},` +
			`{"label":"ratio","type":"float","cardinality":2,"parsers":["logfmt"]},` +
			`{"label":"size","type":"bytes","cardinality":2,"parsers":["logfmt"]},` +
			`{"label":"took","type":"duration","cardinality":2,"parsers":["logfmt"]}],"limit":1000}`},
		{"no-detected-fields", "detected_fields", []string{`query={app="none"}`, "field_limit=5"}, `{"fields":[],"limit":5}`},
		{"field-values", "detected_field/took/values", []string{pipeline}, `{"limit":1000,"values":["15ms","2s"]}`},
		{"sampled-field-values", "detected_field/took/values", []string{pipeline, "line_limit=1"}, `"values":["2s"]`},
		{"limits", "drilldown-limits", nil, `"volume_enabled":true},"pattern_ingester_enabled":true`},
		{"build", "status/buildinfo", nil, `"goVersion":"go`},
	}
	checkRequests := func(phase string) {
		for _, request := range requests {
			t.Run(phase+"/"+request.name, func(t *testing.T) {
				cluster.getClient(t, 1, "acme").withHeader("X-Loki-Response-Encoding-Flags", "categorize-labels").
					get(request.endpoint, append([]string{start, end}, request.parameters...)...).requireStatus(http.StatusOK, request.expected)
			})
		}
	}
	checkRequests("records")
	// The statistics count each unflushed copy of a hedged push, so each attempt uses a new tenant.
	const expectedStatistics = `"totalBytesProcessed":5,"totalLinesProcessed":1,`
	attemptCount := 0
	waitUntil(t, "the statistics of one unflushed line are "+expectedStatistics, func() bool {
		attemptCount++
		tenant := fmt.Sprint("statistics-", attemptCount)
		cluster.getClient(t, 0, tenant).push(newStream(labels{"app": "db"}, getTime(1), "ready"))
		received := cluster.getClient(t, 1, tenant).get("query_range", start, end, `query={app="db"}`).requireStatus(http.StatusOK)
		return strings.Contains(string(received.body), expectedStatistics)
	})
	cluster.flush(t)
	cluster.compact(t, 2)
	checkRequests("compacted")
	cluster.getClient(t, 1, "acme").get("query_range", start, end, `query={app="db"}`).requireStatus(http.StatusOK, expectedStatistics)

	writer.openTail(`{app="db"}`).requireLines("ready")
	writer.get("format_query", "query={app=").requireStatus(http.StatusBadRequest, `"status":"invalid-query"`, "parse error")
	for endpoint, parameter := range map[string]string{
		"index/stats": "query=vector(1)", "index/volume": "targetLabels=a-b", "index/volume_range": "step=0.00001",
		"detected_labels": "query={", "detected_fields": "line_limit=5001",
	} {
		writer.get(endpoint, `query={app="api"}`, parameter).requireStatus(http.StatusBadRequest)
	}
}
