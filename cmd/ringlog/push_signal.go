package main

import (
	"context"
	"fmt"
	"io"
	"iter"
	"os"
	"os/signal"
	"syscall"
	"time"

	"ringlog/internal/client/textinput"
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

// omitInterruptedLine yields the cause of ctx instead of a last line without an ending, if a signal has ended ctx. The writer may
// have been killed within that line.
func omitInterruptedLine(ctx context.Context, lines iter.Seq2[textinput.Line, error]) iter.Seq2[textinput.Line, error] {
	return func(yield func(textinput.Line, error) bool) {
		for line, err := range lines {
			if line.IsUnterminated && !wait.Sleep(ctx, signalDelay) {
				line, err = textinput.Line{}, context.Cause(ctx)
			}
			if !yield(line, err) {
				return
			}
		}
	}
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
