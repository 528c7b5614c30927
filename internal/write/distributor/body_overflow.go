package distributor

import (
	"context"
	"sync"

	"ringlog/internal/memory"
	"ringlog/internal/push"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/wait"
)

// overflowPool is the memory outside the class PushBody with which started uploads finish.
//
// Its primary part fits any body, and its holders wait for nothing. Slow uploads can hold it for minutes, so a secondary
// part of the class's isolated size serves the other tenants. No tenant holds both, except while a body of unknown length
// moves from the secondary part to the primary one.
type overflowPool struct {
	manager            *memory.Manager
	primary, secondary overflowPart
	// mutex guards the permitCounts of both parts.
	mutex sync.Mutex
}

type overflowPart struct {
	semaphore *fairqueue.Semaphore
	// permitCounts has the tenants that hold permits.
	permitCounts map[string]int
}

// overflowPermit is memory of an overflowPool. The zero value holds nothing.
type overflowPermit struct {
	part    *overflowPart
	permit  fairqueue.Permit
	request fairqueue.Request
}

func newOverflowPool(manager *memory.Manager) *overflowPool {
	newPart := func(capacity int64) overflowPart {
		return overflowPart{fairqueue.New(fairqueue.Config{Capacity: capacity}), map[string]int{}}
	}
	return &overflowPool{manager: manager, primary: newPart(push.MaxBodyBytes), secondary: newPart(manager.GetIsolatedBytes(memory.PushBody))}
}

// acquirePermit returns a permit of part, or the zero value when ctx ends. The tenant may keep replacedCount permits of the
// other part.
func (p *overflowPool) acquirePermit(ctx context.Context, part *overflowPart, request fairqueue.Request, replacedCount int) overflowPermit {
	other := &p.primary
	if part == other {
		other = &p.secondary
	}
	for {
		permit, err := part.semaphore.Acquire(ctx, request)
		if err != nil {
			return overflowPermit{}
		}
		p.mutex.Lock()
		isAllowed := other.permitCounts[request.Tenant] <= replacedCount
		if isAllowed {
			part.permitCounts[request.Tenant]++
		}
		p.mutex.Unlock()
		if isAllowed {
			p.manager.AddUnreservedBytes(request.Weight)
			return overflowPermit{part, permit, request}
		}
		permit.Release()
		if !wait.Sleep(ctx, secondaryOverflowDelay) {
			return overflowPermit{}
		}
	}
}

// releasePermit sets permit to the zero value.
func (p *overflowPool) releasePermit(permit *overflowPermit) {
	if permit.part == nil {
		return
	}
	p.mutex.Lock()
	counts, tenant := permit.part.permitCounts, permit.request.Tenant
	if counts[tenant]--; counts[tenant] == 0 {
		delete(counts, tenant)
	}
	p.mutex.Unlock()
	p.manager.AddUnreservedBytes(-permit.request.Weight)
	permit.permit.Release()
	*permit = overflowPermit{}
}
