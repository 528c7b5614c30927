package bucket

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/clock"
)

const (
	// silenceTimeout is how long a read waits for an endpoint that answers no request at all. A slow endpoint still
	// answers some, so its reads get the full timeout and their retries.
	silenceTimeout = 6 * time.Second
	// outageTimeout replaces silenceTimeout from the failure of such a read until the next response.
	outageTimeout = 500 * time.Millisecond
)

var errEndpointSilent = fmt.Errorf("it has answered no request for %s", silenceTimeout)

// endpoint tracks what the responses of one server show: its time, and whether it answers.
type endpoint struct {
	client         *Client
	hasWaitingRead atomic.Bool

	mutex sync.Mutex
	state endpointState
}

// endpointState is what the responses of an endpoint have shown.
type endpointState struct {
	// lastResponseTime is a monotonic time.
	lastResponseTime time.Time
	clockReading     clock.Reading
	storeID          string
	isSilent         bool
}

// RoundTrip implements http.RoundTripper for the drivers other than that of S3. A server error may come from a gateway.
func (e *endpoint) RoundTrip(request *http.Request) (*http.Response, error) {
	sendTime := time.Now()
	response, err := e.client.connections.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusInternalServerError {
		e.recordResponse(response.Header, sendTime)
	}
	return response, err
}

func (e *endpoint) recordResponse(header http.Header, sendTime time.Time) {
	date, dateErr := http.ParseTime(header.Get("Date"))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.state.lastResponseTime = time.Now()
	e.state.isSilent = false
	e.state.storeID = header.Get(StoreIDHeader)
	if dateErr == nil {
		// Some stores round Date down, and others up.
		e.state.clockReading = clock.NewReading(date.Add(-time.Second), 2*time.Second, sendTime, e.state.lastResponseTime).Narrow(e.state.clockReading)
	}
}

func (e *endpoint) getState() endpointState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.state
}

// updateSilence returns the time until the endpoint counts as silent.
func (e *endpoint) updateSilence() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	remaining := silenceTimeout - time.Since(e.state.lastResponseTime)
	e.state.isSilent = remaining <= 0
	return remaining
}

// withSilenceTimeout returns a context that ends with the cause errEndpointSilent after silenceTimeout without a
// response to any request. The caller must call cancel.
func (e *endpoint) withSilenceTimeout(parent context.Context) (ctx context.Context, cancel func()) {
	ctx, cancelContext := context.WithCancelCause(parent)
	var checkSilence func()
	checkSilence = func() {
		remaining := e.updateSilence()
		if remaining <= 0 {
			cancelContext(errEndpointSilent)
		} else if ctx.Err() == nil {
			time.AfterFunc(remaining, checkSilence)
		}
	}
	timeout := silenceTimeout
	// One read at a time waits as long as ever, in case the endpoint has returned with a high latency.
	isWaiting := e.getState().isSilent && e.hasWaitingRead.CompareAndSwap(false, true)
	if e.getState().isSilent && !isWaiting {
		timeout = outageTimeout
	}
	firstCheck := time.AfterFunc(timeout, checkSilence)
	return ctx, func() {
		if isWaiting {
			e.hasWaitingRead.Store(false)
		}
		firstCheck.Stop()
		cancelContext(nil)
	}
}
