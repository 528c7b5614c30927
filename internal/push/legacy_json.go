package push

import (
	"strings"
	"time"
)

// decodeLegacyLabels reads the member "labels" of a stream object, which is a label string as in the protobuf format.
func (d *Decoder) decodeLegacyLabels() {
	for key := range d.json.readMembers() {
		if value := d.json.readText(); string(key) == "labels" {
			d.addLabelString(value)
		}
	}
}

// decodeLegacyEntry reads {"ts": "RFC 3339 time", "line": "text"}, which may have "structuredMetadata". The JSON form of
// protobuf omits an empty line.
func (d *Decoder) decodeLegacyEntry() {
	var timeText, line, unknownName []byte
	for key := range d.json.readMembers() {
		switch string(key) {
		case "ts", "timestamp":
			timeText = d.json.readText()
		case "line":
			line = d.json.readText()
		case "structuredMetadata", "structured_metadata":
			d.decodeLegacyMetadata()
		default:
			if len(d.json.readText()) > 0 {
				unknownName = key
			}
		}
	}
	if line == nil && unknownName != nil {
		d.invalidate(`an entry of the legacy format has no "line", but the unknown member %.100q`, unknownName)
	}
	parsed, err := parseRFC3339(viewString(timeText))
	if err != nil {
		d.invalidate(`invalid "ts" %.40q in an entry of the legacy format; expected an RFC 3339 time`, timeText)
	}
	// Sub saturates, where UnixNano is undefined outside the years 1678 to 2262.
	d.addEntry(int64(parsed.Sub(time.Unix(0, 0))), line)
}

// decodeLegacyMetadata reads {"NAME": "VALUE"} or [{"name": "NAME", "value": "VALUE"}].
func (d *Decoder) decodeLegacyMetadata() {
	if d.json.peek() != '[' {
		if d.expectMetadataObject() {
			d.decodeJSONMetadata()
		}
		return
	}
	for range d.json.readElements() {
		if !d.expectMetadataObject() {
			continue
		}
		var name, value []byte
		for key := range d.json.readMembers() {
			switch text := d.json.readText(); string(key) {
			case "name":
				name = text
			case "value":
				value = text
			}
		}
		d.addMetadata(name, value, rankRecord)
	}
}

// expectMetadataObject skips any other value than an object or null, and then invalidates the entry.
func (d *Decoder) expectMetadataObject() bool {
	if first := d.json.peek(); first == '{' || first == 'n' {
		return true
	}
	d.json.skipValue(1)
	d.invalidate("structured metadata is not an object")
	return false
}

// parseRFC3339 also accepts the forms that time.Parse does not: lowercase letters, a space for T, and a leap second.
func parseRFC3339(text string) (time.Time, error) {
	const secondsOffset = len("2006-01-02T15:04:")
	text = strings.Replace(strings.ToUpper(text), " ", "T", 1)
	if len(text) > secondsOffset && strings.HasPrefix(text[secondsOffset:], "60") {
		parsed, err := time.Parse(time.RFC3339, text[:secondsOffset]+"59"+text[secondsOffset+2:])
		return parsed.Add(time.Second), err
	}
	return time.Parse(time.RFC3339, text)
}
