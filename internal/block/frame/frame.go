// Package frame encodes the checksummed unit from which blocks, label indexes and footers are built: a version
// byte, a sequence of fields, and a CRC-32C. A field is an integer, an integer column, a compressed byte string or a
// front-coded string list. Fields carry no type: a reader requests them in the order in which they were written.
// docs/formats/block.md specifies the encoding.
package frame

import (
	"encoding/binary"
	"errors"
	"fmt"

	"ringlog/internal/envelope"
)

const (
	// Version is the first version of a structure, which Begin writes and accepts.
	Version = 1
	// MaxFieldBytes is the limit on the decoded size of a byte string or a string list.
	MaxFieldBytes = 256 << 20
	// MinBytes is the size of a frame without fields.
	MinBytes = 1 + checksumBytes

	checksumBytes = 4
)

// ErrCorrupt is wrapped by every error that reports invalid stored data.
var ErrCorrupt = errors.New("corrupt data")

// Encoder appends frames to a buffer. The zero value is ready for use, and reuse avoids allocation.
type Encoder struct {
	buffer []byte
	start  int
	codec  Codec

	compressed, plane, suffixes  []byte
	prefixLengths, suffixLengths []int64
	lengths                      []int64
	planes                       planeEncoder
}

// Begin starts a frame at the end of dst. Its fields are compressed with codec.
func (e *Encoder) Begin(dst []byte, codec Codec) { e.BeginVersion(dst, codec, Version) }

// BeginVersion is Begin for a structure of another version.
func (e *Encoder) BeginVersion(dst []byte, codec Codec, version byte) {
	e.buffer = append(dst, version)
	e.start = len(dst)
	e.codec = codec
}

// BeginFields is Begin for fields without a version and a checksum, which Decoder.Resume reads.
func (e *Encoder) BeginFields(dst []byte, codec Codec) {
	e.buffer = dst
	e.codec = codec
}

// EndFields returns the buffer that was passed to BeginFields, extended by the fields.
func (e *Encoder) EndFields() []byte {
	buffer := e.buffer
	e.buffer = nil
	return buffer
}

// WriteRaw appends data without its length.
func (e *Encoder) WriteRaw(data []byte) { e.buffer = append(e.buffer, data...) }

// ApplySeed XORs seed into the checksum of the frame data, so that it is valid only for a reader with that seed.
// Applying a seed again removes it.
func ApplySeed(data []byte, seed uint32) {
	checksum := data[len(data)-checksumBytes:]
	binary.LittleEndian.PutUint32(checksum, binary.LittleEndian.Uint32(checksum)^seed)
}

// End appends the checksum, and returns the buffer that was passed to Begin, extended by the frame.
func (e *Encoder) End() []byte {
	buffer := e.buffer
	e.buffer = nil
	return binary.LittleEndian.AppendUint32(buffer, envelope.Checksum(buffer[e.start:]))
}

// WriteCount appends a non-negative integer.
func (e *Encoder) WriteCount(count int) {
	e.buffer = binary.AppendUvarint(e.buffer, uint64(count))
}

// Decoder reads the fields of one frame. After the first error, reads return empty values and Err reports the
// error. The zero value is ready for Begin. Only the result of ReadSlice aliases the frame.
type Decoder struct {
	data []byte
	err  error

	suffixes                     []byte
	prefixLengths, suffixLengths []int64
	lengths                      []int64
	planes                       planeDecoder
}

// Open checks the checksum and the version of the frame data, and returns its fields.
func Open(data []byte, version byte, seed uint32) ([]byte, error) {
	if len(data) < MinBytes {
		return nil, fmt.Errorf("%w: frame has %d bytes, expected at least %d", ErrCorrupt, len(data), MinBytes)
	}
	end := len(data) - checksumBytes
	stored, computed := binary.LittleEndian.Uint32(data[end:]), envelope.Checksum(data[:end])^seed
	if stored != computed {
		return nil, fmt.Errorf("%w: frame checksum is %08x, expected %08x", ErrCorrupt, computed, stored)
	}
	if err := envelope.CheckVersion(int(data[0]), int(version)); err != nil {
		return nil, err
	}
	return data[1:end], nil
}

// Begin verifies the frame data, which has Version and no seed, and positions d at its first field.
func (d *Decoder) Begin(data []byte) { d.BeginVersion(data, Version, 0) }

// BeginVersion is Begin for a frame with the given version and seed.
func (d *Decoder) BeginVersion(data []byte, version byte, seed uint32) {
	d.data, d.err = Open(data, version, seed)
}

// Err returns the first error since Begin.
func (d *Decoder) Err() error { return d.err }

// HasFields reports whether the frame has a field that was not read.
func (d *Decoder) HasFields() bool { return len(d.data) > 0 }

// End returns the first error since Begin. Fields that were not read are an error.
func (d *Decoder) End() error {
	if len(d.data) > 0 {
		d.Failf("frame has %d bytes after its last field", len(d.data))
	}
	d.data = nil
	return d.err
}

// SkipRemainingFields lets End succeed before the last field.
func (d *Decoder) SkipRemainingFields() { d.data = nil }

// Failf records a corruption error, unless d already has an error.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.data, d.err = nil, fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
}

// ReadCount reads a non-negative integer, which must not exceed limit.
func (d *Decoder) ReadCount(limit int) int {
	count := d.readUvarint()
	if limit < 0 || count > uint64(limit) {
		d.Failf("count %d exceeds the limit %d", count, limit)
		return 0
	}
	return int(count)
}

func (d *Decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.Failf("invalid or truncated varint")
		return 0
	}
	d.data = d.data[size:]
	return value
}

// ReadSlice reads a length and that many bytes. The result aliases the frame.
func (d *Decoder) ReadSlice() []byte {
	length := d.readUvarint()
	if length > uint64(len(d.data)) {
		d.Failf("field has %d bytes, but only %d remain in the frame", length, len(d.data))
		return nil
	}
	slice := d.data[:length]
	d.data = d.data[length:]
	return slice
}

// WriteSlice appends the length and the bytes of slice, uncompressed.
func (e *Encoder) WriteSlice(slice []byte) {
	e.WriteCount(len(slice))
	e.buffer = append(e.buffer, slice...)
}

// Suspend appends the unread fields to dst, and drops the reference to the frame.
func (d *Decoder) Suspend(dst []byte) []byte {
	dst, d.data = append(dst, d.data...), nil
	return dst
}

// Resume positions d at the fields that Suspend returned.
func (d *Decoder) Resume(fields []byte) { d.data, d.err = fields, nil }
