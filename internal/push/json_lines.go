package push

import (
	"regexp"
	"strings"

	"ringlog/internal/status"
)

// serviceFields are the label fields of an NDJSON push whose URL selects no labels.
var serviceFields = []string{"service.name", "service_name", "service", "app"}

// ParseJSONLinesHeaders returns the format and encoding of an NDJSON push. Clients use many content types for it.
func ParseJSONLinesHeaders(contentType, contentEncoding string) (Format, Encoding, error) {
	if strings.Contains(contentType, "msgpack") || strings.Contains(contentType, "protobuf") {
		return 0, 0, status.Errorf(status.UnsupportedMediaType, "unsupported Content-Type %.100q; expected JSON objects", contentType)
	}
	return JSONLines.ParseHeaders(contentType, contentEncoding)
}

// ParseHeaders returns f and the encoding that a push declares, for a format that does not depend on the content type.
func (f Format) ParseHeaders(_, contentEncoding string) (Format, Encoding, error) {
	encoding, err := parseEncoding(contentEncoding)
	return f, encoding, err
}

// decodeJSONLines reads JSON objects. If none spans lines, a syntax error rejects only the rest of its line.
func (d *Decoder) decodeJSONLines(request *Request, message []byte) {
	e := d.beginEvents(request, message, nil, serviceFields)
	e.rejectOtherProtocol()
	if e.json.spansLines() {
		e.json.readSequence(func() {
			if line := e.readObject(); e.err == nil {
				e.addDocument(line, nil)
			}
		})
		return
	}
	for range e.readLines() {
		for e.json.hasContent() {
			line := e.readObject()
			e.addDocument(line, e.takeSyntaxError())
		}
	}
}

// otherProtocols holds the start of each body that would otherwise be stored as one line after a mistake in the URL.
var otherProtocols = map[string]struct {
	start *regexp.Regexp
	path  string
}{
	"streams":      {regexp.MustCompile(`^\s*:\s*\[\s*\{\s*"(stream|values|labels)"`), "/loki/api/v1/push"},
	"resourceLogs": {regexp.MustCompile(`^\s*:\s*\[`), "/v1/logs"},
}

// rejectOtherProtocol fails a push that is in Loki's or OTLP's JSON format. It does not move the scanner.
func (e *eventDecoder) rejectOtherProtocol() {
	const maxStartBytes = 256
	s := *e.json
	if !s.consume('{') || !s.consume('"') {
		return
	}
	key, rest, _ := strings.Cut(viewString(s.data[s.offset:min(s.offset+maxStartBytes, len(s.data))]), `"`)
	if protocol, isKnown := otherProtocols[key]; isKnown && protocol.start.MatchString(rest) {
		e.fail(status.Errorf(status.InvalidArgument, "a body that starts with %q belongs to the path %s", key, protocol.path))
	}
}

// spansLines reports whether the data starts like an array of objects, or like an indented object. It reads a copy of the scanner.
func (s *jsonScanner) spansLines() bool {
	lookahead := *s
	if lookahead.consume('[') {
		return lookahead.peek() == '{' || lookahead.peek() == ']'
	}
	if !lookahead.consume('{') {
		return false
	}
	start := lookahead.offset
	return lookahead.peek() == '"' && strings.Contains(viewString(s.data[start:lookahead.offset]), "\n")
}

// readSequence reads all remaining data, which is values or arrays of them. readValue reads each value.
func (s *jsonScanner) readSequence(readValue func()) {
	for s.hasContent() {
		if s.peek() != '[' {
			readValue()
			continue
		}
		for range s.readElements() {
			readValue()
		}
	}
}
