package transport

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	"ringlog/internal/status"
)

func newTestReader(stream []byte) *frameReader {
	return &frameReader{bufio.NewReaderSize(bytes.NewReader(stream), 64), func() {}}
}

func TestOversizedFrameIsRefusedFromItsHeader(t *testing.T) {
	header := frameHeader{kind: kindRequest, payloadSize: MaxMessageBytes + 1}.encode()
	if _, err := newTestReader(header[:]).readHeader(); err == nil || status.GetCode(err) != status.TooLarge {
		t.Fatalf("expected a size error, actual %v", err)
	}
}

// FuzzFrameReader requires each accepted frame to encode back to the bytes from which it was read.
func FuzzFrameReader(f *testing.F) {
	for _, payload := range [][]byte{nil, encodeError(status.Errorf(status.NotFound, "absent")), make([]byte, 100)} {
		for kind := range kindPong + 2 {
			header := frameHeader{kind, 7, 9, time.Second, 0, len(payload)}.encode()
			f.Add(slices.Concat(header[:], payload, header[:]))
		}
	}
	f.Add(preface{class: ClassBulk, clusterID: "cluster", serverID: "node"}.encode())
	f.Fuzz(func(t *testing.T, stream []byte) {
		if accepted, err := readPreface(bytes.NewReader(stream)); err == nil && !bytes.HasPrefix(stream, accepted.encode()) {
			t.Fatalf("preface %v was not read from %x", accepted, stream)
		}
		reader := newTestReader(stream)
		for {
			header, err := reader.readHeader()
			if err != nil || header.payloadSize > len(stream)-headerSize {
				return
			}
			encoded := header.encode()
			encoded[5] = stream[5] // The reserved byte is ignored.
			err = reader.visitPayload(header.payloadSize, func(payload []byte) {
				actual := slices.Concat(encoded[:], payload)
				if !bytes.HasPrefix(stream, actual) || decodeError(payload).Error() == "" && len(payload) != errorHeaderSize {
					t.Fatalf("frame %x was not read from %x", actual, stream)
				}
				stream = stream[len(actual):]
			})
			if err != nil {
				t.Fatal(err)
			}
		}
	})
}
