package distributor

import (
	"cmp"
	"context"
	"fmt"
	"sync"
)

// runningPushes tracks the pushes that this node decodes or appends. The zero value has none.
type runningPushes struct {
	mutex sync.Mutex
	// group counts the pushes since the last wait, and that wait itself. It is nil before the first use.
	group *sync.WaitGroup
}

// add returns the function that ends the push.
func (r *runningPushes) add() (finish func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.group == nil {
		r.group = new(sync.WaitGroup)
	}
	r.group.Add(1)
	return r.group.Done
}

// watchEarlier returns a channel that is closed when all pushes that were added before the call have ended.
func (r *runningPushes) watchEarlier() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	earlier, finished := cmp.Or(r.group, new(sync.WaitGroup)), make(chan struct{})
	r.group = new(sync.WaitGroup)
	r.group.Go(func() {
		earlier.Wait()
		close(finished)
	})
	return finished
}

// WaitForRunningPushes returns once no push that has read the deletions before the call can still append a record from this node.
func (d *Distributor) WaitForRunningPushes(ctx context.Context) error {
	select {
	case <-d.runningPushes.watchEarlier():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("wait for the running pushes: %w", context.Cause(ctx))
	}
}
