package document

import (
	"encoding/json"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/envelope"
)

// NewJSONCodec returns a codec that stores {"version": N, "value": VALUE} in format. Unlike the CBOR codec it sorts the keys
// of maps, so equal values have equal bytes, on which the hashes of a version marker rely.
func NewJSONCodec[Value any](format envelope.Format) Codec[Value] {
	type stored struct {
		Version uint64 `json:"version"`
		Value   Value  `json:"value"`
	}
	return Codec[Value]{
		Encode: func(value Value, version uint64) ([]byte, error) {
			payload, err := json.Marshal(stored{version, value})
			return format.Wrap(payload), err
		},
		Decode: func(data []byte) (Value, uint64, error) {
			var decoded stored
			payload, err := format.Unwrap(data)
			if err == nil {
				err = json.Unmarshal(payload, &decoded)
			}
			if err != nil && !errors.Is(err, envelope.ErrUnsupportedVersion) {
				err = fmt.Errorf("%w: %w", ErrCorrupt, err)
			}
			return decoded.Value, decoded.Version, err
		},
	}
}

// NewVersionedJSON is NewVersioned with NewJSONCodec, for a value with maps.
func NewVersionedJSON[Value any](store bucket.Bucket, key string, format envelope.Format) Versioned[Value] {
	versioned := NewVersioned[Value](store, key, format)
	versioned.Codec = NewJSONCodec[Value](format)
	return versioned
}
