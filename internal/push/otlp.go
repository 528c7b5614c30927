package push

import (
	"cmp"
	"encoding/hex"
	"math"
	"slices"
	"strconv"

	"ringlog/internal/model"
)

// The fields of ExportLogsServiceRequest and of the messages in it.
const (
	exportResourceLogsTag = 1<<3 | bytesType

	resourceLogsResourceTag = 1<<3 | bytesType
	resourceLogsScopeTag    = 2<<3 | bytesType
	resourceAttributeTag    = 1<<3 | bytesType

	scopeLogsScopeTag  = 1<<3 | bytesType
	scopeLogsRecordTag = 2<<3 | bytesType
	scopeNameTag       = 1<<3 | bytesType
	scopeVersionTag    = 2<<3 | bytesType
	scopeAttributeTag  = 3<<3 | bytesType

	recordTimeTag           = 1<<3 | fixed64Type
	recordSeverityNumberTag = 2<<3 | varintType
	recordSeverityTextTag   = 3<<3 | bytesType
	recordBodyTag           = 5<<3 | bytesType
	recordAttributeTag      = 6<<3 | bytesType
	recordDroppedCountTag   = 7<<3 | varintType
	recordFlagsTag          = 8<<3 | fixed32Type
	recordTraceIDTag        = 9<<3 | bytesType
	recordSpanIDTag         = 10<<3 | bytesType
	recordObservedTimeTag   = 11<<3 | fixed64Type
	recordEventNameTag      = 12<<3 | bytesType
)

// labelAttributes lists the normalized names of the resource attributes that become stream labels.
var labelAttributes = []string{"service_name", "service_namespace", "service_instance_id", "deployment_environment_name",
	"cloud_region", "cloud_availability_zone", "container_name", "k8s_cluster_name", "k8s_namespace_name", "k8s_pod_name",
	"k8s_container_name", "k8s_deployment_name", "k8s_replicaset_name", "k8s_statefulset_name", "k8s_daemonset_name",
	"k8s_cronjob_name", "k8s_job_name"}

// otlpDecoder maps OTLP logs to streams and entries.
type otlpDecoder struct {
	*builder
	// inherited holds the metadata of the current resource, followed by that of the current scope.
	inherited []metadataPair
	// inheritedProblem is why the current resource or scope makes its entries invalid, or "".
	inheritedProblem string
	// path is the flattened name of the attribute being read.
	path []byte
	// members is a stack of the members of the maps being formatted.
	members []metadataPair
	// transcoded holds the protobuf form of a JSON body.
	transcoded []byte
}

func (d *otlpDecoder) decodeProtobuf(builder *builder, message []byte) {
	d.builder = builder
	d.acceptsMissingTimestamp = true
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag == exportResourceLogsTag {
			d.decodeResourceLogs(fields.bytes)
		}
	}
}

func (d *otlpDecoder) decodeResourceLogs(message []byte) {
	d.addAttributes(d.findField(message, resourceLogsResourceTag), resourceAttributeTag)
	d.inherited, d.inheritedProblem = d.inherited[:0], ""
	d.beginResourceStream()
	resourcePairCount, resourceProblem := len(d.inherited), d.inheritedProblem
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag == resourceLogsScopeTag {
			d.inherited, d.inheritedProblem = d.inherited[:resourcePairCount], resourceProblem
			d.decodeScopeLogs(fields.bytes)
		}
	}
}

// beginResourceStream divides the pending pairs into stream labels and inherited metadata.
func (d *otlpDecoder) beginResourceStream() {
	problem := d.problem
	d.problem = ""
	d.mergePairs()
	for _, pair := range d.pairs {
		if isLabelAttribute(pair) {
			d.addLabel(pair.name, pair.value)
		}
	}
	if len(d.labels) == 0 {
		d.labels = append(d.labels, model.Label{Name: model.ServiceNameLabel, Value: unknownServiceName})
	}
	d.pairs = slices.DeleteFunc(d.pairs, isLabelAttribute)
	d.inheritPairs(problem)
	d.beginStream()
}

func isLabelAttribute(pair metadataPair) bool {
	return slices.Contains(labelAttributes, viewString(pair.name))
}

// inheritPairs moves the pending pairs out of scratch, so that they can be added to every following entry.
func (d *otlpDecoder) inheritPairs(problem string) {
	d.mergePairs()
	for _, pair := range d.pairs {
		d.inherited = append(d.inherited, metadataPair{d.store(pair.name), d.store(pair.value)})
	}
	d.pairs, d.inheritedProblem = d.pairs[:0], cmp.Or(d.inheritedProblem, problem)
	d.checkSize()
}

func (d *otlpDecoder) store(text []byte) []byte {
	d.storage = append(d.storage, text...)
	return slices.Clip(d.storage[len(d.storage)-len(text):])
}

func (d *otlpDecoder) decodeScopeLogs(message []byte) {
	scope := d.findField(message, scopeLogsScopeTag)
	d.addAttributes(scope, scopeAttributeTag)
	d.addField("scope_name", d.findField(scope, scopeNameTag))
	d.addField("scope_version", d.findField(scope, scopeVersionTag))
	d.inheritPairs(d.problem)
	d.problem, d.scratch = "", d.scratch[:0]
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag == scopeLogsRecordTag {
			d.decodeRecord(fields.bytes)
		}
	}
}

func (d *otlpDecoder) decodeRecord(message []byte) {
	d.pairs, d.problem = append(d.pairs, d.inherited...), d.inheritedProblem
	d.addAttributes(message, recordAttributeTag)
	var eventTime, observedTime uint64
	var body []byte
	fields := d.readFields(message)
	for fields.next() {
		switch fields.tag {
		case recordTimeTag:
			eventTime = fields.number
		case recordObservedTimeTag:
			observedTime = fields.number
		case recordBodyTag:
			body = fields.bytes
		case recordSeverityTextTag:
			d.addField("severity_text", fields.bytes)
		case recordEventNameTag:
			d.addField("event_name", fields.bytes)
		case recordSeverityNumberTag:
			d.addNumberField("severity_number", fields.number)
		case recordDroppedCountTag:
			d.addNumberField("dropped_attributes_count", fields.number)
		case recordFlagsTag:
			d.addNumberField("flags", fields.number)
		case recordTraceIDTag:
			d.addIDField("trace_id", fields.bytes)
		case recordSpanIDTag:
			d.addIDField("span_id", fields.bytes)
		}
	}
	if eventTime != 0 {
		d.addNumberField("observed_timestamp", observedTime)
	}
	timestamp := cmp.Or(eventTime, observedTime, missingTimestamp)
	line := d.formatValue(&d.storage, d.readValue(body))
	d.checkSize()
	d.addEntry(int64(min(timestamp, math.MaxInt64)), line)
}

// addField adds a field of a record or scope as metadata.
func (d *otlpDecoder) addField(name string, value []byte) {
	d.scratch = append(d.scratch, name...)
	d.addMetadata(d.scratch[len(d.scratch)-len(name):], value)
	d.checkSize()
}

func (d *otlpDecoder) addNumberField(name string, value uint64) {
	if start := len(d.scratch); value != 0 {
		d.scratch = strconv.AppendUint(d.scratch, value, 10)
		d.addField(name, d.scratch[start:])
	}
}

func (d *otlpDecoder) addIDField(name string, id []byte) {
	if start := len(d.scratch); slices.ContainsFunc(id, func(value byte) bool { return value != 0 }) {
		d.scratch = hex.AppendEncode(d.scratch, id)
		d.addField(name, d.scratch[start:])
	}
}

// addAttributes adds each KeyValue in the field tag of message as metadata.
func (d *otlpDecoder) addAttributes(message []byte, tag fieldTag) {
	d.path = d.path[:0]
	d.addNestedAttributes(message, tag, 0)
}

// addNestedAttributes prefixes each name with d.path. A map adds one pair for each of its members.
func (d *otlpDecoder) addNestedAttributes(message []byte, tag fieldTag, depth int) {
	if depth > maxNestingDepth {
		d.fail(errTooDeep)
	}
	prefixLength := len(d.path)
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag != tag {
			continue
		}
		name, encodedValue := d.readPair(fields.bytes)
		d.path = append(d.path[:prefixLength], name...)
		if value := d.readValue(encodedValue); value.tag == valueMapTag {
			d.path = append(d.path, '_')
			d.addNestedAttributes(value.bytes, listElementTag, depth+1)
		} else {
			d.addField(viewString(d.path), d.formatValue(&d.scratch, value))
		}
	}
}
