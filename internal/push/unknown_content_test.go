package push

import (
	"fmt"
	"strings"
	"testing"
)

const (
	otlpRecordJSON = `{"timeUnixNano": "1800000000000000001", "body": {"stringValue": "payload"}}`
	otlpScopeJSON  = `{"logRecords": [` + otlpRecordJSON + `]}`
)

func newOTLPJSONRequest(record string) *Request {
	return newRequest(OTLPJSON, []byte(`{"resourceLogs": [{"scopeLogs": [{"logRecords": [`+record+`]}]}]}`))
}

func newLegacyRequest(members string) *Request {
	return newRequest(LokiJSON, []byte(`{"streams": [{"labels": "{app=\"web\"}", "entries": [{"ts": "2027-01-15T08:00:00Z"`+members+`}]}]}`))
}

func TestExportWithOnlyUnknownContentIsRefused(t *testing.T) {
	for expected, request := range map[string]*Request{
		`"streams"`:                    newRequest(OTLPJSON, newJSONRequest(newAppStream(inputEntry{testTime, "payload", nil})).Body),
		`"instrumentationLibraryLogs"`: newRequest(OTLPJSON, []byte(`{"resourceLogs": [{"instrumentationLibraryLogs": [`+otlpScopeJSON+`]}]}`)),
		`"logs"`:                       newRequest(OTLPJSON, []byte(`{"resourceLogs": [{"scopeLogs": [{"logs": [`+otlpRecordJSON+`]}]}]}`)),
		"1000":                         newRequest(OTLPProtobuf, appendMessage(nil, 1, appendMessage(nil, 1000, appendMessage(nil, 2, nil)))),
	} {
		if _, _, err := decodeEntries(request); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error that names %s, actual %v", expected, err)
		}
	}
}

func TestUnknownContentBesideRecordsIsReportedOnlyWhereItReplacesThem(t *testing.T) {
	for body, expectsRejection := range map[string]bool{
		`{"resourceLogs": [{"scopeLogs": [` + otlpScopeJSON + `]}, {"instrumentationLibraryLogs": [` + otlpScopeJSON + `]}]}`: true,
		`{"resourceLogs": [{"scopeLogs": [` + otlpScopeJSON + `]}, {"instrumentationLibraryLogs": [ ]}]}`:                     false,
		`{"future": 1, "resourceLogs": [{"future": [1], "scopeLogs": [` + otlpScopeJSON + `, {"schemaUrl": "a"}]}, {}]}`:      false,
	} {
		entries, rejection, err := decodeEntries(newRequest(OTLPJSON, []byte(body)))
		checkEqual(t, []any{1, expectsRejection, nil}, []any{len(entries), rejection.Message != "", err})
	}
}

func TestContentInAnUnknownFormIsKept(t *testing.T) {
	for index, test := range []struct {
		request          *Request
		expectedLine     string
		expectedMetadata pairs
	}{
		{newOTLPJSONRequest(`{"body": {"message": "declined"}}`), `{"message": "declined"}`, nil},
		{newOTLPJSONRequest(`{"attributes": [{"key": "a", "value": {"b": 1}}]}`), "", pairs{"a": `{"b": 1}`}},
		{newOTLPJSONRequest(`{"message": "declined"}`), "", pairs{"message": "declined"}},
		{newOTLPJSONRequest(`{"future": 1, "body": {"stringValue": "a", "future": 1}}`), "a", nil},
		{newLegacyRequest(`, "line": "a", "structuredMetadata": {"id": "1"}`), "a", pairs{"id": "1"}},
		{newLegacyRequest(`, "line": "a", "structuredMetadata": [{"name": "id", "value": "1"}]`), "a", pairs{"id": "1"}},
		{newLegacyRequest(""), "", nil},
	} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			entry := mustDecode(t, test.request)[0]
			checkEqual(t, []any{test.expectedLine, test.expectedMetadata}, []any{entry.Line, entry.Metadata})
		})
	}
}

func TestLegacyEntryWithAnotherMemberThanLineIsRejected(t *testing.T) {
	entries, rejection, err := decodeEntries(newLegacyRequest(`, "message": "payload"`))
	checkEqual(t, []any{0, true, nil}, []any{len(entries), strings.Contains(rejection.Message, `"message"`), err})
}

func TestLabelsAndLevelSurviveTooManyAttributes(t *testing.T) {
	var attributes string
	for index := range maxCollectedPairsFactor*defaultLimits.MaxMetadataPairs + 1 {
		attributes += fmt.Sprintf(`{"key": "a%d", "value": {"intValue": 1}},`, index)
	}
	entry := mustDecode(t, newRequest(OTLPJSON, []byte(`{"resourceLogs": [{
		"resource": {"attributes": [`+attributes+`{"key": "service.name", "value": {"stringValue": "checkout"}}]},
		"scopeLogs": [{"logRecords": [{"attributes": [`+attributes+`{"key": "level", "value": {"stringValue": "error"}}]}]}]}]}`)))[0]
	checkEqual(t, []string{`{service_name="checkout"}`, "error"}, []string{entry.Labels, entry.Level})
}

func TestLegacyMetadataOfAnotherTypeRejectsOnlyItsEntry(t *testing.T) {
	for _, metadata := range []string{`"text"`, `[1]`} {
		_, rejection, err := decodeEntries(newLegacyRequest(`, "line": "a", "structuredMetadata": ` + metadata))
		checkEqual(t, []any{1, nil}, []any{rejection.EntryCount, err})
	}
}
