package distributor

import (
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/tenant"
)

// generateRequests returns pushes of a workload with about 10,000 lines in all.
func generateRequests(b *testing.B, workloadName string) (requests []push.Request) {
	preset, err := workload.GetPreset(workloadName)
	checkNoError(b, err)
	load, err := workload.New(preset.Config)
	checkNoError(b, err)
	for index := range 10_000 / load.LinesPerPush {
		now := time.Now()
		request, _ := load.NewRequest(workload.Push{Index: index, Tenant: load.ChooseTenant(index, load.TenantCount), Timestamp: now.UnixNano()})
		parseHeaders := push.ParseLokiHeaders
		if request.Path == workload.OTLPPath {
			parseHeaders = push.ParseOTLPHeaders
		}
		format, encoding, err := parseHeaders(request.Header.Get("Content-Type"), request.Header.Get("Content-Encoding"))
		checkNoError(b, err)
		requests = append(requests, push.Request{
			Format: format, Encoding: encoding, KeyHash: push.HashIdempotencyKey(request.Header.Get("Idempotency-Key")),
			Arrival: push.NextArrival(now), Body: request.Body,
		})
	}
	return requests
}

// BenchmarkEncodePush reports the time to decode a line and to encode it in a record, and its size there.
func BenchmarkEncodePush(b *testing.B) {
	defaults := tenant.DefaultLimits
	limits := push.Limits{
		Retention: defaults.Retention, MaxLineBytes: defaults.MaxLineBytes,
		MaxMetadataBytes: defaults.MaxMetadataBytes, MaxMetadataPairs: defaults.MaxMetadataPairs,
	}
	encodings := map[string]func([]byte, []model.Run) []byte{"default": block.AppendRecord, "dense": block.AppendDenseRecord}
	for _, workloadName := range []string{"small", "varied-mixed", "varied-long", "varied-bulk", "otlp"} {
		for encodingName, appendPayload := range encodings {
			b.Run(workloadName+"/"+encodingName, func(b *testing.B) {
				requests := generateRequests(b, workloadName)
				decoder := push.AcquireDecoder()
				defer decoder.Release()
				var payload []byte
				var lineCount, byteCount int
				var decodeTime time.Duration
				for b.Loop() {
					for index := range requests {
						start := time.Now()
						batch, err := decoder.Decode(&requests[index], limits, push.MaxBodyBytes)
						decodeTime += time.Since(start)
						checkNoError(b, err)
						payload = appendPayload(payload[:0], batch.Runs)
						lineCount += batch.EntryCount
						byteCount += len(payload)
					}
				}
				b.ReportMetric(float64(decodeTime)/float64(lineCount), "decode-ns/line")
				b.ReportMetric(float64(b.Elapsed()-decodeTime)/float64(lineCount), "encode-ns/line")
				b.ReportMetric(float64(byteCount)/float64(lineCount), "B/line")
			})
		}
	}
}
