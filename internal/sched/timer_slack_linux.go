package sched

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const timerSlack = time.Millisecond

// RestartWithTimerSlack lets the kernel delay every timer of the process by up to timerSlack. The Go runtime's monitor thread
// otherwise wakes every 70 µs for as long as system calls block, which is a tenth of a node's CPU time in a virtual machine;
// see journal/decisions/scheduler-and-memory.md.
//
// Only a privileged process can change the slack of another thread, and the monitor starts before any Go code. So the function
// sets its own, and executes the program again, whose threads inherit it. It returns if the slack is set already, or cannot
// be. Call it from an init function: only the main thread keeps its parent-death signal through that.
func RestartWithTimerSlack() {
	if hasTimerSlack() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil {
		return
	}
	// A real-time thread ignores the setting.
	if executable, err := os.Executable(); err == nil && hasTimerSlack() {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

func hasTimerSlack() bool {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanoseconds) >= timerSlack
}
