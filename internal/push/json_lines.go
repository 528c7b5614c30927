package push

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"ringlog/internal/status"
)

const jsonWhiteSpace = " \t\r\n"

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

// decodeJSONLines reads JSON objects and arrays of them. Line breaks matter only in a body that has a syntax error.
func (d *Decoder) decodeJSONLines(request *Request, message []byte) {
	e := d.beginEvents(request, message, nil, serviceFields)
	if e.rejectOtherProtocol(); e.err != nil {
		return
	}
	e.decodeObjects()
	if syntaxError := e.err; syntaxError != nil && status.GetCode(syntaxError) == status.InvalidArgument {
		d.reset(request, d.limits, d.sizeLimit)
		d.beginEvents(request, message, nil, serviceFields).decodeValidLines(syntaxError)
	}
}

func (e *eventDecoder) decodeObjects() {
	e.json.readSequence(func() {
		if line := e.readObject(); e.err == nil {
			e.addDocument(line, nil)
		}
	})
}

// decodeValidLines reads a body that has syntaxError, and rejects each line that is not valid by itself. It fails the push
// if no line is valid, or if a valid one may be a part of a larger value, and so no event.
func (e *eventDecoder) decodeValidLines(syntaxError error) {
	s, body, hasValidLine := e.json, e.json.data, false
	for range e.readLines() {
		if !s.hasContent() {
			continue
		}
		start, end := s.offset, len(s.data)
		s.readSequence(func() {
			s.expectObjectStart()
			s.skipValue(0)
		})
		switch cause := e.takeSyntaxError(); {
		case cause != nil:
			e.addDocument(body[start:end:end], cause)
		case mayBeNested(body[:start], body[end:]):
			e.fail(fmt.Errorf("%w; the whole push is rejected, because the line at byte %d may be nested in another value", syntaxError, start))
		default:
			s.offset, hasValidLine = start, true
			e.decodeObjects()
		}
	}
	if !hasValidLine {
		e.fail(syntaxError)
	}
}

// mayBeNested reports whether the text before or after a value has a token that adjoins only nested values.
func mayBeNested(before, after []byte) bool {
	before, after = bytes.TrimRight(before, jsonWhiteSpace), bytes.TrimLeft(after, jsonWhiteSpace)
	return len(before) > 0 && strings.IndexByte(":[,", before[len(before)-1]) >= 0 || len(after) > 0 && strings.IndexByte(",]}", after[0]) >= 0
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
