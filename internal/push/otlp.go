package push

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"unicode/utf8"

	"ringlog/internal/model"
	"ringlog/internal/sched/checkpoint"
	"ringlog/internal/status"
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

	// schemaURLTag is the last known field of ResourceLogs and of ScopeLogs.
	schemaURLTag = 3<<3 | bytesType
	// unknownMemberTag holds a KeyValue for each JSON member that OTLP does not define. Its number is reserved by protobuf.
	unknownMemberTag = 19000<<3 | bytesType
)

// labelAttributes lists the normalized names of the resource attributes that become stream labels.
var labelAttributes = []string{"service_name", "service_namespace", "service_instance_id", "deployment_environment",
	"deployment_environment_name", "cloud_region", "cloud_availability_zone", "container_name", "k8s_cluster_name",
	"k8s_namespace_name", "k8s_pod_name", "k8s_container_name", "k8s_deployment_name", "k8s_replicaset_name",
	"k8s_statefulset_name", "k8s_daemonset_name", "k8s_cronjob_name", "k8s_job_name"}

const (
	traceIDBytes = 16
	spanIDBytes  = 8
	// pathSeparator joins the keys of nested maps. It normalizes to _, but does not equal a key that contains _.
	pathSeparator = 0
)

// otlpDecoder maps OTLP logs to streams and entries.
type otlpDecoder struct {
	*builder
	// inherited holds the metadata of the current resource, followed by that of the current scope.
	inherited []metadataPair
	// inheritedText is the buffer of inherited. Each entry has its own copy, so the next resource or scope reuses it.
	inheritedText []byte
	// inheritedTruncation holds what was truncated in the current resource and scope.
	inheritedTruncation truncatedParts
	// path is the flattened name of the attribute being read.
	path []byte
	// members is a stack of the members of the maps being formatted.
	members []metadataPair
	// transcoded holds the protobuf form of a JSON body.
	transcoded []byte

	// The other fields serve only an OTLPConfig. recordStreams has streams of the current resource, by the formatted labels that
	// their records add to resourceLabels.
	checkpoints    *checkpoint.Counter
	resourceLabels model.Labels
	recordStreams  map[string]currentStream
	// currentRecordLabels is the key of the current stream in recordStreams.
	currentRecordLabels string
}

// decodeOTLP decodes an export. Each entry gets a copy of its resource and scope attributes, so a small body can
// expand beyond any limit, and a client cannot know that. Such an export is decoded again with a lower metadata limit.
func (d *Decoder) decodeOTLP(request *Request, message []byte) {
	storageLimit := max(d.sizeLimit, 2*d.sizeLimit-len(message))
	if request.Format == OTLPJSON {
		message = d.transcodeOTLP(message)
	}
	if d.err != nil {
		return
	}
	d.storageLimit = storageLimit
	d.otlp.decodeProtobuf(&d.builder, message)
	if !errors.Is(d.err, errTooLarge) {
		return
	}
	d.reset(request, d.limits, d.sizeLimit)
	d.storageLimit = storageLimit
	// The other half is for the lengths of the pairs, the stream keys and formatted bodies.
	d.limits.MaxMetadataBytes = min(d.limits.MaxMetadataBytes,
		storageLimit/2/max(1, d.countFields(message, exportResourceLogsTag, resourceLogsScopeTag, scopeLogsRecordTag)))
	d.otlp.decodeProtobuf(&d.builder, message)
}

func (d *otlpDecoder) decodeProtobuf(builder *builder, message []byte) {
	d.builder = builder
	d.acceptsMissingTimestamp = true
	if d.limits.OTLP != nil {
		d.checkpoints = checkpoint.NewCounter(d.limits.callCheckpoint)
		d.isConfiguredLabel = func(key string, rank pairRank) bool {
			return key != "" && rank != rankField && d.getAction(key, rank) == actionIndexLabel
		}
	}
	for resourceLogs := range d.readChildren(message, "the export", exportResourceLogsTag, exportResourceLogsTag) {
		d.decodeResourceLogs(resourceLogs)
	}
	if len(d.entries) == 0 && d.firstCause != "" {
		d.fail(status.Errorf(status.InvalidArgument, "the export has no readable log record: %s", d.firstCause))
	}
}

// readChildren yields each field childTag of message. Unknown fields are ignored, as OTLP requires, but one in a message
// without children is reported: it is likely to hold the records, in another format or version.
func (d *otlpDecoder) readChildren(message []byte, messageName string, childTag, lastKnownTag fieldTag) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var unknownTag fieldTag
		var unknownContent []byte
		hasChildren := false
		for fields := d.readFields(message); fields.next(); {
			if fields.tag == childTag {
				if hasChildren = true; !yield(fields.bytes) {
					return
				}
			} else if fields.tag > lastKnownTag && len(fields.bytes) > 0 {
				unknownTag, unknownContent = fields.tag, fields.bytes
			}
		}
		if hasChildren || unknownTag == 0 || d.firstCause != "" {
			return
		}
		d.firstCause = fmt.Sprintf("%s has no records, but the unknown field %d", messageName, unknownTag>>3)
		if unknownTag == unknownMemberTag {
			name, _ := d.readPair(unknownContent)
			d.firstCause = fmt.Sprintf("%s has no records, but the unknown member %.100q", messageName, name)
		}
	}
}

func (d *otlpDecoder) decodeResourceLogs(message []byte) {
	d.addAttributes(d.findField(message, resourceLogsResourceTag), resourceAttributeTag, rankResource)
	d.inherited, d.inheritedText, d.inheritedTruncation = d.inherited[:0], d.inheritedText[:0], 0
	d.beginResourceStream()
	resourcePairCount, resourceTextBytes, resourceTruncation := len(d.inherited), len(d.inheritedText), d.inheritedTruncation
	for scopeLogs := range d.readChildren(message, "a ResourceLogs", resourceLogsScopeTag, schemaURLTag) {
		d.inherited, d.inheritedText, d.inheritedTruncation = d.inherited[:resourcePairCount], d.inheritedText[:resourceTextBytes], resourceTruncation
		d.decodeScopeLogs(scopeLogs)
	}
}

// beginResourceStream divides the pending pairs into stream labels and inherited metadata.
func (d *otlpDecoder) beginResourceStream() {
	if !d.mergeByLayout() {
		d.mergePairs()
	}
	others := d.pairs[:0]
	for index := range d.pairs {
		if pair := &d.pairs[index]; d.isResourceLabel(pair) {
			d.addAttributeLabel(pair)
		} else {
			others = append(others, *pair)
		}
	}
	d.pairs = others
	d.inheritPairs()
	if d.hasRecordLabels() {
		d.deferResourceStream()
	} else {
		d.beginAttributeStream()
	}
}

func (d *otlpDecoder) addAttributeLabel(pair *metadataPair) {
	value := pair.value
	if !utf8.Valid(value) {
		value = bytes.ToValidUTF8(value, []byte("\uFFFD"))
	}
	d.addLabel(pair.name, d.truncateText(&d.scratch, value, MaxLabelValueBytes, truncatedLabels))
}

func (d *otlpDecoder) beginAttributeStream() {
	if len(d.labels) == 0 {
		d.labels = append(d.labels, model.Label{Name: model.ServiceNameLabel, Value: unknownServiceName})
	}
	d.beginStream()
}

// inheritPairs moves the pending pairs out of scratch, so that they can be added to every following entry.
func (d *otlpDecoder) inheritPairs() {
	d.mergePairs()
	d.truncatePairs(d.limits.MaxMetadataPairs, d.limits.MaxMetadataBytes)
	for _, pair := range d.pairs {
		// The name loses a collision suffix, since a record may still override the key.
		key := d.storeInherited([]byte(pair.key))
		d.inherited = append(d.inherited, metadataPair{d.storeInherited(d.normalizeName(key)), d.storeInherited(pair.value), viewString(key), pair.rank})
	}
	d.inheritedTruncation |= d.truncated
	d.pairs, d.truncated = d.pairs[:0], 0
	d.checkSize()
}

func (d *otlpDecoder) storeInherited(text []byte) []byte {
	d.inheritedText = append(d.inheritedText, text...)
	return slices.Clip(d.inheritedText[len(d.inheritedText)-len(text):])
}

func (d *otlpDecoder) decodeScopeLogs(message []byte) {
	scope := d.findField(message, scopeLogsScopeTag)
	d.addAttributes(scope, scopeAttributeTag, rankScope)
	d.addField("scope_name", d.findField(scope, scopeNameTag))
	d.addField("scope_version", d.findField(scope, scopeVersionTag))
	d.inheritPairs()
	d.scratch = d.scratch[:0]
	for record := range d.readChildren(message, "a ScopeLogs", scopeLogsRecordTag, schemaURLTag) {
		d.decodeRecord(record)
	}
}

func (d *otlpDecoder) decodeRecord(message []byte) {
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
			d.addField(severityTextName, fields.bytes)
		case recordEventNameTag:
			d.addField("event_name", fields.bytes)
		case recordSeverityNumberTag:
			d.addNumberField("severity_number", fields.number)
		case recordDroppedCountTag:
			d.addNumberField("dropped_attributes_count", fields.number)
		case recordFlagsTag:
			d.addNumberField("flags", fields.number)
		case recordTraceIDTag:
			d.addIDField("trace_id", fields.bytes, traceIDBytes)
		case recordSpanIDTag:
			d.addIDField("span_id", fields.bytes, spanIDBytes)
		}
	}
	if eventTime != 0 {
		d.addNumberField("observed_timestamp", observedTime)
	}
	d.addAttributes(message, recordAttributeTag, rankRecord)
	if len(body) == 0 {
		// The message of such a record may be under another name.
		d.addAttributes(message, unknownMemberTag, rankRecord)
	}
	if d.hasRecordLabels() {
		d.selectRecordStream()
	}
	d.pairs = slices.Insert(d.pairs, 0, d.inherited...)
	d.truncated |= d.inheritedTruncation
	timestamp := cmp.Or(eventTime, observedTime, missingTimestamp)
	line := d.formatValue(&d.storage, d.readValue(body))
	line = d.truncateText(&d.storage, line, d.limits.MaxLineBytes, truncatedLine)
	d.checkSize()
	d.addEntry(int64(min(timestamp, math.MaxInt64)), line)
}

// addField adds a field of a record or scope as metadata.
func (d *otlpDecoder) addField(name string, value []byte) {
	d.addMetadata(viewBytes(name), value, rankField)
}

// addPair is addMetadata with a copy of key.
func (d *otlpDecoder) addPair(key string, value []byte, rank pairRank) {
	start := len(d.scratch)
	if len(value) > 0 && d.canAddPair(key, rank) {
		d.scratch = append(d.scratch, key...)
	}
	d.addMetadata(d.scratch[start:], value, rank)
	d.checkSize()
}

func (d *otlpDecoder) addNumberField(name string, value uint64) {
	if start := len(d.scratch); value != 0 {
		d.scratch = strconv.AppendUint(d.scratch, value, 10)
		d.addField(name, d.scratch[start:])
	}
}

// addIDField omits an ID that has another length than expectedLength or is all zeros, which OTLP defines as invalid.
func (d *otlpDecoder) addIDField(name string, id []byte, expectedLength int) {
	if start := len(d.scratch); len(id) == expectedLength && slices.ContainsFunc(id, func(value byte) bool { return value != 0 }) {
		d.scratch = hex.AppendEncode(d.scratch, id)
		d.addField(name, d.scratch[start:])
	}
}

// addAttributes adds each KeyValue in the field tag of message as metadata.
func (d *otlpDecoder) addAttributes(message []byte, tag fieldTag, rank pairRank) {
	d.path = d.path[:0]
	d.addNestedAttributes(message, tag, rank, 0)
}

// addNestedAttributes prefixes each name with d.path. A map adds one pair for each of its members.
func (d *otlpDecoder) addNestedAttributes(message []byte, tag fieldTag, rank pairRank, depth int) {
	if depth > maxNestingDepth {
		d.truncated |= truncatedNesting
		return
	}
	prefixLength := len(d.path)
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag != tag {
			continue
		}
		if name, text, isShort := cutShortTextAttribute(fields.bytes); isShort && depth == 0 {
			if !d.isDropped(name, rank) {
				d.addMetadata(name, text, rank)
			}
			continue
		}
		name, encodedValue := d.readPair(fields.bytes)
		switch value := d.readValue(encodedValue); {
		case value.tag == valueMapTag:
			d.path = append(append(d.path[:prefixLength], name...), pathSeparator)
			d.addNestedAttributes(value.bytes, listElementTag, rank, depth+1)
		case depth == 0 && d.isDropped(name, rank):
		case depth == 0:
			// name is part of the message, so it needs no copy.
			d.addMetadata(name, d.formatValue(&d.scratch, value), rank)
			d.checkSize()
		default:
			d.path = append(d.path[:prefixLength], name...)
			if !d.isDropped(d.path, rank) {
				d.addPair(viewString(d.path), d.formatValue(&d.scratch, value), rank)
			}
		}
	}
}
