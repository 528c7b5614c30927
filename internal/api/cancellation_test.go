package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
)

// The context of a request also ends when its client closes only its sending side, and still reads the response.
func TestCanceledRequestGets503AndCountsAs499OnlyAfterAClose(t *testing.T) {
	closed, cancel := context.WithCancel(t.Context())
	cancel()
	for expectedLabel, ctx := range map[int]context.Context{http.StatusServiceUnavailable: t.Context(), 499: closed} {
		s := &server{mux: http.NewServeMux(), requestDuration: prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: "test"}, []string{"route", "code"})}
		s.handle("GET /", func(http.ResponseWriter, *http.Request) error { return context.Canceled })
		recorder := httptest.NewRecorder()
		s.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		if recorder.Code != http.StatusServiceUnavailable || recorder.Header().Get("Retry-After") == "" {
			t.Errorf("expected status 503 with Retry-After, actual %d with %v", recorder.Code, recorder.Header())
		}
		if testutil.CollectAndCount(s.requestDuration) != 1 || !s.requestDuration.DeleteLabelValues("GET /", strconv.Itoa(expectedLabel)) {
			t.Errorf("expected the request to be counted with code %d", expectedLabel)
		}
	}
}
