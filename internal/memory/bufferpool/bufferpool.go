// Package bufferpool reuses buffers of many megabytes between consecutive jobs. A sync.Pool would keep one for each
// processor and lose them at garbage collections, and each page of a new buffer costs a page fault.
package bufferpool

import (
	"sync"
	"time"
)

// idleTimeout is how long an unused buffer is kept.
const idleTimeout = 2 * time.Second

// Pool holds at most one buffer. The zero value is ready for concurrent use.
type Pool struct {
	mutex  sync.Mutex
	buffer []byte
	expiry *time.Timer
}

// Get returns an empty buffer with at least the given capacity.
func (p *Pool) Get(capacity int) []byte {
	if buffer := p.takeBuffer(); cap(buffer) >= capacity {
		return buffer
	}
	// The spare capacity lets a slightly larger job reuse the buffer.
	return make([]byte, 0, capacity+capacity/8)
}

func (p *Pool) takeBuffer() (buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	buffer, p.buffer = p.buffer, nil
	return buffer
}

// Put offers buffer, which the caller no longer uses, to the next Get.
func (p *Pool) Put(buffer []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if cap(buffer) <= cap(p.buffer) {
		return
	}
	p.buffer = buffer[:0]
	if p.expiry == nil {
		p.expiry = time.AfterFunc(idleTimeout, func() { p.takeBuffer() })
	} else {
		p.expiry.Reset(idleTimeout)
	}
}
