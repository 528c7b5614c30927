package push

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"
	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"

	"ringlog/internal/status"
)

func TestEveryEncodingOfTheOpenTelemetryCollector(t *testing.T) {
	newSnappyWriter := func(writer io.Writer) io.WriteCloser { return snappy.NewBufferedWriter(writer) }
	plain := newRequest(OTLPJSON, []byte(otlpExample+strings.Repeat(" ", 1<<20)))
	for name, newWriter := range map[string]func(io.Writer) io.WriteCloser{
		"zlib":   func(writer io.Writer) io.WriteCloser { return zlib.NewWriter(writer) },
		"lz4":    func(writer io.Writer) io.WriteCloser { return lz4.NewWriter(writer) },
		"snappy": newSnappyWriter, "x-snappy-framed": newSnappyWriter,
		"zstd": func(writer io.Writer) io.WriteCloser {
			encoder, _ := zstd.NewWriter(writer)
			return encoder
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, encoding, err := ParseOTLPHeaders("application/json", name)
			checkEqual(t, nil, err)
			request := compressRequest(plain, encoding, newWriter)
			checkEqual(t, mustDecode(t, plain), mustDecode(t, request))
			request.Body = request.Body[:len(request.Body)/2]
			_, _, err = decodeEntries(request)
			checkEqual(t, status.InvalidArgument, status.GetCode(err))
			_, _, err = decodeEntries(compressRequest(newRequest(OTLPJSON, make([]byte, MaxBodyBytes+1)), encoding, newWriter))
			checkEqual(t, status.TooLarge, status.GetCode(err))
		})
	}
}

func TestOTLPJSONRecordIsKeptWhateverItsValues(t *testing.T) {
	withValue := func(value string) string { return `"attributes":[{"key":"a","value":` + value + `}]` }
	nest := func(opening, closing string) string {
		return strings.Repeat(opening, 20_000) + "{}" + strings.Repeat(closing, 20_000)
	}
	for members, expected := range map[string]pairs{
		withValue(`{"intValue":18446744073709551616}`): {"a": "18446744073709551616"},
		withValue(`{"intValue":1.0}`):                  {"a": "1"},
		withValue(`{"intValue":"1e3"}`):                {"a": "1000"},
		withValue(`{"intValue":1.5}`):                  {"a": "1.5"},
		withValue(`{"intValue":1e99999999}`):           {"a": "1e99999999"},
		withValue(`{"doubleValue":NaN}`):               {"a": "NaN"},
		withValue(`{"stringValue":7}`):                 {"a": "7"},
		withValue(`{"bytesValue":"!"}`):                {"a": "!"},
		withValue(`"bare"`):                            {"a": "bare"},
		`"traceId":"0","spanId":"0102"`:                {},
		`"traceId":"AQIDBAUGBwgJCgsMDQ4PEA=="`:         {},
		`"attributes":{}`:                              {},
		`"severityNumber":"INFO","flags":-1`:           {"severity_number": "INFO", "flags": "-1"},

		withValue(nest(`{"kvlistValue":{"values":[{"key":"k","value":`, `}]}}`)): {TruncationMarker: "nesting"},
		withValue(nest(`{"arrayValue":{"values":[`, `]}}`)): {TruncationMarker: "nesting",
			"a": strings.Repeat("[", maxNestingDepth+1) + `"...[truncated]"` + strings.Repeat("]", maxNestingDepth+1)},
	} {
		body := `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":1.800000000000000001e18,"body":{"stringValue":"x"},` + members + `}]}]}]}`
		entry := mustDecode(t, newRequest(OTLPJSON, []byte(body)))[0]
		checkEqual(t, []any{testTime + 1, "x", expected}, []any{entry.Timestamp, entry.Line, entry.Metadata})
	}
}

func newAttributes(namesAndValues ...string) (attributes []*common.KeyValue) {
	for i := 0; i < len(namesAndValues); i += 2 {
		attributes = append(attributes, newStringAttribute(namesAndValues[i], namesAndValues[i+1]))
	}
	return attributes
}

func TestCollidingNamesAllSurvive(t *testing.T) {
	nested := &common.KeyValue{Key: "a", Value: &common.AnyValue{Value: &common.AnyValue_KvlistValue{
		KvlistValue: &common.KeyValueList{Values: newAttributes("b", "nested")}}}}
	entry := mustDecode(t, newOTLPRequest(t, newAttributes("deployment.environment", "prod", "a-b", "resource", "a.b", "overridden"),
		&logs.LogRecord{EventName: "field", SeverityText: "same", Attributes: append(
			newAttributes("a.b", "dot", "a_b", "plain", "a_b_2", "taken", "", "empty", "event_name", "attribute", "severity_text", "same"), nested)}))[0]
	checkEqual(t, `{deployment_environment="prod", service_name="unknown_service"}`, entry.Labels)
	checkEqual(t, pairs{"a_b": "plain", "a_b_2": "taken", "a_b_3": "nested", "a_b_4": "dot", "a_b_5": "resource", "key_": "empty",
		"event_name": "field", "event_name_2": "attribute", "severity_text": "same"}, entry.Metadata)
}

func checkTruncated(t *testing.T, original, actual string, minBytes, maxBytes int) {
	t.Helper()
	prefix, isMarked := strings.CutSuffix(actual, TruncationSuffix)
	if !isMarked || !strings.HasPrefix(original, prefix) || !utf8.ValidString(actual) || len(actual) < minBytes || len(actual) > maxBytes {
		t.Fatalf("expected a marked prefix of %d to %d bytes, actual %d bytes: %.40q", minBytes, maxBytes, len(actual), actual)
	}
}

func TestOversizedMetadataIsTruncatedInEveryFormat(t *testing.T) {
	stack := strings.Repeat("€", 24_000)
	stream := newAppStream(inputEntry{testTime, "", pairs{"stack": stack, "user": "ann"}}, inputEntry{Timestamp: testTime})
	for _, request := range []*Request{newJSONRequest(stream), newProtobufRequest(stream),
		newOTLPRequest(t, nil, &logs.LogRecord{Attributes: newAttributes("stack", stack, "user", "ann")}, &logs.LogRecord{})} {
		entries := mustDecode(t, request)
		checkTruncated(t, stack, entries[0].Metadata["stack"], 63<<10, 64<<10-len("stackuserann"+TruncationMarker+"metadata"))
		delete(entries[0].Metadata, "stack")
		checkEqual(t, []pairs{{"user": "ann", TruncationMarker: "metadata"}, {}}, []pairs{entries[0].Metadata, entries[1].Metadata})
	}
}

func TestOversizedOTLPRecordKeepsItsFields(t *testing.T) {
	long := strings.Repeat("é", 1<<20)
	record := &logs.LogRecord{Body: newStringAttribute("", long).Value, SeverityText: "WARN"}
	for i := range 2000 {
		record.Attributes = append(record.Attributes, newStringAttribute(fmt.Sprint("a", i), "v"))
	}
	entry := mustDecode(t, newOTLPRequest(t, newAttributes("service.name", long), record))[0]
	checkTruncated(t, long, entry.Line, 1<<20-1, 1<<20)
	checkTruncated(t, long, strings.Split(entry.Labels, `"`)[1], MaxLabelValueBytes-1, MaxLabelValueBytes)
	checkEqual(t, []any{128, "WARN", "labels,line,metadata"}, []any{len(entry.Metadata), entry.Metadata["severity_text"], entry.Metadata[TruncationMarker]})
}

func TestLargeResourceOfManyRecordsIsKeptInBoundedMemory(t *testing.T) {
	for _, test := range []struct {
		recordCount, valueBytes int
		isTruncated             bool
	}{{8192, 5 << 10, false}, {100_000, 60_000, true}} {
		resource := newAttributes("large", strings.Repeat("x", test.valueBytes))
		batch, err := decodeBatch(new(Decoder), newOTLPRequest(t, resource, make([]*logs.LogRecord, test.recordCount)...))
		if err != nil || batch.EntryCount != test.recordCount || batch.RawBytes > 2*MaxBodyBytes {
			t.Fatalf("%+v: actual %d entries of %d bytes, error %v", test, batch.EntryCount, batch.RawBytes, err)
		}
		checkEqual(t, test.isTruncated, strings.Contains(string(batch.Runs[0].Entries[0].Metadata), TruncationMarker))
	}
}

func TestJSONValuesAreStoredAsTheirSourceText(t *testing.T) {
	entries := mustDecode(t, newRequest(LokiJSON, []byte(`{"streams":[{"stream":{"app":"a","port":8080,"zone":null},"values":[
		["1800000000000000000","x",{"n":1.50,"ok":true,"none":null,"loss":-Infinity,"user":{"id":[1]}}],["1800000000000000000","y",[]]]}]}`)))
	checkEqual(t, `{app="a", port="8080", service_name="a"}`, entries[1].Labels)
	checkEqual(t, pairs{"n": "1.50", "ok": "true", "loss": "-Infinity", "user": `{"id":[1]}`}, entries[0].Metadata)
}

func TestLegacyJSON(t *testing.T) {
	expected := mustDecode(t, newJSONRequest(newAppStream(inputEntry{Timestamp: testTime, Line: "a\n"})))
	for _, stream := range []string{
		`{"labels":"{app=\"web\"}","entries":[{"ts":"2027-01-15T08:00:00Z","line":"a\n"}]}`,
		`{"entries":[{"line":"a\n","timestamp":"2027-01-15 09:00:00.000+01:00"}],"labels":"{app=\"web\"}"}`,
		`{"labels":"{app=\"web\"}","entries":[{"ts":"2027-01-15t07:59:60z","line":"a\n"}]}`,
	} {
		checkEqual(t, expected, mustDecode(t, newRequest(LokiJSON, []byte(`{"streams":[`+stream+`]}`))))
	}
}

func TestLokiProtobufInTheFramedSnappyFormat(t *testing.T) {
	stream := newAppStream(inputEntry{Timestamp: testTime, Line: "line"})
	block := newProtobufRequest(stream)
	for _, body := range [][]byte{block.Body, encodeProtobufStream(nil, `{app="web"}`, stream.Entries)} {
		format, encoding, err := ParseLokiHeaders("application/x-protobuf", "x-snappy-framed")
		checkEqual(t, nil, err)
		framed := compressRequest(newRequest(format, body), encoding, func(writer io.Writer) io.WriteCloser { return snappy.NewBufferedWriter(writer) })
		checkEqual(t, mustDecode(t, block), mustDecode(t, framed))
	}
}

func TestSecondCompressedStreamIsDecodedOrRefused(t *testing.T) {
	plain := newRequest(OTLPJSON, []byte(otlpExample))
	for _, format := range []struct {
		encoding  Encoding
		newWriter func(io.Writer) io.WriteCloser
	}{
		{Deflate, func(writer io.Writer) io.WriteCloser { return zlib.NewWriter(writer) }},
		{Deflate, flate.NewStatelessWriter},
		{Gzip, func(writer io.Writer) io.WriteCloser { return gzip.NewWriter(writer) }},
		{LZ4, func(writer io.Writer) io.WriteCloser { return lz4.NewWriter(writer) }},
		{Snappy, func(writer io.Writer) io.WriteCloser { return snappy.NewBufferedWriter(writer) }},
	} {
		request := compressRequest(plain, format.encoding, format.newWriter)
		entryCount := len(mustDecode(t, request))
		request.Body = slices.Repeat(request.Body, 2)
		if entries, _, err := decodeEntries(request); status.GetCode(err) != status.InvalidArgument && len(entries) != 2*entryCount {
			t.Errorf("encoding %d: actual %d entries and error %v, expected %d or status 400", format.encoding, len(entries), err, 2*entryCount)
		}
	}
}
