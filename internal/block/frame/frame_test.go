package frame

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func encodeFrame(codec Codec, write func(*Encoder)) []byte {
	var encoder Encoder
	encoder.Begin(nil, codec)
	write(&encoder)
	return encoder.End()
}

func TestColumnsRoundTripAtExpectedSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for name, test := range map[string]struct {
		generate     func() int64
		bitsPerValue float64
	}{
		"constant":           {func() int64 { return -1 << 50 }, 0},
		"rare outliers":      {func() int64 { return int64(random.IntN(100) / 99) }, 0.1},
		"very rare outliers": {func() int64 { return int64(random.IntN(700) / 699 * random.IntN(1000)) }, 0},
		"uniform 3 bits":     {func() int64 { return 1000 + random.Int64N(8) }, 3},
		"uniform 20 bits":    {func() int64 { return random.Int64N(1<<20) - 500 }, 20},
		"multiples of 256":   {func() int64 { return random.Int64N(256) << 8 }, 8},
		"full range":         {func() int64 { return int64(random.Uint64()) }, 64},
		"extremes":           {func() int64 { return math.MaxInt64 + random.Int64N(2) }, 8.5},
	} {
		var decoder Decoder
		for _, count := range []int{0, 1, 2, minHuffmanValues, 1000, planeChunkValues + 1} {
			expected := make([]int64, count)
			for i := range expected {
				expected[i] = test.generate()
			}
			for _, codec := range []Codec{CodecMinLZ, CodecZstd} {
				data := encodeFrame(codec, func(e *Encoder) { e.WriteColumn(expected) })
				decoder.Begin(data)
				if actual := decoder.ReadColumn(nil, count); decoder.End() != nil || !slices.Equal(expected, actual) {
					t.Fatalf("%s: %d values with codec %d do not round-trip; the error is %v", name, count, codec, decoder.Err())
				}
				if actual := 8 * float64(len(data)) / float64(count); count > 1000 && codec == CodecZstd && actual > test.bitsPerValue+0.1 {
					t.Errorf("%s: a value takes %.2f bits, expected %.1f", name, actual, test.bitsPerValue)
				}
			}
		}
	}
}

func TestBytesAndStringsRoundTrip(t *testing.T) {
	for _, codec := range []Codec{CodecMinLZ, CodecFastMinLZ, CodecZstd} {
		for _, repeatCount := range []int{0, 1, 100, 10_000} {
			data := bytes.Repeat([]byte("some text"), repeatCount)
			var expected, actual Strings
			for _, value := range [][]byte{data, nil, []byte("some"), data, data[:len(data)/2], []byte("z")} {
				expected.Append(value)
			}
			var decoder Decoder
			decoder.Begin(encodeFrame(codec, func(e *Encoder) {
				e.WriteBytes(data)
				e.WriteStrings(&expected)
				e.WriteBytes(data)
			}))
			decoder.SkipBytes()
			decoder.ReadStrings(&actual, expected.Len())
			if !bytes.Equal(decoder.ReadBytes(nil), data) || decoder.End() != nil ||
				!bytes.Equal(expected.data, actual.data) || !slices.Equal(expected.ends, actual.ends) {
				t.Errorf("%d bytes with codec %d do not round-trip; the error is %v", len(data), codec, decoder.Err())
			}
		}
	}
}

func TestForgedLengthIsRefusedBeforeAllocation(t *testing.T) {
	for _, codecID := range []int{codecIDNone, codecIDMinLZ, codecIDZstd, 99} {
		var decoder Decoder
		decoder.Begin(encodeFrame(CodecZstd, func(e *Encoder) {
			e.WriteCount(MaxFieldBytes)
			e.WriteCount(codecID)
			e.WriteSlice([]byte("\x00\x01short"))
		}))
		if data := decoder.ReadBytes(nil); cap(data) > 0 || !errors.Is(decoder.End(), ErrCorrupt) {
			t.Errorf("codec ID %d gives a capacity of %d and the error %v, expected 0 and %v", codecID, cap(data), decoder.Err(), ErrCorrupt)
		}
	}
}

func TestUnknownVersionIsNamed(t *testing.T) {
	data := []byte{Version + 1}
	_, err := Open(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))), Version, 0)
	if err == nil || !strings.Contains(err.Error(), "version 2 is not supported") {
		t.Errorf("error is %v, expected one that names version 2", err)
	}
}
