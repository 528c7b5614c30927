package push

import (
	"encoding/base64"
	"fmt"
	"math"
	"slices"
	"strconv"
	"unsafe"
)

// The fields of AnyValue, and the one field of both ArrayValue and KeyValueList.
const (
	valueStringTag = 1<<3 | bytesType
	valueBoolTag   = 2<<3 | varintType
	valueIntTag    = 3<<3 | varintType
	valueDoubleTag = 4<<3 | fixed64Type
	valueArrayTag  = 5<<3 | bytesType
	valueMapTag    = 6<<3 | bytesType
	valueBytesTag  = 7<<3 | bytesType
	listElementTag = 1<<3 | bytesType
)

// anyValue is the field that is set in an AnyValue. Its tag is 0 if none is.
type anyValue struct {
	tag    fieldTag
	bytes  []byte
	number uint64
}

func (d *otlpDecoder) readValue(message []byte) (value anyValue) {
	if text, rest, isShort := cutShortField(message, valueStringTag); isShort && len(rest) == 0 {
		return anyValue{tag: valueStringTag, bytes: text}
	}
	fields := d.readFields(message)
	for fields.next() {
		switch fields.tag {
		case valueStringTag, valueBoolTag, valueIntTag, valueDoubleTag, valueArrayTag, valueMapTag, valueBytesTag:
			value = anyValue{fields.tag, fields.bytes, fields.number}
		}
	}
	return value
}

// formatValue returns value as text. Unless value is a string, the text is appended to buffer.
func (d *otlpDecoder) formatValue(buffer *[]byte, value anyValue) []byte {
	start := len(*buffer)
	switch value.tag {
	case 0, valueStringTag:
		return value.bytes
	case valueArrayTag, valueMapTag:
		*buffer = d.appendJSON(*buffer, value, 0)
	default:
		*buffer = appendScalar(*buffer, value)
	}
	return slices.Clip((*buffer)[start:])
}

// appendScalar appends a boolean, number or byte string.
func appendScalar(dst []byte, value anyValue) []byte {
	switch value.tag {
	case valueBoolTag:
		return strconv.AppendBool(dst, value.number != 0)
	case valueIntTag:
		return strconv.AppendInt(dst, int64(value.number), 10)
	case valueDoubleTag:
		number, format := math.Float64frombits(value.number), byte('f')
		if magnitude := math.Abs(number); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e21) {
			format = 'e'
		}
		return strconv.AppendFloat(dst, number, format, -1, 64)
	default:
		return base64.StdEncoding.AppendEncode(dst, value.bytes)
	}
}

// appendJSON appends value as compact JSON with sorted keys.
func (d *otlpDecoder) appendJSON(dst []byte, value anyValue, depth int) []byte {
	if depth > maxNestingDepth {
		d.truncated |= truncatedNesting
		return append(dst, `"`+TruncationSuffix+`"`...)
	}
	if len(dst)+len(value.bytes) > d.sizeLimit {
		d.fail(GetSizeError(d.sizeLimit))
	}
	isNonFinite := value.tag == valueDoubleTag && !(math.Abs(math.Float64frombits(value.number)) <= math.MaxFloat64)
	switch {
	case d.err != nil:
		return dst
	case value.tag == 0:
		return append(dst, "null"...)
	case value.tag == valueStringTag:
		return d.appendJSONString(dst, value.bytes)
	case value.tag == valueArrayTag:
		return d.appendJSONArray(dst, value.bytes, depth)
	case value.tag == valueMapTag:
		return d.appendJSONObject(dst, value.bytes, depth)
	case value.tag == valueBytesTag, isNonFinite:
		return append(appendScalar(append(dst, '"'), value), '"')
	}
	return appendScalar(dst, value)
}

func (d *otlpDecoder) appendJSONArray(dst, message []byte, depth int) []byte {
	dst = append(dst, '[')
	start := len(dst)
	fields := d.readFields(message)
	for fields.next() {
		if fields.tag == listElementTag {
			if len(dst) > start {
				dst = append(dst, ',')
			}
			dst = d.appendJSON(dst, d.readValue(fields.bytes), depth+1)
		}
	}
	return append(dst, ']')
}

func (d *otlpDecoder) appendJSONObject(dst, message []byte, depth int) []byte {
	start := len(d.members)
	fields := d.readFields(message)
	for fields.next() {
		if len(d.members)*memberBytes > d.sizeLimit {
			d.fail(GetSizeError(d.sizeLimit))
		} else if fields.tag == listElementTag {
			name, value := d.readPair(fields.bytes)
			d.members = append(d.members, metadataPair{name: name, value: value})
		}
	}
	members := d.members[start:]
	slices.SortStableFunc(members, comparePairNames)
	dst = append(dst, '{')
	for i, member := range members {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = append(d.appendJSONString(dst, member.name), ':')
		dst = d.appendJSON(dst, d.readValue(member.value), depth+1)
	}
	d.members = d.members[:start]
	return append(dst, '}')
}

const memberBytes = int(unsafe.Sizeof(metadataPair{}))

// appendJSONString quotes text. It keeps bytes that are not valid UTF-8, as storage does for any line.
func (d *otlpDecoder) appendJSONString(dst, text []byte) []byte {
	dst = append(dst, '"')
	for _, character := range text {
		switch {
		case character == '"', character == '\\':
			dst = append(dst, '\\', character)
		case character >= ' ':
			dst = append(dst, character)
		case character == '\n':
			dst = append(dst, `\n`...)
		case character == '\r':
			dst = append(dst, `\r`...)
		case character == '\t':
			dst = append(dst, `\t`...)
		case len(dst) > d.sizeLimit:
			d.fail(GetSizeError(d.sizeLimit))
			return dst
		default:
			dst = fmt.Appendf(dst, `\u%04x`, character)
		}
	}
	return append(dst, '"')
}

// cutShortTextAttribute is the fast path for a KeyValue with a short key and a short string, which needs no memory.
func cutShortTextAttribute(message []byte) (name, text []byte, isShort bool) {
	if len(message) < 2 || len(message) >= 0x80 || fieldTag(message[0]) != pairNameTag || message[1] > maxLayoutKeyBytes {
		return nil, nil, false
	}
	nameEnd := 2 + int(message[1])
	textLength := len(message) - nameEnd - 4
	if textLength < 0 || [4]byte(message[nameEnd:]) != [4]byte{byte(pairValueTag), byte(textLength + 2), byte(valueStringTag), byte(textLength)} {
		return nil, nil, false
	}
	return message[2:nameEnd:nameEnd], slices.Clip(message[nameEnd+4:]), true
}
