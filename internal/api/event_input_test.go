package api

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"testing"
)

func TestEventInputResponses(t *testing.T) {
	fixture := newInputFixture(t)
	const bulkItem, splunkTarget, splunkEvent = "{\"create\":{}}\n{\"log\":\"a\"}\n", "POST /services/collector/event", `{"event":"a"}`
	for _, test := range []struct {
		target, body       string
		headers            []string
		expectedStatus     int
		expectedText       string
		expectedEntryCount int64
	}{
		{"POST /ndjson", "{}\n{}", nil, 204, "", 2},
		{"POST /", "[{},{}]", nil, 204, "", 2},
		{"POST /ndjson", "{}\ntext", nil, 400, "1 entries rejected, 1 accepted", 1},
		{"POST /ndjson?label=a", "{}", nil, 400, "NAME=VALUE", 0},
		{"POST /", "\x92", []string{"Content-Type", "application/msgpack"}, 415, "expected JSON", 0},

		{"POST /_bulk", bulkItem, nil, 200, `{"took":0,"errors":false,"items":[{"create":{"status":201}}]}`, 1},
		{"PUT /logs/_bulk?refresh=true", bulkItem + `{"delete":{}}`, nil, 200,
			`"errors":true,"items":[{"create":{"status":201}},{"delete":{"status":400,"error":{"type":"illegal_argument_exception"`, 1},
		{"POST /logs/_bulk", bulkItem + "\"\xff", nil, 400, `{"error":{"type":"illegal_argument_exception","reason":"invalid JSON at byte 26`, 0},
		{"POST /_bulk", bulkItem, []string{"Content-Encoding", "br"}, 415, `"status":415`, 0},
		{"POST /_bulk", bulkItem, []string{tenantHeader, "limited"}, 429, "es_rejected_execution_exception", 0},
		{"POST /_bulk", bulkItem, []string{tenantHeader, "suspended"}, 403, "security_exception", 0},
		{"POST /logs/_doc", "{\n}", nil, 201, `"created"`, 1},
		{"POST /logs/_doc/", "{}", nil, 201, `"created"`, 1},
		{"POST /logs/_doc/", "text", nil, 400, "illegal_argument_exception", 0},
		{"POST /system/events", `{"@timestamp":1}`, nil, 400, `in stream {index=\"system\"`, 0},
		{"GET /", "", []string{"Accept", "application/json"}, 200, `"number":"8.0.0"`, 0},
		{"GET /", "", []string{"Accept", "text/html,application/json"}, 200, "<html", 0},
		{"GET /_cluster/health", "", nil, 200, `"green"`, 0},

		{splunkTarget, splunkEvent + splunkEvent, []string{"Authorization", "Splunk acme-writer"}, 200, `{"text":"Success","code":0}`, 2},
		{"POST /services/collector/raw?sourcetype=a", "a\nb\n", nil, 200, `"code":0`, 2},
		{splunkTarget, " ", nil, 400, `"code":5}`, 0},
		{splunkTarget, splunkEvent + "{", nil, 400, `"code":6}`, 0},
		{splunkTarget, splunkEvent + "{}" + splunkEvent, nil, 400, `"code":12,"invalid-event-number":1}`, 2},
		{splunkTarget, splunkEvent, []string{"Authorization", "Splunk unknown"}, 401, `"code":4}`, 0},
		{splunkTarget, splunkEvent, []string{"Authorization", "Other token"}, 401, `"code":2}`, 0},
		{splunkTarget, splunkEvent, []string{"Authorization", "Splunk acme-reader"}, 403, `"code":1}`, 0},
		{splunkTarget, splunkEvent, []string{tenantHeader, "unavailable"}, 503, `"code":9}`, 0},
	} {
		response, entryCount := fixture.sendRequest(test.target, test.body, test.headers...)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) || entryCount != test.expectedEntryCount {
			t.Errorf("%s %q: expected %d %q and %d entries, actual %d %.300q and %d", test.target, test.body,
				test.expectedStatus, test.expectedText, test.expectedEntryCount, response.Code, response.Body, entryCount)
		}
		if response.Header().Get("Content-Type") == "application/json" && !json.Valid(response.Body.Bytes()) {
			t.Errorf("%s %q: invalid JSON %q", test.target, test.body, response.Body)
		}
		if isRetryable := response.Code >= http.StatusTooManyRequests; isRetryable != (response.Header().Get("Retry-After") != "") {
			t.Errorf("%s: status %d has Retry-After %q", test.target, response.Code, response.Header().Get("Retry-After"))
		}
	}
}

func TestOnlyRsyslogGetsAnIncompleteRetryableError(t *testing.T) {
	fixture := newInputFixture(t)
	for _, tenantID := range []string{"limited", "unavailable", "suspended"} {
		for _, userAgent := range []string{"", "curl"} {
			response, _ := fixture.sendRequest("POST /_bulk", "", tenantHeader, tenantID, "User-Agent", userAgent,
				"Accept", "*/*", "Content-Type", "application/json; charset=utf-8")
			declaredBytes, _ := strconv.Atoi(response.Header().Get("Content-Length"))
			if expected := userAgent == "" && tenantID != "suspended"; expected != (declaredBytes > response.Body.Len()) {
				t.Errorf("tenant %s, User-Agent %q: the response has %d of %d bytes", tenantID, userAgent, response.Body.Len(), declaredBytes)
			}
		}
	}
}

func TestBulkResponseHasTheErrorFlagUnlessEachDocumentHasAnEntry(t *testing.T) {
	fixture := newInputFixture(t)
	const rejected, valid = "{\"index\":{}}\n{\"@timestamp\":1}\n", "{\"index\":{}}\n{}\n"
	for _, test := range []struct {
		userAgent, body, expectedFlag string
		expectedCount                 int64
	}{
		{"elastic/6.2.37 (linux-amd64)", rejected + valid, `"errors":false`, 2},
		{"elastic/6.2.37 (linux-amd64)", "{\"delete\":{}}\n" + valid, `"errors":true`, 1},
		{"elastic/7.0.32 (linux-amd64)", rejected + valid, `"errors":true`, 1},
	} {
		response, entryCount := fixture.sendRequest("POST /_bulk", test.body, "User-Agent", test.userAgent)
		body := response.Body.String()
		if !strings.Contains(body, test.expectedFlag) || !strings.Contains(body, `"status":400`) || entryCount != test.expectedCount {
			t.Errorf("expected %+v and a rejected item; actual %s and %d entries", test, body, entryCount)
		}
	}
}

func TestSplunkAnswersTheConnectionCheckOfDocker(t *testing.T) {
	response, _ := newInputFixture(t).sendRequest("OPTIONS /services/collector/event/1.0", "")
	if response.Code != http.StatusOK || response.Header().Get("Access-Control-Allow-Origin") != "" {
		t.Errorf("expected 200 without CORS, actual %d with %v", response.Code, response.Header())
	}
}
