package httpserver

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/errgroup"

	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/wait/waittest"
)

const testConnectionLimit = 8

var discardLogger = slog.New(slog.DiscardHandler)

func serveTestRequest(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/websocket":
		if socket, err := websocket.Accept(writer, request, nil); err == nil {
			<-socket.CloseRead(request.Context()).Done()
		}
	case "/endless":
		for err := error(nil); err == nil; {
			_, err = writer.Write(make([]byte, 1<<20))
		}
	default:
		_, _ = io.Copy(io.Discard, request.Body)
		time.Sleep(2 * majorityStallTimeout)
	}
}

func startServer(t *testing.T, certificateFile string) net.Listener {
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", CertificateFile: certificateFile, KeyFile: certificateFile, MemoryLimit: 1 << 30, Logger: discardLogger})
	require.NoError(t, err)
	if limited, isPlain := listener.(*limitedListener); isPlain {
		limited.getFileLimit = func() int64 { return 2 * testConnectionLimit }
	}
	go func() { _ = Serve(t.Context(), listener, http.HandlerFunc(serveTestRequest), discardLogger) }()
	return listener
}

func sendRequest(transport *http.Transport, url, expectedProtocol string) error {
	response, err := (&http.Client{Transport: transport, Timeout: time.Minute}).Post(url, "text/plain", strings.NewReader("body"))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.Proto != expectedProtocol {
		return fmt.Errorf("expected %s 200, actual %s %d", expectedProtocol, response.Proto, response.StatusCode)
	}
	return nil
}

func TestStalledClientsYieldToActiveOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, sent := range map[string]string{
		"no request":      "",
		"partial header":  "GET / HTTP/1.1\r\n",
		"idle":            "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
		"idle HTTP/2":     "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00",
		"partial body":    "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\nx",
		"unread response": "GET /endless HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener := startServer(t, "").(*limitedListener)
			for range 4 * testConnectionLimit {
				socket, err := net.Dial("tcp", listener.Addr().String())
				require.NoError(t, err)
				defer socket.Close()
				_, err = io.WriteString(socket, sent)
				require.NoError(t, err)
			}
			require.NoError(t, sendRequest(new(http.Transport), "http://"+listener.Addr().String(), "HTTP/1.1"))
			listener.mutex.Lock()
			defer listener.mutex.Unlock()
			if actual := len(listener.connections); actual > testConnectionLimit {
				t.Errorf("expected at most %d connections, actual %d", testConnectionLimit, actual)
			}
		})
	}
}

func TestActiveClientsBeyondTheLimitAreServedBesideWebSockets(t *testing.T) {
	slowtest.SkipIfShort(t)
	address := startServer(t, "").Addr().String()
	var sockets []*websocket.Conn
	for index := range testConnectionLimit {
		socket, response, err := websocket.Dial(t.Context(), "http://"+address+"/websocket", nil) //nolint:bodyclose // Dial closes it.
		if index < testConnectionLimit/2 {
			require.NoError(t, err)
			socket.CloseRead(t.Context())
			sockets = append(sockets, socket)
		} else if response == nil || response.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("WebSocket %d: expected status 503, actual error %v", index, err)
		}
	}
	// Each client sends its request before the next connects. Clients that all get no CPU between the two steps are stalled.
	var group errgroup.Group
	for range 4 * testConnectionLimit {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(socket, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nbody")
		require.NoError(t, err)
		group.Go(func() error {
			const expected = "HTTP/1.1 200 OK\r\n"
			if actual, err := bufio.NewReader(socket).ReadString('\n'); actual != expected {
				return errors.Join(fmt.Errorf("expected %q, actual %q", expected, actual), err)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	for _, socket := range sockets {
		require.NoError(t, socket.Ping(t.Context()))
	}
}

// writeCertificate writes a new certificate and its key to path, and returns a transport that trusts only it.
func writeCertificate(t *testing.T, path string) *http.Transport {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(nil, template, template, publicKey, privateKey)
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	require.NoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(content)
	return &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, ForceAttemptHTTP2: true}
}

func TestHTTP2InCleartext(t *testing.T) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	require.NoError(t, sendRequest(transport, "http://"+startServer(t, "").Addr().String(), "HTTP/2.0"))
}

func TestTLSOffersHTTP2AndFollowsTheCertificateFiles(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	path := filepath.Join(t.TempDir(), "tls.pem")
	transport := writeCertificate(t, path)
	if _, err := Listen(ListenConfig{Address: "127.0.0.1:0", CertificateFile: path}); err == nil {
		t.Fatal("a certificate without a key was accepted")
	}
	url := "https://" + startServer(t, path).Addr().String()
	require.NoError(t, sendRequest(transport, url, "HTTP/2.0"))

	// The WebSocket needs a new connection, with HTTP/1.1, while the file is incomplete.
	require.NoError(t, os.Truncate(path, 100))
	time.Sleep(certificateReloadInterval)
	socket, _, err := websocket.Dial(t.Context(), url+"/websocket", &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}}) //nolint:bodyclose // Dial closes it.
	require.NoError(t, err)
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	renewed := writeCertificate(t, path)
	waittest.WaitUntil(t, time.Minute, "the server has the new certificate", func() bool { return sendRequest(renewed, url, "HTTP/2.0") == nil })
}

func TestShutdownFinishesRequestsAndClosesConnectionsWithoutOne(t *testing.T) {
	for _, protocol := range []string{"HTTP/1.1", "HTTP/2.0"} {
		listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: 1 << 30})
		require.NoError(t, err)
		unused, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer unused.Close()
		ctx, cancel := context.WithCancel(t.Context())
		handler := func(http.ResponseWriter, *http.Request) {
			cancel()
			// By itself, net/http closes the connection after 5 s.
			_ = unused.SetReadDeadline(time.Now().Add(4 * time.Second))
			if _, err := io.ReadAll(unused); err != nil {
				t.Errorf("expected the unused connection to be closed, actual error %v", err)
			}
		}
		go func() { _ = Serve(ctx, listener, http.HandlerFunc(handler), discardLogger) }()
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(protocol == "HTTP/1.1")
		transport.Protocols.SetUnencryptedHTTP2(true)
		require.NoError(t, sendRequest(transport, "http://"+listener.Addr().String(), protocol))
	}
}

// No goroutine serves these connections after the read, as when the server lacks CPU time.
func TestClientWhoseRequestAwaitsItsHandlerIsNotStalled(t *testing.T) {
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: testConnectionLimit * memoryBytesPerConnection, Logger: discardLogger})
	require.NoError(t, err)
	defer listener.Close()
	const request = "GET / HTTP/1.1\r\nHost: a\r\n\r\n"
	for range testConnectionLimit {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer socket.Close()
		_, err = io.WriteString(socket, request)
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		defer accepted.Close()
		_, err = io.ReadFull(accepted, make([]byte, len(request)))
		require.NoError(t, err)
	}
	time.Sleep(majorityStallTimeout)
	if listener.(*limitedListener).evictIfFull() {
		t.Error("a connection was closed, although its client had sent a whole request")
	}
}

func TestRequestDoesNotArriveWithItsTLSHandshake(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "tls.pem")
	transport := writeCertificate(t, path)
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", CertificateFile: path, KeyFile: path, MemoryLimit: 1 << 30, Logger: discardLogger})
	require.NoError(t, err)
	arrivals := make(chan time.Time, 1)
	go func() {
		_ = Serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			arrival, _ := GetRequestTimes(request.Context())
			arrivals <- arrival
		}), discardLogger)
	}()
	socket, err := tls.Dial("tcp", listener.Addr().String(), transport.TLSClientConfig)
	require.NoError(t, err)
	defer socket.Close()
	const idleDuration = 100 * time.Millisecond
	time.Sleep(idleDuration)
	sendTime := time.Now()
	_, err = io.WriteString(socket, "GET / HTTP/1.1\r\nHost: test\r\n\r\n")
	require.NoError(t, err)
	if lead := sendTime.Sub(<-arrivals); lead > idleDuration/2 {
		t.Errorf("the arrival precedes the sending of the request by %s", lead)
	}
}

func TestRequestDoesNotArriveWithAPrecedingEmptyLine(t *testing.T) {
	t.Parallel()
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: 1 << 30, Logger: discardLogger})
	require.NoError(t, err)
	arrivals := make(chan time.Time, 2)
	go func() {
		_ = Serve(t.Context(), listener, http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			arrival, _ := GetRequestTimes(request.Context())
			arrivals <- arrival
		}), discardLogger)
	}()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	const request, idleDuration = "POST / HTTP/1.1\r\nHost: test\r\nContent-Length: 0\r\n\r\n", 100 * time.Millisecond
	_, err = io.WriteString(socket, request)
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	require.NoError(t, err)
	response.Body.Close()
	<-arrivals
	_, err = io.WriteString(socket, "\r\n")
	require.NoError(t, err)
	time.Sleep(idleDuration)
	sendTime := time.Now()
	_, err = io.WriteString(socket, request)
	require.NoError(t, err)
	if lead := sendTime.Sub(<-arrivals); lead > idleDuration/2 {
		t.Errorf("the arrival precedes the sending of the request by %s", lead)
	}
}
