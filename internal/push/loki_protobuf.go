package push

import (
	"math"
	"time"

	"ringlog/internal/prefetch"
)

// The fields of Loki's PushRequest, Stream, Entry and Timestamp messages.
const (
	requestStreamTag    = 1<<3 | bytesType
	streamLabelsTag     = 1<<3 | bytesType
	streamEntryTag      = 2<<3 | bytesType
	entryTimestampTag   = 1<<3 | bytesType
	entryLineTag        = 2<<3 | bytesType
	entryMetadataTag    = 3<<3 | bytesType
	timestampSecondsTag = 1<<3 | varintType
	timestampNanosTag   = 2<<3 | varintType
)

func (b *builder) decodeLokiProtobuf(message []byte) {
	hasStreams := false
	fields := b.readFields(message)
	for fields.next() {
		if fields.tag == requestStreamTag {
			hasStreams = true
			b.decodeProtobufStream(fields.bytes)
		}
	}
	if !hasStreams {
		b.fail(errNoStreams)
	}
}

func (b *builder) decodeProtobufStream(message []byte) {
	// In findField, the address of each entry depends on the length of the previous one.
	const prefetchedBytes = 256 << 10
	prefetch.LoadBytes(message[:min(len(message), prefetchedBytes)])
	b.addLabelString(b.findField(message, streamLabelsTag))
	b.beginStream()
	fields := b.readFields(message)
	for fields.next() {
		if fields.tag == streamEntryTag {
			b.decodeProtobufEntry(fields.bytes)
		}
	}
}

func (b *builder) decodeProtobufEntry(message []byte) {
	var timestamp int64
	var line []byte
	fields := b.readFields(message)
	for fields.next() {
		switch fields.tag {
		case entryTimestampTag:
			timestamp = b.decodeProtobufTimestamp(fields.bytes)
		case entryLineTag:
			line = fields.bytes
		case entryMetadataTag:
			name, value := b.readPair(fields.bytes)
			b.addMetadata(name, value, rankRecord)
		}
	}
	b.addEntry(timestamp, line)
}

// decodeProtobufTimestamp returns Unix nanoseconds. It saturates, so that an extreme value cannot wrap to a valid one.
func (b *builder) decodeProtobufTimestamp(message []byte) int64 {
	const maxSeconds = (math.MaxInt64 - math.MaxInt32) / int64(time.Second)
	var seconds, nanoseconds int64
	fields := b.readFields(message)
	for fields.next() {
		switch fields.tag {
		case timestampSecondsTag:
			seconds = int64(fields.number)
		case timestampNanosTag:
			nanoseconds = int64(int32(fields.number))
		}
	}
	return min(max(seconds, -maxSeconds), maxSeconds)*int64(time.Second) + nanoseconds
}
