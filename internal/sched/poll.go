package sched

import (
	"os"
	"runtime"
	"sync"
)

// getPollPipe returns the process's pipe for Yield. Both ends are nil if the process has no free file descriptors.
var getPollPipe = sync.OnceValues(func() (reader, writer *os.File) {
	reader, writer, _ = os.Pipe()
	return reader, writer
})

// Yield lets requests and syncs proceed. Slots call it, and so does a long step of a goroutine that holds none.
//
// It blocks until the Go runtime has polled the network. The runtime polls only when no goroutine is runnable,
// or else every 10 ms, so after runtime.Gosched alone the caller would resume ahead of the requests that wait in socket
// buffers. A pipe read that starts before its write can be woken only by that poll.
func Yield() {
	yieldToSyncs()
	if reader, writer := getPollPipe(); reader != nil {
		// The pipe is never closed and never full, so neither call fails.
		go func() { _, _ = writer.Write([]byte{0}) }()
		_, _ = reader.Read(make([]byte, 1))
	}
	// The goroutines that the same poll woke run first, so that they compete for the caller's slot.
	runtime.Gosched()
}
