package push

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
)

// newBulkRequest returns equal documents without IDs, at offsets from eventTime, as a node receives them.
func newBulkRequest(t *testing.T, offsets ...time.Duration) *Request {
	var lines []string
	for _, offset := range offsets {
		lines = append(lines, `{"index":{}}`, fmt.Sprintf(`{"@timestamp":%d}`, eventTime+int64(offset)))
	}
	request := newEventRequest(t, ElasticsearchBulk, "", lines...)
	request.Nonce = request.GenerateNonce()
	return request
}

func TestDocumentsWithoutAnIDAreMergedOnlyIfTheirTimestampsProveAResend(t *testing.T) {
	const second, milli, micro = time.Second, time.Millisecond, time.Microsecond
	for name, test := range map[string]struct {
		first, second []time.Duration
		expectedCount int
	}{
		"equal seconds":                {[]time.Duration{0, second}, []time.Duration{0, second}, 4},
		"one millisecond":              {[]time.Duration{milli, milli}, []time.Duration{milli, milli}, 4},
		"one microsecond":              {[]time.Duration{micro}, []time.Duration{micro}, 2},
		"a read in two requests":       {[]time.Duration{micro, 2 * micro}, []time.Duration{2 * micro, 3 * micro}, 4},
		"a shared nanosecond":          {[]time.Duration{1, 1}, []time.Duration{1, 1}, 4},
		"resent milliseconds":          {[]time.Duration{milli, milli, 2 * milli}, []time.Duration{milli, milli, 2 * milli}, 3},
		"rebatched nanoseconds":        {[]time.Duration{1, 2}, []time.Duration{1, 2, 3}, 3},
		"a second beside a nanosecond": {[]time.Duration{0, 1}, []time.Duration{0, 2}, 4},
		"a microsecond beside one":     {[]time.Duration{micro, micro + 1}, []time.Duration{micro, micro + 2}, 4},
		"resent mixed precisions":      {[]time.Duration{0, 1, micro}, []time.Duration{0, 1, micro}, 3},
		"resent shared nanosecond":     {[]time.Duration{1, 1, 2}, []time.Duration{1, 1, 2}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			first := newBulkRequest(t, test.first...)
			requireIdentityCount(t, len(test.first), first, first) // A hedge repeats nothing.
			requireIdentityCount(t, test.expectedCount, first, newBulkRequest(t, test.second...))
		})
	}
}

func TestI1DocumentWithAnIDBesideOthersIsStoredOnce(t *testing.T) {
	newMixedRequest := func() *Request {
		request := newEventRequest(t, ElasticsearchBulk, "", `{"index":{"_id":"a"}}`, testDocument, `{"index":{}}`, testDocument)
		request.Nonce = request.GenerateNonce()
		return request
	}
	requireIdentityCount(t, 3, newMixedRequest(), newMixedRequest())
}

func TestI1BulkRequestFromThePreviousReleaseHasThatReleasesIdentity(t *testing.T) {
	request := newBulkRequest(t, time.Microsecond)
	checkEqual(t, []bool{false, true}, []bool{request.CanForward(2), request.CanForward(3)})
	request.Mapping.UsesCurrentRules = false
	checkEqual(t, uint64(0), mustDecode(t, request)[0].Origin)
}

func TestRejectedDocumentsAreKeptWithoutExpiredOrDeletedText(t *testing.T) {
	limits := defaultLimits
	limits.MaxLineBytes = 60
	limits.IsDeleted = func(_ model.StreamKey, timestamp int64, line []byte) (bool, error) {
		return timestamp == eventTime && strings.Contains(string(line), "secret"), nil
	}
	formatDocument := func(timestamp int64, text string) string { return fmt.Sprintf(`{"ts":%d,"m":%q}`, timestamp, text) }
	long, future := formatDocument(eventTime, strings.Repeat("x", 60)), formatDocument(testTime+int64(time.Hour), "a")
	for _, test := range []struct {
		index, document, expectedLine, expectedCause string
		expectedTimestamp                            int64
	}{
		{"a", long, long[:60-len(TruncationSuffix)] + TruncationSuffix, "too_long", eventTime},
		{"a", future, future, "too_new", testTime},
		{"a", `{"@timestamp":"now"}`, `{"@timestamp":"now"}`, "invalid", testTime},
		{strings.Repeat("x", MaxLabelValueBytes+1), testDocument, testDocument, "invalid", eventTime},
		{"a", formatDocument(minPlausibleTimestamp, "a"), "", "too_old", testTime},
		{"a", formatDocument(eventTime, "secret"), "", "deleted", testTime},
		{"a", formatDocument(eventTime, "secret"+long), "", "deleted", testTime},
	} {
		request := newEventRequest(t, ElasticsearchBulk, "", fmt.Sprintf(`{"index":{"_index":%q}}`, test.index), test.document)
		request.Mapping.KeepsRejected = true
		batch, err := new(Decoder).Decode(request, limits, MaxBodyBytes)
		checkEqual(t, nil, err)
		checkEqual(t, []int{1, 1, 1}, []int{batch.EntryCount, batch.Rejection.EntryCount, len(batch.Runs)})
		checkEqual(t, []byte{ItemRejected | ItemKept}, []byte(batch.Rejection.Items))
		entry := batch.Runs[0].Entries[0]
		checkEqual(t, []any{test.expectedLine, test.expectedTimestamp}, []any{string(entry.Line), entry.Timestamp})
		checkEqual(t, true, strings.HasPrefix(string(entry.Metadata), string(model.AppendMetadataPair(nil, RejectionMarker, test.expectedCause))))
	}
}
