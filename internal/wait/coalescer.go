package wait

import (
	"context"
	"sync"
)

// Coalescer lets concurrent callers share the runs of one function, which never overlap. Unlike with singleflight, a
// caller never joins a run that has already started, so the result reflects everything that preceded its call.
type Coalescer struct {
	// Run must limit its own duration.
	Run func() error

	mutex     sync.Mutex
	isRunning bool
	// next is the run that has callers, but has not started.
	next *sharedRun
}

// sharedRun has its err set before done is closed.
type sharedRun struct {
	done chan struct{}
	err  error
}

// WaitForRun returns the result of a run that starts after the call, or the cause of the end of ctx.
func (c *Coalescer) WaitForRun(ctx context.Context) error {
	c.mutex.Lock()
	if c.next == nil {
		c.next = &sharedRun{done: make(chan struct{})}
	}
	run := c.next
	if !c.isRunning {
		c.isRunning = true
		go c.executeRuns()
	}
	c.mutex.Unlock()
	select {
	case <-run.done:
		return run.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *Coalescer) executeRuns() {
	for run := c.takeNextRun(); run != nil; run = c.takeNextRun() {
		run.err = c.Run()
		close(run.done)
	}
}

func (c *Coalescer) takeNextRun() *sharedRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	run := c.next
	c.next, c.isRunning = nil, run != nil
	return run
}
