package transport

import (
	"errors"
	"slices"
	"testing"
	"time"

	"ringlog/internal/goldentest"
	"ringlog/internal/status"
	"ringlog/internal/version"
)

// The golden file is the preface of each class, followed by one frame of each kind.
func TestVersion5Frames(t *testing.T) {
	var stream []byte
	for class := range ClassBulk + 1 {
		stream = append(stream, preface{class, "cluster", "node", version.Range{Min: 1, Max: 3}, 2}.encode()...)
	}
	appendFrame := func(header frameHeader, payload []byte) {
		header.payloadSize = len(payload)
		encoded := header.encode()
		stream = slices.Concat(stream, encoded[:], payload)
	}
	appendFrame(frameHeader{kind: kindRequest, method: 200, requestID: 7, timeout: time.Second}, []byte("request"))
	appendFrame(frameHeader{kind: kindResponse, requestID: 7}, []byte("response"))
	appendFrame(frameHeader{kind: kindError, requestID: 8},
		encodeError(&status.Error{Code: status.RateLimited, RetryAfter: time.Second, Cause: errors.New("cause")}))
	appendFrame(frameHeader{kind: kindCancel, requestID: 9}, nil)
	appendFrame(frameHeader{kind: kindPing}, nil)
	appendFrame(frameHeader{kind: kindPong}, nil)
	goldentest.RequireBytes(t, "wire/v5.frames", stream)
}
