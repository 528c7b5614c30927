package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	// slowStartInterval is the time between reports of a process that is not ready yet.
	slowStartInterval = 15 * time.Second
	// stopTimeout is the time from SIGTERM to SIGKILL, as in Kubernetes. A node flushes meanwhile.
	stopTimeout = 30 * time.Second
)

// Process is one child process of a cluster. Its methods must not be called concurrently.
type Process struct {
	ID            string   `json:"id"`
	PID           int      `json:"pid"`
	Argv          []string `json:"argv"`
	HTTPURL       string   `json:"http_url"`
	DataDirectory string   `json:"data_dir"`

	logger         *slog.Logger
	command        *exec.Cmd
	logOffset      int64 // Size of the log at the latest start.
	exited         chan struct{}
	isExitExpected atomic.Bool
	environment    []string
	stopDutyCycles func() // nil unless the process is throttled
}

// StartProcesses starts processes that are not running, and waits until all of them are ready.
func StartProcesses(ctx context.Context, processes ...*Process) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, process := range processes {
		group.Go(func() error {
			if err := process.start(); err != nil {
				return fmt.Errorf("start %s: %w", process.ID, err)
			}
			return process.waitUntilReady(ctx)
		})
	}
	return group.Wait()
}

// GetLogPath returns the file that receives the standard output and error of the process.
func (p *Process) GetLogPath() string { return filepath.Join(p.DataDirectory, "ringlog.log") }

func (p *Process) getLogger() *slog.Logger { return cmp.Or(p.logger, slog.Default()) }

func (p *Process) start() error {
	if err := os.MkdirAll(p.DataDirectory, 0o700); err != nil {
		return err
	}
	logFile, err := os.OpenFile(p.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	if p.logOffset, err = logFile.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	command := exec.Command(p.Argv[0], p.Argv[1:]...)
	command.Env = append(os.Environ(), p.environment...)
	command.Stdout, command.Stderr = logFile, logFile
	if err := StartCommand(command); err != nil {
		return err
	}
	exited := make(chan struct{})
	// waitUntilReady reports an exit during the start.
	p.isExitExpected.Store(true)
	go func() {
		defer close(exited)
		_ = command.Wait()
		if !p.isExitExpected.Load() {
			p.getLogger().Warn("process exited and is not restarted", "id", p.ID, "state", command.ProcessState.String(), "log", p.GetLogPath())
		}
	}()
	p.command, p.exited, p.PID = command, exited, command.Process.Pid
	return nil
}

func (p *Process) waitUntilReady(ctx context.Context) error {
	slowStart := time.NewTicker(slowStartInterval)
	defer slowStart.Stop()
	var err error
	for {
		checkErr := p.checkReadiness(ctx)
		if checkErr == nil {
			p.isExitExpected.Store(false)
			return nil
		}
		// A check that ctx has interrupted must not replace the process's own reason.
		if err == nil || ctx.Err() == nil {
			err = checkErr
		}
		select {
		case <-time.After(readinessPollInterval):
		case <-slowStart.C:
			p.getLogger().Info("waiting for a process to become ready", "id", p.ID, "reason", err, "log", p.GetLogPath())
		case <-p.exited:
			return fmt.Errorf("%s ended during its start (%s); the end of %s:\n%s", p.ID, p.command.ProcessState, p.GetLogPath(), p.readLogTailFrom(p.logOffset, 5))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%w): %w; see %s", p.ID, err, ctx.Err(), p.GetLogPath())
		}
	}
}

var readinessClient = &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func (p *Process) checkReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.HTTPURL+"/ready", nil)
	if err != nil {
		return err
	}
	response, err := readinessClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, strings.TrimSpace(string(reason)))
	}
	return nil
}

// ReadLogTail returns the last lineCount lines of the log, or the reason why it is unreadable.
func (p *Process) ReadLogTail(lineCount int) string { return p.readLogTailFrom(0, lineCount) }

func (p *Process) readLogTailFrom(offset int64, lineCount int) string {
	content, err := os.ReadFile(p.GetLogPath())
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content[min(int(offset), len(content)):])), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// Signal sends a signal, such as SIGSTOP or SIGCONT, to the running process. After SIGSTOP it waits until all threads have
// stopped: on a busy machine, they can go on answering requests for milliseconds.
func (p *Process) Signal(signal os.Signal) error {
	if err := p.command.Process.Signal(signal); err != nil || signal != syscall.SIGSTOP {
		return err
	}
	return waitUntilStopped(p.command.Process.Pid)
}

// Kill ends the process with SIGKILL, and waits for it to exit.
func (p *Process) Kill() { p.terminate(syscall.SIGKILL) }

// Stop ends the process with SIGTERM, or with SIGKILL after a timeout, and waits for it to exit.
func (p *Process) Stop() { p.terminate(syscall.SIGTERM) }

func (p *Process) terminate(signal os.Signal) {
	if p.command == nil {
		return
	}
	p.endThrottling()
	p.isExitExpected.Store(true)
	// Signals fail only if the process has exited. A paused process needs SIGCONT to handle SIGTERM.
	_ = p.Signal(signal)
	_ = p.Signal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		_ = p.Signal(syscall.SIGKILL)
		<-p.exited
	}
}
