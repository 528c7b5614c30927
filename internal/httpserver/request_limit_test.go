package httpserver

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/require"
	"ringlog/internal/slowtest"
	"ringlog/internal/wait/waittest"
)

const testRequestLimit = 128

// limitedServer admits the tenant that a request's path names, and reads the body. With the parameter work, it then runs until
// the client leaves. It has no timeout for headers, so only its limits close a connection.
type limitedServer struct {
	t                          *testing.T
	address                    string
	runningCount, refusedCount atomic.Int64
}

func startLimitedServer(t *testing.T) *limitedServer {
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: testRequestLimit * memoryBytesPerConnection, Logger: discardLogger})
	require.NoError(t, err)
	server := &limitedServer{t: t, address: listener.Addr().String()}
	go func() { _ = serveWithHeaderTimeout(t.Context(), listener, server, discardLogger, 0) }()
	return server
}

func (s *limitedServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := AdmitTenant(request.Context(), request.URL.Path); err != nil {
		s.refusedCount.Add(1)
		writer.WriteHeader(http.StatusTooManyRequests)
		return
	}
	s.runningCount.Add(1)
	defer s.runningCount.Add(-1)
	_, _ = io.Copy(io.Discard, request.Body)
	if request.URL.Query().Has("work") {
		<-request.Context().Done()
	}
}

// startRequests starts count HTTP/2 requests, each after the previous one runs or is refused. It replaces
// {index} in target with the index of each.
func (s *limitedServer) startRequests(count int, target string, isStalled bool) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	for index := range count {
		url := "http://" + s.address + strings.ReplaceAll(target, "{index}", strconv.Itoa(index))
		request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPost, url, nil)
		require.NoError(s.t, err)
		if isStalled {
			reader, writer := io.Pipe()
			context.AfterFunc(s.t.Context(), func() { writer.Close() })
			request.Body = reader
		}
		expected := s.runningCount.Load() + 1
		var hasEnded atomic.Bool
		go func() {
			defer hasEnded.Store(true)
			if response, err := transport.RoundTrip(request); err == nil {
				response.Body.Close()
			}
		}()
		for deadline := time.Now().Add(time.Minute); s.runningCount.Load() < expected && !hasEnded.Load(); time.Sleep(100 * time.Microsecond) {
			if time.Now().After(deadline) {
				s.t.Fatalf("request %d did not reach the handler", expected)
			}
		}
	}
}

func (s *limitedServer) sendRequest(target string) error {
	return sendRequest(&http.Transport{DisableKeepAlives: true}, "http://"+s.address+target, "HTTP/1.1")
}

func TestOneTenantCannotFillTheRequestLimit(t *testing.T) {
	server := startLimitedServer(t)
	server.startRequests(testRequestLimit, "/stalled", true)
	require.NoError(t, server.sendRequest("/other"))
}

func TestLargeHeadCountsAsSeveralRequests(t *testing.T) {
	server := startLimitedServer(t)
	server.startRequests(8, "/large?work&query="+strings.Repeat("x", 200<<10), false)
	if actual := server.refusedCount.Load(); actual == 0 {
		t.Error("expected a refusal")
	}
}

func TestReadinessAnswersAtTheRequestLimit(t *testing.T) {
	server := startLimitedServer(t)
	for index := range 2 {
		server.startRequests(testRequestLimit/2, fmt.Sprintf("/tenant%d-{index}?work", index), false)
	}
	if server.sendRequest("/other") == nil {
		t.Error("expected a refusal at the limit")
	}
	for _, path := range []string{"/ready", "/metrics", "/admin/ring"} {
		require.NoError(t, server.sendRequest(path))
	}
}

func TestStalledRequestsOfSeveralTenantsYieldToActiveOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	server := startLimitedServer(t)
	server.startRequests(testRequestLimit/2, "/first?work", false)
	server.startRequests(testRequestLimit/2, "/second{index}", true)
	waittest.WaitUntil(t, 30*time.Second, "another tenant is served", func() bool { return server.sendRequest("/other") == nil })
}

func TestUnfinishedHeadsStayWithinTheirBudget(t *testing.T) {
	slowtest.SkipIfShort(t)
	const connectionCount, headBytes = 32, 200 << 10
	server := startLimitedServer(t)
	var closedCount atomic.Int64
	for range connectionCount {
		socket, err := net.Dial("tcp", server.address)
		require.NoError(t, err)
		defer socket.Close()
		go func() {
			_, _ = io.WriteString(socket, "GET / HTTP/1.1\r\nHost: a\r\nCookie: "+strings.Repeat("x", headBytes))
			_, _ = io.Copy(io.Discard, socket)
			closedCount.Add(1)
		}()
	}
	const fittingCount = testRequestLimit * (4 << 10) / headBytes
	// The limit counts polls, as headPollCount does, so that a lack of CPU time extends both alike.
	const maxPollCount = int((readHeaderTimeout - 2*time.Second) / capacityPollInterval)
	for pollCount := 0; closedCount.Load() < connectionCount-fittingCount; pollCount++ {
		if pollCount == maxPollCount {
			t.Fatalf("expected %d closed connections after %d polls, actual %d", connectionCount-fittingCount, pollCount, closedCount.Load())
		}
		time.Sleep(capacityPollInterval)
	}
	// A query of 64 KiB, percent-encoded, replaces the older heads. Its body exceeds the budget, and does not count.
	for _, isHTTP2 := range []bool{false, true} {
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetHTTP1(!isHTTP2)
		transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
		response, err := (&http.Client{Transport: transport}).Post(
			"http://"+server.address+"/tenant?query="+strings.Repeat("%7B", 64<<10), "text/plain", strings.NewReader(strings.Repeat("x", 4<<20)))
		require.NoError(t, err)
		response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Errorf("isHTTP2 %t: expected status 200, actual %d", isHTTP2, response.StatusCode)
		}
	}
}
