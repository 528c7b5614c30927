package block

import (
	"sync"
	"weak"
)

// maxSmallBytes is the block size above which a pool treats a value as large.
const maxSmallBytes = 4 * DefaultBlockBytes

// pool reuses values whose buffers grow with the size of a block. The zero value is empty.
//
// Large values are kept apart, because a merge holds thousands of small ones at once. They are also shared by all
// processors: a sync.Pool keeps a private value for each, so one goroutine could fill it with gigabytes.
type pool[Value any] struct {
	small sync.Pool

	mutex sync.Mutex
	large []weak.Pointer[Value]
	// keepAlive is never read. It gives the elements of large the lifetime that they would have in a sync.Pool.
	keepAlive sync.Pool
}

// get returns a value, which may be the zero value, for a block of blockBytes.
func (p *pool[Value]) get(blockBytes int) *Value {
	if blockBytes > maxSmallBytes {
		return p.getLarge()
	}
	if value, isReused := p.small.Get().(*Value); isReused {
		return value
	}
	return new(Value)
}

func (p *pool[Value]) getLarge() *Value {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.large) > 0 {
		value := p.large[len(p.large)-1].Value()
		p.large = p.large[:len(p.large)-1]
		if value != nil {
			return value
		}
	}
	return new(Value)
}

// put offers value, whose buffers suit a block of blockBytes, to a later get.
func (p *pool[Value]) put(value *Value, blockBytes int) {
	switch {
	case blockBytes <= maxSmallBytes:
		p.small.Put(value)
	case blockBytes <= maxPooledBytes:
		p.putLarge(value)
	}
}

func (p *pool[Value]) putLarge(value *Value) {
	p.keepAlive.Put(value)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.large = append(p.large, weak.Make(value))
}
