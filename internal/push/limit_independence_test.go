package push

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"

	"ringlog/internal/model"
)

// newRandomSizeRequests returns a Loki push and an OTLP export whose first entry is small, and whose others are of any size.
func newRandomSizeRequests(t *testing.T, random *rand.Rand) []*Request {
	entries, records := []inputEntry{{Timestamp: testTime, Line: "small"}}, []*logs.LogRecord{{TimeUnixNano: uint64(testTime)}}
	newValue := func(text string) *common.AnyValue {
		return &common.AnyValue{Value: &common.AnyValue_StringValue{StringValue: text}}
	}
	for index := range 3 {
		entry := inputEntry{testTime - int64(index)*int64(time.Hour), strings.Repeat("x", 1<<random.IntN(22)), pairs{}}
		record := &logs.LogRecord{TimeUnixNano: uint64(entry.Timestamp), Body: newValue(entry.Line)}
		for pairIndex := range 1<<random.IntN(11) - 1 {
			name, value := fmt.Sprint("name", pairIndex), strings.Repeat("y", 1<<random.IntN(18)>>min(pairIndex, 17)+1)
			entry.Metadata[name] = value
			record.Attributes = append(record.Attributes, &common.KeyValue{Key: name, Value: newValue(value)})
		}
		entries, records = append(entries, entry), append(records, record)
	}
	return []*Request{newKeyedRequest([]string{"", "key"}[random.IntN(2)], entries...), newOTLPRequest(t, nil, records...)}
}

func TestI1OriginDoesNotDependOnLimits(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 40 {
		for _, request := range newRandomSizeRequests(t, random) {
			expected, _, err := decodeEntries(request)
			checkEqual(t, nil, err)
			for range 4 {
				limits := Limits{
					Retention: time.Minute << random.IntN(10), MaxLineBytes: 16 << random.IntN(19),
					MaxMetadataBytes: 1 << random.IntN(21), MaxMetadataPairs: 1 << random.IntN(12),
				}
				batch, err := new(Decoder).Decode(request, limits, MaxBodyBytes)
				checkEqual(t, nil, err)
				if slices.ContainsFunc(batch.Runs[0].Entries, func(entry model.Entry) bool { return entry.Origin != expected[0].Origin }) {
					t.Fatalf("format %d, limits %+v: expected the origin %x of the default limits", request.Format, limits, expected[0].Origin)
				}
			}
		}
	}
}

func TestLimitsAboveTheDefaultsKeepTheWholeEntry(t *testing.T) {
	limits, value := defaultLimits, strings.Repeat("x", 2*defaultLimits.MaxLineBytes)
	limits.MaxLineBytes, limits.MaxMetadataBytes = 2*len(value), 2*len(value)
	for _, entry := range []inputEntry{{testTime, value, nil}, {testTime, "a", pairs{"b": value}}} {
		batch, err := new(Decoder).Decode(newKeyedRequest("", entry), limits, MaxBodyBytes)
		checkEqual(t, []any{nil, 1, true}, []any{err, batch.EntryCount, batch.RawBytes >= int64(len(value))})
	}
}
