package workload

import (
	"strconv"
	"strings"

	"ringlog/internal/model"
)

// wideFormats are the formats of ContentWide, by service.
var wideFormats = []format{formatJSON, formatLogfmt, formatAccessLog, formatOTLP}

// The values of the label container (container_name for OTLP) in ContentWide, and of Line.GetFormatName.
const (
	FormatNameJSON   = "json"
	FormatNameLogfmt = "logfmt"
	FormatNameAccess = "access"
	FormatNameOTLP   = "otlp"
)

var formatNames = [...]string{formatJSON: FormatNameJSON, formatLogfmt: FormatNameLogfmt, formatAccessLog: FormatNameAccess,
	formatJava: "java", formatOTLP: FormatNameOTLP}

// GetFormatName returns the name of the syntax of l.
func (l Line) GetFormatName() string { return formatNames[l.format] }

var wideSyntaxes = [...]syntax{
	formatJSON: {fieldFormat: `,"%s":%s`, closing: "}", heads: []string{`{"ts":"<time>","level":"$level","msg":"$message",` +
		`"status":$status,"request_id":"<request>","event_id":"<event>","duration_ms":<duration>,"region":"<region>",` +
		`"http":{"method":"<method>","bytes":<size>}`}},
	formatLogfmt: {fieldFormat: " %s=%s", heads: []string{`ts=<time> level=$level msg="$message" status=$status ` +
		`request_id=<request> method=<method> duration_ms=<duration> region=<region>`}},
	formatAccessLog: {heads: []string{
		`<address> - - [<time_clf>] "<method> <path> HTTP/1.1" $status <size> "<agent>" "$message" request_id=<request>`}},
	formatOTLP: {heads: []string{`$message request_id=<request>`}},
}

// newWideLayout gives a JSON line 30 to 60 fields, and a logfmt line 10 to 15.
func newWideLayout(service, eventIndex int) layout {
	lineFormat := wideFormats[service%len(wideFormats)]
	s := &wideSyntaxes[lineFormat]
	result := s.newLayout(service, &variedEvents[eventIndex])
	source := random(mixBits(uint64(service*EventCount + eventIndex)))
	fieldCount := map[format]int{formatJSON: 48 - source.drawSkewed(29), formatLogfmt: 2 + source.drawUniform(4)}[lineFormat]
	for index, field := range fieldPool {
		if source.drawUniform(len(fieldPool)-index) < fieldCount-len(result.fields) {
			result.fields = append(result.fields, s.newField(field))
		}
	}
	return result
}

const (
	otlpScopeName = "com.example.logging"
	// otlpLabelCount is the number of the resource attributes that become labels. They come first.
	otlpLabelCount = 8
)

var severityNumbers = [model.LevelCount]int{model.LevelDebug: 5, model.LevelInfo: 9, model.LevelWarn: 13, model.LevelError: 17}

func newLabels(namesAndValues ...string) model.Labels {
	labels := make(model.Labels, len(namesAndValues)/2)
	for index := range labels {
		labels[index] = model.Label{Name: namesAndValues[2*index], Value: namesAndValues[2*index+1]}
	}
	return labels
}

// getResourceAttributes returns the 13 attributes of the OTLP resource of line.
func (w *Workload) getResourceAttributes(line Line) model.Labels {
	source := random(w.getServiceSeed(line) + uint64(line.Stream))
	return newLabels("service.name", GetServiceName(line.Service), "k8s.pod.name", w.GetPodName(line),
		"k8s.cluster.name", string(appendClusterName(nil, line.getGeneratorIndex())), "container.name", FormatNameOTLP,
		"k8s.namespace.name", namespaceNames[int(line.Service)%len(namespaceNames)], "deployment.environment.name", "prod",
		"cloud.region", regions[0], "k8s.deployment.name", GetServiceName(line.Service),
		"host.name", "ip-10-0-0-"+strconv.Itoa(source.drawUniform(250)), "k8s.pod.uid", string(appendUUID(nil, &source)),
		"service.version", "2."+strconv.Itoa(int(line.Service))+".0", "telemetry.sdk.language", "java",
		"process.pid", strconv.Itoa(1+source.drawUniform(30_000)))
}

// getRecordAttributes returns the 10 attributes of the OTLP record of l.
func (l Line) getRecordAttributes() model.Labels {
	writer := textWriter{source: random(l.requestID + 1)}
	drawValue := func(kind valueKind) string {
		writer.text = writer.text[:0]
		writer.writeValue(kind)
		return string(writer.text)
	}
	return newLabels("http.request.method", l.GetMethod(), "http.response.status_code", strconv.Itoa(l.GetStatus()),
		"duration_ms", strconv.Itoa(l.GetDuration()), "http.response.body.size", strconv.Itoa(l.GetSize()),
		"peer.region", l.GetRegion(), "url.path", drawValue(valuePath), "client.address", drawValue(valueAddress),
		"user.id", drawValue(valueUser), "code.file.path", drawValue(valueCaller),
		"thread.name", "worker-"+strconv.Itoa(writer.source.drawUniform(16)))
}

// normalizeNames gives attributes the names and the order that they have in an answer.
func normalizeNames(attributes model.Labels) model.Labels {
	for index := range attributes {
		attributes[index].Name = strings.ReplaceAll(attributes[index].Name, ".", "_")
	}
	attributes.Sort()
	return attributes
}

// GetMetadata returns the structured metadata of line, sorted, without detected_level.
func (w *Workload) GetMetadata(line Line) model.Labels {
	hasMetadata := w.Content == ContentVaried && line.Service%4 == 1 && line.HasTraceID()
	if !hasMetadata && line.format != formatOTLP {
		return nil
	}
	metadata := newLabels("span_id", string(appendHex(nil, line.getProperty(propertySpan), 16)), "trace_id", line.GetTraceID())
	if hasMetadata {
		return metadata
	}
	metadata = append(metadata, newLabels("scope_name", otlpScopeName, "severity_text", upperCaseLevels[line.event.level],
		"severity_number", strconv.Itoa(severityNumbers[line.event.level]))...)
	metadata = append(metadata, w.getResourceAttributes(line)[otlpLabelCount:]...)
	return normalizeNames(append(metadata, line.getRecordAttributes()...))
}
