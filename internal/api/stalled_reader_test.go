package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/httpserver"
	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/slowtest"
)

// suspendedConnection stops reading for good once isSuspended is set, as the socket of a stopped process does.
type suspendedConnection struct {
	net.Conn
	ctx         context.Context
	isSuspended *atomic.Bool
}

func (c suspendedConnection) Read(buffer []byte) (int, error) {
	if c.isSuspended.Load() {
		<-c.ctx.Done()
	}
	return c.Conn.Read(buffer)
}

func TestSuspendedHTTP2ReaderLosesItsResultWhenAnotherTenantWaits(t *testing.T) {
	slowtest.SkipIfShort(t)
	s := newAdmissionServer(t)
	resultRequest := memory.Request{Class: memory.LogResult, Tenant: "stalled", Bytes: s.Memory.GetMaxBytes(memory.LogResult)}
	var isSuspended atomic.Bool
	isReserved := make(chan struct{})
	serve := newTestQueryHandler(s, func(writer http.ResponseWriter, request *http.Request, _ string) error {
		reservation, err := s.Memory.Reserve(request.Context(), resultRequest)
		reservation.ReleaseAfterResponse(request.Context())
		isSuspended.Store(true)
		close(isReserved)
		for chunk := make([]byte, 1<<20); err == nil; {
			_, err = writer.Write(chunk)
		}
		return err
	})
	listener, err := httpserver.Listen(httpserver.ListenConfig{Address: "127.0.0.1:0", MemoryLimit: memorytest.MinLimitBytes})
	if err != nil {
		t.Fatal(err)
	}
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { _ = serve(writer, request, "stalled") })
	go func() { _ = httpserver.Serve(t.Context(), listener, handler, slog.New(slog.DiscardHandler)) }()

	// The windows exceed the socket buffers, as those of curl do.
	transport := &http.Transport{
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1 << 30},
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			socket, err := net.Dial(network, address)
			return suspendedConnection{socket, t.Context(), &isSuspended}, err
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	go func() {
		if response, err := (&http.Client{Transport: transport}).Get("http://" + listener.Addr().String()); err == nil {
			<-t.Context().Done()
			response.Body.Close()
		}
	}()
	<-isReserved
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	resultRequest.Tenant = "other"
	if _, err := s.Memory.Reserve(ctx, resultRequest); err != nil {
		t.Fatal(err)
	}
}
