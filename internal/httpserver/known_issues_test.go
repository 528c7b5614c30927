package httpserver

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/knownbug"
	"ringlog/internal/memory"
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
		requireNoError(t, err)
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
	if actual := measureUploadTime(t, false); actual > maxDuration {
		t.Errorf("the upload over HTTP/1.1 took %s, expected at most %s", actual, maxDuration)
	}
	knownbug.Expect(t, "HTTP/2 pushes are slow over distant links", func() error {
		if actual := measureUploadTime(t, true); actual > maxDuration {
			return fmt.Errorf("the upload took %s, expected at most %s", actual, maxDuration)
		}
		return nil
	})
}

func TestEncryptedConnectionsFitBesideTheMemoryBudget(t *testing.T) {
	const limitBytes = testConnectionLimit * memoryBytesPerConnection
	manager := memory.NewManager(limitBytes)
	defer manager.Close()
	certificateFile := filepath.Join(t.TempDir(), "tls.pem")
	writeCertificate(t, certificateFile)
	var connectionBytes int64
	listener, err := Listen(ListenConfig{
		Address: "127.0.0.1:0", CertificateFile: certificateFile, KeyFile: certificateFile, MemoryLimit: limitBytes, Logger: discardLogger,
		AddUnreservedBytes: func(size int64) { connectionBytes += size },
	})
	requireNoError(t, err)
	defer listener.Close()
	for range testConnectionLimit {
		socket, err := net.Dial("tcp", listener.Addr().String())
		requireNoError(t, err)
		defer socket.Close()
		accepted, err := listener.Accept()
		requireNoError(t, err)
		defer accepted.Close()
	}
	knownbug.Expect(t, "Thousands of HTTPS connections can exceed the memory limit", func() error {
		if totalBytes := connectionBytes + manager.GetBudgetBytes(); totalBytes > limitBytes {
			return fmt.Errorf("the connections and the budget take %d bytes, and the limit is %d", totalBytes, limitBytes)
		}
		return nil
	})
}
