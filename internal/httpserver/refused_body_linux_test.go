package httpserver

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ringlog/internal/require"
)

// uploadResult describes a request's connection after its handler.
type uploadResult struct {
	connection   *connection
	bufferBytes  int
	isPrefetched bool
}

// startRefusingServer reads the bodies of the path /accept, and refuses all others.
func startRefusingServer(t *testing.T, certificateFile string) (address string, results chan uploadResult) {
	listener, err := Listen(ListenConfig{
		Address: "127.0.0.1:0", CertificateFile: certificateFile, KeyFile: certificateFile, MemoryLimit: 1 << 30, Logger: discardLogger,
	})
	require.NoError(t, err)
	results = make(chan uploadResult, 1)
	handler := func(writer http.ResponseWriter, request *http.Request) {
		result := uploadResult{connection: request.Context().Value(connectionKey{}).(*connection)}
		result.isPrefetched = IsBodyPrefetched(request)
		if request.URL.Path == "/accept" {
			_, _ = io.Copy(io.Discard, request.Body)
		} else {
			DiscardBody(writer, request, true)
			writer.WriteHeader(http.StatusTooManyRequests)
			// The test does not depend on the time between its requests.
			refused := &result.connection.listener.refusedBodies
			refused.mutex.Lock()
			refused.nextDiscardTime = time.Now().Add(time.Hour)
			refused.mutex.Unlock()
		}
		socket, _ := result.connection.SyscallConn()
		_ = socket.Control(func(descriptor uintptr) {
			result.bufferBytes, _ = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		})
		results <- result
	}
	go func() { _ = Serve(t.Context(), listener, http.HandlerFunc(handler), discardLogger) }()
	return listener.Addr().String(), results
}

func TestRepeatedRefusalsLeaveTheirBodiesUnsentAndDeliverTheirStatus(t *testing.T) {
	const refusalCount = 10
	body := make([]byte, 240<<10)
	for _, protocol := range []string{"HTTP/1", "HTTP/1 with TLS", "HTTP/2"} {
		t.Run(protocol, func(t *testing.T) {
			transport, scheme, certificateFile, maxBytes := &http.Transport{}, "http", "", int64(32<<10)
			switch protocol {
			case "HTTP/1 with TLS":
				scheme, certificateFile, maxBytes = "https", filepath.Join(t.TempDir(), "certificate"), 48<<10
				transport = writeCertificate(t, certificateFile)
				transport.ForceAttemptHTTP2 = false
			case "HTTP/2":
				transport.Protocols, maxBytes = new(http.Protocols), streamExemptBytes
				transport.Protocols.SetUnencryptedHTTP2(true)
			}
			defer transport.CloseIdleConnections()
			address, results := startRefusingServer(t, certificateFile)
			receivedBytes := map[*connection]int64{}
			for index := range refusalCount {
				response, err := (&http.Client{Transport: transport}).Post(scheme+"://"+address, "", bytes.NewReader(body))
				require.NoError(t, err)
				response.Body.Close()
				require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
				require.Equal(t, protocol == "HTTP/2", response.ProtoMajor == 2)
				accepted := (<-results).connection
				previousBytes := receivedBytes[accepted]
				socket, _ := accepted.SyscallConn()
				_ = socket.Control(func(descriptor uintptr) { receivedBytes[accepted] = getReceivedBytes(int(descriptor)) })
				// The first body is discarded, and the second has the large window of the same connection.
				if actual := receivedBytes[accepted] - previousBytes; index > 1 && actual > maxBytes {
					t.Errorf("refusal %d: expected at most %d bytes, actual %d", index, maxBytes, actual)
				}
			}
		})
	}
}

func TestSingleRefusalReachesAClientThatFirstSendsItsWholeBody(t *testing.T) {
	const bodyBytes = 16 << 20
	address, _ := startRefusingServer(t, "")
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = fmt.Fprintf(socket, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", bodyBytes, make([]byte, bodyBytes))
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusTooManyRequests, response.StatusCode)
}

func TestSmallReceiveBufferGrowsForAnAcceptedBody(t *testing.T) {
	address, results := startRefusingServer(t, "")
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()
	upload := func(path string, byteCount int) (bufferBytes int) {
		response, err := client.Post("http://"+address+path, "", bytes.NewReader(make([]byte, byteCount)))
		require.NoError(t, err)
		response.Body.Close()
		return (<-results).bufferBytes
	}
	defaultBytes := upload("/accept", 1)
	checkRefusal := func() {
		t.Helper()
		// The kernel enlarges a buffer that the packets of one window do not fit.
		if actual := upload("/", 1<<20); actual > defaultBytes/2 {
			t.Errorf("expected a buffer of about %d bytes, actual %d", smallBufferBytes, actual)
		}
	}
	upload("/", 1<<20)
	upload("/", 1<<20)
	checkRefusal()
	if actual := upload("/accept", 1); actual < defaultBytes {
		t.Errorf("expected a buffer of %d bytes, actual %d", defaultBytes, actual)
	}
	if actual := upload("/accept", 32<<20); actual <= defaultBytes {
		t.Errorf("expected the buffer to grow beyond %d bytes, actual %d", defaultBytes, actual)
	}
}

func TestOnlyAReusedConnectionIsPrefetchedAmongSmallBuffers(t *testing.T) {
	address, results := startRefusingServer(t, "")
	client := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}}
	defer client.CloseIdleConnections()
	for index, path := range []string{"/", "/", "/accept", "/accept"} {
		response, err := client.Post("http://"+address+path, "", bytes.NewReader(make([]byte, 1<<20)))
		require.NoError(t, err)
		response.Body.Close()
		require.Equal(t, index == 3, (<-results).isPrefetched)
	}
}
