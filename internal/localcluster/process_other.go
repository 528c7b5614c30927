//go:build !linux

package localcluster

import "syscall"

// newProcessAttributes gives the child its own process group. Only Linux has a parent-death signal, so the children of
// a killed launcher keep their ports, which the next start reports.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// waitUntilStopped does not wait: only Linux has a binding of waitid, and wait4 would consume an exit status.
func waitUntilStopped(int) error { return nil }
