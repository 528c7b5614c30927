package push

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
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
	for _, firstKey := range []string{"event", "index"} {
		if duration := measureDecodeTime(firstKey); duration > maxSlowdown*baseline {
			t.Errorf("documents with the first key %q take %s, and others %s", firstKey, duration, baseline)
		}
	}
}

func TestActionLinesAreThoseOfTheirGrammar(t *testing.T) {
	const (
		value     = `\s*:\s*("([^"\\]|\\.)*"|[^\s",{}]+)\s*`
		parameter = `\s*"(_\w+|routing|version)"` + value
	)
	grammar := regexp.MustCompile(`^\{\s*"(index|create|update|delete)"\s*:\s*\{(\s*|` +
		`(` + parameter + `,)*\s*"_(index|id|type)"` + value + `(,` + parameter + `)*)\}\s*\}$`)
	examples := []string{`{"index":{}}`, `{"update":{"_id":7}}`, `{ "create" : { "routing" : "a\"b\\" , "_index" : null , "_x1" : "" } }`, `{"delete":{"version":1}}`}
	fragments := []string{"", " ", "\t", `"`, `\`, ",", ":", "{", "}", "[", "_", "a", "-", "é", `"_id":1`, `,"status":2`}
	random, actionCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		line := examples[random.IntN(len(examples))]
		for range random.IntN(3) {
			start := 1 + random.IntN(len(line)-1)
			line = line[:start] + fragments[random.IntN(len(fragments))] + line[start+random.IntN(2):]
		}
		isExpected := grammar.MatchString(line)
		if isActionLine([]byte(line)) != isExpected {
			t.Fatalf("isActionLine(%q) is %t, expected %t", line, !isExpected, isExpected)
		}
		if isExpected {
			actionCount++
		}
	}
	if actionCount == 0 {
		t.Error("no generated line is an action")
	}
}
