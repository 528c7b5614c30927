package distributor

import (
	"math/bits"
	"sync"
)

const (
	// Buffers of up to 2^maxPooledSizeClass bytes are pooled by size class.
	minSizeClass       = 12
	maxPooledSizeClass = 22
)

var bufferPools [maxPooledSizeClass + 1]sync.Pool

// acquireBuffer returns an empty buffer with at least the given capacity.
func acquireBuffer(capacity int) *[]byte {
	if class := max(bits.Len(uint(max(capacity, 1)-1)), minSizeClass); class <= maxPooledSizeClass {
		if buffer, isPooled := bufferPools[class].Get().(*[]byte); isPooled {
			return buffer
		}
		capacity = 1 << class
	}
	return new(make([]byte, 0, capacity))
}

func releaseBuffer(buffer *[]byte) {
	if class := bits.Len(uint(cap(*buffer))) - 1; class <= maxPooledSizeClass {
		*buffer = (*buffer)[:0]
		bufferPools[class].Put(buffer)
	}
}

// growBuffer replaces buffer, which may be nil, with one of at least the given capacity and the same content.
func growBuffer(buffer *[]byte, capacity int) *[]byte {
	grown := acquireBuffer(capacity)
	if buffer != nil {
		*grown = append(*grown, *buffer...)
		releaseBuffer(buffer)
	}
	return grown
}
