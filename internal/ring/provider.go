package ring

import (
	"context"
	"sync"
	"sync/atomic"

	"ringlog/internal/status"
)

// Provider supplies a node's latest ring. Implementations are safe for concurrent use.
type Provider interface {
	// Current returns the latest known ring, or nil before the first one.
	Current() *Ring
	// WaitForVersion returns a ring whose version is at least version, and refreshes the ring if necessary.
	WaitForVersion(ctx context.Context, version uint64) (*Ring, error)
	// Refresh returns once Current is at least as new as the bucket's ring was at the time of the call.
	Refresh(ctx context.Context) error
	// CheckLatestStart is the function of that name on the node's bucket.
	CheckLatestStart(ctx context.Context, node Node) error
	// Observe reports that version exists. It starts a refresh if necessary and never blocks.
	Observe(version uint64)
	// Subscribe calls notify with the current ring, if there is one, and then with each newer ring, in order and
	// before Current returns it. notify must not call Subscribe or wait for a newer version.
	Subscribe(notify func(*Ring))
}

// StaticProvider is a Provider whose ring changes only by calls to Set.
type StaticProvider struct {
	snapshot atomic.Pointer[providerSnapshot]
	// mutex serializes Set and Subscribe.
	mutex       sync.Mutex
	subscribers []func(*Ring)
}

type providerSnapshot struct {
	ring *Ring
	// superseded is closed when a newer snapshot is stored.
	superseded chan struct{}
}

// NewStaticProvider returns a provider of initial, which may be nil.
func NewStaticProvider(initial *Ring) *StaticProvider {
	p := &StaticProvider{}
	p.snapshot.Store(&providerSnapshot{initial, make(chan struct{})})
	return p
}

// Set makes r the current ring, unless the current one is at least as new.
func (p *StaticProvider) Set(r *Ring) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.snapshot.Load()
	if previous.ring != nil && previous.ring.Version >= r.Version {
		return
	}
	for _, notify := range p.subscribers {
		notify(r)
	}
	p.snapshot.Store(&providerSnapshot{r, make(chan struct{})})
	close(previous.superseded)
}

// Current implements Provider.
func (p *StaticProvider) Current() *Ring { return p.snapshot.Load().ring }

// WaitForVersion implements Provider.
func (p *StaticProvider) WaitForVersion(ctx context.Context, version uint64) (*Ring, error) {
	for {
		snapshot := p.snapshot.Load()
		if snapshot.ring != nil && snapshot.ring.Version >= version {
			return snapshot.ring, nil
		}
		select {
		case <-snapshot.superseded:
		case <-ctx.Done():
			return nil, status.Errorf(status.Unavailable, "wait for version %d of object %s: %w", version, Key, ctx.Err())
		}
	}
}

// Refresh implements Provider. A static provider is always current.
func (p *StaticProvider) Refresh(context.Context) error { return nil }

// CheckLatestStart implements Provider. No node of a static provider restarts.
func (p *StaticProvider) CheckLatestStart(context.Context, Node) error { return nil }

// Observe implements Provider. A static provider has no source to refresh from.
func (p *StaticProvider) Observe(uint64) {}

// Subscribe implements Provider.
func (p *StaticProvider) Subscribe(notify func(*Ring)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.subscribers = append(p.subscribers, notify)
	if current := p.Current(); current != nil {
		notify(current)
	}
}
