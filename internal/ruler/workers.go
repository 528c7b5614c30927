package ruler

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"ringlog/internal/wait"
)

// noRepetition is the delay of a step that has nothing to do until the next wakeWorker.
const noRepetition = time.Duration(-1)

// stepFunction performs the work that is due, and returns the delay until its next call. After an error it is retried.
type stepFunction func(context.Context) (time.Duration, error)

// workerPool runs the writes of one group, each on a goroutine that exists only while it has work. It is safe for concurrent use.
type workerPool struct {
	logger  *slog.Logger
	tasks   sync.WaitGroup
	mutex   sync.Mutex
	signals map[workerID]wait.Signal
	// logTimes holds the time.Time at which each operation has last logged an error.
	logTimes sync.Map
}

// workerID has the URL of a receiver, if the operation has one.
type workerID struct{ operation, url string }

// wakeWorker makes the worker id call its step function. If that worker does not exist, step becomes its function.
func (p *workerPool) wakeWorker(ctx context.Context, id workerID, step stepFunction) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if signal, exists := p.signals[id]; exists {
		signal.Notify()
		return
	}
	signal := wait.NewSignal()
	p.signals[id] = signal
	p.tasks.Go(func() { p.runWorker(ctx, id, signal, step) })
}

func (p *workerPool) runWorker(ctx context.Context, id workerID, signal wait.Signal, step stepFunction) {
	backoff := wait.Backoff{Min: 250 * time.Millisecond, Max: 8 * time.Second}
	if id.operation == operationCommit {
		// After an outage, the commit must precede the load of another candidate.
		backoff.Max = loadRetryInterval
	}
	for ctx.Err() == nil {
		delay, err := step(ctx)
		if errors.Is(err, errNotEvaluating) {
			// A new state may show that this node is current again.
			wait.SleepInterruptibly(ctx, backoff.NextWithJitter(), signal)
			continue
		}
		if err != nil {
			p.logError(ctx, id.operation, err)
			wait.Sleep(ctx, backoff.NextWithJitter())
			continue
		}
		backoff.Reset()
		if delay != noRepetition {
			wait.SleepInterruptibly(ctx, delay, signal)
		} else if p.removeIdleWorker(id, signal) {
			return
		}
	}
}

// logError logs at most one error of operation in each resendInterval.
func (p *workerPool) logError(ctx context.Context, operation string, err error) {
	value, _ := p.logTimes.Load(operation)
	if logTime, _ := value.(time.Time); ctx.Err() == nil && time.Since(logTime) >= resendInterval {
		p.logger.Warn("cannot deliver or store the result of a rule", "operation", operation, "error", err)
		p.logTimes.Store(operation, time.Now())
	}
}

func (p *workerPool) removeIdleWorker(id workerID, signal wait.Signal) (isRemoved bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-signal:
		return false
	default:
		delete(p.signals, id)
		return true
	}
}
