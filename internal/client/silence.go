package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

// UnlimitedProcessingTime is the Request.ProcessingTime of an operation that may take hours.
const UnlimitedProcessingTime = 365 * 24 * time.Hour

// minUploadBytesPerSecond gives the time that a request's body may take, since socket buffers hide its progress.
const minUploadBytesPerSecond = 16 << 10

var errSilence = errors.New("the server was silent for too long")

// silenceTimer cancels an attempt that makes no progress. A nil *silenceTimer never does.
type silenceTimer struct {
	timer   *time.Timer
	timeout time.Duration
}

type silenceTimerKey struct{}

// withSilenceTimer returns a context that ends with errSilence after timeout, unless getSilenceTimer(ctx) is reset.
func withSilenceTimer(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	startTime := time.Now()
	timer := time.AfterFunc(timeout, func() {
		cancel(fmt.Errorf("%w (%s after the request began)", errSilence, time.Since(startTime).Round(time.Second)))
	})
	return context.WithValue(ctx, silenceTimerKey{}, &silenceTimer{timer, timeout}), func() { timer.Stop(); cancel(nil) }
}

func getSilenceTimer(ctx context.Context) *silenceTimer {
	timer, _ := ctx.Value(silenceTimerKey{}).(*silenceTimer)
	return timer
}

// reset restarts the timeout, and lengthens it once by extraTime.
func (t *silenceTimer) reset(extraTime time.Duration) {
	if t != nil {
		t.timer.Reset(t.timeout + extraTime)
	}
}

// progressReader resets timer before each read, and fails after deadline unless that is zero.
type progressReader struct {
	reader   io.Reader
	timer    *silenceTimer
	deadline time.Time
}

func (r progressReader) Read(buffer []byte) (int, error) {
	if !r.deadline.IsZero() && time.Now().After(r.deadline) {
		return 0, errors.New("the transfer is too slow for its size")
	}
	r.timer.reset(0)
	return r.reader.Read(buffer)
}
