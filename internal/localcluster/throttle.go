package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"ringlog/internal/wait"
)

// throttlePeriod is the length of one duty cycle, which is about the time slice of a hypervisor.
const throttlePeriod = 20 * time.Millisecond

// SetSpeed lets the running process run for the fraction speed of the time, until the next call or its exit. It alternates
// SIGSTOP and SIGCONT, which needs no privilege and looks to the process like stolen CPU time. A speed of 0 pauses the
// process, and one of 1 ends the throttling.
func (p *Process) SetSpeed(speed float64) error {
	p.endThrottling()
	if speed <= 0 {
		return p.Signal(syscall.SIGSTOP)
	}
	if err := p.Signal(syscall.SIGCONT); err != nil || speed >= 1 {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	p.stopDutyCycles = func() {
		cancel()
		<-ended
	}
	go func() {
		defer close(ended)
		p.runDutyCycles(ctx, speed)
	}()
	return nil
}

// runDutyCycles returns when ctx ends or the process has exited. Timers fire late, so each phase corrects the error of the
// earlier ones.
func (p *Process) runDutyCycles(ctx context.Context, speed float64) {
	var owedPauseTime time.Duration
	for {
		resumeTime := time.Now()
		if !wait.Sleep(ctx, time.Duration(speed*float64(throttlePeriod))) || p.command.Process.Signal(syscall.SIGSTOP) != nil {
			return
		}
		pauseTime := time.Now()
		owedPauseTime += time.Duration(float64(pauseTime.Sub(resumeTime)) * (1 - speed) / speed)
		if !wait.Sleep(ctx, min(owedPauseTime, 2*throttlePeriod)) || p.Signal(syscall.SIGCONT) != nil {
			return
		}
		owedPauseTime -= time.Since(pauseTime)
	}
}

// endThrottling may leave the process paused.
func (p *Process) endThrottling() {
	if p.stopDutyCycles != nil {
		p.stopDutyCycles()
		p.stopDutyCycles = nil
	}
}

// DelayFileOperations delays each sync and positioned read of the running process until ctx ends. It needs strace and the
// permission to trace, and makes all other system calls somewhat slower too.
func (p *Process) DelayFileOperations(ctx context.Context, delay time.Duration) error {
	const calls = "fsync,fdatasync,pread64"
	command := exec.CommandContext(ctx, "strace", "--follow-forks", "--quiet=all", "--output="+os.DevNull, "--attach="+strconv.Itoa(p.PID),
		"--trace="+calls, fmt.Sprintf("--inject=%s:delay_enter=%d", calls, delay.Microseconds()))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	if output, err := command.CombinedOutput(); ctx.Err() == nil {
		return errors.Join(fmt.Errorf("strace ended early: %s", output), err)
	}
	return nil
}
