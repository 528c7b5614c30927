package main

import (
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/node"
	"ringlog/internal/slowtest"
)

type blockedWriter struct{}

func (blockedWriter) Write([]byte) (int, error) { select {} }

// The test runs itself in a child process, whose data directory is a file, and so may hold unflushed records.
func TestSecondSignalEndsANodeWithABlockedLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	const childVariable = "RINGLOG_TEST_BLOCKED_LOG"
	if os.Getenv(childVariable) != "" {
		signals := make(chan os.Signal, 2)
		signal.Notify(signals, syscall.SIGTERM)
		signals <- syscall.SIGTERM
		signals <- syscall.SIGTERM
		go exitOnSecondSignal(signals, node.Config{DataDirectory: os.Args[0], Logger: slog.New(slog.NewTextHandler(blockedWriter{}, nil))})
		time.Sleep(20 * time.Second)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	if err := child.Run(); err == nil || child.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
		t.Errorf("expected an exit by SIGTERM, actual error %v", err)
	}
}
