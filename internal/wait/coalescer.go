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
	run := c.scheduleRun()
	select {
	case <-run.done:
		return run.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// RequestRun is WaitForRun without the wait.
func (c *Coalescer) RequestRun() { c.scheduleRun() }

func (c *Coalescer) scheduleRun() *sharedRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.next == nil {
		c.next = &sharedRun{done: make(chan struct{})}
	}
	if !c.isRunning {
		c.isRunning = true
		go c.executeRuns()
	}
	return c.next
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
