package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"ringlog/internal/wait"
)

// drainTimeout is how long a pipe is read after a signal.
const drainTimeout = 30 * time.Second

func isPipe(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0
}

// signalDelay is how long after the writer's exit a signal to the whole pipeline may reach this process.
const signalDelay = 100 * time.Millisecond

// interruptedReader returns the cause of ctx instead of an EOF within a line, if a signal has ended ctx. The writer may have been
// killed there, and a line that ends in an error is not pushed.
type interruptedReader struct {
	ctx          context.Context
	reader       io.Reader
	isWithinLine bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	count, err := r.reader.Read(buffer)
	if count > 0 {
		r.isWithinLine = buffer[count-1] != '\n' && buffer[count-1] != '\r'
	}
	if errors.Is(err, io.EOF) && r.isWithinLine && !wait.Sleep(r.ctx, signalDelay) {
		err = context.Cause(r.ctx)
	}
	return count, err
}

// runUntilDrained calls push with a context that ends drainTimeout after ctx. A signal to a pipeline also reaches the
// program that writes the lines, which has its last ones still to write. The result is an error if ctx has ended.
func runUntilDrained(ctx context.Context, progress io.Writer, push func(context.Context) error) error {
	drainContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	defer cancel(nil)
	defer context.AfterFunc(ctx, func() {
		// The signal may have ended the reader of standard error too.
		signal.Ignore(syscall.SIGPIPE)
		fmt.Fprintf(progress, "Pushing until the input ends, for at most %s. A second signal exits at once.\n", drainTimeout)
		wait.Sleep(drainContext, drainTimeout)
		cancel(fmt.Errorf("%w, and the input was not stored within %s", context.Cause(ctx), drainTimeout))
	})()
	if err := push(drainContext); err != nil {
		return err
	}
	return context.Cause(ctx)
}
