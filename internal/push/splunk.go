package push

import (
	"bytes"
	"cmp"
	"slices"
)

// splunkLabelNames are the members of an event that become labels, in their order of precedence for service_name.
var splunkLabelNames = []string{"sourcetype", "source", indexLabel, "host"}

// The codes of the HTTP Event Collector that an item of Rejection.Items can have.
const (
	SplunkSuccess       = 0
	SplunkInvalidFormat = 6
	SplunkMissingEvent  = 12
	SplunkBlankEvent    = 13
)

// decodeSplunkEvents reads a sequence of objects such as {"time": 1.5, "host": "a", "event": "text", "fields": {…}}.
func (d *Decoder) decodeSplunkEvents(request *Request, message []byte) {
	e := d.beginEvents(request, message, splunkLabelNames, nil)
	var items []byte
	e.json.readSequence(func() { items = append(items, e.decodeSplunkEvent(request.getDefaultTimestamp())) })
	d.batch.Rejection.Items = viewString(items)
}

// decodeSplunkEvent returns the item of Rejection.Items.
func (e *eventDecoder) decodeSplunkEvent(defaultTimestamp int64) byte {
	s := e.json
	var line, timeText []byte
	for key := range s.readMembers() {
		switch labelIndex := slices.Index(splunkLabelNames, viewString(key)); {
		case string(key) == "event" && s.peek() == '{':
			line = e.readObject()
		case string(key) == "event":
			line = s.readText()
		case string(key) == "time":
			timeText = s.readText()
		case string(key) == "fields":
			e.decodeSplunkFields()
		case labelIndex >= 0:
			e.eventLabels[serviceNameIndex+1+labelIndex].value = s.readText()
		default:
			s.skipValue(1)
		}
	}
	e.selectStream()
	var timestamp int64
	if timeText != nil {
		timestamp = e.requireEventTime("time", timeText)
	} else {
		timestamp = cmp.Or(e.selectTimestamp(), defaultTimestamp)
	}
	code := byte(SplunkInvalidFormat)
	if line == nil {
		code = SplunkMissingEvent
		e.invalidate(`the member "event" is missing`)
	} else if len(line) == 0 {
		code = SplunkBlankEvent
		e.invalidate(`the member "event" is empty`)
	}
	return getSplunkItem(e.addEvent(timestamp, line), code)
}

func getSplunkItem(isAccepted bool, rejectionCode byte) byte {
	if isAccepted {
		return SplunkSuccess
	}
	return ItemRejected | rejectionCode
}

// decodeSplunkFields makes a label of service.name, or else of service_name, and metadata of the other fields.
func (e *eventDecoder) decodeSplunkFields() {
	label := &e.eventLabels[serviceNameIndex]
	var fallbackValue []byte
	for name := range e.json.readMembers() {
		switch value := e.json.readText(); string(name) {
		case "service.name":
			label.value = value
		case label.name:
			fallbackValue = value
		default:
			e.addMetadata(name, value, rankRecord)
		}
	}
	if len(label.value) == 0 {
		label.value = fallbackValue
	} else if len(fallbackValue) > 0 && !bytes.Equal(label.value, fallbackValue) {
		e.addMetadata(viewBytes(label.name), fallbackValue, rankRecord)
	}
}

// decodeSplunkRaw reads lines of text, which have no timestamps of their own.
func (d *Decoder) decodeSplunkRaw(request *Request, message []byte) {
	e := d.beginEvents(request, message, splunkLabelNames, nil)
	var items []byte
	// As in `ringlog push`, CR alone ends a line only in a text without LF.
	ending := []byte("\n")
	if request.usesCurrentRules() && !bytes.Contains(e.json.data, ending) {
		ending = []byte("\r")
	}
	for rest := e.json.data; len(rest) > 0; {
		var line []byte
		line, rest, _ = bytes.Cut(rest, ending)
		line = bytes.TrimSuffix(line, []byte("\r"))
		e.selectStream()
		items = append(items, getSplunkItem(e.addEvent(request.getDefaultTimestamp(), line), SplunkInvalidFormat))
		if e.err != nil {
			return
		}
	}
	d.batch.Rejection.Items = viewString(items)
}
