package ring

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"ringlog/internal/bucket/document"
	"ringlog/internal/envelope"
	"ringlog/internal/version"

	"github.com/klauspost/compress/gzip"
)

// The ring, registration, lease and marker objects are written in formatVersion. It only adds members to
// oldestFormatVersion, so the same types decode both.
const (
	oldestFormatVersion = 1
	formatVersion       = 2
)

// maxRingBytes limits the decompressed size of the ring object. A ring of 1,000 nodes takes under 1 MiB.
const maxRingBytes = 64 << 20

type storedRing struct {
	Format int `json:"format"`
	State
}

// gzipWriters holds *gzip.Writer. A new one allocates about 1 MB, far more than a small ring.
var gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}

// Encode returns the stored form of r.
func (r *Ring) Encode() ([]byte, error) {
	var buffer bytes.Buffer
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(&buffer)
	if err := json.NewEncoder(writer).Encode(storedRing{formatVersion, r.State}); err != nil {
		return nil, err
	}
	err := writer.Close()
	return buffer.Bytes(), err
}

// Decode parses and validates the result of Encode. It refuses an unsupported cluster version, so no process serves with such a
// ring, or rewrites it without the members that it does not know.
func Decode(data []byte) (*Ring, error) {
	reader, err := gzip.NewReader(bytes.NewReader(data))
	if err == nil {
		data, err = io.ReadAll(io.LimitReader(reader, maxRingBytes+1))
	}
	if err != nil {
		return nil, fmt.Errorf("decompress the ring: %w", err)
	}
	if len(data) > maxRingBytes {
		return nil, fmt.Errorf("the ring is larger than %d bytes", maxRingBytes)
	}
	var stored storedRing
	if err := envelope.UnmarshalJSONRange(data, oldestFormatVersion, formatVersion, &stored); err != nil {
		return nil, fmt.Errorf("decode the ring: %w", err)
	}
	if err := version.Supported.CheckVersion(stored.GetClusterVersion()); err != nil {
		return nil, err
	}
	return New(stored.State)
}

// newJSONCodec returns the codec of an object whose value holds its own version.
func newJSONCodec[Value any](getVersion func(Value) uint64) document.Codec[Value] {
	return document.Codec[Value]{
		Encode: func(value Value, _ uint64) ([]byte, error) { return json.Marshal(value) },
		Decode: func(data []byte) (Value, uint64, error) {
			var value Value
			err := envelope.UnmarshalJSONRange(data, oldestFormatVersion, formatVersion, &value)
			return value, getVersion(value), err
		},
	}
}
