// Package httpserver runs an HTTP server with timeouts, limits on connections and graceful shutdown.
package httpserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"time"
)

const (
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = 2 * time.Minute
	// HTTP/2 clients assume these values until they have the server's settings.
	maxStreamCount    = 100
	streamWindowBytes = 64 << 10
	// maxFrameBytes is the smallest that HTTP/2 allows. Each connection keeps a buffer for its largest frame.
	maxFrameBytes = 16 << 10
	// shutdownTimeout is how long requests in progress may take once the server stops.
	shutdownTimeout = 10 * time.Second
)

// Serve serves handler on listener until ctx is done or the listener fails. Timeouts on request and response bodies
// are the handler's responsibility.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	return serveWithHeaderTimeout(ctx, listener, handler, logger, readHeaderTimeout)
}

func serveWithHeaderTimeout(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger, headerTimeout time.Duration) error {
	server := &http.Server{
		Handler:     trackRequests(handler),
		ConnContext: addConnectionToContext,
		Protocols:   new(http.Protocols),
		// The connection's window covers all streams, so that requests that wait for memory do not block the others' bodies.
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: maxStreamCount, MaxReadFrameSize: maxFrameBytes,
			MaxReceiveBufferPerStream: streamWindowBytes, MaxReceiveBufferPerConnection: maxStreamCount * streamWindowBytes,
			WriteByteTimeout: idleTimeout,
		},
		ReadHeaderTimeout: headerTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	closeNewConnectionsAtShutdown(server)
	resetIdleConnections(server)
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		return server.Close()
	}
	return nil
}

// closeNewConnectionsAtShutdown keeps a connection that has sent no request from delaying server.Shutdown.
func closeNewConnectionsAtShutdown(server *http.Server) {
	var newConnections sync.Map
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		if state == http.StateNew {
			newConnections.Store(socket, struct{}{})
		} else {
			newConnections.Delete(socket)
		}
	}
	server.RegisterOnShutdown(func() {
		for socket := range newConnections.Range {
			socket.(net.Conn).Close()
		}
	})
}

// resetIdleConnections starts the wait for the next request, and keeps the discarded rest of a body from counting as its head.
func resetIdleConnections(server *http.Server) {
	previousHook := server.ConnState
	server.ConnState = func(socket net.Conn, state http.ConnState) {
		previousHook(socket, state)
		if tracked := findConnection(socket); tracked != nil && state == http.StateIdle {
			tracked.resetHead(0)
			if tracked.isResponding.Load() {
				tracked.recordProgress()
				tracked.isResponding.Store(false)
			}
		}
	}
}

// IsLoopback reports whether address, a host with an optional port, is localhost or a loopback IP address. It resolves
// no names, since whoever controls a name can point it to a loopback address.
func IsLoopback(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		host = strings.TrimSuffix(strings.TrimPrefix(address, "["), "]")
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && ip.IsLoopback()
}
