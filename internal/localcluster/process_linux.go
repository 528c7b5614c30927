package localcluster

import "syscall"

// newProcessAttributes makes the kernel kill a child whose launcher was killed. The child has its own process group,
// so that Ctrl-C reaches only the launcher, which stops the object store after the nodes have flushed.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
