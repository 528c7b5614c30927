package push

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/knownbug"
)

// Large pushes are decoded one at a time, so the decoding time of one is the delay of another tenant's.
func TestBulkDocumentsThatBeginLikeAnActionAreDecodedLikeOthers(t *testing.T) {
	const documentCount, runCount, maxSlowdown = 4, 50, 8
	// The minimum of many short runs does not depend on the load of the machine.
	measureDecodeTime := func(firstKey string) time.Duration {
		document := fmt.Sprintf(`{%q:{"_index":"%s","status":"paid"}}`, firstKey, strings.Repeat("a", 4<<10))
		request := newEventRequest(t, ElasticsearchBulk, "", slices.Repeat([]string{`{"index":{}}`, document}, documentCount)...)
		checkEqual(t, documentCount, len(mustDecode(t, request)))
		decoder, minDuration := AcquireDecoder(), time.Duration(math.MaxInt64)
		defer decoder.Release()
		for range runCount {
			startTime := time.Now()
			if _, err := decodeBatch(decoder, request); err != nil {
				t.Fatal(err)
			}
			minDuration = min(minDuration, time.Since(startTime))
		}
		return minDuration
	}
	baseline := measureDecodeTime("order")
	checkDecodeTime := func(firstKey string) error {
		if duration := measureDecodeTime(firstKey); duration > maxSlowdown*baseline {
			return fmt.Errorf("documents with the first key %q take %s, and others %s", firstKey, duration, baseline)
		}
		return nil
	}
	if err := checkDecodeTime("event"); err != nil {
		t.Fatal(err)
	}
	knownbug.Expect(t, "Bulk documents that begin like an action line are slow", func() error { return checkDecodeTime("index") })
}
