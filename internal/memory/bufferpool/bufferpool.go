// Package bufferpool is the process's one pool of byte buffers. It does no accounting: a caller reserves the memory of a
// large buffer before it gets one.
package bufferpool

import (
	"math/bits"
	"slices"
	"sync"
	"time"
	"unsafe"
)

const (
	// A buffer of size class n has a capacity of 2^n bytes.
	minSizeClass = 10
	maxSizeClass = 22
	// The pool keeps maxLargeBuffers above maxSizeClass, until none was returned for idleTimeout. A sync.Pool would keep one
	// for each processor and lose them at garbage collections, and each page of a new buffer costs a page fault.
	maxLargeBuffers = 2
	idleTimeout     = 2 * time.Second
)

// sizeClasses holds pointers to the first bytes of buffers, which unlike slices fit an interface without an allocation.
var sizeClasses [maxSizeClass + 1]sync.Pool

var large struct {
	mutex sync.Mutex
	// buffers is in the order of their return.
	buffers [][]byte
	// putCount identifies the timer that may empty buffers.
	putCount uint64
}

// Get returns an empty buffer with at least the given capacity, and less than twice as much unless it is tiny.
func Get(capacity int) []byte {
	class := max(bits.Len(uint(max(capacity, 1)-1)), minSizeClass)
	if class > maxSizeClass {
		return getLarge(capacity)
	}
	if first, isPooled := sizeClasses[class].Get().(*byte); isPooled {
		return unsafe.Slice(first, 1<<class)[:0]
	}
	return make([]byte, 0, 1<<class)
}

// Put offers buffer, of any origin, to a later Get. Nothing may refer to it any more, up to its capacity.
func Put(buffer []byte) {
	if cap(buffer) > 1<<maxSizeClass {
		putLarge(buffer[:0])
	} else if class := bits.Len(uint(cap(buffer))) - 1; class >= minSizeClass {
		sizeClasses[class].Put(unsafe.SliceData(buffer))
	}
}

// Grow returns a buffer with the content of buffer and at least the given capacity. It replaces buffer, which may be nil.
func Grow(buffer []byte, capacity int) []byte {
	if cap(buffer) >= capacity {
		return buffer
	}
	defer Put(buffer)
	return append(Get(capacity), buffer...)
}

func getLarge(capacity int) []byte {
	large.mutex.Lock()
	for index, buffer := range large.buffers {
		if cap(buffer) >= capacity && cap(buffer) < 2*capacity {
			large.buffers = slices.Delete(large.buffers, index, index+1)
			large.mutex.Unlock()
			return buffer
		}
	}
	large.mutex.Unlock()
	// The spare capacity lets a slightly larger job reuse the buffer.
	return make([]byte, 0, capacity+capacity/8)
}

func putLarge(buffer []byte) {
	large.mutex.Lock()
	defer large.mutex.Unlock()
	large.buffers = append(large.buffers, buffer)
	large.buffers = slices.Delete(large.buffers, 0, max(len(large.buffers)-maxLargeBuffers, 0))
	large.putCount++
	putCount := large.putCount
	time.AfterFunc(idleTimeout, func() {
		large.mutex.Lock()
		defer large.mutex.Unlock()
		if large.putCount == putCount {
			large.buffers = nil
		}
	})
}
