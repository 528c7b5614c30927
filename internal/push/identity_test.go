package push

import (
	"fmt"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp/cmpopts"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
)

// countIdentities returns the number of entries that a query finds after requests.
func countIdentities(t *testing.T, requests ...*Request) int {
	t.Helper()
	identities := map[string]bool{}
	for _, request := range requests {
		for _, entry := range mustDecode(t, request) {
			entry.Position = 0
			identities[fmt.Sprint(entry)] = true
		}
	}
	return len(identities)
}

func newKeyedRequest(key string, entries ...inputEntry) *Request {
	request := newProtobufRequest(newAppStream(entries...))
	request.KeyHash = HashIdempotencyKey(key)
	return request
}

func TestEqualLinesOfDifferentPushes(t *testing.T) {
	const fineTime = testTime + 1000
	a, b, x := inputEntry{fineTime, "a", nil}, inputEntry{fineTime, "b", nil}, inputEntry{fineTime, "x", nil}
	coarse, later := inputEntry{testTime, "x", nil}, inputEntry{fineTime + 1000, "later", nil}
	for name, test := range map[string]struct {
		first, second *Request
		expectedCount int
	}{
		"shared fine timestamp":  {newKeyedRequest("", a, x), newKeyedRequest("", x, b), 4},
		"unique fine timestamp":  {newKeyedRequest("", x), newKeyedRequest("", x, later), 2},
		"fine clock, round time": {newKeyedRequest("", coarse, x), newKeyedRequest("", coarse, later), 3},
		"coarse clock":           {newKeyedRequest("", coarse), newKeyedRequest("", coarse, inputEntry{testTime + 1e6, "b", nil}), 3},
		"constant key":           {newKeyedRequest("key", coarse, a), newKeyedRequest("key", coarse, b), 4},
		"different keys":         {newKeyedRequest("1", x), newKeyedRequest("2", x), 2},
		"resent with its key":    {newKeyedRequest("key", x, x), newKeyedRequest("key", x, x), 2},
		"resent without a key":   {newKeyedRequest("", x, x), newKeyedRequest("", x, x), 2},
	} {
		t.Run(name, func(t *testing.T) { checkEqual(t, test.expectedCount, countIdentities(t, test.first, test.second)) })
	}
}

func TestRebatchedMicrosecondEntriesAreStoredOnce(t *testing.T) {
	entries := make([]inputEntry, 20_000)
	for i := range entries {
		entries[i] = inputEntry{Timestamp: testTime + int64(i)*1000, Line: "same"}
	}
	var requests []*Request
	for _, batchSize := range []int{100, 37} {
		for batch := range slices.Chunk(entries, batchSize) {
			requests = append(requests, newKeyedRequest("", batch...))
		}
	}
	checkEqual(t, len(entries), countIdentities(t, requests...))
}

func TestOriginIgnoresStreamObjectsAndTheClocksOfOtherRuns(t *testing.T) {
	coarse, fine := inputEntry{Timestamp: testTime, Line: "coarse"}, inputEntry{Timestamp: testTime + 1, Line: "fine"}
	other := inputStream{pairs{"app": "z"}, []inputEntry{coarse}}
	entries := mustDecode(t, newJSONRequest(newAppStream(coarse, fine), other))
	checkEqual(t, []bool{false, false, true}, []bool{entries[0].Origin != 0, entries[1].Origin != 0, entries[2].Origin != 0})
	checkEqual(t, entries, mustDecode(t, newProtobufRequest(other, newAppStream(coarse), newAppStream(fine))))
}

func TestResendRepeatsOnlyTheRecordWithoutATimestamp(t *testing.T) {
	coarse := &logs.LogRecord{TimeUnixNano: uint64(testTime + 1e9)}
	request := newOTLPRequest(t, nil, coarse, &logs.LogRecord{}, coarse)
	resent := *request
	resent.Arrival += 5_000_001
	checkEqual(t, 4, countIdentities(t, request, &resent))
}

func TestKeyedOriginIsPartOfTheFormat(t *testing.T) {
	entries := mustDecode(t, newKeyedRequest("key", inputEntry{Timestamp: testTime, Line: "line"}))
	goldentest.RequireBytes(t, "keyed-origin.txt", fmt.Appendf(nil, "%016x\n", entries[0].Origin))
}

func TestLevelThatTheClientSentDistinguishesPushes(t *testing.T) {
	for _, timestamp := range []int64{testTime, testTime + 1} {
		newPush := func(level string) *Request {
			return newKeyedRequest("", inputEntry{timestamp, "level=warn", pairs{"detected_level": level}})
		}
		origins := map[uint64]bool{}
		for _, level := range []string{"info", "error", "warn", "error"} {
			origins[mustDecode(t, newPush(level))[0].Origin] = true
		}
		checkEqual(t, 3, len(origins))
		// A level that changes nothing leaves the identity as earlier releases stored it.
		checkEqual(t, mustDecode(t, newPush("")), mustDecode(t, newPush("warn")))
	}
}

func TestImplausibleTimestampDoesNotMakeAClockFine(t *testing.T) {
	for _, text := range []string{"0001-01-01T00:00:00Z", "9999-12-31T23:59:59Z", "1e100", "1.5001"} {
		var origins []uint64
		for index := range int64(2) {
			entries, rejection, err := decodeEntries(newEventRequest(t, JSONLines, "",
				`{"@timestamp":1799999940}`, fmt.Sprintf(`{"@timestamp":%d}`, 1799999941+index), fmt.Sprintf(`{"@timestamp":%q}`, text)))
			checkEqual(t, []any{nil, 1}, []any{err, rejection.EntryCount})
			origins = append(origins, entries[0].Origin)
		}
		if origins[0] == origins[1] {
			t.Errorf("beside the time %s, events of different pushes have the same origin %x", text, origins[0])
		}
	}
}

func TestFirstArrivalIsTheTimeOfEntriesWithoutOne(t *testing.T) {
	request := newEventRequest(t, JSONLines, "", `{}`, `{"time":1799999940}`, `{}`)
	request.KeyHash = HashIdempotencyKey("key")
	resent := *request
	resent.Arrival += 5_000_001
	expected, expectedError := new(Decoder).Decode(request, defaultLimits, MaxBodyBytes)
	actual, err := new(Decoder).DecodeAttempt(&resent, defaultLimits, MaxBodyBytes, request.Arrival)
	checkEqual(t, []any{nil, nil, true}, []any{expectedError, err, actual.UntimedHash != 0})
	checkEqual(t, expected, actual, cmpopts.IgnoreFields(model.Entry{}, "Arrival"))

	// A resend must not be acknowledged if its entries would be hidden at once.
	limits := defaultLimits
	limits.IsDeleted = func(_ model.StreamKey, timestamp int64, _ []byte) (bool, error) { return timestamp == testTime, nil }
	for _, firstArrival := range []int64{request.Arrival, request.Arrival - 2*limits.Retention.Microseconds()} {
		batch, err := new(Decoder).DecodeAttempt(&resent, limits, MaxBodyBytes, firstArrival)
		checkEqual(t, []any{nil, 2}, []any{err, batch.Rejection.EntryCount})
	}
}
