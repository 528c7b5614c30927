package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
)

func TestOnlyADisconnectedClientGets499(t *testing.T) {
	s := &server{mux: http.NewServeMux(), requestDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "test"}, []string{"route", "code"})}
	s.handle("GET /", writeTextError, func(http.ResponseWriter, *http.Request) error { return context.Canceled })
	disconnected, cancel := context.WithCancel(t.Context())
	cancel()
	for expected, ctx := range map[int]context.Context{http.StatusServiceUnavailable: t.Context(), 499: disconnected} {
		recorder := httptest.NewRecorder()
		s.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		if recorder.Code != expected {
			t.Errorf("expected status %d, actual %d", expected, recorder.Code)
		}
	}
}
