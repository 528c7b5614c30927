package distributor

import (
	"sync"
	"sync/atomic"

	"ringlog/internal/sched"
)

// A tenant's first pacedGroupSize small pushes in progress start at once. Further ones start in groups of that size.
const pacedGroupSize = 16

// pushPacer keeps thousands of connections of one tenant from filling the Go runtime's run queue. A small push spends
// most of its CPU time outside a slot, and each step of another tenant's push would wait behind all of them.
//
// A group starts only after the runtime has polled the network, which it does when a processor has no other work. A
// limit on the pushes in progress would instead throttle the tenant whenever disks or links are slow. The zero value is
// ready for concurrent use.
type pushPacer struct {
	runningCount atomic.Int64
	// mutex is held by the push that starts the next group. groupCount is the number of starts left in the current one.
	mutex      sync.Mutex
	groupCount int
}

// beginPush returns when a push may start. The caller must call endPush.
func (p *pushPacer) beginPush() {
	if p.runningCount.Add(1) <= pacedGroupSize {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.groupCount == 0 {
		sched.Yield()
		p.groupCount = pacedGroupSize
	}
	p.groupCount--
}

func (p *pushPacer) endPush() { p.runningCount.Add(-1) }
