package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"ringlog/internal/push"
)

func TestTelegrafHasAReliableConnectionOnlyIfItIsDirectAndHTTP1(t *testing.T) {
	for _, test := range []struct {
		userAgent, forwardedFor string
		protocolVersion         int
		expected                bool
	}{
		{"elastic/6.2.37 (linux-amd64)", "", 1, true},
		{"elastic/6.2.37 (linux-amd64)", "", 2, false},
		{"elastic/6.2.37 (linux-amd64)", "192.0.2.1", 1, false},
		{"elastic/7.0.32 (linux-amd64)", "", 1, false},
	} {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/_bulk", nil)
		request.ProtoMajor, request.Header = test.protocolVersion, http.Header{"User-Agent": {test.userAgent}, "X-Forwarded-For": {test.forwardedFor}}
		if actual := hasReliableConnection(request, push.ElasticsearchBulk); actual != test.expected {
			t.Errorf("%+v: hasReliableConnection returned %t", test, actual)
		}
	}
}
