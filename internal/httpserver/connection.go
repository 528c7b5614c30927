package httpserver

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// progressBytes of a body count as progress, so that a client that sends single bytes counts as stalled.
const progressBytes = 16 << 10

var processStart = time.Now()

// getUptime is a monotonic clock whose readings fit an atomic integer.
func getUptime() time.Duration { return time.Since(processStart) }

// connection tracks whether the server is waiting for its client.
type connection struct {
	*net.TCPConn
	listener *limitedListener
	// workingCount is the number of handlers that are running and are not reading a body.
	workingCount atomic.Int64
	// lastProgress and writeStart are readings of getUptime. writeStart is 0 outside Write.
	lastProgress, writeStart atomic.Int64
}

func (c *connection) recordProgress() { c.lastProgress.Store(int64(getUptime())) }

// getStallDuration returns how long the client has kept the server waiting at the uptime now.
func (c *connection) getStallDuration(now time.Duration) time.Duration {
	if start := c.writeStart.Load(); start != 0 {
		return now - time.Duration(start)
	}
	if c.workingCount.Load() > 0 {
		return 0
	}
	return now - time.Duration(c.lastProgress.Load())
}

// isWaitingForServer reports whether the socket is ready, so that a stall is due to the server's lack of CPU time.
func (c *connection) isWaitingForServer() (isReady bool) {
	request := []unix.PollFd{{Events: unix.POLLIN}}
	if c.writeStart.Load() != 0 {
		request[0].Events = unix.POLLOUT
	}
	// An error means that the socket is closed.
	if socket, err := c.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) {
			request[0].Fd = int32(descriptor)
			readyCount, _ := unix.Poll(request, 0)
			isReady = readyCount != 0
		})
	}
	return isReady
}

func (c *connection) Write(data []byte) (int, error) {
	c.writeStart.Store(int64(getUptime()))
	defer c.writeStart.Store(0)
	return c.TCPConn.Write(data)
}

func (c *connection) Close() error {
	err := c.TCPConn.Close()
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	delete(c.listener.connections, c)
	return err
}

// trackedBody makes the time in which a handler waits for a body count as the client's.
type trackedBody struct {
	io.ReadCloser
	connection *connection
	// byteCount is the amount read since the last progress.
	byteCount int
}

func (b *trackedBody) Read(buffer []byte) (int, error) {
	if b.byteCount == 0 || b.byteCount >= progressBytes {
		b.byteCount = 0
		b.connection.recordProgress()
	}
	b.connection.workingCount.Add(-1)
	defer b.connection.workingCount.Add(1)
	count, err := b.ReadCloser.Read(buffer)
	b.byteCount += count
	return count, err
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, socket net.Conn) context.Context {
	if encrypted, isTLS := socket.(*tls.Conn); isTLS {
		socket = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, socket)
}

// trackRequests applies the limits of a limitedListener to the requests on its connections.
func trackRequests(handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		current, isTracked := request.Context().Value(connectionKey{}).(*connection)
		if !isTracked {
			handler.ServeHTTP(writer, request)
			return
		}
		current.workingCount.Add(1)
		defer current.workingCount.Add(-1)
		defer current.recordProgress()

		listener := current.listener
		count, limit, kind := &listener.requestCount, listener.maxByMemory, "requests"
		if strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
			count, limit, kind = &listener.webSocketCount, int64(listener.getConnectionLimit()/2), "WebSockets"
		} else if listener.isClientWaiting.Load() {
			writer.Header().Set("Connection", "close")
		}
		defer count.Add(-1)
		if count.Add(1) > limit {
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, fmt.Sprintf("this node's memory and open files suffice for %d concurrent %s", limit, kind), http.StatusServiceUnavailable)
			return
		}
		// The server inspects the type of the original request's body.
		tracked := *request
		tracked.Body = &trackedBody{ReadCloser: request.Body, connection: current}
		handler.ServeHTTP(writer, &tracked)
	}
}
