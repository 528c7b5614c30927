package httpserver

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/wait/waittest"
)

// connectClient returns a listener for one connection, to which a client has sent request.
func connectClient(t *testing.T, request string) *limitedListener {
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: memoryBytesPerConnection, Logger: discardLogger})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	_, err = io.WriteString(socket, request)
	require.NoError(t, err)
	return listener.(*limitedListener)
}

// checkNotEvicted lets stallTimeout pass for accepted, and fails the test if a further client would then replace it.
func checkNotEvicted(t *testing.T, accepted *connection) {
	accepted.lastProgress.Add(-int64(stallTimeout))
	if accepted.listener.evictIfFull() {
		t.Error("a connection was closed, although its client had sent a whole request")
	}
}

func TestClientWhoseRequestIsInsideAReadIsNotStalled(t *testing.T) {
	const request = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	socket, err := connectClient(t, request).Accept()
	require.NoError(t, err)
	defer socket.Close()
	// This is the state of a Read whose thread has lost the CPU after its system call.
	accepted := findConnection(socket)
	accepted.isReading.Store(true)
	_, err = io.ReadFull(accepted.Socket, make([]byte, len(request)))
	require.NoError(t, err)
	checkNotEvicted(t, accepted)
}

func TestClientWhoseResponseIsNotWrittenYetIsNotStalled(t *testing.T) {
	for _, request := range []string{"GET / HTTP/1.1\r\nHost: a\r\n\r\n", "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nbody"} {
		handled := make(chan *connection)
		handler := trackRequests(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
		server := &http.Server{ConnContext: addConnectionToContext, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			handler(writer, request)
			handled <- request.Context().Value(connectionKey{}).(*connection)
			<-t.Context().Done()
		})}
		listener := connectClient(t, request)
		go func() { _ = server.Serve(listener) }()
		accepted := <-handled
		waittest.WaitUntil(t, time.Minute, "net/http reads in the background", accepted.isReading.Load)
		checkNotEvicted(t, accepted)
	}
}

func TestStallThatHasEndedSinceItsMeasurementIsNoReasonToEvict(t *testing.T) {
	socket, err := connectClient(t, "").Accept()
	require.NoError(t, err)
	defer socket.Close()
	accepted := findConnection(socket)
	accepted.isReading.Store(true)
	accepted.lastProgress.Add(-int64(stallTimeout))
	measured := accepted.listener.listStalls(stallTimeout)[0]
	if !measured.isConfirmed() {
		t.Error("expected that a client without a request is stalled")
	}
	accepted.workingCount.Add(1)
	if measured.isConfirmed() {
		t.Error("expected that a client is not stalled while its handler runs")
	}
}
