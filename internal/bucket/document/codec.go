package document

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/envelope"
	"ringlog/internal/status"
)

// ErrCorrupt means that the bytes of an object fail their checksum, or are not a value of their format. An object of a later
// format is not corrupt: its error is envelope.ErrUnsupportedVersion, and no caller may repair or replace it.
var ErrCorrupt = status.Errorf(status.Unavailable, "corrupt object")

// IsDamage reports whether err shows a corrupt, missing or outdated document, and none of a later format.
func IsDamage(err error) bool {
	return (errors.Is(err, ErrDamaged) || errors.Is(err, ErrCorrupt)) && !errors.Is(err, envelope.ErrUnsupportedVersion)
}

// EncodeCBOR returns the CBOR of value, with the header and the checksum of format.
func EncodeCBOR(format envelope.Format, value any) ([]byte, error) {
	payload, err := cbor.Marshal(value)
	if err != nil {
		return nil, err
	}
	return format.Wrap(payload), nil
}

// DecodeCBOR inverts EncodeCBOR. Its error is envelope.ErrUnsupportedVersion for any other version of format, or else ErrCorrupt.
func DecodeCBOR(format envelope.Format, data []byte, value any) error {
	payload, err := format.Unwrap(data)
	if err == nil {
		err = envelope.UnmarshalCBOR(payload, value)
	}
	if err != nil && !errors.Is(err, envelope.ErrUnsupportedVersion) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// NewCBORCodec returns a codec that stores the CBOR array [version, value] in format.
func NewCBORCodec[Value any](format envelope.Format) Codec[Value] {
	type stored struct {
		_       struct{} `cbor:",toarray"`
		Version uint64
		Value   Value
	}
	return Codec[Value]{
		Encode: func(value Value, version uint64) ([]byte, error) {
			return EncodeCBOR(format, stored{Version: version, Value: value})
		},
		Decode: func(data []byte) (Value, uint64, error) {
			var decoded stored
			err := DecodeCBOR(format, data, &decoded)
			return decoded.Value, decoded.Version, err
		},
	}
}
