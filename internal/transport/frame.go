package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/status"
)

const (
	headerSize      = 20
	errorHeaderSize = 6
	// progressBytes is the interval at which the reader of a large payload reports progress.
	progressBytes = 256 << 10
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	kindError
	kindCancel
	kindPing
	kindPong
)

type frameHeader struct {
	kind      frameKind
	method    uint16
	requestID uint64
	// timeout is 0 if the request has no deadline.
	timeout time.Duration
	// loadReport takes the place of timeout in a reply.
	loadReport  uint32
	payloadSize int
}

func (h frameHeader) encode() (encoded [headerSize]byte) {
	binary.LittleEndian.PutUint32(encoded[0:], uint32(h.payloadSize))
	encoded[4] = byte(h.kind)
	binary.LittleEndian.PutUint16(encoded[6:], h.method)
	binary.LittleEndian.PutUint64(encoded[8:], h.requestID)
	binary.LittleEndian.PutUint32(encoded[16:], encodeMilliseconds(h.timeout)|h.loadReport)
	return encoded
}

// encodeMilliseconds rounds up, so that a positive duration stays positive.
func encodeMilliseconds(duration time.Duration) uint32 {
	duration = min(max(duration, 0), math.MaxUint32*time.Millisecond)
	return uint32((duration + time.Millisecond - 1) / time.Millisecond)
}

func decodeMilliseconds(encoded []byte) time.Duration {
	return time.Duration(binary.LittleEndian.Uint32(encoded)) * time.Millisecond
}

func encodeError(err error) []byte {
	var retryAfter time.Duration
	if classified, ok := errors.AsType[*status.Error](err); ok {
		retryAfter = classified.RetryAfter
	}
	payload := binary.LittleEndian.AppendUint16(nil, uint16(status.GetCode(err)))
	payload = binary.LittleEndian.AppendUint32(payload, encodeMilliseconds(retryAfter))
	return append(payload, err.Error()...)
}

func decodeError(payload []byte) error {
	if len(payload) < errorHeaderSize {
		return status.Errorf(status.Internal, "error frame has %d bytes: expected at least %d", len(payload), errorHeaderSize)
	}
	return &status.Error{
		Code:       status.Code(binary.LittleEndian.Uint16(payload)),
		RetryAfter: decodeMilliseconds(payload[2:]),
		Cause:      errors.New(string(payload[errorHeaderSize:])),
	}
}

func checkMessageSize(size int) error {
	if size > MaxMessageBytes {
		return status.Errorf(status.TooLarge, "RPC message of %d bytes exceeds the limit of %d bytes", size, MaxMessageBytes)
	}
	return nil
}

func sumLengths(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// frameReader reads frames: a call of readHeader, then one of readPayload or visitPayload.
type frameReader struct {
	source *bufio.Reader
	// reportProgress is called while a large payload arrives, so that a slow transfer is not taken for silence.
	reportProgress func()
}

func (r *frameReader) readHeader() (frameHeader, error) {
	encoded, err := r.source.Peek(headerSize)
	if err != nil {
		return frameHeader{}, err
	}
	header := frameHeader{
		payloadSize: int(binary.LittleEndian.Uint32(encoded)),
		kind:        frameKind(encoded[4]),
		method:      binary.LittleEndian.Uint16(encoded[6:]),
		requestID:   binary.LittleEndian.Uint64(encoded[8:]),
	}
	if header.kind == kindRequest {
		header.timeout = decodeMilliseconds(encoded[16:])
	} else {
		header.loadReport = binary.LittleEndian.Uint32(encoded[16:])
	}
	if header.kind < kindRequest || header.kind > kindPong {
		return frameHeader{}, fmt.Errorf("frame kind %d is unknown", header.kind)
	}
	if header.kind >= kindCancel && header.payloadSize != 0 {
		return frameHeader{}, fmt.Errorf("frame of kind %d has %d payload bytes: expected none", header.kind, header.payloadSize)
	}
	if err := checkMessageSize(header.payloadSize); err != nil {
		return frameHeader{}, err
	}
	_, err = r.source.Discard(headerSize)
	return header, err
}

func (r *frameReader) readPayload(dst []byte) error {
	for len(dst) > progressBytes {
		if _, err := io.ReadFull(r.source, dst[:progressBytes]); err != nil {
			return err
		}
		dst = dst[progressBytes:]
		r.reportProgress()
	}
	_, err := io.ReadFull(r.source, dst)
	return err
}

// visitPayload calls visit with a payload that is valid only during the call. It does not allocate.
func (r *frameReader) visitPayload(size int, visit func([]byte)) error {
	if size > r.source.Size() {
		buffer := bufferpool.Get(size)[:size]
		defer bufferpool.Put(buffer)
		if err := r.readPayload(buffer); err != nil {
			return err
		}
		visit(buffer)
		return nil
	}
	payload, err := r.source.Peek(size)
	if err != nil {
		return err
	}
	visit(payload[:size:size])
	_, err = r.source.Discard(size)
	return err
}
