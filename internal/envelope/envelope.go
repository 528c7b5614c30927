// Package envelope holds what the small stored formats share: a version, a checksum, and the decoding of CBOR and
// JSON. Blocks have their own framing, in package block/frame.
package envelope

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"ringlog/internal/status"
)

// ErrCorrupt is wrapped by every error that reports damaged bytes.
var ErrCorrupt = errors.New("corrupt data")

// ErrUnsupportedVersion is wrapped by every error that reports a format or protocol version that this release does not
// read. It is never corruption: another release wrote the data and can read it, so no caller may quarantine, defer,
// repair, rebuild or overwrite it. Its status is 503, since another node may be able to answer.
var ErrUnsupportedVersion = status.Errorf(status.Unavailable, "incompatible release")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of data.
func Checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// CheckVersion returns ErrUnsupportedVersion unless the format version actual is the one that the caller reads.
func CheckVersion(actual, expected int) error { return CheckVersionRange(actual, expected, expected) }

// CheckVersionRange is CheckVersion for a caller that reads the versions from oldest to newest. Versions start at 1,
// so a lower one, such as that of a JSON object without the member "format", gives ErrCorrupt.
func CheckVersionRange(actual, oldest, newest int) error {
	switch {
	case actual < 1:
		return fmt.Errorf("%w: format version %d does not exist", ErrCorrupt, actual)
	case actual < oldest || actual > newest:
		return fmt.Errorf("%w: format version %d is not supported: this release reads version %d",
			ErrUnsupportedVersion, actual, newest)
	}
	return nil
}

// Format is a binary format: Magic, the Version byte, a payload, and the little-endian Checksum of all three.
type Format struct {
	// Magic may be empty.
	Magic   string
	Version byte
}

// Wrap returns a new slice that holds payload in the format.
func (f Format) Wrap(payload []byte) []byte {
	data := make([]byte, 0, len(f.Magic)+1+len(payload)+crc32.Size)
	data = append(append(append(data, f.Magic...), f.Version), payload...)
	return binary.LittleEndian.AppendUint32(data, Checksum(data))
}

// Unwrap checks data, and returns the part of it that was passed to Wrap.
func (f Format) Unwrap(data []byte) ([]byte, error) {
	start, end := len(f.Magic)+1, len(data)-crc32.Size
	if end < start || !bytes.HasPrefix(data, []byte(f.Magic)) {
		return nil, fmt.Errorf("%w: invalid header", ErrCorrupt)
	}
	if Checksum(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return nil, fmt.Errorf("%w: checksum mismatch", ErrCorrupt)
	}
	if err := CheckVersion(int(data[start-1]), int(f.Version)); err != nil {
		return nil, err
	}
	return data[start:end], nil
}
