package api

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/wait"
)

const (
	// maxRefusalsPerSecond cost about 3% of a core.
	maxRefusalsPerSecond = 500
	// A node delays one refusal at a time for each budgetBytesPerDelayedRefusal of its memory budget. That is a sixth
	// of the listener's connections, which it cannot evict meanwhile.
	budgetBytesPerDelayedRefusal = 512 << 10
)

// refusalPacer delays the responses 401 and 403 beyond a rate. Clients that repeat a bad token at once belong to no
// tenant's quota, and would otherwise take all CPU time. It is safe for concurrent use.
type refusalPacer struct {
	mutex        sync.Mutex
	secondEnd    time.Time
	refusalCount int64
}

// waitForTurn returns at once, or at the end of the current second if that has had its refusals. getBudgetBytes is
// memory.Manager.GetBudgetBytes.
func (p *refusalPacer) waitForTurn(ctx context.Context, getBudgetBytes func() int64) {
	p.mutex.Lock()
	if now := time.Now(); !now.Before(p.secondEnd) {
		p.secondEnd, p.refusalCount = now.Add(time.Second), 0
	}
	p.refusalCount++
	secondEnd, excessCount := p.secondEnd, p.refusalCount-maxRefusalsPerSecond
	p.mutex.Unlock()
	if excessCount > 0 && excessCount <= getBudgetBytes()/budgetBytesPerDelayedRefusal {
		wait.SleepUntil(ctx, secondEnd)
	}
}
