package push

import (
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
)

func TestEntryBeyondTheNodeLimitIsRejectedAndChangesNoOtherIdentity(t *testing.T) {
	const nodeLineBytes = 1 << 10
	limits, longText := defaultLimits, strings.Repeat("x", nodeLineBytes+referenceMetadataBytes)
	limits.MaxMetadataBytes = 2 * len(longText)
	nodeLimits := limits
	nodeLimits.NodeLineBytes = nodeLineBytes
	longBody := &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: longText}}
	for _, request := range []*Request{
		newKeyedRequest("", inputEntry{testTime, "short", nil}, inputEntry{testTime + 1, longText, nil}),
		newKeyedRequest("", inputEntry{testTime, "short", nil}, inputEntry{testTime + 1, "a", pairs{"b": longText}}),
		newOTLPRequest(t, nil, &logs.LogRecord{TimeUnixNano: uint64(testTime)}, &logs.LogRecord{TimeUnixNano: uint64(testTime + 1), Body: longBody}),
	} {
		complete, err := new(Decoder).Decode(request, limits, MaxBodyBytes)
		checkEqual(t, nil, err)
		checkEqual(t, 2, complete.EntryCount)
		limited, err := new(Decoder).Decode(request, nodeLimits, MaxBodyBytes)
		checkEqual(t, nil, err)
		checkEqual(t, 1, limited.EntryCount)
		checkEqual(t, complete.Runs[0].Entries[0].Origin, limited.Runs[0].Entries[0].Origin)
		if !strings.Contains(limited.Rejection.Message, "--memory-limit") {
			t.Errorf("the cause is %q, expected it to name --memory-limit", limited.Rejection.Message)
		}
	}
}
