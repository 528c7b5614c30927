package push

import (
	"testing"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"
)

// These tests assert the choices of "Limits" in docs/guarantees.md, for pushes whose bytes do not show whether they are resends.

func requireIdentityCount(t *testing.T, expected int, requests ...*Request) {
	t.Helper()
	if actual := countIdentities(t, requests...); actual != expected {
		t.Fatalf("expected %d entries, actual %d", expected, actual)
	}
}

func TestEqualPushesWithoutAKeyAreOne(t *testing.T) {
	event := inputEntry{Timestamp: testTime, Line: "heartbeat"}
	requireIdentityCount(t, 1, newKeyedRequest("", event), newKeyedRequest("", event))
}

func TestCoarseEntryThatIsResentInAnotherBatchIsKeptTwice(t *testing.T) {
	resent, added := inputEntry{Timestamp: testTime, Line: "first"}, inputEntry{Timestamp: testTime + 1e6, Line: "second"}
	requireIdentityCount(t, 3, newKeyedRequest("", resent), newKeyedRequest("", resent, added))
}

func TestResentRecordWithoutATimestampIsKeptTwice(t *testing.T) {
	request := newOTLPRequest(t, nil, &logs.LogRecord{})
	resent := *request
	resent.Arrival++
	requireIdentityCount(t, 2, request, &resent)
}

// 5dcd682 stored the hash of the key as the origin. 7bdbd10 stored no origin for a level from the client.
func TestResendAcrossAChangeOfOriginsIsKeptTwice(t *testing.T) {
	for storedOrigin, request := range map[uint64]*Request{
		HashIdempotencyKey("key"): newKeyedRequest("key", inputEntry{Timestamp: testTime, Line: "line"}),
		0:                         newKeyedRequest("", inputEntry{testTime + 1, "line", pairs{"detected_level": "error"}}),
	} {
		if mustDecode(t, request)[0].Origin == storedOrigin {
			t.Errorf("the entry has the stored origin %x, although it may be a new event", storedOrigin)
		}
	}
}
