package push

import (
	"fmt"
	"strings"
	"testing"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	resource "go.opentelemetry.io/proto/otlp/resource/v1"

	"ringlog/internal/memory/memorytest"
)

func TestExportWithOneResourceForEachRecordIsStoredWhole(t *testing.T) {
	const recordCount, valueBytes = 1000, 12_000
	name := strings.Repeat("k", valueBytes)
	var export logs.LogsData
	formatValue := func(index int) string { return fmt.Sprintf("%04d", index) + strings.Repeat("v", valueBytes) }
	for index := range recordCount {
		export.ResourceLogs = append(export.ResourceLogs, &logs.ResourceLogs{
			Resource:  &resource.Resource{Attributes: []*common.KeyValue{newStringAttribute(name, formatValue(index))}},
			ScopeLogs: []*logs.ScopeLogs{{LogRecords: []*logs.LogRecord{{TimeUnixNano: uint64(testTime + int64(index))}}}},
		})
	}
	entries := mustDecode(t, newRequest(OTLPProtobuf, marshalProtobuf(t, &export)))
	checkEqual(t, recordCount, len(entries))
	for index, entry := range entries {
		if entry.Metadata[name] != formatValue(index) {
			t.Fatalf("entry %d does not have the attribute of its resource", index)
		}
	}
}

func TestDecodeOfManyEntriesAllocatesWithinItsEstimate(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	entry := fmt.Sprintf(`["%d",""]`, testTime)
	request := newRequest(LokiJSON, []byte(`{"streams":[{"stream":{"a":"b"},"values":[`+strings.Repeat(entry+",", 400_000)+entry+`]}]}`))
	var err error
	allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() { _, err = decodeBatch(new(Decoder), request) })
	if expected, actual := EstimateMemory(len(request.Body))*5/4, allocatedBytes; err != nil || actual > expected {
		t.Errorf("expected at most %d allocated bytes, actual %d and error %v", expected, actual, err)
	}
}
