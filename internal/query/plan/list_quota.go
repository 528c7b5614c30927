package plan

import (
	"context"
	"slices"
	"sync"
)

// maxAllowanceCount bounds the grants beyond the capacity, in allowances. One tenant can hold the capacity and one allowance,
// which leaves another allowance for the other tenants.
const maxAllowanceCount = 2

// listQuota bounds the memory of lists. Tenants take turns in its capacity. A request that would wait is granted beyond the
// capacity if its tenant then holds at most allowanceBytes, and all such grants fit in maxAllowanceCount allowances.
type listQuota struct {
	capacityBytes, allowanceBytes int64

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// sharedBytes is the used part of the capacity, and overcommitBytes the sum of the grants beyond it. tenantBytes includes both.
	sharedBytes     int64
	overcommitBytes int64
	tenantBytes     map[string]int64
	waiters         []*listGrant
}

// listGrant is one request for memory of a listQuota.
type listGrant struct {
	tenant  string
	size    int64
	granted chan struct{}
	// sharedBytes is size, or 0 for a grant beyond the capacity.
	sharedBytes int64
}

func newListQuota(capacityBytes, allowanceBytes int64) *listQuota {
	return &listQuota{capacityBytes: capacityBytes, allowanceBytes: allowanceBytes, tenantBytes: map[string]int64{}}
}

// acquireBytes waits for size bytes, which must not exceed the capacity. It fails only with the cause of ctx.
func (l *listQuota) acquireBytes(ctx context.Context, tenant string, size int64) (*listGrant, error) {
	grant := &listGrant{tenant: tenant, size: size, granted: make(chan struct{})}
	l.mutex.Lock()
	l.waiters = append(l.waiters, grant)
	l.grantWaiters()
	l.mutex.Unlock()
	select {
	case <-grant.granted:
		return grant, nil
	case <-ctx.Done():
		l.releaseGrant(grant)
		return nil, context.Cause(ctx)
	}
}

// releaseGrant returns the memory of grant, or withdraws it if it still waits.
func (l *listQuota) releaseGrant(grant *listGrant) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.Index(l.waiters, grant); index >= 0 {
		l.waiters = slices.Delete(l.waiters, index, index+1)
	} else {
		l.sharedBytes -= grant.sharedBytes
		l.overcommitBytes -= grant.size - grant.sharedBytes
		if l.tenantBytes[grant.tenant] -= grant.size; l.tenantBytes[grant.tenant] == 0 {
			delete(l.tenantBytes, grant.tenant)
		}
	}
	l.grantWaiters()
}

// grantWaiters requires l.mutex. Only the first waiter may use the capacity, so that smaller requests cannot starve it.
func (l *listQuota) grantWaiters() {
	for len(l.waiters) > 0 && l.sharedBytes+l.waiters[0].size <= l.capacityBytes {
		first := l.waiters[0]
		first.sharedBytes = first.size
		l.applyGrant(first)
		// The tenant's other waiters move behind those of all other tenants.
		var own, others []*listGrant
		for _, waiter := range l.waiters[1:] {
			if waiter.tenant == first.tenant {
				own = append(own, waiter)
			} else {
				others = append(others, waiter)
			}
		}
		l.waiters = slices.Concat(others, own)
	}
	for index, waiter := range l.waiters {
		if l.tenantBytes[waiter.tenant]+waiter.size <= l.allowanceBytes && l.overcommitBytes+waiter.size <= maxAllowanceCount*l.allowanceBytes {
			l.applyGrant(waiter)
			l.waiters = slices.Delete(l.waiters, index, index+1)
			l.grantWaiters()
			return
		}
	}
}

func (l *listQuota) applyGrant(grant *listGrant) {
	l.sharedBytes += grant.sharedBytes
	l.overcommitBytes += grant.size - grant.sharedBytes
	l.tenantBytes[grant.tenant] += grant.size
	close(grant.granted)
}
