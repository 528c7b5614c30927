package httpserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ringlog/internal/sched"
)

// progressBytes of a body count as progress, so that a client that sends single bytes counts as stalled.
const progressBytes = 16 << 10

var processStart = time.Now()

// getUptime is a monotonic clock whose readings fit an atomic integer.
func getUptime() time.Duration { return time.Since(processStart) }

// connection tracks whether the server is waiting for its client.
type connection struct {
	*sched.Socket
	listener *limitedListener
	// acceptTime is a reading of getUptime.
	acceptTime time.Duration
	// workingCount is the number of handlers that are running and are not waiting for their client.
	workingCount atomic.Int64
	// requestWeight is the connection's part of limitedListener.requestWeight.
	requestWeight atomic.Int64
	head          headCounter
	// lastProgress and writeStart are readings of getUptime. writeStart is 0 outside Write.
	lastProgress, writeStart atomic.Int64
	// inputStart is the reading of getUptime at the first data since the last Write, or 0. Empty lines do not count: a client
	// may send one after a body, long before its next request (RFC 9112, section 2.2).
	inputStart atomic.Int64
	// isReading is true during Read.
	isReading atomic.Bool
	// readBytes sums the results of the calls of Read that have ended.
	readBytes atomic.Int64
	// isResponding is true from the end of the handler of a wholly read HTTP/1 request until the connection is idle. The server
	// reads meanwhile, but only to notice a disconnection.
	isResponding atomic.Bool
	// hasAbandonedBody makes the first Close linger.
	hasAbandonedBody atomic.Bool
	// defaultBufferBytes is the size for restoreBuffer, or 0.
	defaultBufferBytes atomic.Int64
	// value holds the result of GetConnectionValue.
	value atomic.Value
}

// minConnectionAge bounds the handshakes of a client that has no other node to go to.
const minConnectionAge = 5 * time.Second

// CloseOldConnection ends the connection of request after the response, unless it is younger than minConnectionAge. A
// balancer of connections sends only new ones to the ready nodes.
func CloseOldConnection(writer http.ResponseWriter, request *http.Request) {
	current, isTracked := request.Context().Value(connectionKey{}).(*connection)
	if isTracked && getUptime()-current.acceptTime >= minConnectionAge {
		writer.Header().Set("Connection", "close")
	}
}

func (c *connection) recordProgress() { c.lastProgress.Store(int64(getUptime())) }

// getStallDuration returns how long the client has kept the server waiting at the uptime now.
func (c *connection) getStallDuration(now time.Duration) time.Duration {
	if start := c.writeStart.Load(); start != 0 {
		return now - time.Duration(start)
	}
	if c.workingCount.Load() > 0 || c.isResponding.Load() {
		return 0
	}
	return now - time.Duration(c.lastProgress.Load())
}

// isWaitingForServer reports whether the socket is ready or unused, so that a stall is due to the server's lack of CPU time.
func (c *connection) isWaitingForServer() (isReady bool) {
	request := []unix.PollFd{{Events: unix.POLLIN}}
	readBytes, isWriting := c.readBytes.Load(), c.writeStart.Load() != 0
	if isWriting {
		request[0].Events = unix.POLLOUT
	} else if !c.isReading.Load() {
		return true
	}
	// An error means that the socket is closed.
	if socket, err := c.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			request[0].Fd = int32(descriptor)
			readyCount, _ := unix.Poll(request, 0)
			// A Read may have emptied the socket, and lost the CPU before it returned.
			isReady = readyCount != 0 || !isWriting && getReceivedBytes(int(descriptor)) > readBytes
		})
	}
	return isReady
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.isReading.Store(true)
	if c.listener.isOverHeadBudget() {
		c.waitForHeadBudget()
		buffer = buffer[:min(len(buffer), headBytesPerConnection)]
	}
	count, err := c.Socket.Read(buffer)
	c.isReading.Store(false)
	c.readBytes.Add(int64(count))
	if count > 0 && c.inputStart.Load() == 0 && len(bytes.TrimLeft(buffer[:count], "\r\n")) > 0 {
		c.inputStart.Store(int64(getUptime()))
	}
	c.updateHead(func(head *headCounter) { head.readBytes += int64(count) })
	return count, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.updateHead(func(head *headCounter) {
		// An HTTP/2 client sends window updates throughout a response, and the server sends them for the data that it discards.
		if head.exemptBytes > 0 || head.hasTenant {
			head.readBytes = 0
		}
	})
	c.inputStart.Store(0)
	c.writeStart.Store(int64(getUptime()))
	defer c.writeStart.Store(0)
	return c.Socket.Write(data)
}

func (c *connection) Close() error {
	if c.hasAbandonedBody.Swap(false) {
		time.AfterFunc(lingerTime, func() { c.Close() })
		return c.CloseWrite()
	}
	err := c.Socket.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	c.listener.removeConnection(c)
	return err
}

// trackedBody makes the time in which a handler waits for a body count as the client's.
type trackedBody struct {
	io.ReadCloser
	connection *connection
	// byteCount is the amount read since the last progress.
	byteCount int
	// isFinished is set at the end of the body.
	isFinished atomic.Bool
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	if b.byteCount == 0 || b.byteCount >= progressBytes {
		b.byteCount = 0
		b.connection.restoreBuffer()
		b.connection.recordProgress()
	}
	b.connection.workingCount.Add(-1)
	defer b.connection.workingCount.Add(1)
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount += count
	if count > 0 {
		b.connection.resetHead(0)
	}
	if errors.Is(err, io.EOF) {
		b.isFinished.Store(true)
	}
	return count, err
}

// trackedWriter makes the time in which an HTTP/2 handler waits for the client's window count as the client's.
type trackedWriter struct {
	http.ResponseWriter
	connection *connection
}

// Unwrap serves http.ResponseController.
func (w *trackedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.connection.recordProgress()
	w.connection.workingCount.Add(-1)
	defer w.connection.workingCount.Add(1)
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *trackedWriter) Flush() {
	w.connection.recordProgress()
	w.connection.workingCount.Add(-1)
	defer w.connection.workingCount.Add(1)
	_ = http.NewResponseController(w.ResponseWriter).Flush() // An error means that the client is gone.
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, socket net.Conn) context.Context {
	if tracked := findConnection(socket); tracked != nil {
		return context.WithValue(ctx, connectionKey{}, tracked)
	}
	return ctx
}

// GetConnectionValue returns a value that all requests on the connection of ctx share, and that is zero at first. All callers must use
// the same type. It returns nil unless the connection is from Listen.
func GetConnectionValue[Value any](ctx context.Context) *Value {
	current, isTracked := ctx.Value(connectionKey{}).(*connection)
	if !isTracked {
		return nil
	}
	if current.value.Load() == nil {
		current.value.CompareAndSwap(nil, new(Value))
	}
	return current.value.Load().(*Value)
}

// findConnection returns nil unless socket is from a limitedListener.
func findConnection(socket net.Conn) *connection {
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	tracked, _ := socket.(*connection)
	return tracked
}

// CloseBlockedConnection closes the connection of the request of ctx if one write to it has lasted for timeout. A write
// deadline does not suffice on HTTP/2, where it only queues a reset of the stream behind that write.
func CloseBlockedConnection(ctx context.Context, timeout time.Duration) {
	current, isTracked := ctx.Value(connectionKey{}).(*connection)
	if !isTracked {
		return
	}
	if start := current.writeStart.Load(); start != 0 && getUptime()-time.Duration(start) >= timeout && !current.isWaitingForServer() {
		current.Close()
	}
}
