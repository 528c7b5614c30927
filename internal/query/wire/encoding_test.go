package wire

import (
	"bytes"
	"fmt"
	"testing"
)

func TestMessagesOfAnySizeRoundTrip(t *testing.T) {
	for _, size := range []int{0, 100, blockBytes - 5, 2*blockBytes + 1} {
		var expected []byte
		for len(expected) < size {
			expected = fmt.Append(expected, len(expected), " ")
		}
		for _, isLocal := range []bool{false, true} {
			encoded, err := Encode(expected[:size], isLocal)
			if err != nil {
				t.Fatal(err)
			}
			var actual []byte
			if err := Decode(encoded, &actual); err != nil || !bytes.Equal(actual, expected[:size]) || IsLocal(encoded) != isLocal {
				t.Errorf("%d bytes with isLocal %v decode to %d bytes and the error %v", size, isLocal, len(actual), err)
			}
			if Decode(encoded[:len(encoded)/2], &actual) == nil || Decode(nil, &actual) == nil {
				t.Errorf("a truncated message of %d bytes with isLocal %v gives no error", size, isLocal)
			}
		}
	}
}
