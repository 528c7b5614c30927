package envelope

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"ringlog/internal/status"
)

func TestUnwrapDetectsEveryFlippedBitAndTruncation(t *testing.T) {
	for _, format := range []Format{{Magic: "RLC", Version: 1}, {Version: 1}} {
		data := format.Wrap([]byte("payload"))
		if payload, err := format.Unwrap(data); err != nil || string(payload) != "payload" {
			t.Fatalf("unwrapped %q with the error %v", payload, err)
		}
		for bit := range 8 * len(data) {
			flipped := slices.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			for _, damaged := range [][]byte{flipped, data[:bit/8]} {
				if _, err := format.Unwrap(damaged); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("%q gave the error %v, expected ErrCorrupt", damaged, err)
				}
			}
		}
	}
}

func TestNewerVersionIsRefusedAndIsNotCorruption(t *testing.T) {
	_, binaryErr := Format{Version: 1}.Unwrap(Format{Version: 2}.Wrap(nil))
	jsonErr := UnmarshalJSON([]byte(`{"format":2,"count":"many"}`), 1, &struct{ Count int }{})
	for _, err := range []error{binaryErr, jsonErr} {
		if !errors.Is(err, ErrUnsupportedVersion) || errors.Is(err, ErrCorrupt) || status.GetCode(err) != status.Unavailable ||
			!strings.Contains(err.Error(), "format version 2") {
			t.Errorf("the error is %v, expected one that names version 2", err)
		}
	}
}

func TestObjectWithoutAVersionIsCorrupt(t *testing.T) {
	if err := UnmarshalJSON([]byte(`{}`), 1, &struct{}{}); !errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnsupportedVersion) {
		t.Errorf("the error is %v, expected ErrCorrupt", err)
	}
}

func TestUnmarshalCBORReadsLongArraysAndInvalidUTF8(t *testing.T) {
	expected := slices.Repeat([]string{"\xff"}, 200_000)
	data, err := cbor.Marshal(expected)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	if err := UnmarshalCBOR(data, &actual); err != nil || !slices.Equal(actual, expected) {
		t.Fatalf("decoded %d strings with the error %v, expected %d", len(actual), err, len(expected))
	}
}
