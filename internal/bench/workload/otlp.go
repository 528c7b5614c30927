package workload

import (
	"encoding/hex"
	"strconv"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	logspb "go.opentelemetry.io/proto/otlp/logs/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	"google.golang.org/protobuf/proto"

	"ringlog/internal/model"
)

// OTLPPath is the path of the requests that hold OTLP records.
const OTLPPath = "/otlp/v1/logs"

func (w *Workload) encodeOTLP(push Push) (body []byte, rawBytes int) {
	var request logspb.LogsData // has the encoding of ExportLogsServiceRequest
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	for lines := range e.groupByStream(w, push) {
		scope := &logspb.ScopeLogs{Scope: &commonpb.InstrumentationScope{Name: otlpScopeName}}
		for _, line := range lines {
			e.text = w.AppendText(e.text[:0], line)
			metadata := w.GetMetadata(line)
			rawBytes += getRawBytes(e.text, metadata)
			traceID, _ := hex.DecodeString(metadata.Get("trace_id")) // generated digits are valid
			spanID, _ := hex.DecodeString(metadata.Get("span_id"))
			scope.LogRecords = append(scope.LogRecords, &logspb.LogRecord{
				TimeUnixNano:   uint64(line.Timestamp),
				SeverityText:   upperCaseLevels[line.level],
				SeverityNumber: logspb.SeverityNumber(severityNumbers[line.level]),
				Body:           toAnyValue(string(e.text)),
				Attributes:     toKeyValues(line.getRecordAttributes()),
				TraceId:        traceID,
				SpanId:         spanID,
			})
		}
		request.ResourceLogs = append(request.ResourceLogs, &logspb.ResourceLogs{
			Resource:  &resourcepb.Resource{Attributes: toKeyValues(w.getResourceAttributes(lines[0]))},
			ScopeLogs: []*logspb.ScopeLogs{scope},
		})
	}
	body, _ = proto.Marshal(&request) // generated text is valid UTF-8
	return body, rawBytes
}

func toKeyValues(attributes model.Labels) []*commonpb.KeyValue {
	pairs := make([]*commonpb.KeyValue, len(attributes))
	for index, attribute := range attributes {
		pairs[index] = &commonpb.KeyValue{Key: attribute.Name, Value: toAnyValue(attribute.Value)}
	}
	return pairs
}

// toAnyValue returns text as an integer if it is one, and otherwise as a string.
func toAnyValue(text string) *commonpb.AnyValue {
	if number, err := strconv.ParseInt(text, 10, 64); err == nil {
		return &commonpb.AnyValue{Value: &commonpb.AnyValue_IntValue{IntValue: number}}
	}
	return &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: text}}
}
