package frame

import (
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"ringlog/internal/block/fastlz"
)

// Codec selects how an Encoder compresses. A Decoder reads the output of every codec.
type Codec uint8

const (
	// CodecZstd is the fastest level of zstd.
	CodecZstd Codec = iota
	// CodecMinLZ is about twice as fast, and a few percent larger. It does not entropy-code columns.
	CodecMinLZ
	// CodecPlainMinLZ does not entropy-code byte strings either. It is the fastest to decode.
	CodecPlainMinLZ
	// CodecFastMinLZ is CodecMinLZ with the encoder of package fastlz, which is twice as fast and up to 4% larger.
	CodecFastMinLZ
)

// The codec IDs that are stored with a byte string.
const (
	codecIDNone = iota
	codecIDMinLZ
	codecIDZstd
)

const (
	// minCompressedBytes is the length below which compression cannot recover its own header.
	minCompressedBytes = 64
	// minSIMDBytes is the length from which MinLZ's SIMD blocks, which have Huffman tables, are worth their set-up.
	minSIMDBytes = 6 << 10
	// minFastLZBytes is the length from which the larger tables of package fastlz hardly slow the decoder.
	minFastLZBytes  = 16 << 10
	zstdWindowBytes = 1 << 20
	// zstdMaxRatio follows from the zstd format: a 4-byte block decodes to at most 128 KiB.
	zstdMaxRatio = 32 << 10
	// zstdPaddingBytes of spare capacity in the output enable the decoder's fastest copy loop.
	zstdPaddingBytes = 64
)

var (
	zstdEncoders = sync.Pool{New: func() any {
		return mustSucceed(zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithEncoderCRC(false), zstd.WithWindowSize(zstdWindowBytes), zstd.WithAllLitEntropyCompression(true)))
	}}
	zstdDecoders = sync.Pool{New: func() any {
		return mustSucceed(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)))
	}}
)

// mustSucceed unwraps the result of a library call that fails only for invalid constant options.
func mustSucceed[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// SetCodec selects the codec of the following fields.
func (e *Encoder) SetCodec(codec Codec) { e.codec = codec }

// WriteBytes appends a byte string of at most MaxFieldBytes, compressed if that makes it smaller.
func (e *Encoder) WriteBytes(data []byte) {
	e.WriteCount(len(data))
	if len(data) == 0 {
		return
	}
	codecID, stored := codecIDNone, data
	if len(data) >= minCompressedBytes {
		if compressedID := e.compress(data); len(e.compressed) < len(data) {
			codecID, stored = compressedID, e.compressed
		}
	}
	e.WriteCount(codecID)
	e.WriteSlice(stored)
}

// minPreallocatedBytes exceeds every block without a very long line. Growing the output of zstd in steps would leave four times
// its size as garbage.
const minPreallocatedBytes = 12 << 20

// compress sets e.compressed and returns its codec ID.
func (e *Encoder) compress(data []byte) int {
	if e.codec != CodecZstd && len(data) <= minlz.MaxBlockSize {
		level, buffer := minlz.LevelFastest, Resize(e.compressed, minlz.MaxEncodedLen(len(data)))
		if e.codec == CodecFastMinLZ && len(data) >= minFastLZBytes {
			if e.compressed = fastlz.Encode(buffer, data); e.compressed != nil {
				return codecIDMinLZ
			}
		}
		if e.codec != CodecPlainMinLZ && len(data) >= minSIMDBytes {
			level = minlz.LevelFastestSIMD
		}
		e.compressed = mustSucceed(minlz.Encode(buffer, data, level))
		return codecIDMinLZ
	}
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	if len(data) > minPreallocatedBytes {
		e.compressed = Resize(e.compressed, encoder.MaxEncodedSize(len(data)))
	}
	e.compressed = encoder.EncodeAll(data, e.compressed[:0])
	zstdEncoders.Put(encoder)
	return codecIDZstd
}

func (d *Decoder) readStoredBytes() (length, codecID int, stored []byte) {
	if length = d.ReadCount(MaxFieldBytes); length == 0 {
		return 0, codecIDNone, nil
	}
	return length, d.ReadCount(255), d.ReadSlice()
}

// SkipBytes passes over a byte string without decompressing it.
func (d *Decoder) SkipBytes() { d.readStoredBytes() }

// PeekBytesLength returns the decoded length of the next byte string, or 0 if that is invalid. It reads nothing.
func (d *Decoder) PeekBytesLength() int {
	ahead := Decoder{data: d.data}
	return ahead.ReadCount(MaxFieldBytes)
}

// ReadBytes reads a byte string into the memory of buffer.
func (d *Decoder) ReadBytes(buffer []byte) []byte {
	length, codecID, stored := d.readStoredBytes()
	if d.err != nil {
		return buffer[:0]
	}
	data, err := decompress(buffer, stored, codecID, length)
	if err == nil && len(data) != length {
		err = fmt.Errorf("it decodes to %d bytes", len(data))
	}
	if err != nil {
		d.Failf("byte string with codec ID %d and length %d: %v", codecID, length, err)
		return buffer[:0]
	}
	return data
}

func decompress(buffer, stored []byte, codecID, length int) ([]byte, error) {
	switch codecID {
	case codecIDNone:
		return append(buffer[:0], stored...), nil
	case codecIDMinLZ:
		if isMinLZ, size, err := minlz.IsMinLZ(stored); err != nil || !isMinLZ || size != length {
			return nil, errors.New("invalid MinLZ header")
		}
		return minlz.Decode(Resize(buffer, length), stored)
	case codecIDZstd:
		if length > len(stored)*zstdMaxRatio {
			return nil, fmt.Errorf("%d stored bytes are too few", len(stored))
		}
		decoder := zstdDecoders.Get().(*zstd.Decoder)
		defer zstdDecoders.Put(decoder)
		return decoder.DecodeAll(stored, Resize(buffer, length+zstdPaddingBytes)[:0])
	}
	return nil, errors.New("unknown codec ID")
}
