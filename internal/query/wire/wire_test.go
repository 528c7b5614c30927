package wire

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/minio/minlz"
)

func TestMessageOfSeveralBlocksRoundTripsUnlessTruncated(t *testing.T) {
	expected := make([]byte, 2*minlz.MaxBlockSize+100)
	if _, err := rand.NewChaCha8([32]byte{}).Read(expected[minlz.MaxBlockSize-100:]); err != nil {
		t.Fatal(err)
	}
	encoded, err := Encode(expected)
	if err != nil {
		t.Fatal(err)
	}
	var actual []byte
	if err := Decode(encoded, &actual); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("expected %d equal bytes, actual %d and error %v", len(expected), len(actual), err)
	}
	for _, length := range []int{0, 1, blockLengthBytes, len(encoded) - 1} {
		if err := Decode(encoded[:length], &actual); err == nil {
			t.Errorf("expected an error for the first %d of %d bytes", length, len(encoded))
		}
	}
}
