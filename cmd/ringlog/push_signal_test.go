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
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/client/textinput"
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
		expectedLines []string
		isInterrupted bool
	}{
		{"a\nb", time.Millisecond, []string{"a"}, true},
		{"a\nb", time.Hour, []string{"a", "b"}, false},
		{"a\n", 0, []string{"a"}, false},
		{"a\rb\r", 0, []string{"a", "b"}, false},
		{"a\n10%\r", 0, []string{"a"}, true},
		{"a\rb\rc", 0, []string{"a", "b"}, true},
		{"a\nb\xc3", 0, []string{"a"}, true},
		{"\xff\xfea\x00\r\x00b\x00\r\x00", 0, []string{"a", "b"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), test.signalDelay)
			defer cancel()
			var actualLines []string
			var lastError error
			for line, err := range omitInterruptedLine(ctx, textinput.ReadLines(strings.NewReader(test.input), textinput.UTF8)) {
				if lastError = err; err == nil {
					actualLines = append(actualLines, string(line.Text))
				}
			}
			if !slices.Equal(actualLines, test.expectedLines) || (lastError != nil) != test.isInterrupted || test.isInterrupted && !errors.Is(lastError, ctx.Err()) {
				t.Errorf("%#v: actual lines %q, error %v", test, actualLines, lastError)
			}
		})
	}
}
