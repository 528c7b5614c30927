package push

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"ringlog/internal/model"
)

const (
	// minEntryBytes is the share of the size limit that EstimateMemory assumes for an entry.
	minEntryBytes = 16
	// maxCachedStreamBytes bounds the memory of eventDecoder.streamsByValues, at cachedStreamBytes more than each key.
	maxCachedStreamBytes = 256 << 10
	cachedStreamBytes    = 64
)

// eventDecoder holds what the formats of JSON events share: NDJSON, Elasticsearch and Splunk HEC.
//
// An event's source text is its line, so nothing is lost or copied, and `| json` reads its fields. These formats do not group
// events by stream. A format decoder reads an event with readObject, which collects the fields that the Mapping names, and then
// calls selectStream, selectTimestamp and addEvent.
type eventDecoder struct {
	*builder
	json *jsonScanner
	// fields holds timeFieldCount time fields in order of precedence, and then the label fields.
	fields         []eventField
	timeFieldCount int
	// keyFilter has a bit for the first byte and the length of each path in fields, and of each of its parents. It excludes most keys.
	keyFilter [32]uint32
	// eventLabels holds service_name, formatLabelCount labels of the format, and those of the Mapping.
	eventLabels      []eventLabel
	formatLabelCount int
	// streamValues holds the label values of the current stream, and nextValues is its spare buffer.
	streamValues, nextValues []byte
	// streamsByValues saves building and storing a key for each event when streams alternate.
	streamsByValues map[string]currentStream
	cachedBytes     int
}

// eventField is a field that is read from each event.
type eventField struct {
	path string
	// labelIndex is the index in eventLabels. A time field has none.
	labelIndex int
	// value is that of the current event. It is nil if the field is absent or null.
	value []byte
}

// eventLabel is a label that events may have.
type eventLabel struct {
	name string
	// value is that of the current event, and defaultValue is from the URL.
	value, defaultValue []byte
}

// serviceNameIndex is the index of service_name in eventLabels.
const serviceNameIndex = 0

// beginEvents prepares d.events for message. formatLabels are the labels that the format's decoder sets; the first of them that
// has a value is also the default of service_name. defaultLabelFields apply if the URL selects no labels.
func (d *Decoder) beginEvents(request *Request, message []byte, formatLabels, defaultLabelFields []string) *eventDecoder {
	d.json.reset(&d.builder, message)
	d.acceptsMissingTimestamp = true
	e, mapping := &d.events, cmp.Or(request.Mapping, &Mapping{})
	*e = eventDecoder{
		builder: &d.builder, json: &d.json, formatLabelCount: len(formatLabels), fields: e.fields[:0], eventLabels: e.eventLabels[:0],
		streamValues: e.streamValues[:0], nextValues: e.nextValues,
	}
	e.declareLabel(model.ServiceNameLabel)
	for _, name := range formatLabels {
		e.declareLabel(name)
	}
	for _, label := range mapping.Labels {
		name, value, _ := strings.Cut(label, "=")
		e.setDefaultLabel(name, value)
	}
	if mapping.Index != "" {
		e.setDefaultLabel(indexLabel, mapping.Index)
	}
	timeFields, labelFields := defaultTimeFields, mapping.LabelFields
	if mapping.TimeField != "" {
		timeFields = []string{mapping.TimeField}
	}
	if len(mapping.Labels)+len(labelFields) == 0 {
		labelFields = defaultLabelFields
	}
	for _, path := range timeFields {
		e.declareField(path, -1)
	}
	e.timeFieldCount = len(e.fields)
	for _, path := range labelFields {
		name := path
		if !isValidName(viewBytes(path)) {
			name = string(e.normalizeName(viewBytes(path)))
		}
		e.declareField(path, e.declareLabel(name))
	}
	return e
}

// declareLabel returns the index of name in e.eventLabels, to which it adds a new name.
func (e *eventDecoder) declareLabel(name string) int {
	if index := slices.IndexFunc(e.eventLabels, func(label eventLabel) bool { return label.name == name }); index >= 0 {
		return index
	}
	e.eventLabels = append(e.eventLabels, eventLabel{name: name})
	return len(e.eventLabels) - 1
}

func (e *eventDecoder) setDefaultLabel(name, value string) {
	index := e.declareLabel(name)
	e.eventLabels[index].defaultValue = viewBytes(value)
}

func (e *eventDecoder) declareField(path string, labelIndex int) {
	if path != "" {
		e.fields = append(e.fields, eventField{path: path, labelIndex: labelIndex})
	}
	for length := 1; length <= len(path); length++ {
		if length == len(path) || path[length] == '.' {
			e.keyFilter[path[0]%32] |= 1 << (length % 32)
		}
	}
}

// readLines confines the scanner to each line, so that a syntax error cannot affect the next line.
func (e *eventDecoder) readLines() iter.Seq[struct{}] {
	return func(yield func(struct{}) bool) {
		s, message := e.json, e.json.data
		for start := 0; start < len(message) && e.err == nil; start = len(s.data) + 1 {
			s.data, s.offset = message, start
			length := bytes.IndexByte(message[start:], '\n')
			if s.endsAtLineBreak = length >= 0; s.endsAtLineBreak {
				s.data = message[:start+length]
			}
			if !yield(struct{}{}) {
				return
			}
		}
	}
}

// hasContent skips white space, and reports whether anything follows.
func (s *jsonScanner) hasContent() bool {
	s.peek()
	return s.offset < len(s.data) && s.builder.err == nil
}

// takeSyntaxError returns the error of the scanner, which then no longer fails the push, and skips the rest of the line.
func (e *eventDecoder) takeSyntaxError() error {
	err := e.err
	if err != nil {
		e.err, e.json.offset = nil, len(e.json.data)
	}
	return err
}

// expectObjectStart fails unless an object is next. It reads only white space.
func (s *jsonScanner) expectObjectStart() {
	if s.peek() != '{' {
		s.failExpecting("an object")
	}
}

// readObject reads a JSON object, collects its fields, and returns its source text.
func (e *eventDecoder) readObject() []byte {
	s := e.json
	s.expectObjectStart()
	start := s.offset
	e.collectFields("")
	return s.data[start:s.offset:s.offset]
}

// collectFields reads an object whose path, with a final dot, is prefix.
func (e *eventDecoder) collectFields(prefix string) {
	for key := range e.json.readMembers() {
		if len(key) == 0 || prefix == "" && e.keyFilter[key[0]%32]&(1<<(len(key)%32)) == 0 {
			e.json.skipValue(1)
		} else {
			e.collectMember(prefix, viewString(key))
		}
	}
}

func (e *eventDecoder) collectMember(prefix, key string) {
	s, pathBytes := e.json, len(prefix)+len(key)
	first := s.peek()
	start := s.offset
	var value []byte
	// The first field must be a time, so selectTimestamp needs its value of any type.
	isInvalidTime := (first == '{' || first == '[') && e.fields[0].path == prefix+key
members:
	for index := range e.fields {
		field := &e.fields[index]
		switch path := field.path; {
		case len(path) < pathBytes || path[len(prefix)] != key[0] || path[len(prefix):pathBytes] != key || path[:len(prefix)] != prefix:
		case len(path) > pathBytes && path[pathBytes] == '.' && first == '{':
			e.collectFields(path[:pathBytes+1])
			break members
		case len(path) == pathBytes && first != '{' && first != '[':
			if s.offset == start {
				value = s.readText()
			}
			field.value = value
		}
	}
	if s.offset == start {
		s.skipValue(1)
	}
	if isInvalidTime {
		e.fields[0].value = s.data[start:s.offset]
	}
}

// selectStream begins the stream of the current event, unless it is that of the previous one. It must precede any call of
// invalidate for the event, which would otherwise apply to the whole stream.
func (e *eventDecoder) selectStream() {
	for index := e.timeFieldCount; index < len(e.fields); index++ {
		if field := &e.fields[index]; len(field.value) > 0 {
			e.eventLabels[field.labelIndex].value = field.value
		}
	}
	values := e.nextValues[:0]
	for index := range e.eventLabels {
		// A longer value invalidates the stream, whatever its content.
		value := e.eventLabels[index].value
		values = append(binary.AppendUvarint(values, uint64(len(value))), value[:min(len(value), MaxLabelValueBytes)]...)
	}
	e.streamValues, e.nextValues = values, e.streamValues
	if !bytes.Equal(e.streamValues, e.nextValues) {
		e.switchStream()
	}
}

func (e *eventDecoder) switchStream() {
	if stream, isCached := e.streamsByValues[string(e.streamValues)]; isCached {
		e.stream = stream
		return
	}
	hasServiceName := false
	for index, label := range e.eventLabels {
		if len(label.value) == 0 {
			label.value = label.defaultValue
		}
		e.addLabel(viewBytes(label.name), label.value)
		if len(label.value) > 0 && !hasServiceName && index <= e.formatLabelCount {
			if hasServiceName = true; index != serviceNameIndex {
				e.addLabel(viewBytes(model.ServiceNameLabel), label.value)
			}
		}
	}
	if len(e.labels) == 0 {
		e.addLabel(viewBytes(model.ServiceNameLabel), viewBytes(unknownServiceName))
	}
	// The pending metadata of the event may have names in scratch, which beginStream empties.
	scratch := e.scratch
	e.beginStream()
	e.scratch = scratch
	// Most pushes have one stream, and need no cache.
	if e.cachedBytes += len(e.streamValues) + cachedStreamBytes; len(e.entries) > 0 && e.cachedBytes <= min(maxCachedStreamBytes, e.sizeLimit) {
		if e.streamsByValues == nil {
			e.streamsByValues = map[string]currentStream{}
		}
		e.streamsByValues[string(e.streamValues)] = e.stream
	}
}

// addEvent ends the current event, adds its entry, and reports whether it is valid.
func (e *eventDecoder) addEvent(timestamp int64, line []byte) (isAccepted bool) {
	for index := range e.fields {
		e.fields[index].value = nil
	}
	for index := range e.eventLabels {
		e.eventLabels[index].value = nil
	}
	// An event can have two bytes.
	if len(e.entries) >= e.sizeLimit/minEntryBytes {
		e.fail(GetSizeError(e.sizeLimit))
		return false
	}
	acceptedCount := e.batch.EntryCount
	e.addEntry(timestamp, line)
	return e.batch.EntryCount > acceptedCount
}

// addDocument adds the event whose fields readObject has collected. A cause that is not nil rejects it.
func (e *eventDecoder) addDocument(line []byte, cause error) (isAccepted bool) {
	return e.addEvent(e.beginDocument(cause), line)
}

// beginDocument is addDocument without the call of addEvent.
func (e *eventDecoder) beginDocument(cause error) (timestamp int64) {
	e.selectStream()
	if cause != nil {
		e.invalidate("%v", cause)
	}
	return e.selectTimestamp()
}
