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

// decodeLegacyEntry reads {"ts": "RFC 3339 time", "line": "text"}.
func (d *Decoder) decodeLegacyEntry() {
	var timeText, line []byte
	for key := range d.json.readMembers() {
		switch value := d.json.readText(); string(key) {
		case "ts", "timestamp":
			timeText = value
		case "line":
			line = value
		}
	}
	parsed, err := parseRFC3339(viewString(timeText))
	if err != nil {
		d.invalidate(`invalid "ts" %.40q in an entry of the legacy format; expected an RFC 3339 time`, timeText)
	}
	// Sub saturates, where UnixNano is undefined outside the years 1678 to 2262.
	d.addEntry(int64(parsed.Sub(time.Unix(0, 0))), line)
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
