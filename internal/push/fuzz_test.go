package push

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/klauspost/compress/s2"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

var seedStreams = []inputStream{
	{pairs{"app": "a\n", "level": "x"}, []inputEntry{{testTime, `{"level":"info"}`, pairs{"a.b": "c"}}, {testTime - 1, "lvl=warn é", nil}}},
	newAppStream(inputEntry{Timestamp: testTime}, inputEntry{Timestamp: testTime}, inputEntry{Timestamp: 1}),
}

func checkDecode(t *testing.T, request *Request) {
	body := bytes.Clone(request.Body)
	decoder := AcquireDecoder()
	defer decoder.Release()
	batch, err := decodeBatch(decoder, request)
	if err != nil && status.GetCode(err) != status.InvalidArgument && status.GetCode(err) != status.TooLarge {
		t.Fatalf("error %v has status %d; expected 400 or 413", err, status.GetCode(err))
	}
	if !bytes.Equal(body, request.Body) {
		t.Fatal("Decode modified the body")
	}
	checkRunInvariants(t, batch)
}

// FuzzDecode mutates messages of every format. It adds the snappy layer itself, so that mutations reach the protobuf.
func FuzzDecode(f *testing.F) {
	protobuf, _ := s2.Decode(nil, newProtobufRequest(seedStreams...).Body)
	f.Add(uint8(LokiProtobuf), protobuf)
	f.Add(uint8(LokiJSON), newJSONRequest(seedStreams...).Body)
	f.Add(uint8(OTLPProtobuf), newOTLPExampleProtobuf(f))
	f.Add(uint8(OTLPJSON), []byte(otlpExample))
	f.Fuzz(func(t *testing.T, formatNumber uint8, message []byte) {
		request := newRequest(Format(formatNumber)%(OTLPJSON+1), message)
		if request.Format == LokiProtobuf {
			request.Body = s2.EncodeSnappy(nil, message)
		}
		checkDecode(t, request)
	})
}

func FuzzDecompress(f *testing.F) {
	f.Add(uint8(Identity), newProtobufRequest(seedStreams...).Body)
	f.Add(uint8(Gzip), gzipRequest(newProtobufRequest(seedStreams...)).Body)
	f.Fuzz(func(t *testing.T, encodingNumber uint8, body []byte) {
		request := newRequest(LokiProtobuf, body)
		request.Encoding = Encoding(encodingNumber) % (LZ4 + 1)
		checkDecode(t, request)
	})
}

// FuzzLabelString checks that accepted labels survive being printed and parsed again.
func FuzzLabelString(f *testing.F) {
	f.Add(`{ a="\x41\u00e9,}", b_1="", namespace="n",}`)
	f.Fuzz(func(t *testing.T, text string) {
		decodeLabels := func(text string) []outputEntry {
			entries, _, _ := decodeEntries(newRequest(LokiProtobuf, s2.EncodeSnappy(nil, encodeProtobufStream(nil, text, []inputEntry{{Timestamp: testTime}}))))
			return entries
		}
		if entries := decodeLabels(text); len(entries) > 0 && strings.Count(text, "=") < MaxLabelCount {
			checkEqual(t, entries, decodeLabels(entries[0].Labels))
		}
	})
}

// FuzzJSONString compares the scanner with encoding/json.
func FuzzJSONString(f *testing.F) {
	f.Add(`a\"b\\c\u00e9\ud83d\ude00\ud800\n plain text of more than eight bytes`)
	f.Fuzz(func(t *testing.T, content string) {
		var expected string
		quoted := []byte(`"` + content + `"`)
		if json.Unmarshal(quoted, &expected) != nil || !utf8.ValidString(content) {
			return
		}
		var scanner jsonScanner
		scanner.reset(new(builder), quoted)
		checkEqual(t, expected, string(scanner.readString()))
	})
}

func FuzzDetectLineLevel(f *testing.F) {
	f.Add(`{"a":{"level" : "warn"},"b":"\\\"","SEVERITY":"err"}`)
	f.Add(`a="lvl=info" lvl="dbg" fatal`)
	f.Fuzz(func(t *testing.T, line string) {
		if level := detectLevel(line, 0).level; level >= model.LevelCount {
			t.Fatalf("level %d is out of range", level)
		}
	})
}
