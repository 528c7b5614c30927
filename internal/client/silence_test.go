package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/coder/websocket"

	"ringlog/internal/receipt"
)

// pipeListener accepts the in-memory connections of dial.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error   { close(l); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l pipeListener) dial(context.Context, string, string) (net.Conn, error) {
	clientSide, serverSide := net.Pipe()
	l <- serverSide
	return clientSide, nil
}

// runWithFakeNetwork calls test with a client of handler, under the fake clock of package synctest.
func runWithFakeNetwork(t *testing.T, policy RetryPolicy, handler http.HandlerFunc, test func(*testing.T, *Client)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		listener, server := make(pipeListener), &http.Server{Handler: handler, ReadHeaderTimeout: time.Hour}
		go func() { _ = server.Serve(listener) }()
		client, err := New(Config{URL: "http://127.0.0.1", Retry: policy, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: listener.dial}}})
		if err != nil {
			t.Fatal(err)
		}
		defer func() {
			server.Close()
			time.Sleep(24 * time.Hour) // Lets the handlers return.
		}()
		test(t, client)
	})
}

func TestRequestIsRetriedAfterASilentNode(t *testing.T) {
	push := func(ctx context.Context, client *Client) error { return client.Push(ctx, []byte("body"), "key") }
	query := func(ctx context.Context, client *Client) error {
		_, err := client.QueryRange(ctx, Query{})
		return err
	}
	for name, test := range map[string]struct {
		send func(context.Context, *Client) error
		// The first request gets firstBytes and nothing more. Each later one is answered after delay.
		firstBytes          string
		delay, expectedTime time.Duration
	}{
		"push":                    {push, "", 0, 15 * time.Second},
		"push over a slow link":   {push, "", 50 * time.Second, (15 + 30 + 50) * time.Second},
		"query":                   {query, "", time.Minute, 3 * time.Minute},
		"query within a response": {query, `{"data":`, 0, 15 * time.Second},
	} {
		var requestCount atomic.Int64
		runWithFakeNetwork(t, RetryPolicy{Timeout: time.Minute, SilenceTimeout: 15 * time.Second}, func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			if requestCount.Add(1) == 1 {
				if test.firstBytes != "" {
					_, _ = io.WriteString(writer, test.firstBytes)
					_ = http.NewResponseController(writer).Flush()
				}
				time.Sleep(time.Hour)
			}
			time.Sleep(test.delay)
			if request.URL.Path == "/loki/api/v1/push" {
				writer.WriteHeader(http.StatusNoContent)
			} else {
				newLogQueryHandler(nil)(writer, request)
			}
		}, func(t *testing.T, client *Client) {
			startTime := time.Now()
			if err := test.send(t.Context(), client); err != nil || time.Since(startTime).Round(time.Second) != test.expectedTime {
				t.Errorf("%s: error %v after %s; expected success after %s", name, err, time.Since(startTime), test.expectedTime)
			}
		})
	}
}

func TestTailIsDialedAgainAfterASilentNode(t *testing.T) {
	var requestCount atomic.Int64
	runWithFakeNetwork(t, RetryPolicy{Timeout: time.Minute, SilenceTimeout: 15 * time.Second}, func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			time.Sleep(time.Hour)
		}
		writer.WriteHeader(http.StatusForbidden)
	}, func(t *testing.T, client *Client) {
		if err := client.Tail(t.Context(), TailRequest{}, func(TailMessage) error { return nil }); requestCount.Load() != 2 {
			t.Errorf("%d requests, error %v; expected 2", requestCount.Load(), err)
		}
	})
}

// slowConnection writes 4 KiB in each second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 4<<10) {
		time.Sleep(time.Second)
		if _, err := c.Conn.Write(part); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

// slowResponseWriter returns a slowConnection from Hijack.
type slowResponseWriter struct{ http.ResponseWriter }

func (w slowResponseWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	connection, buffers, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err == nil {
		buffers.Writer.Reset(slowConnection{connection})
	}
	return connection, buffers, err
}

func TestTailReceivesAMessageThatTakesMinutes(t *testing.T) {
	line := strings.Repeat("x", 1<<20)
	runWithFakeNetwork(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
		receipt.Issue(writer, request)
		connection, err := websocket.Accept(slowResponseWriter{writer}, request, nil)
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = connection.CloseNow() }()
		message := `{"streams":[{"stream":{},"values":[["1","` + line + `"]]}],"arrivals":[30],"identities":"AAAAAAAAAAE="}`
		_ = connection.Write(request.Context(), websocket.MessageText, []byte(message))
	}, func(t *testing.T, client *Client) {
		_ = client.Tail(t.Context(), TailRequest{}, func(message TailMessage) error {
			if len(message.Entries) != 1 || message.Entries[0].Line != line {
				t.Errorf("%d entries and the interruption %v, expected the line", len(message.Entries), message.Interruption)
			}
			return io.EOF
		})
	})
}
