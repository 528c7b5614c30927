package metric

import (
	"encoding/binary"
	"fmt"
)

const floatBytes = 8

// floatList is encoded as one byte string. A CBOR array would cost reflection for each of millions of samples.
type floatList []float64

// MarshalBinary implements encoding.BinaryMarshaler.
func (l floatList) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, []float64(l))
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (l *floatList) UnmarshalBinary(data []byte) error {
	if len(data)%floatBytes != 0 {
		return fmt.Errorf("a list of floats has %d bytes; expected a multiple of %d", len(data), floatBytes)
	}
	*l = make(floatList, len(data)/floatBytes)
	_, err := binary.Decode(data, binary.LittleEndian, []float64(*l))
	return err
}
