package ingestrules

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/push"
)

// testTime has whole seconds.
const testTime = int64(1_800_000_000 * time.Second)

const cardRule = `{"action":"redact","query":"{}","pattern":"[0-9]{16}","replacement":"<card>"}`

var testLimits = push.Limits{Retention: time.Hour, MaxLineBytes: 1 << 20, MaxMetadataBytes: 64 << 10, MaxMetadataPairs: 128}

// failer is implemented by testing.TB and *rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

type inputEntry struct {
	App, User  string
	Timestamp  int64
	Line, Note string
}

// newRequest returns a push with the labels app and user, and the metadata note.
func newRequest(entries ...inputEntry) *push.Request {
	var streams []any
	for _, entry := range entries {
		streams = append(streams, map[string]any{
			"stream": map[string]string{"service_name": "s", "app": entry.App, "user": entry.User},
			"values": []any{[]any{strconv.FormatInt(entry.Timestamp, 10), entry.Line, map[string]string{"note": entry.Note}}},
		})
	}
	body, _ := json.Marshal(map[string]any{"streams": streams})
	return newRawRequest(push.LokiJSON, string(body))
}

func newRawRequest(format push.Format, body string) *push.Request {
	return &push.Request{Format: format, Arrival: testTime / 1000, Nonce: 1 << 63, Body: []byte(body), Mapping: &push.Mapping{UsesCurrentRules: true}}
}

// storedEntry is comparable, and equal for the copies of one entry.
type storedEntry struct {
	inputEntry
	Metadata string
	Identity model.StoredIdentity
}

type outcome struct {
	Result
	batch   push.Batch
	entries []storedEntry
}

// decodeWithRules decodes as the distributor does. rules may be empty.
func decodeWithRules(rules string, request *push.Request, limits push.Limits) (decoded outcome, err error) {
	set := &Set{}
	if rules != "" {
		if set, err = Compile([]byte("[" + rules + "]")); err != nil {
			return decoded, err
		}
	}
	err = push.ErrSizeUnderestimated
	for sizeLimit := 1 << 10; errors.Is(err, push.ErrSizeUnderestimated); sizeLimit = push.RaiseSizeLimit(sizeLimit) {
		decode := func(limits push.Limits) (push.Batch, error) {
			return new(push.Decoder).Decode(request, limits, sizeLimit)
		}
		decoded.batch, decoded.Result, err = set.DecodePush(decode, request.Format, limits, sizeLimit, NewIdentityKey("secret", "acme"))
	}
	for _, run := range decoded.batch.Runs {
		for _, entry := range run.Entries {
			stored := storedEntry{
				inputEntry: inputEntry{App: string(run.Key.Get("app")), User: string(run.Key.Get("user")), Timestamp: entry.Timestamp, Line: string(entry.Line)},
				Identity:   model.StoredIdentity{Origin: entry.Origin, Occurrence: entry.Occurrence},
			}
			for name, value := range entry.Metadata.All() {
				if stored.Metadata += fmt.Sprintf("%s=%s ", name, value); string(name) == "note" {
					stored.Note = string(value)
				}
			}
			decoded.entries = append(decoded.entries, stored)
		}
	}
	return decoded, err
}

func mustDecode(t failer, rules string, request *push.Request) outcome {
	t.Helper()
	decoded, err := decodeWithRules(rules, request, testLimits)
	if err != nil {
		t.Fatalf("decode with the rules %s: %v", rules, err)
	}
	return decoded
}

// countDistinct returns the number of entries that remain of pushes after deduplication.
func countDistinct(pushes ...outcome) int {
	distinct := map[storedEntry]bool{}
	for _, pushed := range pushes {
		for _, entry := range pushed.entries {
			distinct[entry] = true
		}
	}
	return len(distinct)
}
