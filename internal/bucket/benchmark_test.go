package bucket_test

import (
	"fmt"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/require"
)

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runCPUBenchmark also reports the CPU time of client and server together.
func runCPUBenchmark(b *testing.B, name string, size int, operation func() error) {
	b.Run(name, func(b *testing.B) {
		b.SetBytes(int64(size))
		start := getCPUTime(b)
		for b.Loop() {
			require.NoError(b, operation())
		}
		b.ReportMetric(float64((getCPUTime(b)-start).Microseconds())/float64(b.N), "cpu-µs/op")
	})
}

func BenchmarkTransfer(b *testing.B) {
	client := startStores(b, 1).openBucket(b)
	for _, size := range []int{1 << 10, 16 << 20} {
		data := make([]byte, size)
		require.NoError(b, client.Put(b.Context(), "a", data))
		runCPUBenchmark(b, fmt.Sprint("put/", size), size, func() error { return client.Put(b.Context(), "a", data) })
		runCPUBenchmark(b, fmt.Sprint("read_range/", size), size, func() error { return client.ReadRange(b.Context(), "a", 0, data) })
	}
}

func BenchmarkList(b *testing.B) {
	client := startStores(b, 1).openBucket(b)
	var group sync.WaitGroup
	for directory := range 100 {
		group.Go(func() {
			for index := range 1000 {
				if err := client.Put(b.Context(), strconv.Itoa(directory)+"/"+strconv.Itoa(index), nil); err != nil {
					b.Error(err)
				}
			}
		})
	}
	group.Wait()
	for name, prefix := range map[string]string{"100000": "", "1": "50/500"} {
		runCPUBenchmark(b, name, 0, func() error { return client.List(b.Context(), prefix, func(bucket.ObjectInfo) error { return nil }) })
	}
}
