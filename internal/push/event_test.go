package push

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/status"
)

// eventTime is 2027-01-15T07:59:00Z, a minute before testTime.
const eventTime = testTime - int64(time.Minute)

const unknownLabels = `{service_name="unknown_service"}`

var ignoreDerivedFields = cmpopts.IgnoreFields(outputEntry{}, "Origin", "Position", "Occurrence", "Level")

func newEventRequest(t failer, format Format, rawQuery string, lines ...string) *Request {
	t.Helper()
	request := newRequest(format, []byte(strings.Join(lines, "\n")))
	var err error
	if request.Mapping, err = ParseMapping(format, "", rawQuery); err != nil {
		t.Fatalf("parse %q: %v", rawQuery, err)
	}
	return request
}

func requireInvalidPush(t *testing.T, request *Request, expectedText string) {
	t.Helper()
	if _, _, err := decodeEntries(request); err == nil || status.GetCode(err) != status.InvalidArgument || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%.100q: expected 400 with %q, actual %v", request.Body, expectedText, err)
	}
}

func TestEventTimes(t *testing.T) {
	for expected, texts := range map[int64][]string{
		eventTime: {
			"1799999940", "1799999940000", "1799999940000000", "1799999940000000000", "1799999940.", "1.79999994E9", "0.0179999994e+11",
			"2027-01-15T07:59:00Z", "2027-01-15 07:59:00", "2027-01-15t07:59z", "2027-01-15T09:59:00+0200", "2027-01-15 02:59:00 -05",
			"2027-01-15 07:59:00 UTC", "2027-01-15 07:59:00 GMT", "2027-01-15T07:59Z[UTC]", "2027-01-15 04:59:00 -0300 -03",
			"20270115T075900Z", "20270115T0759", "20270115T095900+0200", "20270115T07:59:00Z", "2027-01-15T075900Z", "20270115 025900-05",
			"2027-015T07:59:00Z", "2027015T075900Z", "2027-W02-5T07:59Z", "2027W025T0759Z", "20270115T075860Z", "2027-01-14T24:00-07:59",
			"2027-01-15T07.5-00:29",
		},
		eventTime + 123_456_000: {
			"1799999940.123456", "1799999940123.456", "1799999940123456", "1799999940.1234560000001", "2027-01-15T07:59:00.123456Z",
			"2027-01-15 07:59:00,123456", "2027-01-15T13:29:00.123456+05:30", "2027-01-15 07:59:00.123456 +0000 UTC",
			"2027-01-15 08:59:00.123456 +0100 CET m=+12.000000001", "2027-01-15T04:59:00.123456000-03:00[America/Argentina/Buenos_Aires]",
			"20270115T075900.123456Z", "20270115T075900,1234560009Z", "2027-01-15T07:59.0020576Z",
		},
		testTime - int64(8*time.Hour): {"2027-01-15"},
		math.MaxInt64:                 {"99999999999", "1e100", "99999999999999999999999", "9999-01-01T00:00:00Z"},
		0:                             {"0", "0.0", "1e-100"},
	} {
		for _, text := range texts {
			if actual, isValid := parseEventTime(text); !isValid || actual != expected {
				t.Errorf("%q: expected %d, actual %d and validity %t", text, expected, actual, isValid)
			}
		}
	}
	for _, text := range []string{
		"", ".", "e9", "1e", "-1", "1.2.3", "NaN", "true", "2027-13-01", "2027-01-15T", "2027-01-15T07:59:00 CET",
		"2027-01-15T07:59:00[Europe/Zurich]", "2027-01-15 07:59:00 NZDT", "2027-01-15 07:59:00 +05 30",
		"20271315T075900Z", "20270115T076000Z", "20270115T240001Z", "20270115T07590Z", "2027-366T00Z", "2027-W53-1T00Z", "20270115T075900 CET",
	} {
		if actual, isValid := parseEventTime(text); isValid || actual != 0 {
			t.Errorf("%q: expected an invalid time, actual %d", text, actual)
		}
	}
}

func TestUnreadableTimeRejectsTheEvent(t *testing.T) {
	for _, value := range []string{`{"seconds":1799999940}`, `["2027-01-15T07:59:00Z"]`, `{}`, `""`, `0`, `1e-100`, `"1970-01-01T00:00:00Z"`} {
		for _, request := range []*Request{
			newEventRequest(t, JSONLines, "", `{"@timestamp":`+value+`}`),
			newEventRequest(t, JSONLines, "time_field=a.t&label_fields=a.t.seconds", `{"a":{"t":`+value+`}}`),
			newEventRequest(t, ElasticsearchBulk, "", `{"index":{}}`, `{"@timestamp":`+value+`}`),
			newEventRequest(t, SplunkEvents, "", `{"event":"a","time":`+value+`}`),
			newEventRequest(t, SplunkEvents, "", `{"event":{"@timestamp":`+value+`}}`),
		} {
			entries, rejection, err := decodeEntries(request)
			if err != nil || len(entries) > 0 || !strings.Contains(rejection.Message, "invalid time") {
				t.Errorf("%s: expected a rejection for the time; actual entries %v, message %q, error %v", request.Body, entries, rejection.Message, err)
			}
		}
	}
}

func TestOTLPRecordKeepsATimeThatIsNoInteger(t *testing.T) {
	for _, value := range []string{`"2027-01-15T07:59:00.5Z"`, `1799999940.5`} {
		checkEqual(t, eventTime+5e8, mustDecode(t, newOTLPJSONRequest(`{"timeUnixNano":`+value+`}`))[0].Timestamp)
	}
}

func TestJSONLinesFramings(t *testing.T) {
	const first, second = `{"date":1799999940.5,"log":"a\n"}`, `{"log": "größe"}`
	expected := []outputEntry{
		{Labels: unknownLabels, Timestamp: eventTime + 5e8, Line: first}, {Labels: unknownLabels, Timestamp: testTime, Line: second},
	}
	for _, framing := range []string{"%s\n%s", "\ufeff%s\r\n\r\n %s \r\n", "%s%s", "[%s,%s]", "[\n%s,\n%s\n]\n", "[%s]\n[%s]"} {
		request := newEventRequest(t, JSONLines, "", fmt.Sprintf(framing, first, second))
		checkEqual(t, expected, mustDecode(t, request), ignoreDerivedFields)
		checkEqual(t, mustDecode(t, request), mustDecode(t, gzipRequest(request)))
	}
	const indented = "{\n  \"log\": \"a\"\n}"
	checkEqual(t, indented, mustDecode(t, newEventRequest(t, JSONLines, "", indented))[0].Line)

	requireInvalidPush(t, newEventRequest(t, JSONLines, "", `[{"a":1},2]`), "expected an object")
	requireInvalidPush(t, newRequest(JSONLines, newJSONRequest(seedStreams...).Body), "/loki/api/v1/push")
	requireInvalidPush(t, newRequest(JSONLines, []byte(`{ "resourceLogs": []}`)), "/v1/logs")
}

func TestInvalidJSONLineRejectsOnlyItself(t *testing.T) {
	entries, rejection, err := decodeEntries(newEventRequest(t, JSONLines, "",
		`[INFO] text`, `{"app":"cut","time":1799999940,"a":{`, `{"n":1}`, `{"a":"cut`, `null`, "\x00", `{"@timestamp":"now"}`, `{"n":2}`))
	checkEqual(t, nil, err)
	checkEqual(t, []outputEntry{
		{Labels: unknownLabels, Timestamp: testTime, Line: `{"n":1}`}, {Labels: unknownLabels, Timestamp: testTime, Line: `{"n":2}`},
	}, entries, ignoreDerivedFields)
	if !strings.HasPrefix(rejection.Message, "6 entries rejected, 2 accepted; first cause: invalid JSON at byte 1: expected an object") {
		t.Errorf("unexpected message %q", rejection.Message)
	}
}

func TestMappingSelectsLabelsAndTimestamp(t *testing.T) {
	for _, test := range []struct {
		rawQuery, line, expectedLabels string
		expectedTimestamp              int64
	}{
		{"", `{"service":{"name":"a"},"time":1799999940000,"date":1799999999}`, `{service_name="a"}`, eventTime},
		{"", `{"service.name":"a","time":0.25,"ts":"soon","date":"2027-01-14"}`, `{service_name="a"}`, testTime},
		{"", `{"app":"w\u0065b","time":0.25,"ts":1799999940,"other":{"app":"b","@timestamp":1},"":1}`, appLabels, eventTime},
		{"", `{"app":["a"],"service":null,"@timestamp":null}`, unknownLabels, testTime},
		{"label=job=a=b&refresh=true", `{"app":"web"}`, `{job="a=b", service_name="a=b"}`, testTime},
		{"label=app=web&label_fields=app", `{}`, appLabels, testTime},
		{"label=app=other&label_fields=app", `{"app":"web"}`, appLabels, testTime},
		{"label_fields=k.l.a,k.n,+code&time_field=k.t", `{"k":{"l.a":"x","t":1799999940,"n":true},"code":7,"@timestamp":1}`,
			`{code="7", k_l_a="x", k_n="true", service_name="unknown_service"}`, eventTime},
	} {
		checkEqual(t, []outputEntry{{Labels: test.expectedLabels, Timestamp: test.expectedTimestamp, Line: test.line}},
			mustDecode(t, newEventRequest(t, JSONLines, test.rawQuery, test.line)), ignoreDerivedFields)
	}
	for _, rawQuery := range []string{
		"label=a", "label=a.b=c", "label=a=%ff", "%zz", "label_fields=" + strings.Repeat("a,", maxLabelFieldCount+1), strings.Repeat("a", maxMappingBytes+1),
	} {
		if _, err := ParseMapping(JSONLines, "", rawQuery); err == nil || status.GetCode(err) != status.InvalidArgument {
			t.Errorf("%.50q: expected 400, actual %v", rawQuery, err)
		}
	}
}

// The events must give the entries of the equivalent Loki push, with the same identities and levels.
func TestEventsOfAlternatingStreamsEqualALokiPush(t *testing.T) {
	var lines []string
	var streams []inputStream
	for index := range 600 {
		app, timestamp := fmt.Sprint("app", index/2*index%7), eventTime+int64(index/3)*1000
		if index%100 == 50 {
			app = strings.Repeat("x", MaxLabelValueBytes+1)
		}
		lines = append(lines, fmt.Sprintf(`{"app":%q,"ts":%d,"level":%q}`, app, timestamp, []string{"warn", "info"}[index%2]))
		streams = append(streams, inputStream{pairs{"app": app}, []inputEntry{{Timestamp: timestamp, Line: lines[index]}}})
	}
	expected, expectedRejection, _ := decodeEntries(newJSONRequest(streams...))
	actual, actualRejection, err := decodeEntries(newEventRequest(t, JSONLines, "", lines...))
	checkEqual(t, nil, err)
	checkEqual(t, 594, len(actual))
	checkEqual(t, expected, actual)
	checkEqual(t, expectedRejection, actualRejection)
}

func TestShortEventsStayWithinTheMemoryEstimate(t *testing.T) {
	request := newRequest(JSONLines, []byte(strings.Repeat("{}", minSizeEstimate/2)))
	if _, err := new(Decoder).Decode(request, defaultLimits, minSizeEstimate); !errors.Is(err, ErrSizeUnderestimated) {
		t.Errorf("expected ErrSizeUnderestimated, actual %v", err)
	}
	checkEqual(t, minSizeEstimate/2, len(mustDecode(t, request)))
}

// fuzzEvents mutates the body and the URL query of a push.
func fuzzEvents(f *testing.F, format Format, seeds ...string) {
	for _, seed := range seeds {
		f.Add("", seed)
		f.Add("label=job=a&label_fields=a.b,app&time_field=a.t&source=s", seed)
	}
	f.Fuzz(func(t *testing.T, rawQuery, body string) {
		if mapping, err := ParseMapping(format, url.PathEscape(rawQuery), rawQuery); err == nil {
			request := newRequest(format, []byte(body))
			// The odd arrival time keeps events with a timestamp apart from those without one.
			request.Mapping, request.Arrival = mapping, request.Arrival+271_829
			checkDecode(t, request)
		}
	})
}

func FuzzJSONLines(f *testing.F) {
	fuzzEvents(f, JSONLines, `{"app":"a\n","a":{"b":1.5,"t":1799999940}}`+"\n"+`{"time":"2027-01-15 07:59:00+00"}{`, "[{\n\"a\":[null]},{}]")
}

// FuzzJSONLineValidity requires that an object which encoding/json accepts is stored unchanged.
func FuzzJSONLineValidity(f *testing.F) {
	f.Add(`[-0.5e+3, true, null, {"a\\":"\u00e9\" text of more than eight bytes\ud800"}, [], {}]`)
	f.Fuzz(func(t *testing.T, value string) {
		if line := `{"value":` + value + `}`; json.Valid([]byte(value)) && !strings.Contains(value, "\n") && len(line) <= defaultLimits.MaxLineBytes {
			checkEqual(t, line, mustDecode(t, newRequest(JSONLines, []byte(line)))[0].Line)
		}
	})
}

func FuzzEventTime(f *testing.F) {
	f.Add("1799999940.123e0", eventTime+1)
	f.Add("2027-01-15 07:59 +0100", testTime)
	f.Fuzz(func(t *testing.T, text string, timestamp int64) {
		if actual, isValid := parseEventTime(text); !isValid && actual != 0 {
			t.Errorf("the invalid time %q has the timestamp %d", text, actual)
		}
		timestamp = max(timestamp, minPlausibleTimestamp)
		for _, formatted := range []string{
			fmt.Sprint(timestamp), fmt.Sprintf("%d.%09d", timestamp/1e9, timestamp%1e9), fmt.Sprintf("%d.%06d", timestamp/1e6, timestamp%1e6),
			time.Unix(0, timestamp).In(time.FixedZone("", -5400)).Format("2006-01-02 15:04:05.999999999Z0700"),
		} {
			actual, _ := parseEventTime(formatted)
			checkEqual(t, timestamp, actual)
		}
	})
}
