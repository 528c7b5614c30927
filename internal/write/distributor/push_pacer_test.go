package distributor

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"ringlog/internal/require"
)

func TestRequestFromTheNetworkOvertakesAFloodOfSmallPushes(t *testing.T) {
	const pushCount = 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	var pacer pushPacer
	var startedCount atomic.Int64
	var tasks sync.WaitGroup
	tasks.Go(func() {
		_, _ = reader.Read(make([]byte, 1)) // It ends when writer is closed.
		if count := startedCount.Load(); count > pushCount/2 {
			t.Errorf("%d of %d pushes started before the request, expected at most half", count, pushCount)
		}
	})
	runtime.Gosched()
	require.NoError(t, writer.Close())
	for range pushCount {
		tasks.Go(func() {
			pacer.beginPush()
			startedCount.Add(1)
		})
	}
	tasks.Wait()
	checkEqual(t, int64(pushCount), startedCount.Load())
}
