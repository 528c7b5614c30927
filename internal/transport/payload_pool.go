package transport

import "sync"

// payloadPool holds buffers for payloads that are valid only during a call.
var payloadPool = sync.Pool{New: func() any { return new([]byte) }}

// maxPooledPayloadBytes keeps rare, large buffers out of payloadPool.
const maxPooledPayloadBytes = 4 << 20

// borrowPayload returns a buffer of length size, to be passed to releasePayload.
func borrowPayload(size int) *[]byte {
	buffer := payloadPool.Get().(*[]byte)
	if cap(*buffer) < size {
		*buffer = make([]byte, size)
	}
	*buffer = (*buffer)[:size]
	return buffer
}

func releasePayload(buffer *[]byte) {
	if cap(*buffer) <= maxPooledPayloadBytes {
		payloadPool.Put(buffer)
	}
}
