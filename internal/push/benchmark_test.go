package push

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// generateLine returns a line of about 300 bytes plus paddingBytes, in one of three formats.
func generateLine(random *rand.Rand, format, paddingBytes int) string {
	words := strings.Fields("request completed service upstream event cache invalid the value for user order delivery transfer was to of in")
	var message strings.Builder
	for message.Len() < 100+paddingBytes {
		message.WriteString(words[random.IntN(len(words))] + " ")
	}
	return fmt.Sprintf([]string{
		`{"ts":"2027-01-15T08:00:00.%09dZ","level":"info","trace_id":"%016x%016x","path":"/api/v1/orders/%d","status":200,"user":{"id":7,"plan":"gold"},"msg":%q}`,
		`ts=2027-01-15T08:00:00.%09dZ level=info trace_id=%016x%016x path=/api/v1/orders/%d status=200 user_id=7 user_plan=gold method=GET msg=%q`,
		`10.0.0.1 - - [15/Jan/2027:08:00:00.%09d +0000] %016x%016x "GET /api/v1/orders/%d HTTP/1.1" 200 512 "-" "Mozilla/5.0 (X11; Linux x86_64)" %q`,
		`{"ts":"2027-01-15T08:00:00.%09dZ","trace_id":"%016x%016x","path":"/api/v1/orders/%d","status":200,"user":{"id":7,"plan":"gold"},"msg":%q,"level":"info"}`,
	}[format], random.IntN(1e9), random.Uint64(), random.Uint64(), random.IntN(1e6), message.String())
}

func generateStreams(streamCount, entryCount int, timestampStep int64) []inputStream {
	random := rand.New(rand.NewPCG(1, 1))
	streams := make([]inputStream, streamCount)
	for i := range streams {
		service := fmt.Sprint("service-", random.IntN(20))
		streams[i].Labels = pairs{"app": service, "cluster": "prod-eu-1", "container": "main", "env": "production", "namespace": "shop",
			"node": fmt.Sprint("ip-10-0-0-", random.IntN(200)), "pod": fmt.Sprintf("%s-%010x", service, random.Uint64()>>24), "stream": "stdout"}
		for k := range entryCount {
			streams[i].Entries = append(streams[i].Entries, inputEntry{Timestamp: testTime + int64(k+1)*timestampStep, Line: generateLine(random, i%3, 0)})
		}
	}
	return streams
}

func BenchmarkDecode(b *testing.B) {
	var records []*logs.LogRecord
	for _, entry := range generateStreams(1, 500, 1001)[0].Entries {
		records = append(records, &logs.LogRecord{TimeUnixNano: uint64(entry.Timestamp), SeverityNumber: 9, SeverityText: "INFO",
			Body: newStringAttribute("", entry.Line).Value, Attributes: []*common.KeyValue{newStringAttribute("http.method", "GET")}})
	}
	otlp := newOTLPRequest(b, []*common.KeyValue{newStringAttribute("service.name", "web"), newStringAttribute("host.name", "web-1")}, records...)
	for _, record := range records {
		for _, name := range strings.Fields("url.path user.id http.route thread.name code.function client.address http.status_code db.system retry") {
			record.Attributes = append(record.Attributes, newStringAttribute(name, "some value"))
		}
	}
	wideOTLP := newOTLPRequest(b, []*common.KeyValue{newStringAttribute("service.name", "web")}, records...)
	var otlpMessage logs.LogsData
	if err := proto.Unmarshal(otlp.Body, &otlpMessage); err != nil {
		b.Fatal(err)
	}
	for _, test := range []struct {
		name    string
		request *Request
	}{
		{"protobuf/6x100", newProtobufRequest(generateStreams(6, 100, 1001)...)},
		{"protobuf/6x100-coarse", newProtobufRequest(generateStreams(6, 100, 1e6)...)},
		{"protobuf/500x1", newProtobufRequest(generateStreams(500, 1, 1001)...)},
		{"protobuf/7x1", newProtobufRequest(generateStreams(7, 1, 1001)...)},
		{"protobuf/1x100000-one-timestamp", newProtobufRequest(generateStreams(1, 100_000, 0)...)},
		{"json/6x100", newJSONRequest(generateStreams(6, 100, 1001)...)},
		{"json-gzip/6x100", gzipRequest(newJSONRequest(generateStreams(6, 100, 1001)...))},
		{"otlp-protobuf/1x500", otlp},
		{"otlp-protobuf/1x500-10-attributes", wideOTLP},
		{"otlp-json/1x500", newRequest(OTLPJSON, []byte(protojson.Format(&otlpMessage)))},
	} {
		b.Run(test.name, func(b *testing.B) {
			b.ReportAllocs()
			var decoder Decoder
			var batch Batch
			var err error
			for b.Loop() {
				if batch, err = decodeBatch(&decoder, test.request); err != nil {
					b.Fatal(err)
				}
			}
			b.SetBytes(batch.RawBytes)
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch.EntryCount), "ns/line")
		})
	}
}

func BenchmarkDetectLineLevel(b *testing.B) {
	for format, name := range []string{"json", "logfmt", "no-level", "json-level-last"} {
		for _, paddingBytes := range []int{0, 1200} {
			random := rand.New(rand.NewPCG(1, 1))
			var lines [1024]string
			for i := range lines {
				lines[i] = generateLine(random, format, paddingBytes)
			}
			b.Run(fmt.Sprintf("%s/%dB", name, 300+paddingBytes), func(b *testing.B) {
				for i := 0; b.Loop(); i++ {
					detectLevel(lines[i%len(lines)], 0)
				}
			})
		}
	}
}

func BenchmarkRefuseBomb(b *testing.B) {
	for name, request := range map[string]*Request{
		"gzip":          newGzipBomb(),
		"empty-streams": gzipRequest(newRequest(LokiJSON, append([]byte(`{"streams":[`), bytes.Repeat([]byte("{},"), MaxBodyBytes/4)...))),
		"otlp-records":  gzipRequest(newOTLPRequest(b, nil, make([]*logs.LogRecord, 2*MaxEntries)...)),
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := decodeBatch(new(Decoder), request); err == nil {
					b.Fatal("the bomb was accepted")
				}
			}
		})
	}
}
