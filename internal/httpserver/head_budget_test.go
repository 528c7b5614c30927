package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"ringlog/internal/require"

	"golang.org/x/sync/errgroup"
)

func TestHTTP2BodiesThatPrecedeTheirHandlersKeepTheirConnections(t *testing.T) {
	const connectionCount = 4
	const streamCount = testRequestLimit / 2 / connectionCount
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: testRequestLimit * memoryBytesPerConnection, Logger: discardLogger})
	require.NoError(t, err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The delay represents a busy scheduler. The streams' windows sum to 8 times the budget for heads.
		time.Sleep(50 * time.Millisecond)
		if AdmitTenant(request.Context(), "tenant") != nil {
			writer.WriteHeader(http.StatusTooManyRequests)
		}
		_, _ = io.Copy(io.Discard, request.Body)
	})
	go func() { _ = Serve(t.Context(), listener, handler, discardLogger) }()
	var group errgroup.Group
	for range connectionCount {
		transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1}
		transport.Protocols.SetUnencryptedHTTP2(true)
		for range streamCount {
			group.Go(func() error {
				response, err := (&http.Client{Transport: transport}).Post("http://"+listener.Addr().String(), "text/plain", strings.NewReader(strings.Repeat("x", 100_000)))
				if err != nil {
					return err
				}
				defer response.Body.Close()
				if response.StatusCode != http.StatusOK {
					return fmt.Errorf("expected status 200, actual %d", response.StatusCode)
				}
				return nil
			})
		}
	}
	require.NoError(t, group.Wait())
}
