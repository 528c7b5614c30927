package sched

import (
	"sync/atomic"
	"syscall"
	_ "unsafe" // For go:linkname.
)

// The runtime keeps both functions for other modules; see go.dev/issue/67401.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

var runningSyncCount atomic.Int64

// SyncData is fdatasync, but passes its processor to other goroutines before it blocks. An ordinary system call keeps the
// processor until the runtime's monitor thread has seen it twice, and a one-core node would be idle for that time in every
// commit of its WAL.
func SyncData(descriptor int) error {
	runningSyncCount.Add(1)
	defer runningSyncCount.Add(-1)
	if errno := callFdatasync(uintptr(descriptor)); errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
//go:norace
func callFdatasync(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, descriptor, 0, 0)
	exitSyscall()
	return errno
}

// yieldToSyncs lets the thread of a running SyncData have the core. A sync wakes several times, and the kernel would let a
// computing thread continue for some milliseconds each time.
func yieldToSyncs() {
	if runningSyncCount.Load() > 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) // It cannot fail.
	}
}
