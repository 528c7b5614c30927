package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// newProcessAttributes makes the kernel kill a child whose launcher was killed. The child has its own process group,
// so that Ctrl-C reaches only the launcher, which stops the object store after the nodes have flushed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}

// waitUntilStopped returns once the child pid has stopped or exited. It leaves the exit status to exec.Cmd.Wait.
func waitUntilStopped(pid int) error {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
}
