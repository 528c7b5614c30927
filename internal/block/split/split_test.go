package split

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"ringlog/internal/block/frame"
	"ringlog/internal/envelope"
)

// generateLines returns the content of testdata/v1.frame, which has every kind of edge and every predictor.
func generateLines() (lines []byte, offsets []uint32, timestamps []int64) {
	random := rand.New(rand.NewPCG(1, 1))
	offsets = []uint32{0}
	for row := range 100 {
		timestamp, bits := 1.8e18+random.Int64N(86400e9), random.Uint64()
		lines = time.Unix(0, timestamp).UTC().AppendFormat(lines, "15:04:05.000 micro=05.000000")
		lines = fmt.Appendf(lines, " nano=%08d index=%d padded=%0*d version=7", timestamp%1e8, 5_000_000+3*row, 1+row%5, bits%300)
		for range row % 3 {
			lines = fmt.Appendf(lines, " id=%09x uuid=%08x-%04x-4abc-a123-%012x size=%d", bits>>28, bits>>32, row, bits>>16, random.Uint64())
		}
		offsets = append(offsets, uint32(len(lines)))
		timestamps = append(timestamps, timestamp)
	}
	return lines, offsets, timestamps
}

func readFrame(t testing.TB) []byte {
	data, err := os.ReadFile("testdata/v1.frame")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestDecode(t *testing.T) {
	expected, offsets, timestamps := generateLines()
	if actual, err := Decode(nil, readFrame(t), offsets, timestamps); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("Decode returned %q and the error %v, expected %q", actual, err, expected)
	}
}

// FuzzDamagedFrame changes a byte of a frame, and gives the result a valid checksum.
func FuzzDamagedFrame(f *testing.F) {
	lines, offsets, timestamps := generateLines()
	stored := readFrame(f)
	for position := uint16(0); int(position) < len(stored); position += 1 + position/100 {
		f.Add(position, byte(1)<<(position%8))
	}
	f.Fuzz(func(t *testing.T, position uint16, difference byte) {
		data := bytes.Clone(stored[:len(stored)-crc32.Size])
		data[1+int(position)%(len(data)-1)] ^= difference
		actual, err := Decode(nil, binary.LittleEndian.AppendUint32(data, envelope.Checksum(data)), offsets, timestamps)
		if !errors.Is(err, frame.ErrCorrupt) && (err != nil || len(actual) != len(lines)) {
			t.Fatalf("Decode returned %d of %d bytes and the error %v", len(actual), len(lines), err)
		}
	})
}
