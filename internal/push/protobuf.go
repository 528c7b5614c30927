package push

import (
	"google.golang.org/protobuf/encoding/protowire"

	"ringlog/internal/status"
)

// fieldTag is a protobuf field number and wire type, as on the wire. A field with an unexpected wire type therefore
// matches no case of a switch, and is skipped like an unknown one.
type fieldTag uint64

// A fieldTag is number<<3 plus one of these wire types.
const (
	varintType  = fieldTag(protowire.VarintType)
	fixed64Type = fieldTag(protowire.Fixed64Type)
	bytesType   = fieldTag(protowire.BytesType)
	fixed32Type = fieldTag(protowire.Fixed32Type)
)

// fieldReader iterates over the fields of one protobuf message without copying them. Generated code is not used
// because it allocates for each entry and rejects strings that are not valid UTF-8.
type fieldReader struct {
	builder *builder
	rest    []byte

	tag fieldTag
	// bytes is the value of a length-delimited field, and number the value of any other.
	bytes  []byte
	number uint64
}

func (b *builder) readFields(message []byte) fieldReader {
	return fieldReader{builder: b, rest: message}
}

// next reads a field. It returns false at the end of the message, or once the push has failed.
func (r *fieldReader) next() bool {
	if len(r.rest) == 0 || r.builder.err != nil {
		return false
	}
	// Most fields have a tag of one byte, and a length of one or two.
	if rest := r.rest; len(rest) >= 3 && fieldTag(rest[0]&0x87) == bytesType && rest[0]>>3 != 0 && rest[1]&rest[2] < 0x80 {
		extraBytes := int(rest[1] >> 7)
		start := 2 + extraBytes
		if end := start + int(rest[1]&0x7F) + extraBytes*int(rest[2])<<7; end <= len(rest) {
			r.tag, r.bytes, r.rest = fieldTag(rest[0]), rest[start:end:end], rest[end:]
			return true
		}
	}
	tag, length := uint64(r.rest[0]), 1
	if tag >= 0x80 {
		tag, length = protowire.ConsumeVarint(r.rest)
	}
	if length > 0 {
		r.tag, r.rest = fieldTag(tag), r.rest[length:]
		length = r.readValue()
	}
	if length < 0 || tag>>3 == 0 {
		r.builder.fail(status.Errorf(status.InvalidArgument, "invalid protobuf: field %d is malformed or truncated", tag>>3))
		return false
	}
	r.rest = r.rest[length:]
	return true
}

// cutShortField is the fast path for a message that starts with a one-byte tag and a one-byte length.
func cutShortField(message []byte, tag fieldTag) (value, rest []byte, isShort bool) {
	if len(message) < 2 || fieldTag(message[0]) != tag || message[1] >= 0x80 || int(message[1]) > len(message)-2 {
		return nil, nil, false
	}
	end := 2 + int(message[1])
	return message[2:end:end], message[end:], true
}

// readValue returns the encoded length of the value, or a negative number if it is malformed.
func (r *fieldReader) readValue() (length int) {
	switch r.tag & 7 {
	case bytesType:
		r.bytes, length = protowire.ConsumeBytes(r.rest)
	case varintType:
		r.number, length = protowire.ConsumeVarint(r.rest)
	case fixed64Type:
		r.number, length = protowire.ConsumeFixed64(r.rest)
	case fixed32Type:
		var number uint32
		number, length = protowire.ConsumeFixed32(r.rest)
		r.number = uint64(number)
	default:
		return -1
	}
	return length
}

// findField returns the last value of the length-delimited field tag in message, or nil.
func (b *builder) findField(message []byte, tag fieldTag) (value []byte) {
	fields := b.readFields(message)
	for fields.next() {
		if fields.tag == tag {
			value = fields.bytes
		}
	}
	return value
}

// countFields returns the number of values at path, which lists length-delimited fields from the outermost.
func (b *builder) countFields(message []byte, path ...fieldTag) (count int) {
	if len(path) == 0 {
		return 1
	}
	fields := b.readFields(message)
	for fields.next() {
		if fields.tag == path[0] {
			count += b.countFields(fields.bytes, path[1:]...)
		}
	}
	return count
}

// readPair returns fields 1 and 2 of message, which are the name and value in both Loki and OTLP pairs.
func (b *builder) readPair(message []byte) (name, value []byte) {
	name, rest, _ := cutShortField(message, pairNameTag)
	if value, rest, isShort := cutShortField(rest, pairValueTag); isShort && len(rest) == 0 {
		return name, value
	}
	fields := b.readFields(message)
	for fields.next() {
		switch fields.tag {
		case pairNameTag:
			name = fields.bytes
		case pairValueTag:
			value = fields.bytes
		}
	}
	return name, value
}

const (
	pairNameTag  = 1<<3 | bytesType
	pairValueTag = 2<<3 | bytesType
)
