package push

import (
	"fmt"
	"testing"

	logs "go.opentelemetry.io/proto/otlp/logs/v1"

	"ringlog/internal/knownbug"
)

func expectOtherCount(t *testing.T, issueName string, expected int, requests ...*Request) {
	t.Helper()
	knownbug.Expect(t, issueName, func() error {
		if actual := countIdentities(t, requests...); actual != expected {
			return fmt.Errorf("expected %d entries, actual %d", expected, actual)
		}
		return nil
	})
}

func TestTwoEventsWithEqualPushesAreBothStored(t *testing.T) {
	event := inputEntry{Timestamp: testTime, Line: "heartbeat"}
	expectOtherCount(t, "Some repetitions cannot be told from resends", 2, newKeyedRequest("", event), newKeyedRequest("", event))
}

func TestCoarseEntryThatIsResentInAnotherBatchIsStoredOnce(t *testing.T) {
	resent, added := inputEntry{Timestamp: testTime, Line: "first"}, inputEntry{Timestamp: testTime + 1e6, Line: "second"}
	expectOtherCount(t, "Some repetitions cannot be told from resends", 2, newKeyedRequest("", resent), newKeyedRequest("", resent, added))
}

func TestResentRecordWithoutATimestampIsStoredOnce(t *testing.T) {
	request := newOTLPRequest(t, nil, &logs.LogRecord{})
	resent := *request
	resent.Arrival++
	expectOtherCount(t, "Some repetitions cannot be told from resends", 1, request, &resent)
}

// 5dcd682 stored the hash of the key as the origin. 7bdbd10 stored no origin for a level from the client.
func TestResendAcrossAnUpgradeKeepsItsOrigin(t *testing.T) {
	for storedOrigin, request := range map[uint64]*Request{
		HashIdempotencyKey("key"): newKeyedRequest("key", inputEntry{Timestamp: testTime, Line: "line"}),
		0:                         newKeyedRequest("", inputEntry{testTime + 1, "line", pairs{"detected_level": "error"}}),
	} {
		knownbug.Expect(t, "A resend across an upgrade can be stored twice", func() error {
			if actual := mustDecode(t, request)[0].Origin; actual != storedOrigin {
				return fmt.Errorf("expected the origin %x, actual %x", storedOrigin, actual)
			}
			return nil
		})
	}
}
