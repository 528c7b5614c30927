package push

import (
	"bytes"
	"strconv"
)

func (d *Decoder) decodeLokiJSON(message []byte) {
	s := &d.json
	s.reset(&d.builder, message)
	hasStreams := false
	for key := range s.readMembers() {
		if string(key) != "streams" {
			s.skipValue(1)
			continue
		}
		for range s.readElements() {
			hasStreams = true
			d.decodeJSONStream()
		}
	}
	s.expectEnd()
	if !hasStreams {
		d.fail(errNoStreams)
	}
}

// decodeJSONStream reads {"stream": {…}, "values": […]}, or the legacy form {"labels": "{…}", "entries": […]}. If the
// entries come first, it returns to them afterwards.
func (d *Decoder) decodeJSONStream() {
	s := &d.json
	start := s.offset
	hasLabels, valuesOffset, areValuesDecoded := false, -1, false
	for key := range s.readMembers() {
		switch isLabels, isValues := string(key) == "stream", string(key) == "values" || string(key) == "entries"; {
		case isLabels && hasLabels, isValues && valuesOffset >= 0:
			s.failExpecting(`one "stream" key and one "values" key in a stream object`)
		case isLabels:
			hasLabels = true
			for name := range s.readMembers() {
				d.addLabel(name, s.readText())
			}
		case isValues && hasLabels:
			valuesOffset, areValuesDecoded = s.offset, true
			d.decodeJSONValues()
		case isValues:
			valuesOffset = s.offset
			s.skipValue(1)
		default:
			s.skipValue(1)
		}
	}
	end := s.offset
	if !hasLabels {
		s.offset = start
		d.decodeLegacyLabels()
	}
	if valuesOffset < 0 {
		d.invalidate(`a stream object has no "values" key`)
		d.beginStream()
	} else if !areValuesDecoded {
		s.offset = valuesOffset
		d.decodeJSONValues()
	}
	s.offset = end
}

func (d *Decoder) decodeJSONValues() {
	d.beginStream()
	for range d.json.readElements() {
		if d.json.peek() == '{' {
			d.decodeLegacyEntry()
		} else {
			d.decodeJSONEntry()
		}
	}
}

// decodeJSONEntry reads ["timestamp", "line"] or ["timestamp", "line", {metadata}].
func (d *Decoder) decodeJSONEntry() {
	s := &d.json
	var timestamp int64
	var line []byte
	elementCount := 0
	for index := range s.readElements() {
		elementCount++
		switch first := s.peek(); {
		case index == 0 && first == '"':
			timestamp = d.parseTimestamp(s.readString())
		case index == 1 && first == '"':
			line = s.readString()
		case index == 2 && (first == '{' || first == 'n'):
			d.decodeJSONMetadata()
		case index == 2 && bytes.HasPrefix(s.data[s.offset:], []byte("[]")):
			// PHP and Lua encode an empty map as an array.
			s.skipValue(1)
		default:
			s.skipValue(1)
			d.invalidate("%s", unexpectedElementCauses[min(index, len(unexpectedElementCauses)-1)])
		}
	}
	if elementCount < 2 {
		d.invalidate("an entry needs a timestamp and a line")
	}
	d.addEntry(timestamp, line)
}

var unexpectedElementCauses = [...]string{
	"timestamp is not a string; expected Unix nanoseconds in quotes",
	"line is not a string",
	"structured metadata is not an object",
	"an entry has more than 3 elements",
}

func (d *Decoder) decodeJSONMetadata() {
	s := &d.json
	for name := range s.readMembers() {
		d.addMetadata(name, s.readText(), rankRecord)
	}
}

func (b *builder) parseTimestamp(text []byte) int64 {
	timestamp, err := strconv.ParseInt(viewString(text), 10, 64)
	if err != nil {
		b.invalidate("invalid timestamp %.40q; expected Unix nanoseconds", text)
	}
	return timestamp
}
