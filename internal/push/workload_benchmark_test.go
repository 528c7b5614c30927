package push_test

import (
	"encoding/json"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/push"
)

// generateRequests returns about 16 MiB of the pushes of a preset, which is more than a core's cache holds.
func generateRequests(b *testing.B, presetName string, linesPerPush int, isOTLP bool) (requests []push.Request) {
	preset, _ := workload.GetPreset(presetName)
	preset.LinesPerPush = linesPerPush
	load, err := workload.New(preset.Config)
	for index, byteCount := 0, 0; err == nil && byteCount < 16<<20; index++ {
		sent, rawBytes := load.NewRequest(workload.Push{Index: index, Tenant: load.ChooseTenant(index, load.TenantCount), Timestamp: time.Now().UnixNano()})
		if isOTLP != (sent.Path == workload.OTLPPath) {
			continue
		}
		request := push.Request{
			Format: push.OTLPProtobuf, Body: sent.Body, Arrival: time.Now().UnixMicro(), KeyHash: push.HashIdempotencyKey(sent.Header.Get("Idempotency-Key")),
		}
		if !isOTLP {
			request.Format, request.Encoding, err = push.ParseLokiHeaders(sent.Header.Get("Content-Type"), sent.Header.Get("Content-Encoding"))
		}
		requests, byteCount = append(requests, request), byteCount+rawBytes
	}
	if err != nil {
		b.Fatal(err)
	}
	return requests
}

func BenchmarkBodyToRecord(b *testing.B) {
	limits := push.Limits{Retention: time.Hour, MaxLineBytes: 256 << 10, MaxMetadataBytes: 64 << 10, MaxMetadataPairs: 128}
	for _, test := range []struct {
		name, presetName string
		linesPerPush     int
	}{{"five", "varied-mixed", 5}, {"mixed", "varied-mixed", 120}, {"long", "varied-long", 120}, {"bulk", "varied-bulk", 2500}, {"otlp", "wide", 1000}} {
		b.Run(test.name, func(b *testing.B) {
			requests := generateRequests(b, test.presetName, test.linesPerPush, test.name == "otlp")
			var decoder push.Decoder
			var record []byte
			var lineCount, recordBytes int
			for index := 0; b.Loop(); index++ {
				batch, err := decoder.Decode(&requests[index%len(requests)], limits, push.MaxBodyBytes)
				if err != nil || batch.EntryCount != test.linesPerPush {
					b.Fatalf("decoded %d entries: %v %s", batch.EntryCount, err, batch.Rejection.Message)
				}
				record = block.AppendRecord(record[:0], batch.Runs)
				lineCount, recordBytes = lineCount+batch.EntryCount, recordBytes+len(record)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(lineCount), "ns/line")
			b.ReportMetric(float64(recordBytes)/float64(lineCount), "B/line")
		})
	}
}

func BenchmarkDecodeJSONLines(b *testing.B) {
	limits := push.Limits{Retention: time.Hour, MaxLineBytes: 256 << 10, MaxMetadataBytes: 64 << 10, MaxMetadataPairs: 128}
	for _, presetName := range []string{"varied-mixed", "varied-long"} {
		b.Run(presetName, func(b *testing.B) {
			var decoder push.Decoder
			request, lineCount := push.Request{Format: push.JSONLines, Arrival: time.Now().UnixMicro()}, 0
			for _, generated := range generateRequests(b, presetName, 120, false)[:20] {
				batch, _ := decoder.Decode(&generated, limits, push.MaxBodyBytes)
				for _, run := range batch.Runs {
					if line := run.Entries[0].Line; json.Valid(line) {
						request.Body, lineCount = append(append(request.Body, line...), '\n'), lineCount+1
					}
				}
			}
			for b.Loop() {
				if batch, err := decoder.Decode(&request, limits, push.MaxBodyBytes); err != nil || batch.EntryCount != lineCount {
					b.Fatalf("decoded %d entries: %v %s", batch.EntryCount, err, batch.Rejection.Message)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lineCount), "ns/line")
		})
	}
}
