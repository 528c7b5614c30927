package wal

import (
	"bytes"
	"encoding/binary"

	"ringlog/internal/envelope"
)

// formatVersion is the version of frames and of index files.
const formatVersion = 1

// Offsets of the fields of a frame header. The entry's key and value follow the header.
const (
	versionField      = 0  // 1 byte
	keyLengthField    = 1  // 2 bytes
	segmentField      = 3  // 8 bytes: tells a frame from the stale frames of a recycled file
	syncedOffsetField = 11 // 4 bytes: length of the segment's synced prefix when the frame was written
	valueLengthField  = 15 // 4 bytes
	dataCRCField      = 19 // 4 bytes
	headerCRCField    = 23 // 4 bytes
	frameHeaderBytes  = 27
)

var littleEndian = binary.LittleEndian

// frame is an encoded entry, possibly followed by other bytes.
type frame []byte

// appendFrame appends a frame that finishHeader must complete.
func appendFrame(dst, key, value []byte) []byte {
	var header [frameHeaderBytes]byte
	header[versionField] = formatVersion
	littleEndian.PutUint16(header[keyLengthField:], uint16(len(key)))
	littleEndian.PutUint32(header[valueLengthField:], uint32(len(value)))
	start := len(dst)
	dst = append(append(append(dst, header[:]...), key...), value...)
	// The bytes are in this core's cache now, and would not be in that of the writer goroutine.
	littleEndian.PutUint32(dst[start+dataCRCField:], envelope.Checksum(dst[start+frameHeaderBytes:]))
	return dst
}

func (f frame) finishHeader(segment uint64, syncedOffset uint32) {
	littleEndian.PutUint64(f[segmentField:], segment)
	littleEndian.PutUint32(f[syncedOffsetField:], syncedOffset)
	littleEndian.PutUint32(f[headerCRCField:], envelope.Checksum(f[:headerCRCField]))
}

func (f frame) valueOffset() int {
	return frameHeaderBytes + int(littleEndian.Uint16(f[keyLengthField:]))
}
func (f frame) length() int   { return f.valueOffset() + int(littleEndian.Uint32(f[valueLengthField:])) }
func (f frame) key() []byte   { return f[frameHeaderBytes:f.valueOffset()] }
func (f frame) value() []byte { return f[f.valueOffset():f.length()] }

func (f frame) hasValidHeader(segment uint64) bool {
	return len(f) >= frameHeaderBytes && littleEndian.Uint64(f[segmentField:]) == segment &&
		littleEndian.Uint32(f[headerCRCField:]) == envelope.Checksum(f[:headerCRCField])
}

func (f frame) isValid(segment uint64) bool {
	return f.hasValidHeader(segment) && f.length() <= len(f) &&
		littleEndian.Uint32(f[dataCRCField:]) == envelope.Checksum(f[frameHeaderBytes:f.length()])
}

// wasSynced reports whether a later frame in content proves that the byte at offset had been synced. An invalid
// frame at such an offset is corruption; otherwise it is a torn tail.
func wasSynced(content []byte, segment uint64, offset int) bool {
	pattern := littleEndian.AppendUint64(nil, segment)
	for start := offset; start+segmentField < len(content); start++ {
		distance := bytes.Index(content[start+segmentField:], pattern)
		if distance < 0 {
			return false
		}
		start += distance
		if later := frame(content[start:]); later.hasValidHeader(segment) &&
			int(littleEndian.Uint32(later[syncedOffsetField:])) > offset {
			return true
		}
	}
	return false
}
