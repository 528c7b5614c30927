package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/receipt"
)

func TestPushStoresTheRestOfAPipeAfterASignal(t *testing.T) {
	ctx, sendSignal := context.WithCancel(t.Context())
	defer sendSignal()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sendSignal()
		receipt.Issue(writer, request)
		writer.WriteHeader(http.StatusNoContent)
	}))
	defer server.Close()
	input, application, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer input.Close()
	go func() {
		defer application.Close()
		fmt.Fprintln(application, "a line before the signal")
		<-ctx.Done()
		fmt.Fprint(application, "a line of the shutdown\na line that the signal has cu")
	}()
	command := newRootCommand()
	command.SetArgs([]string{"push", "--quiet", "--url", server.URL})
	command.SetIn(input)
	if err := command.ExecuteContext(ctx); !errors.Is(err, context.Canceled) || !strings.Contains(err.Error(), "pushed 2 lines") {
		t.Errorf("the error is %v, expected the signal after 2 lines", err)
	}
}

func TestPipeThatStaysOpenEndsAfterTheDrainTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startTime := time.Now()
		err := runUntilDrained(ctx, io.Discard, func(ctx context.Context) error {
			<-ctx.Done()
			return context.Cause(ctx)
		})
		if expected := time.Hour + drainTimeout; err == nil || time.Since(startTime) != expected {
			t.Errorf("error %v after %s, expected an error after %s", err, time.Since(startTime), expected)
		}
	})
}

func TestDrainSurvivesAClosedStandardError(t *testing.T) {
	if os.Getenv("RINGLOG_TEST_DRAIN") != "" {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		noticeWritten := make(chan struct{})
		_ = runUntilDrained(ctx, notifyingWriter{os.Stderr, noticeWritten}, func(context.Context) error {
			<-noticeWritten
			return nil
		})
		return
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // It is this test.
	child.Env, child.Stderr = append(os.Environ(), "RINGLOG_TEST_DRAIN=1"), writer
	if err := child.Run(); err != nil {
		t.Errorf("the process ended with %v, expected it to finish the push", err)
	}
}

// notifyingWriter closes written after its only write.
type notifyingWriter struct {
	io.Writer
	written chan struct{}
}

func (w notifyingWriter) Write(data []byte) (int, error) {
	defer close(w.written)
	return w.Writer.Write(data)
}

func TestEndOfAPipeWithinALineWaitsForASignal(t *testing.T) {
	for _, test := range []struct {
		input         string
		signalDelay   time.Duration
		isInterrupted bool
	}{{"a\nb", time.Millisecond, true}, {"a\nb", time.Hour, false}, {"a\n", 0, false}, {"a\rb\r", 0, false}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.signalDelay)
			defer cancel()
			if _, err := io.ReadAll(&interruptedReader{ctx: ctx, reader: strings.NewReader(test.input)}); (err != nil) != test.isInterrupted {
				t.Errorf("%+v: the error is %v", test, err)
			}
		})
	}
}

func TestSignalAfterACarriageReturnWithinALineIsAnInterruption(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	knownbug.Expect(t, "A signal can cut a pushed line at a CR", func() error {
		if _, err := io.ReadAll(&interruptedReader{ctx: ctx, reader: strings.NewReader("a\n10%\r")}); err == nil {
			return errors.New("the unfinished line counts as complete")
		}
		return nil
	})
}
