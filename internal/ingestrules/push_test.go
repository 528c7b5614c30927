package ingestrules

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/require"
	"ringlog/internal/status"
)

const card = "4111222233334444"

func TestInvalidRulesNameTheRuleAndTheCause(t *testing.T) {
	for rule, expected := range map[string]string{
		`"drop"`:                         "rule 2: expected a mapping",
		`{"action":"keep","query":"{}"}`: `rule 2: action is "keep"`,
		`{"action":"drop"}`:              "rule 2: query: the key is missing",
		`{"action":"drop","query":{}}`:   "rule 2: query must be a string",
		`{"action":"drop","filter":"a"}`: `rule 2: unknown key "filter"`,
		cardRule:                         "rule 2: rule 1 also has the name",

		`{"name":"a","action":"drop","query":"{a="}`:                           `rule 2 ("a"): query: `,
		`{"name":"a b","action":"drop","query":"{}"}`:                          "name must match",
		`{"action":"drop","query":"rate({a=\"b\"}[1m])"}`:                      "metric query",
		`{"action":"drop","query":"{} | line_format \"a\""}`:                   "no stage that changes lines",
		`{"action":"drop","query":"{}","ratio":0.5}`:                           "ratio requires the action sample",
		`{"action":"drop","query":"{}","pattern":"a"}`:                         "require the action redact",
		`{"action":"sample","query":"{}"}`:                                     "ratio, the fraction",
		`{"action":"sample","query":"{}","ratio":10}`:                          "at most 1",
		`{"action":"sample","query":"{}","ratio":"10%"}`:                       "ratio must be a number",
		`{"action":"redact","query":"{}"}`:                                     "pattern is missing",
		`{"action":"redact","query":"{}","pattern":"("}`:                       "pattern: error parsing regexp",
		`{"action":"redact","query":"{}","pattern":"a*"}`:                      "matches the empty string",
		`{"action":"redact","query":"{}","pattern":"(abc){999}"}`:              "instructions",
		`{"action":"redact","query":"{}","pattern":"a","replacement":"$0"}`:    `the group "0"`,
		`{"action":"redact","query":"{}","pattern":"(a)","replacement":"$1x"}`: `the group "1x"`,
	} {
		_, err := Compile([]byte("[" + cardRule + "," + rule + "]"))
		require.ErrorContains(t, err, expected)
	}
}

func TestSampleKeepsItsRatioHoweverTheEntriesAreBatched(t *testing.T) {
	const entryCount = 10_000
	var distinct, equal []inputEntry
	for index := range entryCount {
		distinct = append(distinct, inputEntry{Timestamp: testTime + 1 + int64(index), Line: "ok"})
		equal = append(equal, inputEntry{Timestamp: testTime, Line: "ok"})
	}
	formatRule := func(ratio float64) string { return fmt.Sprintf(`{"action":"sample","query":"{}","ratio":%g}`, ratio) }
	for _, entries := range [][]inputEntry{distinct, equal} {
		tenth, half := mustDecode(t, formatRule(0.1), newRequest(entries...)), mustDecode(t, formatRule(0.5), newRequest(entries...))
		if len(tenth.entries) < 900 || len(tenth.entries) > 1100 || len(half.entries) < 4850 || len(half.entries) > 5150 {
			t.Errorf("the ratios 0.1 and 0.5 keep %d and %d of %d entries", len(tenth.entries), len(half.entries), entryCount)
		}
		require.Equal(t, len(half.entries), countDistinct(tenth, half))
		require.Equal(t, entryCount, len(mustDecode(t, formatRule(1), newRequest(entries...)).entries))
	}
	var rebatched []storedEntry
	for chunk := range slices.Chunk(distinct, 333) {
		rebatched = append(rebatched, mustDecode(t, formatRule(0.1), newRequest(chunk...)).entries...)
	}
	require.Equal(t, true, slices.Equal(mustDecode(t, formatRule(0.1), newRequest(distinct...)).entries, rebatched))
}

func TestDropRuleKeepsALineThatItsFilterCannotParse(t *testing.T) {
	request := newRequest(inputEntry{Timestamp: testTime, Line: `{"status":200}`}, inputEntry{Timestamp: testTime, Line: "panic"})
	for query, expected := range map[string]string{
		`{} | json | status < 400`: "panic", `{} != "__error__" | json | status < 400`: "panic",
		`{} | json | __error__ != ""`: `{"status":200}`,
	} {
		entries := mustDecode(t, fmt.Sprintf(`{"action":"drop","query":%q}`, query), request).entries
		require.Equal(t, 1, len(entries))
		require.Equal(t, expected, entries[0].Line)
	}
}

func TestRedactionAppliesToALineThatItsQueryCannotParse(t *testing.T) {
	const malformed, other = `{"card":` + card + ` "kind":"pa`, `{"card":` + card + `,"kind":"other","total":1}`
	request := newRequest(inputEntry{Timestamp: testTime, Line: malformed}, inputEntry{Timestamp: testTime + 1, Line: other})
	for stages, isRedacted := range map[string]bool{
		`| json | kind="payment"`:                              true,
		`| json | total > 3`:                                   true,
		`| json type="kind" | type=~"pay.+" or type="refund"`:  true,
		`!= "__error__" | json | kind="payment" and total > 3`: true,
		`| json | __error__="" | kind="payment"`:               false,
		`|= "absent" | json | kind="payment"`:                  false,
		`| detected_level="fatal" | json | kind="payment"`:     false,
	} {
		rule := fmt.Sprintf(`{"action":"redact","query":%q,"pattern":"[0-9]{16}"}`, "{} "+stages)
		entries := mustDecode(t, rule, request).entries
		if strings.Contains(entries[0].Line, card) == isRedacted || entries[1].Line != other {
			t.Errorf("%s gives %+v; expected a redaction of only the first line: %t", stages, entries, isRedacted)
		}
	}
}

func TestNoLabelOrMarkerExemptsAnEntryFromARedaction(t *testing.T) {
	body := fmt.Sprintf(`{"streams":[{"stream":{"service_name":"a\nb"},"values":[["%d",%q,{%q:%[2]q,%[4]q:%[2]q}]]}]}`,
		testTime, card, push.TruncationMarker, push.RejectionMarker)
	entry := mustDecode(t, cardRule, newRawRequest(push.LokiJSON, body)).entries[0]
	require.Equal(t, "<card> ringlog_rejected=<card> ringlog_truncated=<card> ", entry.Line+" "+entry.Metadata)
}

func TestEntriesThatDifferOnlyInRedactedTextAllSurvive(t *testing.T) {
	for _, timestamp := range []int64{testTime, testTime + 1} {
		var pushes []outcome
		for _, text := range []string{card, "5" + card[1:], "<card>"} {
			for _, entry := range []inputEntry{{Line: text}, {Note: text}, {User: text}} {
				entry.Timestamp = timestamp
				pushes = append(pushes, mustDecode(t, cardRule, newRequest(entry)), mustDecode(t, cardRule, newRequest(entry)))
			}
		}
		require.Equal(t, 9, countDistinct(pushes...))
	}
	// Some of this many digests are equal.
	const lineCount = 200_000
	var body strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&body, `["%d","%016d"],`, testTime, index)
	}
	request := newRawRequest(push.LokiJSON, `{"streams":[{"stream":{"a":"b"},"values":[`+strings.TrimSuffix(body.String(), ",")+`]}]}`)
	require.Equal(t, lineCount, countDistinct(mustDecode(t, cardRule, request)))
}

// Stored entries carry these values.
func TestRedactedIdentityIsFixedAndHasNoPublicHash(t *testing.T) {
	request := newRequest(inputEntry{Timestamp: testTime, Line: "clean"}, inputEntry{Timestamp: testTime, Line: card})
	plain, redacted := mustDecode(t, "", request).entries, mustDecode(t, cardRule, request).entries
	require.Equal(t, []model.StoredIdentity{{Origin: 0x38bf4d828b14e2a6}, {Origin: 0x38bf4d828b14e2a6, Occurrence: 0x8fc7b564}},
		[]model.StoredIdentity{redacted[0].Identity, redacted[1].Identity})
	require.Equal(t, false, plain[0].Identity.Origin == redacted[0].Identity.Origin)
}

func TestResendAfterANewRedactionRepeatsOnlyTheDocumentedEntries(t *testing.T) {
	for _, test := range []struct {
		offset        int64
		line          string
		expectedCount int
	}{{0, "no match", 2}, {1, "no match", 2}, {1, card, 3}, {0, card, 4}} {
		request := newRequest(inputEntry{Timestamp: testTime + test.offset, Line: "clean"}, inputEntry{Timestamp: testTime + 1e9, Line: test.line})
		require.Equal(t, test.expectedCount, countDistinct(mustDecode(t, "", request), mustDecode(t, cardRule, request)))
	}
}

func formatOTLP(record string) string {
	return `{"resourceLogs":[{"scopeLogs":[{"logRecords":[` + record + `]}]}]}`
}

func TestNoPartOfAMatchSurvivesATruncationOrARejection(t *testing.T) {
	limits := testLimits
	limits.MaxLineBytes, limits.MaxMetadataBytes = 64, 200
	const rule = `{"action":"redact","query":"{} | json | kind=\"payment\"","pattern":"[0-9]{16}"}`
	for paddingBytes := range 180 {
		text := strings.Repeat("x", paddingBytes) + card + strings.Repeat("y", 200)
		bulk := newRawRequest(push.ElasticsearchBulk, "{\"index\":{}}\n{\""+text+"\n")
		bulk.Mapping.KeepsRejected = true
		for _, request := range []*push.Request{
			bulk, newRawRequest(push.OTLPJSON, formatOTLP(`{"body":{"stringValue":"`+text+`"},"attributes":[{"key":"a","value":{"stringValue":"`+text+`"}}]}`)),
		} {
			decoded, err := decodeWithRules(rule, request, limits)
			require.NoError(t, err)
			if stored := decoded.entries[0]; strings.ContainsAny(stored.Line+stored.Metadata, "4") {
				t.Fatalf("the entry has a part of the match: %+v", stored)
			}
		}
	}
}

func TestErrorMessagesQuoteNoRedactedText(t *testing.T) {
	for _, request := range []*push.Request{
		newRawRequest(push.LokiJSON, `{"streams":xxxxxxxxxx`+card),
		newRawRequest(push.LokiJSON, `{"streams":[{"stream":{"a":"`+card+`"},"values":[["x`+card+`","line"]]}]}`),
		newRawRequest(push.LokiJSON, `{"streams":[{"stream":{"`+card+`":"a"},"values":[["1","line"]]}]}`),
		newRawRequest(push.JSONLines, "{}\n{\"a\" \"with \\\" in "+card+"\"}\n"),
		newRawRequest(push.ElasticsearchBulk, "{\"index\":{}}\n{\"index\":{\"_id\":\""+card+"\"}}\n"),
	} {
		getMessage := func(rules string) string {
			decoded, err := decodeWithRules(rules, request, testLimits)
			if err != nil {
				require.ErrorCode(t, err, status.InvalidArgument)
				return err.Error()
			}
			return decoded.batch.Rejection.Message
		}
		if plain, redacted := getMessage(""), getMessage(cardRule); !strings.Contains(plain, card[:6]) || strings.Contains(redacted, card[:4]) {
			t.Errorf("the message is %s without rules and %s with them; expected the card only in the former", plain, redacted)
		}
	}
}

func TestGeneratedOTLPFieldsAreExempt(t *testing.T) {
	record := fmt.Sprintf(`{"timeUnixNano":%d,"observedTimeUnixNano":%[1]d,"traceId":"%s%[2]s","spanId":"%[2]s"}`, testTime, card)
	request := newRawRequest(push.OTLPJSON, formatOTLP(record))
	require.Equal(t, true, slices.Equal(mustDecode(t, "", request).entries, mustDecode(t, cardRule, request).entries))
}

func TestLongReplacementsStayWithinTheLimits(t *testing.T) {
	rule := `{"action":"redact","query":"{}","pattern":"#","replacement":"` + strings.Repeat("é", 100) + `"}`
	text := strings.Repeat("#", 2000)
	entry := mustDecode(t, rule, newRequest(inputEntry{Timestamp: testTime, User: text, Line: strings.Repeat(text, 4), Note: text})).entries[0]
	for value, maxBytes := range map[string]int{entry.User: push.MaxLabelValueBytes, entry.Line: testLimits.MaxLineBytes, entry.Note: testLimits.MaxMetadataBytes} {
		if len(value) > maxBytes || !strings.HasSuffix(value, "é"+push.TruncationSuffix) {
			t.Errorf("a value has %d bytes and ends with %q; expected a truncation to %d", len(value), value[len(value)-20:], maxBytes)
		}
	}
	_, err := decodeWithRules(rule, newRequest(inputEntry{Timestamp: testTime, Line: strings.Repeat(text, 200)}), testLimits)
	require.ErrorCode(t, err, status.TooLarge)
}

// Each match of this pattern reads the rest of the line, which takes hours in total.
func TestCostlyPatternEndsAtACheckpoint(t *testing.T) {
	limits, checkpointCount := testLimits, 0
	limits.Checkpoint = func() error {
		if checkpointCount++; checkpointCount > 100 {
			return context.DeadlineExceeded
		}
		return nil
	}
	request := newRequest(inputEntry{Timestamp: testTime, Line: strings.Repeat("a", 1<<20)})
	_, err := decodeWithRules(`{"action":"redact","query":"{}","pattern":"a.*b|a"}`, request, limits)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func BenchmarkDecodePush(b *testing.B) {
	const lineCount = 1000
	var values []string
	for index := range lineCount {
		detail := "/healthz"
		if index%10 > 0 {
			detail = fmt.Sprintf("/orders/%d", index*7919)
		} else if index%20 > 0 {
			detail = "/pay/" + card
		}
		line := fmt.Sprintf(`{"level":"info","ts":"2027-01-15T08:00:00.%03dZ","caller":"server/handler.go:217","msg":"request completed","method":"GET",`+
			`"path":%q,"status":200,"duration_ms":%d,"user":"user%d@example.com","agent":"Mozilla/5.0 (X11; Linux x86_64)"}`, index, detail, index%300, index)
		values = append(values, fmt.Sprintf(`["%d",%q]`, testTime+int64(index)+1, line))
	}
	request := newRawRequest(push.LokiJSON, `{"streams":[{"stream":{"app":"shop"},"values":[`+strings.Join(values, ",")+`]}]}`)
	for _, test := range []struct{ name, rule string }{
		{"none", ""},
		{"other_stream", `{"action":"drop","query":"{app=\"other\"}"}`},
		{"drop_substring", `{"action":"drop","query":"{} |= \"healthz\""}`},
		{"drop_json", `{"action":"drop","query":"{} | json | status >= 500"}`},
		{"sample", `{"action":"sample","query":"{}","ratio":0.1}`},
		{"redact_5_percent", cardRule},
		{"redact_all", `{"action":"redact","query":"{}","pattern":"[a-z0-9.]+@[a-z0-9.]+"}`},
		{"redact_all_word_boundary", `{"action":"redact","query":"{}","pattern":"\\b[a-z0-9.]+@[a-z0-9.]+\\b"}`},
	} {
		b.Run(test.name, func(b *testing.B) {
			decoder, key, sizeLimit := new(push.Decoder), NewIdentityKey("secret", "acme"), 2*len(request.Body)
			decode := func(limits push.Limits) (push.Batch, error) { return decoder.Decode(request, limits, sizeLimit) }
			set, _ := Compile([]byte("[" + test.rule + "]"))
			for b.Loop() {
				var err error
				if test.rule == "" {
					_, err = decode(testLimits)
				} else {
					_, _, err = set.DecodePush(decode, request.Format, testLimits, sizeLimit, key)
				}
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*lineCount), "ns/line")
		})
	}
}

func TestPreviewRefusesAReplacementThatExpandsALineBeyondItsMemory(t *testing.T) {
	rule := `[{"action":"redact","query":"{}","pattern":"a","replacement":"` + strings.Repeat("b", maxReplacementBytes) + `"}]`
	stored := logql.Entry{Line: strings.Repeat("a", 10_000), Stream: model.Labels{{Name: model.ServiceNameLabel, Value: "s"}}}
	_, err := require.Value(Compile([]byte(rule))).PreviewRule(0, []logql.Entry{stored}, testLimits)
	require.ErrorCode(t, err, status.InvalidArgument)
}
