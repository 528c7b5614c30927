package push

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"math"
	"math/big"
	"strconv"
	"strings"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	logs "go.opentelemetry.io/proto/otlp/logs/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// exportDescriptor describes the request: LogsData has the same fields as ExportLogsServiceRequest, whose package
// imports gRPC.
var exportDescriptor = (*logs.LogsData)(nil).ProtoReflect().Descriptor()

var (
	anyValueDescriptor = (*common.AnyValue)(nil).ProtoReflect().Descriptor()
	keyValueDescriptor = (*common.KeyValue)(nil).ProtoReflect().Descriptor()
)

// maxMessageDepth lies below the depth at which values are truncated: one level of a map takes three messages.
const maxMessageDepth = 4 * maxNestingDepth

// transcodeOTLP converts OTLP JSON to protobuf, so that both forms share one mapping to entries. protojson does not fit:
// OTLP writes IDs in hexadecimal, and protojson allocates for each value and fails the export for one invalid value.
func (d *Decoder) transcodeOTLP(message []byte) []byte {
	d.json.reset(&d.builder, message)
	d.otlp.transcoded, _ = transcodeMessage(d.otlp.transcoded[:0], &d.json, exportDescriptor, 0)
	d.json.expectEnd()
	return d.otlp.transcoded
}

// transcodeMessage appends the members of a message. isMistyped means that it is a value or an attribute in another form than
// OTLP's, so that the result lacks its content.
func transcodeMessage(dst []byte, s *jsonScanner, descriptor protoreflect.MessageDescriptor, depth int) (_ []byte, isMistyped bool) {
	requiredMemberCount := 0
	switch descriptor.Name() {
	case "AnyValue", "ArrayValue", "KeyValueList":
		requiredMemberCount = 1
	case "KeyValue":
		requiredMemberCount = 2
	}
	switch {
	case len(dst) > s.builder.sizeLimit:
		s.builder.fail(GetSizeError(s.builder.sizeLimit))
	case depth > maxMessageDepth:
		s.skipValue(depth)
		return dst, false
	case s.peek() != '{' && descriptor == anyValueDescriptor:
		return appendBytesField(dst, valueStringTag, s.readText()), false
	case s.peek() != '{' && s.peek() != 'n' && requiredMemberCount > 0:
		return dst, true
	}
	fields, start, knownMemberCount, hasUnknownMember := descriptor.Fields(), s.offset, 0, false
	for key := range s.readMembers() {
		field := fields.ByJSONName(viewString(key))
		if field == nil {
			field = fields.ByTextName(viewString(key))
		}
		if hasUnknownMember = hasUnknownMember || field == nil; field != nil {
			knownMemberCount++
		}
		switch {
		case len(dst) > s.builder.sizeLimit:
			s.builder.fail(GetSizeError(s.builder.sizeLimit))
		case s.peek() == 'n':
			s.skipValue(depth)
		case field == nil:
			dst = transcodeUnknownMember(dst, s, descriptor, key, depth)
		case field.Message() == keyValueDescriptor && s.peek() == '{' && !peekAttribute(s).hasValue:
			dst = transcodeMistypedAttribute(dst, s, field, nil)
		case field.IsList() && s.peek() == '[':
			for range s.readElements() {
				dst = transcodeField(dst, s, field, depth)
			}
		default:
			dst = transcodeField(dst, s, field, depth)
		}
	}
	isMistyped = hasUnknownMember && knownMemberCount < requiredMemberCount
	if isMistyped && descriptor == anyValueDescriptor {
		return appendBytesField(dst, valueStringTag, bytes.TrimSpace(s.data[start:s.offset])), false
	}
	return dst, isMistyped
}

// attributeForm says how far an object resembles a KeyValue.
type attributeForm struct {
	key []byte
	// hasValue means that the object has a key, and an AnyValue or a member of one.
	hasValue bool
}

// peekAttribute consumes nothing.
func peekAttribute(s *jsonScanner) (form attributeForm) {
	if s.peek() != '{' {
		return form
	}
	start := s.offset
	for name := range s.readMembers() {
		form.hasValue = form.hasValue || string(name) == "value" && s.peek() == '{' || isValueMember(name)
		if text := s.readText(); string(name) == "key" {
			form.key = text
		}
	}
	if s.builder.err == nil {
		s.offset = start
	}
	form.hasValue = form.hasValue && form.key != nil
	return form
}

func isValueMember(name []byte) bool {
	fields := anyValueDescriptor.Fields()
	return fields.ByJSONName(viewString(name)) != nil || fields.ByTextName(viewString(name)) != nil
}

// transcodeMistypedAttribute appends an element of field for each member of an object or, unless key is nil, one with key for its
// member of an AnyValue. Anything but an object gets the name of field.
func transcodeMistypedAttribute(dst []byte, s *jsonScanner, field protoreflect.FieldDescriptor, key []byte) []byte {
	tag := fieldTag(field.Number())<<3 | bytesType
	if s.peek() != '{' {
		return appendTextPair(dst, tag, []byte(field.Name()), s.readText())
	}
	for name := range s.readMembers() {
		if len(dst) > s.builder.sizeLimit {
			s.builder.fail(GetSizeError(s.builder.sizeLimit))
		}
		if text := s.readText(); text != nil && key == nil {
			dst = appendTextPair(dst, tag, name, text)
		} else if text != nil && isValueMember(name) {
			dst = appendTextPair(dst, tag, key, text)
		}
	}
	return dst
}

// transcodeUnknownMember keeps the member name of a record, and only the name in a message that contains records.
func transcodeUnknownMember(dst []byte, s *jsonScanner, parent protoreflect.MessageDescriptor, name []byte, depth int) []byte {
	switch parent.Name() {
	case "LogRecord":
		return appendTextPair(dst, unknownMemberTag, name, s.readText())
	case "LogsData", "ResourceLogs", "ScopeLogs":
		if len(bytes.Trim(s.readText(), "[]{} \t\r\n")) == 0 {
			return dst
		}
		return appendTextPair(dst, unknownMemberTag, name, nil)
	}
	s.skipValue(depth)
	return dst
}

func appendTextPair(dst []byte, tag fieldTag, name, text []byte) []byte {
	pair := appendBytesField(nil, pairNameTag, name)
	return appendBytesField(dst, tag, appendBytesField(pair, pairValueTag, appendBytesField(nil, valueStringTag, text)))
}

func appendBytesField(dst []byte, tag fieldTag, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendVarint(dst, uint64(tag)), value)
}

func transcodeField(dst []byte, s *jsonScanner, field protoreflect.FieldDescriptor, depth int) []byte {
	if field.Kind() != protoreflect.MessageKind {
		text := s.readText()
		if extended, isValid := transcodeScalar(dst, field, text); isValid {
			return extended
		}
		return appendInvalidScalar(dst, field, text)
	}
	// The length is written afterwards, as a varint padded to 4 bytes.
	fieldStart, textStart := len(dst), s.offset
	dst = append(protowire.AppendTag(dst, field.Number(), protowire.BytesType), 0, 0, 0, 0)
	start := len(dst)
	dst, isMistyped := transcodeMessage(dst, s, field.Message(), depth+1)
	if isMistyped && s.builder.err == nil {
		if dst, s.offset = dst[:fieldStart], textStart; field.Message() == keyValueDescriptor {
			return transcodeMistypedAttribute(dst, s, field, peekAttribute(s).key)
		}
		return appendBytesField(dst, valueStringTag, s.readText())
	}
	length := len(dst) - start
	copy(dst[start-4:], []byte{byte(length) | 0x80, byte(length>>7) | 0x80, byte(length>>14) | 0x80, byte(length >> 21)})
	return dst
}

// appendInvalidScalar keeps text, which is not valid for field, as a string value or as an attribute of the record. OTLP
// defines an invalid ID as absent. The numbers in the other messages are not stored.
func appendInvalidScalar(dst []byte, field protoreflect.FieldDescriptor, text []byte) []byte {
	switch parent := field.ContainingMessage(); {
	case parent == anyValueDescriptor:
		return appendBytesField(dst, valueStringTag, text)
	case parent.Name() == "LogRecord" && field.Kind() != protoreflect.BytesKind:
		return appendTextPair(dst, recordAttributeTag, []byte(field.Name()), text)
	}
	return dst
}

// transcodeScalar appends field with the value text. Numbers, booleans and enums may have had quotes.
func transcodeScalar(dst []byte, field protoreflect.FieldDescriptor, text []byte) (extended []byte, isValid bool) {
	tag := fieldTag(field.Number()) << 3
	kind := field.Kind()
	if kind == protoreflect.StringKind {
		return appendBytesField(dst, tag|bytesType, text), true
	}
	if kind == protoreflect.BytesKind {
		var buffer [traceIDBytes]byte
		value, err := decodeBytes(buffer[:0], field, text)
		return appendBytesField(dst, tag|bytesType, value), err == nil
	}
	number, isValid := parseNumber(viewString(text), field)
	switch kind {
	case protoreflect.Fixed64Kind, protoreflect.DoubleKind:
		return protowire.AppendFixed64(protowire.AppendVarint(dst, uint64(tag|fixed64Type)), number), isValid
	case protoreflect.Fixed32Kind:
		return protowire.AppendFixed32(protowire.AppendVarint(dst, uint64(tag|fixed32Type)), uint32(number)), isValid
	default:
		return protowire.AppendVarint(protowire.AppendVarint(dst, uint64(tag|varintType)), number), isValid
	}
}

func decodeBytes(dst []byte, field protoreflect.FieldDescriptor, text []byte) ([]byte, error) {
	if name := field.Name(); name == "trace_id" || name == "span_id" {
		return hex.AppendDecode(dst, text)
	}
	encoding := base64.RawStdEncoding
	if strings.ContainsAny(viewString(text), "-_") {
		encoding = base64.RawURLEncoding
	}
	return encoding.AppendDecode(dst, text[:len(strings.TrimRight(viewString(text), "="))])
}

// parseNumber returns the bits that protobuf stores for text.
func parseNumber(text string, field protoreflect.FieldDescriptor) (bits uint64, isValid bool) {
	bitSize := 32
	switch field.Kind() {
	case protoreflect.BoolKind:
		value, err := strconv.ParseBool(text)
		return protowire.EncodeBool(value), err == nil
	case protoreflect.DoubleKind:
		value, err := strconv.ParseFloat(text, 64)
		return math.Float64bits(value), err == nil
	case protoreflect.Int32Kind, protoreflect.Int64Kind:
		value, err := strconv.ParseInt(normalizeInteger(text), 10, 64)
		return uint64(value), err == nil
	case protoreflect.Fixed64Kind:
		bitSize = 64
	case protoreflect.EnumKind:
		if value := field.Enum().Values().ByName(protoreflect.Name(text)); value != nil {
			return uint64(value.Number()), true
		}
	}
	value, err := strconv.ParseUint(normalizeInteger(text), 10, bitSize)
	if err != nil && field.Kind() == protoreflect.Fixed64Kind {
		// Only the times of a record have this kind.
		timestamp, _ := parseEventTime(text)
		return uint64(timestamp), plausibleTimestamps.Contains(timestamp)
	}
	return value, err == nil
}

// normalizeInteger rewrites a 64-bit integer that has a fraction or an exponent, such as 1.0 or 1e3, in plain digits.
func normalizeInteger(text string) string {
	const maxLength, precisionBits = 40, 256
	if len(text) > maxLength || !strings.ContainsAny(text, ".eE") {
		return text
	}
	number, _, err := big.ParseFloat(text, 10, precisionBits, big.ToNearestEven)
	if err != nil || !number.IsInt() || number.MantExp(nil) > 64 {
		return text
	}
	return number.Text('f', 0)
}
