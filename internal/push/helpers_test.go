package push

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/model"
)

// testTime is a whole second, and the arrival time of test pushes.
const testTime = int64(1_800_000_000 * time.Second)

type pairs = map[string]string

type inputEntry struct {
	Timestamp int64
	Line      string
	Metadata  pairs
}

type inputStream struct {
	Labels  pairs
	Entries []inputEntry
}

// outputEntry is a decoded entry that does not alias the decoder.
type outputEntry struct {
	Labels               string
	Timestamp            int64
	Line                 string
	Metadata             pairs
	Level                string
	Origin               uint64
	Position, Occurrence uint32
}

func appendMessage(dst []byte, number protowire.Number, content []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(dst, number, protowire.BytesType), content)
}

func encodeProtobufStream(dst []byte, labels string, entries []inputEntry) []byte {
	stream := appendMessage(nil, 1, []byte(labels))
	for _, entry := range entries {
		timestamp := protowire.AppendVarint([]byte{1 << 3}, uint64(entry.Timestamp/1e9))
		timestamp = protowire.AppendVarint(append(timestamp, 2<<3), uint64(entry.Timestamp%1e9))
		message := appendMessage(appendMessage(nil, 1, timestamp), 2, []byte(entry.Line))
		for _, name := range slices.Sorted(maps.Keys(entry.Metadata)) {
			message = appendMessage(message, 3, appendMessage(appendMessage(nil, 1, []byte(name)), 2, []byte(entry.Metadata[name])))
		}
		stream = appendMessage(stream, 2, message)
	}
	return appendMessage(dst, 1, stream)
}

func newRequest(format Format, body []byte) *Request {
	return &Request{Format: format, Arrival: testTime / 1000, Body: body}
}

func newProtobufRequest(streams ...inputStream) *Request {
	var message []byte
	for _, stream := range streams {
		message = encodeProtobufStream(message, model.LabelsFromMap(stream.Labels).String(), stream.Entries)
	}
	return newRequest(LokiProtobuf, s2.EncodeSnappy(nil, message))
}

func newJSONRequest(streams ...inputStream) *Request {
	var objects []any
	for _, stream := range streams {
		var values [][]any
		for _, entry := range stream.Entries {
			value := []any{strconv.FormatInt(entry.Timestamp, 10), entry.Line}
			if entry.Metadata != nil {
				value = append(value, entry.Metadata)
			}
			values = append(values, value)
		}
		objects = append(objects, map[string]any{"stream": stream.Labels, "values": values})
	}
	body, err := json.Marshal(map[string]any{"streams": objects})
	if err != nil {
		panic(err)
	}
	return newRequest(LokiJSON, body)
}

func compressRequest(request *Request, encoding Encoding, newWriter func(io.Writer) io.WriteCloser) *Request {
	var buffer bytes.Buffer
	writer := newWriter(&buffer)
	if _, err := writer.Write(request.Body); err != nil {
		panic(err)
	}
	writer.Close()
	compressed := *request
	compressed.Encoding, compressed.Body = encoding, buffer.Bytes()
	return &compressed
}

func gzipRequest(request *Request) *Request {
	return compressRequest(request, Gzip, func(writer io.Writer) io.WriteCloser { return gzip.NewWriter(writer) })
}

var defaultLimits = Limits{
	Retention: 30 * 24 * time.Hour, MaxLineBytes: referenceLineBytes,
	MaxMetadataBytes: referenceMetadataBytes, MaxMetadataPairs: referenceMetadataPairs,
}

// decodeBatch decodes as the distributor does.
func decodeBatch(decoder *Decoder, request *Request) (Batch, error) {
	return decodeBatchWithin(decoder, request, defaultLimits)
}

func decodeBatchWithin(decoder *Decoder, request *Request, limits Limits) (Batch, error) {
	sizeLimit, err := EstimateSize(request)
	if err != nil {
		return Batch{}, err
	}
	batch, err := decoder.Decode(request, limits, sizeLimit)
	for errors.Is(err, ErrSizeUnderestimated) {
		sizeLimit = RaiseSizeLimit(sizeLimit)
		batch, err = decoder.Decode(request, limits, sizeLimit)
	}
	return batch, err
}

func decodeEntries(request *Request) (entries []outputEntry, rejection Rejection, err error) {
	return decodeEntriesWithin(request, defaultLimits)
}

func decodeEntriesWithin(request *Request, limits Limits) (entries []outputEntry, rejection Rejection, err error) {
	decoder := AcquireDecoder()
	defer decoder.Release()
	batch, err := decodeBatchWithin(decoder, request, limits)
	for _, run := range batch.Runs {
		labels := run.Key.Labels().String()
		for _, entry := range run.Entries {
			metadata := pairs{}
			for name, value := range entry.Metadata.All() {
				metadata[string(name)] = string(value)
			}
			entries = append(entries, outputEntry{Labels: labels, Timestamp: entry.Timestamp, Line: string(entry.Line), Metadata: metadata,
				Level: entry.Level.String(), Origin: entry.Origin, Position: entry.Position, Occurrence: entry.Occurrence})
		}
	}
	return entries, batch.Rejection, err
}

// failer is implemented by *testing.T and *rapid.T.
type failer interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func mustDecode(t failer, request *Request) []outputEntry {
	t.Helper()
	entries, rejection, err := decodeEntries(request)
	if err != nil || rejection != (Rejection{Items: rejection.Items}) {
		t.Fatalf("decode: error %v, rejection %+v; expected neither", err, rejection)
	}
	return entries
}

func checkEqual(t failer, expected, actual any, options ...cmp.Option) {
	t.Helper()
	if difference := cmp.Diff(expected, actual, append(options, cmpopts.EquateEmpty())...); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

var ignoreOrigin = cmpopts.IgnoreFields(outputEntry{}, "Origin")

func newAppStream(entries ...inputEntry) inputStream {
	return inputStream{pairs{"app": "web"}, entries}
}

const appLabels = `{app="web", service_name="web"}`

func checkRunInvariants(t *testing.T, batch Batch) {
	t.Helper()
	entryCount := 0
	for i, run := range batch.Runs {
		if len(run.Entries) == 0 || i > 0 && bytes.Compare(batch.Runs[i-1].Key, run.Key) >= 0 {
			t.Fatalf("run %d with key %q is empty or out of order", i, run.Key)
		}
		checkEqual(t, run.Key, model.AppendStreamKey(nil, run.Key.Labels()))
		for k := range run.Entries {
			entry := &run.Entries[k]
			if entry.Level >= model.LevelCount || k > 0 && (model.CompareEntries(&run.Entries[k-1], entry) >= 0 || entry.HasSameIdentity(&run.Entries[k-1])) {
				t.Fatalf("entry %d of run %q is invalid, out of order or a duplicate: %+v", k, run.Key, entry)
			}
		}
		entryCount += len(run.Entries)
	}
	checkEqual(t, batch.EntryCount, entryCount)
}
