package push

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/flate"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"ringlog/internal/status"
)

// ErrSizeUnderestimated means that a push needs a larger sizeLimit than the one that Decode was given.
var ErrSizeUnderestimated = errors.New("the decoded push is larger than estimated")

var errTooLarge = status.Errorf(status.TooLarge, "the decompressed push exceeds the limit of %d bytes; send smaller batches", MaxBodyBytes)

// Assumed ratios, for sizes that a body does not declare.
const (
	assumedStreamRatio = 16
	assumedSnappyRatio = 8
	// assumedOTLPRatio covers the copy of resource and scope attributes into each entry.
	assumedOTLPRatio = 4
	minSizeEstimate  = 4 << 10
)

// sizeGrowthFactor raises a size that did not suffice.
const sizeGrowthFactor = 4

// RaiseSizeLimit returns the sizeLimit to try after ErrSizeUnderestimated.
func RaiseSizeLimit(sizeLimit int) int { return min(sizeLimit*sizeGrowthFactor, MaxBodyBytes) }

// estimateInflatedBytes returns the likely size of a body with a stream encoding after that is removed.
func estimateInflatedBytes(body []byte, encoding Encoding) int {
	size := uint64(len(body)) * assumedStreamRatio
	if encoding == Gzip && len(body) >= 4 {
		// The trailer of a truncated stream is arbitrary, so only decompression tells 413 from 400.
		const maxDeflateRatio = 1032
		size = min(uint64(binary.LittleEndian.Uint32(body[len(body)-4:])), uint64(len(body))*maxDeflateRatio)
	}
	return int(min(size, MaxBodyBytes))
}

// EstimateSize returns a sizeLimit for Decode that usually suffices. It reads only declared sizes, and fails
// if one exceeds MaxBodyBytes.
func EstimateSize(request *Request) (int, error) {
	size := uint64(len(request.Body))
	hasSnappyLayer := request.Format == LokiProtobuf
	switch {
	case hasStreamEncoding(request):
		size = uint64(estimateInflatedBytes(request.Body, request.Encoding))
	case request.Encoding == Snappy, hasSnappyLayer:
		size, _ = binary.Uvarint(request.Body)
		hasSnappyLayer = false
	}
	if size > MaxBodyBytes {
		return 0, errTooLarge
	}
	if hasSnappyLayer {
		size *= assumedSnappyRatio
	}
	if request.Format == OTLPProtobuf || request.Format == OTLPJSON {
		size *= assumedOTLPRatio
	}
	return int(min(max(size, minSizeEstimate), MaxBodyBytes)), nil
}

// snappyFramedMagic begins the framed format. It is not a valid start of a block.
const snappyFramedMagic = "\xff\x06\x00\x00sNaPpY"

// hasStreamEncoding reports whether the outer compression of request is other than a snappy block.
func hasStreamEncoding(request *Request) bool {
	if request.Encoding == Snappy {
		return bytes.HasPrefix(request.Body, []byte(snappyFramedMagic))
	}
	return request.Encoding != Identity
}

// decompressor removes the compression layers of a body. Its buffers and readers are reused.
type decompressor struct {
	inflated, snappyOutput []byte
	source                 bytes.Reader
	gzipReader             gzip.Reader
	checkpoint             func() error
}

// GetSizeError returns the error for output that exceeds sizeLimit.
// GetSizeError returns the error of a push that needs a buffer larger than sizeLimit.
func GetSizeError(sizeLimit int) error {
	if sizeLimit < MaxBodyBytes {
		return ErrSizeUnderestimated
	}
	return errTooLarge
}

// decompress returns the message in request.Body. The result is valid until the next call.
func (d *decompressor) decompress(request *Request, sizeLimit int) (message []byte, err error) {
	message = request.Body
	isStream := hasStreamEncoding(request)
	if request.Encoding == Zstd {
		message, err = d.decodeZstd(message, sizeLimit)
	} else if isStream {
		message, err = d.inflate(message, request.Encoding, sizeLimit)
	}
	hasSnappyBlock := request.Format == LokiProtobuf
	if request.Encoding == Snappy {
		// The framed format may replace the block. A block that starts like a push has only 10 bytes of content.
		hasSnappyBlock = !isStream || hasSnappyBlock && !bytes.HasPrefix(message, []byte{byte(requestStreamTag)})
	}
	if err == nil && hasSnappyBlock {
		return d.decodeSnappy(message, sizeLimit)
	}
	return message, err
}

// zstdDecoder writes only within the capacity of its output, whatever window a frame declares. Its options are valid.
var zstdDecoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecodeAllCapLimit(true))

func (d *decompressor) decodeZstd(body []byte, sizeLimit int) ([]byte, error) {
	for size := max(estimateInflatedBytes(body, Zstd), minSizeEstimate); ; size *= sizeGrowthFactor {
		size = min(size, sizeLimit)
		d.inflated = resizeBuffer(d.inflated, size)
		message, err := zstdDecoder.DecodeAll(body, d.inflated[:0:size])
		switch {
		case err == nil:
			return message, nil
		case !errors.Is(err, zstd.ErrDecoderSizeExceeded):
			return nil, newEncodingError(err)
		case size == sizeLimit:
			return nil, GetSizeError(sizeLimit)
		}
	}
}

func newEncodingError(cause error) error {
	return status.Errorf(status.InvalidArgument, "the body does not match its Content-Encoding: %w", cause)
}

func (d *decompressor) inflate(body []byte, encoding Encoding, sizeLimit int) ([]byte, error) {
	d.source.Reset(body)
	defer d.source.Reset(nil)
	var reader io.Reader
	var err error
	switch {
	case encoding == Gzip:
		reader, err = &d.gzipReader, d.gzipReader.Reset(&d.source)
	case encoding == Snappy:
		const maxSnappyBlockBytes = 64 << 10
		reader = s2.NewReader(&d.source, s2.ReaderMaxBlockSize(maxSnappyBlockBytes))
	case encoding == LZ4:
		reader = lz4.NewReader(&d.source)
	case hasZlibHeader(body):
		reader, err = zlib.NewReader(&d.source)
	default:
		reader = flate.NewReader(&d.source)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	d.inflated = resizeBuffer(d.inflated, min(max(estimateInflatedBytes(body, encoding), minSizeEstimate), sizeLimit)+1)
	length := 0
	for err == nil && length <= sizeLimit {
		if length == len(d.inflated) {
			filled := d.inflated
			d.inflated = resizeBuffer(filled, min(length*sizeGrowthFactor, sizeLimit+1))
			copy(d.inflated, filled)
		}
		var count int
		count, err = reader.Read(d.inflated[length:])
		length += count
		if err := d.checkpoint(); err != nil {
			return nil, err
		}
	}
	if length > sizeLimit {
		return nil, GetSizeError(sizeLimit)
	}
	if !errors.Is(err, io.EOF) {
		return nil, newEncodingError(err)
	}
	if d.source.Len() > 0 {
		return nil, newEncodingError(fmt.Errorf("%d bytes follow the end of the compressed stream", d.source.Len()))
	}
	return d.inflated[:length], nil
}

func hasZlibHeader(body []byte) bool {
	const deflateMethod, checksumModulus = 8, 31
	return len(body) >= 2 && body[0]&0x0F == deflateMethod && binary.BigEndian.Uint16(body)%checksumModulus == 0
}

func (d *decompressor) decodeSnappy(body []byte, sizeLimit int) ([]byte, error) {
	// A snappy copy element of 3 bytes yields at most 64.
	const maxSnappyRatio = 22
	length, err := s2.DecodedLen(body)
	switch {
	case err != nil:
	case length > sizeLimit:
		return nil, GetSizeError(sizeLimit)
	case length > maxSnappyRatio*len(body):
		err = s2.ErrCorrupt
	default:
		d.snappyOutput = resizeBuffer(d.snappyOutput, length)
		err = decodeSnappyBlock(d.snappyOutput, body)
	}
	if err != nil {
		return nil, status.Errorf(status.InvalidArgument,
			"the body is not in the snappy block format (JSON needs Content-Type: application/json): %w", err)
	}
	return d.snappyOutput, nil
}

// resizeBuffer returns a buffer of length bytes with arbitrary content, reusing buffer if it is large enough.
func resizeBuffer(buffer []byte, length int) []byte {
	if length <= cap(buffer) {
		return buffer[:length]
	}
	return make([]byte, length, length+min(length/4, maxRetainedBytes/8))
}
