package push

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/klauspost/compress/s2"
)

func compareSnappyDecoders(t *testing.T, block []byte) {
	length, err := s2.DecodedLen(block)
	if err != nil || length > 1<<20 {
		return
	}
	expected, expectedErr := s2.Decode(nil, block)
	// The buffer holds an earlier push, which must not reach the output.
	actual := bytes.Repeat([]byte{0xA5}, length)
	if err := decodeSnappyBlock(actual, block); (err == nil) != (expectedErr == nil) || err == nil && !bytes.Equal(expected, actual) {
		t.Fatalf("block %.200q: expected the error %v, actual %v or other content", block, expectedErr, err)
	}
}

func generateSnappyBlocks(random *rand.Rand, maxPartCount int) [][]byte {
	var text []byte
	for range random.IntN(maxPartCount) {
		text = append(text, generateLine(random, random.IntN(4), 0)[random.IntN(200):]...)
		text = append(text, strings.Repeat("abcdefghijklmnopqrst"[random.IntN(20):], random.IntN(8))...)
	}
	return [][]byte{s2.EncodeSnappy(nil, text), s2.EncodeSnappyBetter(nil, text), s2.Encode(nil, text)} //nolint:staticcheck // Earlier releases accepted S2 blocks too.
}

func TestSnappyDecoderEqualsTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for index := range 200 {
		maxPartCount := 10
		if index%50 == 0 {
			maxPartCount = 2000 // Some offsets then need four bytes.
		}
		for _, block := range generateSnappyBlocks(random, maxPartCount) {
			for range 8 {
				compareSnappyDecoders(t, block)
				compareSnappyDecoders(t, block[:random.IntN(len(block))])
				block[random.IntN(len(block))] ^= 1 << random.IntN(8)
			}
		}
	}
}

func FuzzSnappyDecoder(f *testing.F) {
	for _, block := range generateSnappyBlocks(rand.New(rand.NewPCG(1, 1)), 5) {
		f.Add(block)
	}
	f.Fuzz(compareSnappyDecoders)
}
