package frame

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/klauspost/compress/huff0"
)

// drawColumn returns values with a random range and skew.
func drawColumn(random *rand.Rand, count int) []int64 {
	values, base := make([]int64, count), int64(random.Uint64())>>random.IntN(64)
	zipf := rand.NewZipf(random, 1.01+3*random.Float64(), float64(int(1)<<random.IntN(8)), 1<<random.IntN(20))
	for index := range values {
		values[index] = base + int64(zipf.Uint64())
	}
	return values
}

func encodeIndexedColumn(values []int64) []byte {
	var encoder Encoder
	encoder.BeginFields(nil, CodecZstd)
	encoder.WriteIndexedColumn(values)
	return slices.Clip(encoder.EndFields())
}

// gatherRandomValues reads random runs of a stored column, and passes each value to check.
func gatherRandomValues(random *rand.Rand, stored []byte, count int, check func(index uint32, value int64)) error {
	var reader ColumnReader
	column, err := reader.Open(stored, count)
	for call := 0; call < 5 && err == nil; call++ {
		var indexes []uint32
		for range 1 + random.IntN(6) {
			for index, length := random.IntN(count), 1+random.IntN(1<<random.IntN(9)); index < count && length > 0; index, length = index+1, length-1 {
				indexes = append(indexes, uint32(index))
			}
		}
		values := make([]int64, len(indexes))
		err = GatherValues(&reader, &column, indexes, values)
		for position, index := range indexes {
			check(index, values[position])
		}
	}
	return err
}

func FuzzIndexedColumn(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(2, seed))
		expected := drawColumn(random, 1+random.IntN(64<<random.IntN(12)))
		stored, actual := encodeIndexedColumn(expected), make([]int64, len(expected))
		if err := DecodeColumn(new(ColumnReader), stored, actual); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("%d values do not round-trip; the error is %v", len(expected), err)
		}
		if err := gatherRandomValues(random, stored, len(expected), func(index uint32, value int64) {
			if value != expected[index] {
				t.Fatalf("value %d is %d, expected %d", index, value, expected[index])
			}
		}); err != nil {
			t.Fatal(err)
		}
		for range 10 {
			changed := slices.Clip(bytes.Clone(stored))
			changed[random.IntN(min(len(changed), 8<<random.IntN(12)))] ^= 1 << random.IntN(8)
			err := errors.Join(DecodeColumn(new(ColumnReader), changed, actual), gatherRandomValues(random, changed, len(actual), func(uint32, int64) {}))
			if err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatalf("error is %v, expected %v", err, ErrCorrupt)
			}
		}
	})
}

func TestDecodeSegmentsEqualsPortable(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	for tableBits := 1; tableBits <= maxCodeBits; tableBits++ {
		var table codeTable
		for index := 0; index < len(table); index += 2 {
			table[index] = byte(1 + random.IntN(tableBits))
			table[index+1] = byte(random.Uint32())
		}
		var sources [parallelSegments]*segmentBytes
		for lane := range sources {
			sources[lane] = new(segmentBytes)
			for index := range sources[lane] {
				sources[lane][index] = byte(random.Uint32())
			}
		}
		var actual, expected segmentGroup
		decodeSegments(&actual, &sources, &table, tableBits)
		decodeSegmentsPortable(&expected, &sources, &table, tableBits)
		if actual != expected {
			t.Errorf("with %d bits, the symbols are %x, expected %x", tableBits, actual, expected)
		}
	}
}

func TestHuffmanPlaneOfVersion1StaysReadable(t *testing.T) {
	expected := bytes.Repeat([]byte{0, 1, 0, 2, 0, 7}, 100)
	streams, _, err := huff0.Compress4X(expected, nil)
	if err != nil {
		t.Fatal(err)
	}
	actual, err := new(planeDecoder).decompress(append([]byte{coderIDHuffman}, streams...), len(expected))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the plane is %v with the error %v, expected %v", actual, err, expected)
	}
}

func BenchmarkColumn(b *testing.B) {
	for _, count := range []int{300, 3000, 30_000} {
		values, zipf := make([]int64, count), rand.NewZipf(rand.New(rand.NewPCG(4, 4)), 1.1, 2, 100)
		for index := range values {
			values[index] = int64(zipf.Uint64())
		}
		stored := encodeIndexedColumn(values)
		b.Run(fmt.Sprint("encode/", count), func(b *testing.B) {
			var encoder Encoder
			for b.Loop() {
				encoder.BeginFields(stored[:0], CodecZstd)
				encoder.WriteIndexedColumn(values)
			}
		})
		b.Run(fmt.Sprint("decode/", count), func(b *testing.B) {
			var reader ColumnReader
			decoded := make([]uint32, count)
			for b.Loop() {
				if err := DecodeColumn(&reader, stored, decoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
