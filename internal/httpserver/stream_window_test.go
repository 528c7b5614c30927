package httpserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/require"
)

const roundTripTime = 100 * time.Millisecond

// distantConnection delays each write by roundTripTime.
type distantConnection struct{ net.Conn }

func (c distantConnection) Write(data []byte) (int, error) {
	time.Sleep(roundTripTime)
	return c.Conn.Write(data)
}

// pipeListener accepts the connections of its channel until that is closed.
type pipeListener struct {
	connections chan net.Conn
	closeOnce   sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.connections; isOpen {
		return accepted, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.connections) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// measureUploadTime returns the virtual time of an upload of 4 MiB over a distantConnection.
func measureUploadTime(t *testing.T, isHTTP2 bool) (duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{connections: make(chan net.Conn)}
		ctx, cancel := context.WithCancel(t.Context())
		var server sync.WaitGroup
		server.Go(func() {
			_ = Serve(ctx, listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }), discardLogger)
		})
		clientEnd, serverEnd := net.Pipe()
		listener.connections <- distantConnection{serverEnd}
		transport := &http.Transport{Protocols: new(http.Protocols), DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		start := time.Now()
		response, err := (&http.Client{Transport: transport}).Post("http://localhost/", "text/plain", bytes.NewReader(make([]byte, 4<<20)))
		require.NoError(t, err)
		response.Body.Close()
		duration = time.Since(start)
		clientEnd.Close()
		cancel()
		server.Wait()
		time.Sleep(idleTimeout) // Virtual time stops when the test returns, and a write may still be delayed.
	})
	return duration
}

func TestLargeUploadOverADistantLinkTakesFewRoundTrips(t *testing.T) {
	const maxDuration = 20 * roundTripTime
	checkUploadTime := func(isHTTP2 bool) error {
		if actual := measureUploadTime(t, isHTTP2); actual > maxDuration {
			return fmt.Errorf("with isHTTP2 %t, the upload took %s, expected at most %s", isHTTP2, actual, maxDuration)
		}
		return nil
	}
	require.NoError(t, checkUploadTime(false))
	knownbug.Expect(t, "HTTP/2 pushes are slow over distant links", "the upload took",
		func() error { return checkUploadTime(true) })
}

func TestUnreadHTTP2BodiesFitInHalfOfTheMemoryLimit(t *testing.T) {
	server := startLimitedServer(t)
	server.startRequests(testRequestLimit/4, "/tenant{index}", true)
	if actual, limit := server.runningCount.Load()*streamWindowBytes, int64(testRequestLimit*memoryBytesPerConnection/2); actual > limit {
		t.Errorf("the windows of the running requests have %d bytes, expected at most %d", actual, limit)
	}
}
