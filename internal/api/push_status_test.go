package api

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"ringlog/internal/status"
)

func TestOnlyAnInvalidPushGetsAStatusThatIsNotRetried(t *testing.T) {
	s := &server{Config: Config{Logger: slog.New(slog.DiscardHandler)}}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/otlp/v1/logs", nil)
	for code, expected := range map[status.Code]status.Code{400: 400, 413: 413, 429: 429, 404: 503, 409: 503, 499: 503, 500: 503, 507: 503} {
		if actual := status.GetCode(s.makeRetryable(request, status.Errorf(code, "failure"))); actual != expected {
			t.Errorf("status %d: expected %d, actual %d", code, expected, actual)
		}
	}
}
