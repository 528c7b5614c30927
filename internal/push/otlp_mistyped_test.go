package push

import (
	"fmt"
	"strings"
	"testing"
)

func TestMistypedOTLPContainersAreKeptAsText(t *testing.T) {
	decodeRecord := func(resource, members string) outputEntry {
		body := fmt.Sprintf(`{"resourceLogs":[{"resource":{"attributes":%s},"scopeLogs":[{"logRecords":[{"timeUnixNano":"%d",%s}]}]}]}`, resource, testTime, members)
		entries := mustDecode(t, newRequest(OTLPJSON, []byte(body)))
		checkEqual(t, 1, len(entries))
		return entries[0]
	}
	for _, value := range []string{`"kvlistValue":{"a":"b"}`, `"kvlistValue":[{"key":"a"}]`, `"arrayValue":["a"]`, `"arrayValue":{"items":["a"]}`} {
		_, expected, _ := strings.Cut(value, ":")
		checkEqual(t, expected, decodeRecord("[]", `"body":{`+value+`}`).Line)
	}
	for attributes, expected := range map[string]pairs{
		`{"a":"b","c":{"d":1},"e":null}`:                             {"a": "b", "c": `{"d":1}`},
		`[{"stringValue":"b","key":"a"}]`:                            {"a": "b"},
		`[{"name":"a","value":"b"}]`:                                 {"name": "a", "value": "b"},
		`{"user":"a","key":"b"}`:                                     {"user": "a", "key": "b"},
		`{"key":"a","value":"b","user":"c"}`:                         {"key": "a", "value": "b", "user": "c"},
		`{"key":"a","value":{"stringValue":"b"}}`:                    {"a": "b"},
		`[{"key":"a","later":1},{"key":"b","value":{"intValue":2}}]`: {"b": "2"},
		`["a"]`: {"attributes": "a"},
		`[{"key":"a","value":{"stringValue":"b"},"later":1}]`: {"a": "b"},
	} {
		checkEqual(t, expected, decodeRecord("[]", `"body":"line","attributes":`+attributes).Metadata)
	}
	checkEqual(t, `{service_name="shop"}`, decodeRecord(`{"service.name":"shop"}`, `"body":"line"`).Labels)
}
