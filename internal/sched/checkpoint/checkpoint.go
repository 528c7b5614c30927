// Package checkpoint lets a loop yield by the work that it has done, for steps that cost from nanoseconds to seconds.
package checkpoint

// interval is the work between two checkpoints. A unit is some nanoseconds, such as one byte that is parsed.
const interval = 32 << 10

// Counter calls a checkpoint function after every interval units of work. It belongs to one goroutine. A nil *Counter never
// yields.
type Counter struct {
	checkpoint func() error
	work       int
	err        error
}

// NewCounter returns a counter that calls checkpoint, which is usually sched.Slot.Checkpoint.
func NewCounter(checkpoint func() error) *Counter { return &Counter{checkpoint: checkpoint} }

// AddWork returns the first error of the checkpoint function, in that call and in every later one.
func (c *Counter) AddWork(work int) error {
	if c == nil {
		return nil
	}
	c.work += work
	if c.work >= interval && c.err == nil {
		c.work = 0
		c.err = c.checkpoint()
	}
	return c.err
}

// Err is AddWork(0). After an error, the results of the functions that were given c must be discarded.
func (c *Counter) Err() error { return c.AddWork(0) }
