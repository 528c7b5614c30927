package ruler

import (
	"sync/atomic"
)

// maxAccountBytes limits each account, such as the alerts of one tenant.
const maxAccountBytes = 8 << 20

// The divisors of the node's memory budget that give its quotas.
const (
	ruleQuotaDivisor       = 8
	alertQuotaDivisor      = 16
	resolutionQuotaDivisor = 32
	sampleQuotaDivisor     = 32
)

// quota is the memory that all tenants of a node share for one purpose, outside reservations.
type quota struct {
	ruler     *Ruler
	divisor   int64
	usedBytes atomic.Int64
}

// account is one tenant's part of a quota. It is safe for concurrent use.
type account struct {
	quota     *quota
	usedBytes atomic.Int64
}

func (a *account) addBytes(growth int) {
	if growth != 0 {
		a.usedBytes.Add(int64(growth))
		a.quota.usedBytes.Add(int64(growth))
		a.quota.ruler.config.Memory.AddUnreservedBytes(int64(growth))
	}
}

// getMaxBytes returns the size to which a may grow: within the quota or, so that others cannot silence its tenant (I9), within
// an equal share of that.
func (a *account) getMaxBytes() int {
	r := a.quota.ruler
	capacity := max(r.config.Memory.GetBudgetBytes()/a.quota.divisor, maxAccountBytes)
	share := capacity / int64(max(len(*r.runners.Load()), 1))
	return int(min(max(capacity-a.quota.usedBytes.Load()+a.usedBytes.Load(), share), maxAccountBytes))
}

// getFreeBytes is negative if a exceeds getMaxBytes.
func (a *account) getFreeBytes() int { return a.getMaxBytes() - int(a.usedBytes.Load()) }

// allocation is one group's part of an account. It belongs to one goroutine at a time.
type allocation struct {
	account *account
	size    int
}

func (a *allocation) setSize(size int) {
	a.account.addBytes(size - a.size)
	a.size = size
}

// getFreeBytes returns by how much a may grow.
func (a *allocation) getFreeBytes() int { return max(a.account.getFreeBytes(), 0) }
