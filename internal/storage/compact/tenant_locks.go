package compact

import (
	"context"
	"errors"
	"sync"
)

var errPreempted = errors.New("a forced compaction replaces this background pass")

// tenantLocks keeps passes on this node from merging the same objects twice. The zero value is ready for concurrent use.
type tenantLocks struct {
	mutex   sync.Mutex
	holders map[string]*lockHolder
}

type lockHolder struct {
	mode     Mode
	cancel   context.CancelCauseFunc
	released chan struct{}
}

// lockTenant waits until no other pass holds tenant, and returns the context of the pass. A forced pass cancels that of
// a background pass with errPreempted, because paced parts on other nodes could make it wait for many minutes.
func (l *tenantLocks) lockTenant(ctx context.Context, tenant string, mode Mode,
) (passContext context.Context, unlock func(), err error) {
	passContext, cancel := context.WithCancelCause(ctx)
	own := &lockHolder{mode: mode, cancel: cancel, released: make(chan struct{})}
	for holder := l.setHolderIfAbsent(tenant, own); holder != own; holder = l.setHolderIfAbsent(tenant, own) {
		if mode == Forced && holder.mode == Background {
			holder.cancel(errPreempted)
		}
		select {
		case <-holder.released:
		case <-ctx.Done():
			cancel(nil)
			return nil, nil, ctx.Err()
		}
	}
	return passContext, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.holders, tenant)
		cancel(nil)
		close(own.released)
	}, nil
}

// setHolderIfAbsent returns the holder of tenant, which is candidate if there was none.
func (l *tenantLocks) setHolderIfAbsent(tenant string, candidate *lockHolder) *lockHolder {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.holders == nil {
		l.holders = map[string]*lockHolder{}
	}
	if l.holders[tenant] == nil {
		l.holders[tenant] = candidate
	}
	return l.holders[tenant]
}
