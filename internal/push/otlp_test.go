package push

import (
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

const otlpExample = `{"resourceLogs": [{
  "scopeLogs": [{
    "logRecords": [
      {"timeUnixNano": "1800000000000000001", "observedTimeUnixNano": 1800000000000000009, "severityNumber": 13, "severityText": "W",
       "traceId": "0102030405060708090A0B0C0D0E0F10", "spanId": "0000000000000000", "flags": 1, "eventName": "e", "droppedAttributesCount": 2,
       "body": {"stringValue": "first\n"}, "unknownField": [1],
       "attributes": [
         {"key": "record.wins", "value": {"intValue": "-201"}},
         {"key": "user", "value": {"kvlistValue": {"values": [
           {"key": "plan", "value": {"kvlistValue": {"values": [{"key": "tier", "value": {"stringValue": "gold"}}]}}},
           {"key": "ratio", "value": {"doubleValue": 0.25}}]}}},
         {"key": "1st", "value": {"boolValue": false}},
         {"key": "raw", "value": {"bytesValue": "AQI="}},
         {"key": "unset", "value": {}}]},
      {"observedTimeUnixNano": "1800000000000000002", "severityNumber": "SEVERITY_NUMBER_ERROR",
       "body": {"kvlistValue": {"values": [
         {"key": "z", "value": {"arrayValue": {"values": [{"intValue": 1}, {}, {"doubleValue": "NaN"}, {"bytesValue": "AQI"}]}}},
         {"key": "a", "value": {"stringValue": "<\"\u0001>"}}]}}}],
    "scope": {"name": "library", "version": "1", "attributes": [
      {"key": "record.wins", "value": {"stringValue": "scope"}}, {"key": "scope.wins", "value": {"stringValue": "scope"}}]}
  }, {"logRecords": [{"body": null}]}],
  "resource": {"attributes": [
    {"key": "k8s.container.name", "value": {"stringValue": "checkout"}}, {"key": "scope.wins", "value": {"stringValue": "resource"}}]}
}, {"scopeLogs": [{"logRecords": [{"timeUnixNano": "1800000000000000003"}]}]}]}`

// newOTLPExampleProtobuf encodes otlpExample with the generated code, whose JSON form has IDs in base64.
func newOTLPExampleProtobuf(t testing.TB) []byte {
	text := strings.NewReplacer("0102030405060708090A0B0C0D0E0F10", "AQIDBAUGBwgJCgsMDQ4PEA==", `"0000000000000000"`, `"AAAAAAAAAAA="`).Replace(otlpExample)
	var data logs.LogsData
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(text), &data); err != nil {
		t.Fatal(err)
	}
	return marshalProtobuf(t, &data)
}

func marshalProtobuf(t testing.TB, data *logs.LogsData) []byte {
	body, err := proto.Marshal(data)
	if err != nil {
		t.Fatal(err)
	}
	return body
}

func TestOTLPMapping(t *testing.T) {
	const labels = `{k8s_container_name="checkout", service_name="checkout"}`
	expected := []outputEntry{
		{Labels: labels, Timestamp: testTime, Level: "unknown", Metadata: pairs{"scope_wins": "resource"}},
		{Labels: labels, Timestamp: testTime + 1, Line: "first\n", Level: "warn", Metadata: pairs{
			"scope_name": "library", "scope_version": "1", "scope_wins": "scope", "record_wins": "-201", "user_plan_tier": "gold",
			"user_ratio": "0.25", "key_1st": "false", "raw": "AQI=", "severity_number": "13", "severity_text": "W", "flags": "1",
			"trace_id": "0102030405060708090a0b0c0d0e0f10", "event_name": "e", "dropped_attributes_count": "2", "observed_timestamp": "1800000000000000009"}},
		{Labels: labels, Timestamp: testTime + 2, Line: `{"a":"<\"\u0001>","z":[1,null,"NaN","AQI="]}`, Level: "error", Metadata: pairs{
			"scope_name": "library", "scope_version": "1", "scope_wins": "scope", "record_wins": "scope", "severity_number": "17"}},
		{Labels: `{service_name="unknown_service"}`, Timestamp: testTime + 3, Level: "unknown"},
	}
	actual := mustDecode(t, newRequest(OTLPJSON, []byte(otlpExample)))
	checkEqual(t, expected, actual, ignoreOrigin)
	checkEqual(t, actual, mustDecode(t, gzipRequest(newRequest(OTLPProtobuf, newOTLPExampleProtobuf(t)))))
}

func TestEmptyOTLPRequestIsValid(t *testing.T) {
	for _, request := range []*Request{newRequest(OTLPProtobuf, nil), newRequest(OTLPJSON, []byte(`{"resourceLogs":[]}`)), newRequest(OTLPJSON, []byte(`{}`))} {
		checkEqual(t, 0, len(mustDecode(t, request)))
	}
}

func newStringAttribute(name, value string) *common.KeyValue {
	return &common.KeyValue{Key: name, Value: &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: value}}}
}

func newOTLPRequest(t testing.TB, resourceAttributes []*common.KeyValue, records ...*logs.LogRecord) *Request {
	return newRequest(OTLPProtobuf, marshalProtobuf(t, &logs.LogsData{ResourceLogs: []*logs.ResourceLogs{{
		Resource: &resource.Resource{Attributes: resourceAttributes}, ScopeLogs: []*logs.ScopeLogs{{LogRecords: records}}}}}))
}

func TestInvalidOTLPRecordsAreCounted(t *testing.T) {
	entries, rejection, err := decodeEntries(newOTLPRequest(t, nil, &logs.LogRecord{TimeUnixNano: 1}, &logs.LogRecord{}, &logs.LogRecord{TimeUnixNano: 1 << 63}))
	if err != nil || len(entries) != 1 || rejection.EntryCount != 2 {
		t.Errorf("expected 1 entry and 2 rejected; actual %d, %+v, error %v", len(entries), rejection, err)
	}
}
