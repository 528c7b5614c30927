package bucket

import (
	"bytes"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/wait"
)

// testLink is a FIFO queue with a fixed rate. A write returns once a socket's buffer can hold the rest of the queue.
type testLink struct {
	bytesPerSecond float64
	mutex          sync.Mutex
	emptyTime      time.Time
}

func (l *testLink) Write(data []byte) (int, error) {
	l.mutex.Lock()
	l.emptyTime = time.Now().Add(max(time.Until(l.emptyTime), 0) + time.Duration(float64(len(data))/l.bytesPerSecond*float64(time.Second)))
	l.mutex.Unlock()
	time.Sleep(l.getDelay() - 200*time.Millisecond)
	return len(data), nil
}

func (l *testLink) getDelay() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(time.Until(l.emptyTime), 0)
}

var testObject = make([]byte, 8<<20)

func uploadTestObject(ctx context.Context, pacer *Pacer, link io.Writer) {
	transfer := pacer.uploads.startTransfer(ctx, len(testObject))
	defer transfer.end()
	transfer.source = bytes.NewReader(testObject)
	require.Value(io.Copy(link, transfer))
}

func TestPacerKeepsTheQueueOfALinkShortAndTheLinkBusy(t *testing.T) {
	for _, bytesPerSecond := range []float64{5e6, 100e6} {
		synctest.Test(t, func(t *testing.T) {
			pacer, link := new(Pacer), &testLink{bytesPerSecond: bytesPerSecond}
			var isFinished atomic.Bool
			go func() {
				for range int(6 * bytesPerSecond / float64(len(testObject))) {
					uploadTestObject(t.Context(), pacer, link)
				}
				isFinished.Store(true)
			}()
			start, longQueueCount := time.Now(), 0
			for !isFinished.Load() {
				time.Sleep(PacingInterval)
				if link.getDelay() > 100*time.Millisecond {
					longQueueCount++
				}
				pacer.UpdateRates(PacingInterval, link.getDelay() > 10*time.Millisecond, 0)
			}
			if elapsed := time.Since(start); longQueueCount > 6 || elapsed > 9*time.Second {
				t.Errorf("at %g bytes/s, 6 s of uploads took %v with a long queue in %d intervals, expected at most 9s and 6",
					bytesPerSecond, elapsed, longQueueCount)
			}
			for range 5 * time.Second / PacingInterval {
				pacer.UpdateRates(PacingInterval, false, 0)
			}
			require.Equal(t, false, pacer.IsActive())
		})
	}
}

// The flusher spends half of its time on other work, so the mean throughput alone would let the rate decay.
func TestPacerBuildsNoBacklogIfTheDelayHasAnotherCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flushedBytesPerSecond = 16 << 20
		ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
		defer cancel()
		pacer := new(Pacer)
		var backlogBytes atomic.Int64
		var flushers sync.WaitGroup
		for range 2 {
			flushers.Go(func() {
				for wait.Sleep(ctx, 400*time.Millisecond) {
					if backlogBytes.Load() >= int64(len(testObject)) {
						uploadTestObject(ctx, pacer, io.Discard)
						backlogBytes.Add(-int64(len(testObject)))
					}
				}
			})
		}
		var peakBytes int64
		for wait.Sleep(ctx, PacingInterval) {
			flushedBytes := int64(flushedBytesPerSecond * PacingInterval / time.Second)
			peakBytes = max(peakBytes, backlogBytes.Add(flushedBytes))
			pacer.UpdateRates(PacingInterval, true, 3*flushedBytes)
		}
		if peak, last := peakBytes/flushedBytesPerSecond, backlogBytes.Load()/flushedBytesPerSecond; peak > 10 || last > 2 {
			t.Errorf("the backlog peaked at %d s and ended at %d s, expected at most 10 and 2", peak, last)
		}
		flushers.Wait()
	})
}
