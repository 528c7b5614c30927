package envelope

import (
	"encoding/json"
	"math"

	"github.com/fxamacker/cbor/v2"
)

// The library checks that the input holds all elements before it allocates them, so the input's size bounds memory.
var cborDecoder = func() cbor.DecMode {
	decoder, err := cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		MaxNestedLevels:  1024,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return decoder
}()

// UnmarshalCBOR decodes data into value. Use it instead of cbor.Unmarshal, which refuses some results of cbor.Marshal:
// arrays and maps of more than 131,072 elements, and strings that are not valid UTF-8.
func UnmarshalCBOR(data []byte, value any) error { return cborDecoder.Unmarshal(data, value) }

// UnmarshalFirstCBOR is UnmarshalCBOR for the first of a sequence of values. It returns the bytes after that value.
func UnmarshalFirstCBOR(data []byte, value any) (rest []byte, err error) {
	return cborDecoder.UnmarshalFirst(data, value)
}

// UnmarshalJSON decodes an object into value if its member "format" is version. It checks that member first, since
// another version may give the other members other types.
func UnmarshalJSON(data []byte, version int, value any) error {
	return UnmarshalJSONRange(data, version, version, value)
}

// UnmarshalJSONRange is UnmarshalJSON for a value that can hold each of the versions from oldest to newest.
func UnmarshalJSONRange(data []byte, oldest, newest int, value any) error {
	var header struct {
		Format int `json:"format"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return err
	}
	if err := CheckVersionRange(header.Format, oldest, newest); err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
