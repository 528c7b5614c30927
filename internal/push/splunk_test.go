package push

import (
	"strings"
	"testing"
)

var longFieldName = strings.Repeat("a.", maxLayoutKeyBytes)

var splunkExample = []string{
	`{"fields":{"` + longFieldName + `":"b","c.d":[1]},"time":1799999940.001,"host":"h","source":"s","sourcetype":"a","index":"i","event":"a\tb"}`,
	`{"host":"missing"}{"event":""} {"event":"old","time":1} {"event":"invalid","time":"now"}`,
	`[{"event":{"ts":1799999940},"fields":{"service.name":"b"},"source":"s"},`,
	` {"event":{"@timestamp":"ignored"},"time":"1799999940","unknown":{}}, {"event":7}]`,
}

func TestSplunkEvents(t *testing.T) {
	entries, rejection, err := decodeEntries(newEventRequest(t, SplunkEvents, "source=url&channel=1", splunkExample...))
	checkEqual(t, nil, err)
	const urlLabels = `{service_name="url", source="url"}`
	checkEqual(t, []outputEntry{
		{Labels: `{host="h", index="i", service_name="a", source="s", sourcetype="a"}`, Timestamp: eventTime + 1e6, Line: "a\tb",
			Metadata: pairs{strings.ReplaceAll(longFieldName, ".", "_"): "b", "c_d": "[1]"}},
		{Labels: `{service_name="b", source="s"}`, Timestamp: eventTime, Line: `{"ts":1799999940}`},
		{Labels: urlLabels, Timestamp: eventTime, Line: `{"@timestamp":"ignored"}`},
		{Labels: urlLabels, Timestamp: testTime, Line: "7"},
	}, entries, ignoreDerivedFields)
	checkEqual(t, []byte{
		SplunkSuccess, ItemRejected | SplunkMissingEvent, ItemRejected | SplunkBlankEvent, ItemRejected | SplunkInvalidFormat,
		ItemRejected | SplunkInvalidFormat, SplunkSuccess, SplunkSuccess, SplunkSuccess,
	}, []byte(rejection.Items))

	for _, body := range []string{`{"event":"a"}{"event":`, `{"event":"a"},{"event":"b"}`, `text`, `{"event":"a","fields":1}`} {
		requireInvalidPush(t, newRequest(SplunkEvents, []byte(body)), "invalid JSON")
	}
}

func TestSplunkEventKeepsBothServiceNames(t *testing.T) {
	for fields, expectedMetadata := range map[string]pairs{
		`"service.name":"a","service_name":"b"`: {"key": "1", "service_name": "b"},
		`"service_name":"b","service.name":"a"`: {"key": "1", "service_name": "b"},
		`"service.name":"a","service_name":"a"`: {"key": "1"},
		`"service.name":"a","service_name":""`:  {"key": "1"},
		`"service_name":"a","service.name":""`:  {"key": "1"},
	} {
		request := newEventRequest(t, SplunkEvents, "", `{"event":"text","fields":{"key":1,`+fields+`}}`)
		checkEqual(t, []outputEntry{{Labels: `{service_name="a"}`, Timestamp: testTime, Line: "text", Metadata: expectedMetadata}},
			mustDecode(t, request), ignoreDerivedFields)
	}
}

func TestSplunkRawLines(t *testing.T) {
	const labels = `{host="h", service_name="web"}`
	checkEqual(t, []outputEntry{{Labels: labels, Timestamp: testTime, Line: " a {"}, {Labels: labels, Timestamp: testTime}, {Labels: labels, Timestamp: testTime, Line: "b"}},
		mustDecode(t, newEventRequest(t, SplunkRaw, "host=h&label=service_name=web", " a {\r", "", "b")), ignoreDerivedFields)
}

func TestSplunkTimeParameterAppliesToEventsWithoutATime(t *testing.T) {
	const labels, query = `{service_name="web"}`, "label=service_name=web&time=1799999940.5"
	raw := newEventRequest(t, SplunkRaw, query, "b", "a", "a")
	checkEqual(t, []outputEntry{
		{Labels: labels, Timestamp: eventTime + 5e8, Line: "b"}, {Labels: labels, Timestamp: eventTime + 5e8, Line: "a"},
		{Labels: labels, Timestamp: eventTime + 5e8, Line: "a"},
	}, mustDecode(t, raw), ignoreDerivedFields)
	checkEqual(t, []outputEntry{
		{Labels: labels, Timestamp: eventTime, Line: "a"}, {Labels: labels, Timestamp: eventTime, Line: `{"ts":1799999940}`},
		{Labels: labels, Timestamp: eventTime + 5e8, Line: "c"},
	}, mustDecode(t, newEventRequest(t, SplunkEvents, query, `{"event":"a","time":1799999940}{"event":{"ts":1799999940}}{"event":"c"}`)), ignoreDerivedFields)

	for _, text := range []string{"now", "0", "-1"} {
		_, err := ParseMapping(SplunkRaw, "", "time="+text)
		checkEqual(t, true, err != nil)
	}
}

func TestSplunkRawEndsLinesWithCROnlyInATextWithoutLF(t *testing.T) {
	for body, expected := range map[string][]string{"one\rtwo\rthree\r": {"one", "two", "three"}, "1%\r2%\r\nnext": {"1%\r2%", "next"}} {
		checkEqual(t, expected, listLines(mustDecode(t, newEventRequest(t, SplunkRaw, "", body))))
	}
}

func FuzzSplunkEvents(f *testing.F) { fuzzEvents(f, SplunkEvents, strings.Join(splunkExample, "\n")) }

func FuzzSplunkRaw(f *testing.F) { fuzzEvents(f, SplunkRaw, "a\r\n\na") }
