package memorytest

import (
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

// isolatedTestVariable names the only test of a process that RerunInOwnProcess has started.
const isolatedTestVariable = "RINGLOG_TEST_ISOLATED"

// RerunInOwnProcess runs the top-level test t alone in a child process and returns true, after which the caller returns.
// In that child it returns false. The runtime's memory statistics cover a whole process, so they would otherwise include
// the goroutines, pools and garbage of other tests.
func RerunInOwnProcess(t *testing.T) bool {
	t.Helper()
	if os.Getenv(isolatedTestVariable) == t.Name() {
		return false
	}
	child := exec.CommandContext(t.Context(), os.Args[0],
		"-test.run=^"+t.Name()+"$", "-test.v", "-test.timeout=10m", "-test.cpu="+strconv.Itoa(runtime.GOMAXPROCS(0)))
	child.Env = append(os.Environ(), isolatedTestVariable+"="+t.Name())
	if output, err := child.CombinedOutput(); err != nil || !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Fatalf("the child process did not pass (error %v):\n%s", err, output)
	}
	return true
}

// MeasureAllocatedBytes returns the bytes that the process allocates during run. It requires RerunInOwnProcess.
func MeasureAllocatedBytes(t *testing.T, run func()) int64 {
	t.Helper()
	initialBytes := readStatistics(t).TotalAlloc
	run()
	return int64(readStatistics(t).TotalAlloc - initialBytes)
}

// MeasureLiveBytes returns the size of the reachable heap, without pools. It requires RerunInOwnProcess.
func MeasureLiveBytes(t *testing.T) int64 {
	t.Helper()
	runtime.GC() // A sync.Pool keeps its items for one collection.
	return MeasureLiveAndPooledBytes(t)
}

// MeasureLiveAndPooledBytes is like MeasureLiveBytes, but includes the items that were pooled since the last collection.
func MeasureLiveAndPooledBytes(t *testing.T) int64 {
	t.Helper()
	runtime.GC()
	return int64(readStatistics(t).HeapAlloc)
}

func readStatistics(t *testing.T) (statistics runtime.MemStats) {
	t.Helper()
	if os.Getenv(isolatedTestVariable) == "" {
		t.Error("a test that measures the heap must begin with RerunInOwnProcess")
	}
	runtime.ReadMemStats(&statistics)
	return statistics
}
