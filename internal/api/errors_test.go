package api

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"ringlog/internal/httpserver"
)

func TestOTLPRequestThatReachesNoRouteGetsAStatusBody(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	listener, err := httpserver.Listen(httpserver.ListenConfig{
		Address: "127.0.0.1:0", MemoryLimit: 128 << 10, WriteError: WriteError, Logger: logger,
	})
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = httpserver.Serve(t.Context(), listener, NewUnavailableHandler("starting"), logger) }()
	// The listener has memory for one connection, and for no WebSocket.
	for cause, upgrade := range map[string]string{"starting": "", "concurrent WebSockets": "websocket"} {
		request := httptest.NewRequest(http.MethodPost, "http://"+listener.Addr().String()+otlpPath, nil)
		request.RequestURI, request.Header = "", http.Header{"Content-Type": {"application/json"}, "Upgrade": {upgrade}}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		var body struct {
			Code    int
			Message string
		}
		err = json.NewDecoder(response.Body).Decode(&body)
		response.Body.Close()
		if err != nil || response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") != "1" ||
			body.Code != grpcUnavailable || !strings.Contains(body.Message, cause) {
			t.Errorf("%s: actual status %d, headers %v, body %+v and error %v", cause, response.StatusCode, response.Header, body, err)
		}
	}
}
