package sched

import (
	"errors"
	"os"
	"os/exec"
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
	path, isFound := findInvokedPath()
	// A real-time thread ignores the setting.
	if !isFound || hasTimerSlack() || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil || !hasTimerSlack() {
		return
	}
	// Exec lowers the open file limit that the Go runtime has raised, even if it then fails.
	var fileLimit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &fileLimit) == nil {
		_ = unix.Exec(path, os.Args, os.Environ())
		_ = unix.Setrlimit(unix.RLIMIT_NOFILE, &fileLimit)
	}
}

// findInvokedPath returns the path by which the program was started, if that still refers to the running executable.
// os.Executable resolves symbolic links, so executing its result would change the name of the process.
func findInvokedPath() (path string, isFound bool) {
	path, lookupErr := exec.LookPath(os.Args[0])
	invoked, invokedErr := os.Stat(path)
	running, runningErr := os.Stat("/proc/self/exe")
	return path, errors.Join(lookupErr, invokedErr, runningErr) == nil && os.SameFile(invoked, running)
}

func hasTimerSlack() bool {
	nanoseconds, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(nanoseconds) >= timerSlack
}
