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
	// Version is the format version that an Encoder writes and a Decoder accepts.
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
func (e *Encoder) Begin(dst []byte, codec Codec) {
	e.buffer, e.start, e.codec = append(dst, Version), len(dst), codec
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

// Verify checks the checksum and the version of a frame.
func Verify(data []byte) error {
	if len(data) < MinBytes {
		return fmt.Errorf("%w: frame has %d bytes, expected at least %d", ErrCorrupt, len(data), MinBytes)
	}
	end := len(data) - checksumBytes
	stored, computed := binary.LittleEndian.Uint32(data[end:]), envelope.Checksum(data[:end])
	if stored != computed {
		return fmt.Errorf("%w: frame checksum is %08x, expected %08x", ErrCorrupt, computed, stored)
	}
	return envelope.CheckVersion(int(data[0]), Version)
}

// Begin verifies the frame data and positions d at its first field.
func (d *Decoder) Begin(data []byte) {
	if d.data, d.err = nil, Verify(data); d.err == nil {
		d.data = data[1 : len(data)-checksumBytes]
	}
}

// Err returns the first error since Begin.
func (d *Decoder) Err() error { return d.err }

// End returns the first error since Begin. Fields that were not read are an error.
func (d *Decoder) End() error {
	if len(d.data) > 0 {
		d.Failf("frame has %d bytes after its last field", len(d.data))
	}
	d.data = nil
	return d.err
}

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
