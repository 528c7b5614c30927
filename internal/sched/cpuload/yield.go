package cpuload

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
)

// getYieldPipe returns the process's pipe for Yield. Both ends are nil if the process has no free file descriptors.
var getYieldPipe = sync.OnceValues(func() (reader, writer *os.File) {
	reader, writer, _ = os.Pipe()
	return reader, writer
})

// Yield lets requests overtake background work. Scans, flushes and merges call it about once per millisecond, with the
// number of goroutines of their kind that are computing.
//
// If those occupy every core, it blocks until the Go runtime has polled the network. The runtime polls only when no
// goroutine is runnable, or else every 10 ms, so after runtime.Gosched the caller would resume ahead of the pushes that
// wait in socket buffers. A pipe read that starts before its write can be woken only by that poll.
// See journal/query-scheduling.md.
func Yield(computingCount int64) {
	if isProcessorCountReduced.Load() && computingCount < requestThreshold.Load() {
		// With idle processors, a yield would only wake a thread and move the caller to a core with a cold cache.
		return
	}
	reader, writer := getYieldPipe()
	if computingCount < int64(coreCount) || reader == nil {
		runtime.Gosched()
		return
	}
	// The pipe is never closed and never full, so neither call fails.
	go func() { _, _ = writer.Write([]byte{0}) }()
	_, _ = reader.Read(make([]byte, 1))
}

var writeCount atomic.Int64

// ReportWrite counts one record that the process stores. Scans leave more of the CPU idle while there are many.
func ReportWrite() { writeCount.Add(1) }

// GetWriteCount returns the number of calls of ReportWrite.
func GetWriteCount() int64 { return writeCount.Load() }
