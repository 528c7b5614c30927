package push

import (
	"bytes"
	"cmp"
	"compress/flate"
	"compress/zlib"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"pgregory.net/rapid"

	"ringlog/internal/goldentest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// computeExpectedEntries is the naive definition of grouping, order, Position and Occurrence.
func computeExpectedEntries(streams []inputStream) (expected []outputEntry) {
	for _, stream := range streams {
		labels := model.LabelsFromMap(pairs{"app": stream.Labels["app"], "service_name": stream.Labels["app"]}).String()
		for _, entry := range stream.Entries {
			output := outputEntry{Labels: labels, Timestamp: entry.Timestamp, Line: entry.Line, Metadata: entry.Metadata,
				Level: detectLevel(entry.Line, 0).level.String()}
			for _, earlier := range expected {
				if earlier.Labels == labels && earlier.Timestamp == entry.Timestamp {
					output.Position++
					if earlier.Line == entry.Line && earlier.Metadata["id"] == entry.Metadata["id"] {
						output.Occurrence++
					}
				}
			}
			expected = append(expected, output)
		}
	}
	slices.SortStableFunc(expected, func(a, b outputEntry) int {
		return cmp.Or(strings.Compare(a.Labels, b.Labels), cmp.Compare(a.Timestamp, b.Timestamp))
	})
	return expected
}

func TestEveryWireFormatGivesTheSameEntries(t *testing.T) {
	entryGenerator := rapid.Custom(func(t *rapid.T) inputEntry {
		return inputEntry{
			Timestamp: testTime + rapid.SampledFrom([]int64{0, 1, -1e6, 5e6 + 7}).Draw(t, "offset"),
			Line:      rapid.OneOf(rapid.SampledFrom([]string{"", "a", "b"}), rapid.String(), rapid.StringMatching(`[a"\\\n😀<]{0,40}`)).Draw(t, "line"),
			Metadata:  rapid.SampledFrom([]pairs{nil, {"id": "1"}, {"id": `"2"`}}).Draw(t, "metadata"),
		}
	})
	streamGenerator := rapid.Custom(func(t *rapid.T) inputStream {
		app := rapid.SampledFrom([]string{"a", "b,={}", "c\"\\\n\x01é"}).Draw(t, "app")
		return inputStream{pairs{"app": app, "empty": ""}, rapid.SliceOfN(entryGenerator, 0, 30).Draw(t, "entries")}
	})
	newRawDeflateWriter := func(writer io.Writer) io.WriteCloser {
		compressor, _ := flate.NewWriter(writer, flate.BestSpeed)
		return compressor
	}
	rapid.Check(t, func(t *rapid.T) {
		streams := rapid.SliceOfN(streamGenerator, 1, 6).Draw(t, "streams")
		protobuf, json := newProtobufRequest(streams...), newJSONRequest(streams...)
		expected := mustDecode(t, protobuf)
		checkEqual(t, computeExpectedEntries(streams), expected, ignoreOrigin)
		snappyJSON := newRequest(LokiJSON, s2.EncodeSnappy(nil, json.Body))
		snappyJSON.Encoding = Snappy
		for _, request := range []*Request{json, snappyJSON, gzipRequest(json), gzipRequest(protobuf), compressRequest(json, Deflate, newRawDeflateWriter),
			compressRequest(protobuf, Deflate, func(writer io.Writer) io.WriteCloser { return zlib.NewWriter(writer) })} {
			checkEqual(t, expected, mustDecode(t, request))
		}
	})
}

// Stored entries carry their origin, so another hash would make a push that is resent across an upgrade appear twice.
func TestOriginHashesArePartOfTheFormat(t *testing.T) {
	entry := inputEntry{Timestamp: testTime, Line: "line", Metadata: pairs{"name": "value"}}
	// The large push has more digests than hashContent holds at one time.
	small, large := newAppStream(entry), newAppStream(slices.Repeat([]inputEntry{entry}, 1000)...)
	origins := fmt.Appendf(nil, "key %016x\nsmall %016x\nlarge %016x\n",
		HashIdempotencyKey("key"), mustDecode(t, newJSONRequest(small))[0].Origin, mustDecode(t, newJSONRequest(large))[0].Origin)
	goldentest.RequireBytes(t, "v1-origins.txt", origins)
}

func TestResentPushKeepsItsOriginWhenAnEntryBecomesValid(t *testing.T) {
	request := newJSONRequest(newAppStream(inputEntry{Timestamp: testTime}, inputEntry{Timestamp: testTime + int64(time.Hour)}))
	early, rejection, _ := decodeEntries(request)
	checkEqual(t, 1, rejection.EntryCount)
	request.Arrival += time.Hour.Microseconds()
	checkEqual(t, early, mustDecode(t, request)[:1])
}

func TestContentHashOfALargePushCoversItsFirstEntry(t *testing.T) {
	entries := slices.Repeat([]inputEntry{{Timestamp: testTime, Line: "GET / 200"}}, 100_000)
	first := mustDecode(t, newProtobufRequest(newAppStream(entries...)))
	for i, entry := range first {
		if entry.Position != uint32(i) || entry.Occurrence != uint32(i) {
			t.Fatalf("entry %d has Position %d and Occurrence %d", i, entry.Position, entry.Occurrence)
		}
	}
	entries[0].Line = "GET / 500"
	if second := mustDecode(t, newProtobufRequest(newAppStream(entries...))); second[1].Origin == first[1].Origin {
		t.Error("changing the first entry did not change the origin")
	}
}

func TestNextArrivalStrictlyIncreases(t *testing.T) {
	// The results come to lead the clock by more than maxClockRegression.
	now := time.Now()
	previous := NextArrival(now)
	for range 2 * maxClockRegression.Microseconds() {
		next := NextArrival(now)
		if next <= previous {
			t.Fatalf("NextArrival returned %d after %d", next, previous)
		}
		previous = next
	}
}

func TestNextArrivalRecoversAfterAClockJump(t *testing.T) {
	now := time.Now()
	NextArrival(now.AddDate(1, 0, 0))
	checkEqual(t, now.UnixMicro(), NextArrival(now))
}

func TestLabelStrings(t *testing.T) {
	for text, expected := range map[string]string{
		` { b = "2" ,a="1", } `:                        `{a="1", b="2", service_name="unknown_service"}`,
		`{job="j",container="c",__x="\x41\u00e9\t\\"}`: `{__x="Aé\t\\", container="c", job="j", service_name="c"}`,
		`{app="a",service_name="s",namespace="n"}`:     `{app="a", namespace="n", service_name="s"}`,
		`{app="a",service_name=""}`:                    `{app="a", service_name="a"}`,
		``:                                             "at least one label",
		`{a=""}`:                                       "at least one label",
		`{a="1" b="2"}`:                                "invalid label string",
		`{a="1"}x`:                                     "invalid label string",
		`{a=~"1"}`:                                     "invalid label string",
		`{a="\q"}`:                                     "invalid label string",
		`{a="1`:                                        "invalid label string",
		`{a.b="1"}`:                                    `invalid label name "a.b"`,
		`{1a="1"}`:                                     `invalid label name "1a"`,
		`{a="1",a="2"}`:                                `duplicate label name "a"`,
		`{a="\xff"}`:                                   "not valid UTF-8",
		`{__error__="1"}`:                              "is reserved",
	} {
		request := newRequest(LokiProtobuf, s2.EncodeSnappy(nil, encodeProtobufStream(nil, text, []inputEntry{{Timestamp: testTime}})))
		entries, rejection, err := decodeEntries(request)
		actual := rejection.Message
		if len(entries) == 1 {
			actual = entries[0].Labels
		}
		if err != nil || !strings.Contains(actual, expected) || len(entries)+rejection.EntryCount != 1 {
			t.Errorf("labels %s: expected %s; actual %s, error %v", text, expected, actual, err)
		}
	}
}

func TestInvalidEntriesAreRejectedAndValidOnesKept(t *testing.T) {
	numberedPairs := func(count int) pairs {
		numbered := pairs{}
		for i := range count {
			numbered[fmt.Sprint("n", i)] = "v"
		}
		return numbered
	}
	valid := inputEntry{Timestamp: testTime + 1, Line: "valid"}
	longLabels := numberedPairs(MaxStreamLabelBytes / MaxLabelValueBytes)
	for name := range longLabels {
		longLabels[name] = strings.Repeat("x", MaxLabelValueBytes)
	}
	for expected, invalid := range map[string]inputStream{
		"timestamp 2026-12-16T07:59:59.999999999Z (1797407999999999999) is too old; the oldest accepted timestamp is 2026-12-16T08:00:00Z": newAppStream(
			inputEntry{Timestamp: testTime - int64(30*24*time.Hour) - 1}),
		"is too new": newAppStream(inputEntry{Timestamp: testTime + int64(MaxFutureSkew) + 1}),
		"line has 1048577 bytes; the limit (max_line_bytes) is 1048576, in stream " + appLabels: newAppStream(
			inputEntry{Timestamp: testTime, Line: strings.Repeat("x", 1<<20+1)}),
		"label count exceeds the limit of 128": {numberedPairs(MaxLabelCount + 1), []inputEntry{valid}},
		"bytes in total; the limit is 49152":   {longLabels, []inputEntry{valid}},
		"has 2049 bytes; the limit is 2048":    {pairs{"a": strings.Repeat("x", 2049)}, []inputEntry{valid}},
		"has 1025 bytes; the limit is 1024":    {pairs{strings.Repeat("x", 1025): "a"}, []inputEntry{valid}},
	} {
		for _, newFormatRequest := range []func(...inputStream) *Request{newJSONRequest, newProtobufRequest} {
			entries, rejection, err := decodeEntries(newFormatRequest(invalid, newAppStream(valid), invalid))
			if err != nil || !strings.HasPrefix(rejection.Message, "2 entries rejected, 1 accepted") || !strings.Contains(rejection.Message, expected) {
				t.Errorf("expected a rejection with %q; actual %q, error %v", expected, rejection.Message, err)
			}
			checkEqual(t, []outputEntry{{Labels: appLabels, Timestamp: valid.Timestamp, Line: "valid", Level: "unknown"}}, entries)
		}
	}
}

func TestMetadataIsNormalized(t *testing.T) {
	entries := mustDecode(t, newJSONRequest(newAppStream(
		inputEntry{Timestamp: testTime, Metadata: pairs{"a.b": "first", "a_b": "last", "1é": "digit", "empty": "", "detected_level": "WARNING"}},
		inputEntry{Timestamp: testTime, Metadata: pairs{"detected_level": "gold", "__error__": "reserved", "": "no name"}})))
	checkEqual(t, pairs{"a_b": "last", "a_b_2": "first", "key_1_": "digit"}, entries[0].Metadata)
	checkEqual(t, "warn", entries[0].Level)
	checkEqual(t, pairs{"detected_level_extracted": "gold", "key___error__": "reserved", "key_": "no name"}, entries[1].Metadata)
}

func TestJSONVariants(t *testing.T) {
	body := "\uFEFF" + ` {"x": [1, {"y": null}, true, -2.5e3], "streams": [ {"values": [ ["1800000000000000001", "a` + "\xff" +
		`\/\ud83d\ude00\ud800z", null] ], "extra": "\n", "stream": {"a\u0070p": "web"}} ] } `
	expected := []outputEntry{{Labels: appLabels, Timestamp: testTime + 1, Line: "a\xff/😀\uFFFDz", Level: "unknown"}}
	checkEqual(t, expected, mustDecode(t, newRequest(LokiJSON, []byte(body))))
}

func TestMalformedJSONNamesTheCause(t *testing.T) {
	withEntry := func(entry string) string { return `{"streams":[{"stream":{"a":"b"},"values":[` + entry + `]}]}` }
	for body, expected := range map[string]string{
		``:                        "invalid JSON at byte 0",
		`{"stream":[]}`:           "no streams",
		`{"streams":[]}`:          "no streams",
		`{"streams":[{"x":"y"}]}`: `no "values" key`,
		`{"streams":[{"stream":{},"values":[["1800000000000000000","x"]]}]}`: "at least one label",
		withEntry(`{"ts":"yesterday","line":"x"}`):                           "legacy format",
		withEntry(`[1800000000000000000,"x"]`):                               "timestamp is not a string",
		withEntry(`["yesterday","x"]`):                                       `invalid timestamp "yesterday"`,
		withEntry(`["1800000000000000000"]`):                                 "needs a timestamp and a line",
		withEntry(`["1800000000000000000",{}]`):                              "line is not a string",
		withEntry(`["1800000000000000000","\x"]`):                            "a valid escape sequence",
		withEntry(`["1800000000000000000","x"],`):                            "invalid JSON",
		withEntry(`["1800000000000000000","x"]`) + "{}":                      "expected the end of the body",
		`{"x":` + strings.Repeat("[", 1<<20):                                 "found the end of the body",
	} {
		entries, rejection, err := decodeEntries(newRequest(LokiJSON, []byte(body)))
		actual := rejection.Message
		if err != nil && status.GetCode(err) == status.InvalidArgument {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) || len(entries) > 0 {
			t.Errorf("body %.100s: expected %q and no entries; actual %q, error %v, %d entries", body, expected, actual, err, len(entries))
		}
	}
}

func newGzipBomb() *Request { return gzipRequest(newRequest(LokiJSON, make([]byte, MaxBodyBytes+1))) }

func TestOversizedAndCorruptBodies(t *testing.T) {
	valid := newProtobufRequest(newAppStream(inputEntry{Timestamp: testTime, Line: "line"}))
	message, _ := s2.Decode(nil, valid.Body)
	bomb, understatedBomb, truncatedGzip := newGzipBomb(), newGzipBomb(), gzipRequest(valid)
	binary.LittleEndian.PutUint32(understatedBomb.Body[len(understatedBomb.Body)-4:], 100)
	truncatedGzip.Body = truncatedGzip.Body[:len(truncatedGzip.Body)-9]
	tooManyEntries := appendMessage(nil, 1, bytes.Repeat(appendMessage(nil, 2, nil), MaxEntries+1))
	for name, test := range map[string]struct {
		request  *Request
		expected status.Code
	}{
		"gzip bomb":             {bomb, status.TooLarge},
		"understated gzip bomb": {understatedBomb, status.TooLarge},
		"snappy bomb":           {newRequest(LokiProtobuf, binary.AppendUvarint(nil, 1<<31)), status.TooLarge},
		"snappy bomb in gzip":   {gzipRequest(newRequest(LokiProtobuf, binary.AppendUvarint(nil, 1<<30))), status.TooLarge},
		"too many entries":      {newRequest(LokiProtobuf, s2.EncodeSnappy(nil, tooManyEntries)), status.TooLarge},
		"truncated gzip":        {truncatedGzip, status.InvalidArgument},
		"empty gzip":            {&Request{Format: OTLPProtobuf, Encoding: Gzip}, status.InvalidArgument},
		"empty protobuf":        {newRequest(LokiProtobuf, nil), status.InvalidArgument},
		"JSON as protobuf":      {newRequest(LokiProtobuf, []byte(`{"streams":[]}`)), status.InvalidArgument},
		"truncated protobuf":    {newRequest(LokiProtobuf, s2.EncodeSnappy(nil, message[:len(message)-1])), status.InvalidArgument},
	} {
		if _, _, err := decodeEntries(test.request); err == nil || status.GetCode(err) != test.expected {
			t.Errorf("%s: expected status %d, actual error %v", name, test.expected, err)
		}
	}
}

func TestParseHeaders(t *testing.T) {
	for _, test := range []struct {
		parse                        func(string, string) (Format, Encoding, error)
		contentType, contentEncoding string
		expected                     []any
	}{
		{ParseLokiHeaders, "Application/JSON; charset=utf-8", "GZIP", []any{LokiJSON, Gzip}},
		{ParseLokiHeaders, "", "snappy", []any{LokiProtobuf, Snappy}},
		{ParseLokiHeaders, "application/json", "br", []any{status.UnsupportedMediaType}},
		{ParseOTLPHeaders, "application/x-protobuf", "", []any{OTLPProtobuf, Identity}},
		{ParseOTLPHeaders, "text/plain", "", []any{status.UnsupportedMediaType}},
	} {
		format, encoding, err := test.parse(test.contentType, test.contentEncoding)
		actual := []any{format, encoding}
		if err != nil {
			actual = []any{status.GetCode(err)}
		}
		checkEqual(t, test.expected, actual)
	}
}
