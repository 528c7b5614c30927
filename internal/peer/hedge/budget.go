package hedge

import "sync/atomic"

const (
	// requestsPerHedge requests earn one hedge, and at most maxSavedHedges are saved.
	requestsPerHedge = 10
	maxSavedHedges   = 32
)

// Budget limits the hedges of slow requests to a tenth of all requests. When everything is slow, the cause is
// overload, and hedging every request would sustain it. The zero value is a full budget, safe for concurrent use.
type Budget struct {
	// debt is in requests.
	debt atomic.Int64
}

// AddRequest counts one request.
func (b *Budget) AddRequest() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// TrySpend reports whether one more hedge may start, and counts it if so.
func (b *Budget) TrySpend() bool {
	if b.debt.Load() >= maxSavedHedges*requestsPerHedge {
		return false
	}
	b.debt.Add(requestsPerHedge)
	return true
}
