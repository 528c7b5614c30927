package httpserver

import (
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxDiscardedBytes bounds how much of one body is read and discarded.
	maxDiscardedBytes = 256 << 20
	// A body of up to smallBodyBytes fits TCP's initial congestion window, so it is on its way before any response.
	smallBodyBytes = 14 << 10
	// Larger bodies that will be sent again are discarded at discardBytesPerSecond, or one in each maxDiscardInterval if that is more.
	discardBytesPerSecond = 256 << 10
	maxDiscardInterval    = time.Second
	// lingerTime lets the client read the response before the reset that closing a socket with unread data sends.
	lingerTime = 500 * time.Millisecond
	// New connections start with smallBufferBytes for smallBufferTime after an abandoned body. The kernel accepts a body up to the
	// size of the buffer before a handler can refuse it. A handler that reads the body restores the default size.
	smallBufferBytes = 6 << 10
	smallBufferTime  = 10 * time.Second
)

// DiscardBody disposes of the unread body of a request that has failed, before the response is written.
//
// It normally reads the body, since some clients see a reset instead of the status if they are still sending. If the client will
// retry, isRetryable must be set: such bodies can fill the link, so beyond a small rate they are abandoned. That closes an HTTP/1
// connection, and resets an HTTP/2 stream, of which at most streamWindowBytes have been sent.
func DiscardBody(writer http.ResponseWriter, request *http.Request, isRetryable bool) {
	state, isTracked := request.Context().Value(requestKey{}).(*trackedRequest)
	if request.Header.Get("Expect") != "" || isTracked && state.body.isFinished.Load() {
		return
	}
	if !isTracked || !isRetryable || state.connection.listener.refusedBodies.allowDiscard(request.ContentLength) {
		_, _ = io.CopyN(io.Discard, request.Body, maxDiscardedBytes) // An error means that the body has ended.
	} else if request.ProtoMajor == 1 {
		writer.Header().Set("Connection", "close")
		// Without the deadline, net/http reads up to 256 KiB of the body. An error means that the connection is closed.
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now())
		state.connection.hasAbandonedBody.Store(true)
		state.connection.listener.refusedBodies.shrinkBuffers(state.connection.listener.TCPListener)
	}
}

// refusedBodies is the state of DiscardBody for one listener.
type refusedBodies struct {
	mutex           sync.Mutex
	nextDiscardTime time.Time
	// restoreTimer is nil, and defaultBufferBytes is 0, while new connections have the default buffer.
	restoreTimer       *time.Timer
	defaultBufferBytes atomic.Int64
}

// allowDiscard reports whether a body may be read. contentLength is -1 if it is unknown.
func (r *refusedBodies) allowDiscard(contentLength int64) bool {
	if contentLength >= 0 && contentLength <= smallBodyBytes {
		return true
	}
	interval := maxDiscardInterval
	if contentLength > 0 {
		interval = time.Duration(min(float64(contentLength)/discardBytesPerSecond, maxDiscardInterval.Seconds()) * float64(time.Second))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := time.Now()
	if now.Before(r.nextDiscardTime) {
		return false
	}
	r.nextDiscardTime = now.Add(interval)
	return true
}

func (r *refusedBodies) shrinkBuffers(listener *net.TCPListener) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.restoreTimer != nil {
		r.restoreTimer.Reset(smallBufferTime)
		return
	}
	r.defaultBufferBytes.Store(int64(swapReceiveBuffer(listener, smallBufferBytes)))
	r.restoreTimer = time.AfterFunc(smallBufferTime, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.restoreTimer.Stop()
		r.restoreTimer = nil
		swapReceiveBuffer(listener, int(r.defaultBufferBytes.Swap(0)))
	})
}

// restoreBuffer gives a connection that started with smallBufferBytes the default size.
func (c *connection) restoreBuffer() {
	if byteCount := c.defaultBufferBytes.Swap(0); byteCount > 0 {
		swapReceiveBuffer(c.TCPConn, int(byteCount))
	}
}

// IsBodyPrefetched reports whether the kernel accepts the unread body of request, although it would not on a new connection.
func IsBodyPrefetched(request *http.Request) bool {
	current, isTracked := request.Context().Value(connectionKey{}).(*connection)
	return isTracked && request.ProtoMajor == 1 &&
		current.listener.refusedBodies.defaultBufferBytes.Load() > 0 && current.defaultBufferBytes.Load() == 0
}
