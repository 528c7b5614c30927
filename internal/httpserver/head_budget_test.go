package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

func TestHTTP2BodiesThatPrecedeTheirHandlersKeepTheirConnections(t *testing.T) {
	for _, bodyBytes := range []int{bodyBytesPerWeight, 100_000, 2 * streamWindowBytes} {
		t.Run(fmt.Sprint(bodyBytes), func(t *testing.T) { checkEarlyBodies(t, bodyBytes) })
	}
}

// checkEarlyBodies sends bodies of bodyBytes, whose weights sum to half of the request limit.
func checkEarlyBodies(t *testing.T, bodyBytes int) {
	const connectionCount = 4
	streamCount := testRequestLimit / 2 / connectionCount / (1 + getBodyWeight(int64(bodyBytes)))
	listener, err := Listen(ListenConfig{Address: "127.0.0.1:0", MemoryLimit: testRequestLimit * memoryBytesPerConnection, Logger: discardLogger})
	requireNoError(t, err)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The delay represents a busy scheduler. The buffered bodies sum to 8 times the budget for heads.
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
				response, err := (&http.Client{Transport: transport}).Post("http://"+listener.Addr().String(), "text/plain", strings.NewReader(strings.Repeat("x", bodyBytes)))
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
	requireNoError(t, group.Wait())
}
