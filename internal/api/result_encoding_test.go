package api

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
)

// requireData compares the members of data that precede stats.
func requireData(t *testing.T, expected string, write func(*jsonStream)) {
	t.Helper()
	stream := &jsonStream{}
	write(stream)
	actual, _, _ := strings.Cut(strings.TrimPrefix(string(stream.buffer), `{"status":"success","data":{`), `,"stats":`)
	if actual != expected || !json.Valid(stream.buffer) {
		t.Errorf("expected valid JSON with\n%s\nactual\n%s", expected, stream.buffer)
	}
}

func newLabels(name, value string) model.Labels { return model.Labels{{Name: name, Value: value}} }

func TestLogResultEncoding(t *testing.T) {
	result := logs.Result{Entries: []logql.Entry{
		{Timestamp: 4, Line: "d", Stream: newLabels("app", "b")},
		{Timestamp: 3, Line: "c", Stream: newLabels("app", "a"), Metadata: newLabels("id", "1"), Parsed: newLabels("n", "2")},
		{Timestamp: 2, Line: "b", Stream: newLabels("app", "a"), Parsed: newLabels("id", "1")},
		{Timestamp: 1, Line: "a", Stream: newLabels("app", "a"), Metadata: newLabels("id", "1")},
	}}
	requireData(t, `"resultType":"streams","result":[`+
		`{"stream":{"app":"a","id":"1","n":"2"},"values":[["3","c"]]},`+
		`{"stream":{"app":"a","id":"1"},"values":[["2","b"],["1","a"]]},`+
		`{"stream":{"app":"b"},"values":[["4","d"]]}]`,
		func(stream *jsonStream) { stream.writeLogResult(result, false) })
	requireData(t, `"resultType":"streams","encodingFlags":["categorize-labels"],"result":[`+
		`{"stream":{"app":"a"},"values":[["3","c",{"structuredMetadata":{"id":"1"},"parsed":{"n":"2"}}],`+
		`["2","b",{"parsed":{"id":"1"}}],["1","a",{"structuredMetadata":{"id":"1"}}]]},`+
		`{"stream":{"app":"b"},"values":[["4","d",{}]]}]`,
		func(stream *jsonStream) { stream.writeLogResult(result, true) })
	requireData(t, `"resultType":"streams","result":[]`, func(stream *jsonStream) { stream.writeLogResult(logs.Result{}, false) })
}

func TestMetricResultEncoding(t *testing.T) {
	points := []logql.Point{
		{Timestamp: 1700000000_000000000, Value: 2e21},
		{Timestamp: 1700000000_500000000, Value: math.NaN()},
		{Timestamp: 1700000001_000000001, Value: math.Inf(1)},
		{Timestamp: -10_250000000, Value: 0.1},
	}
	for expected, result := range map[string]logql.Result{
		`"resultType":"matrix","result":[{"metric":{"a":"1"},"values":[[1700000000,"2000000000000000000000"],` +
			`[1700000000.5,"NaN"],[1700000001.000000001,"+Inf"]]}]`: {
			Type: logql.ResultMatrix, Series: []logql.Series{{Labels: newLabels("a", "1"), Points: points[:3]}},
		},
		`"resultType":"vector","result":[{"metric":{},"value":[-10.25,"0.1"]}]`: {Type: logql.ResultVector, Series: []logql.Series{{Points: points[3:]}}},
		`"resultType":"scalar","result":[-10.25,"0.1"]`:                         {Type: logql.ResultScalar, Series: []logql.Series{{Points: points[3:]}}},
		`"resultType":"vector","result":[]`:                                     {Type: logql.ResultVector},
	} {
		requireData(t, expected, func(stream *jsonStream) { stream.writeMetricResult(metrics.Result{Result: result}) })
	}
}
