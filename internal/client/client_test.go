package client

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

func TestPushIsRepeatedUnchangedAfterRetryAfter(t *testing.T) {
	slowtest.SkipIfShort(t)
	requests := make(chan string, 10)
	client := newTestClient(t, RetryPolicy{Timeout: time.Minute}, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- strings.Join([]string{request.URL.Path, request.Header.Get("X-Scope-OrgID"),
			request.Header.Get("Authorization"), request.Header.Get("Idempotency-Key"), string(body)}, " ")
		switch len(requests) {
		case 1:
			writer.Header().Set("Retry-After", "1")
			writer.WriteHeader(http.StatusTooManyRequests)
		case 2:
			panic(http.ErrAbortHandler)
		default:
			writer.WriteHeader(http.StatusNoContent)
		}
	})
	startTime := time.Now()
	if err := client.Push(t.Context(), []byte("body"), "key"); err != nil {
		t.Fatal(err)
	}
	if elapsed := time.Since(startTime); elapsed < time.Second || len(requests) != 3 {
		t.Fatalf("%d requests in %s; expected 3 in at least 1s", len(requests), elapsed)
	}
	for range 3 {
		if actual, expected := <-requests, "/loki/api/v1/push acme Bearer secret key body"; actual != expected {
			t.Errorf("request is %q; expected %q", actual, expected)
		}
	}
}

func TestPermanentErrorIsNotRetried(t *testing.T) {
	var requestCount atomic.Int64
	client := newTestClient(t, RetryPolicy{Timeout: time.Minute}, func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		http.Error(writer, "line \x1b[2J too long", http.StatusBadRequest)
	})
	err := client.Push(t.Context(), nil, "key")
	if expected := `400 Bad Request: line \u001b[2J too long`; err == nil || err.Error() != expected {
		t.Fatalf("error is %v; expected %s", err, expected)
	}
	if status.GetCode(err) != status.InvalidArgument || requestCount.Load() != 1 {
		t.Errorf("status %d after %d requests; expected 400 after 1", status.GetCode(err), requestCount.Load())
	}
}

func TestRetriesEndAtTimeout(t *testing.T) {
	client := newTestClient(t, RetryPolicy{Timeout: 50 * time.Millisecond}, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	if err := client.Push(t.Context(), nil, "key"); status.GetCode(err) != status.Unavailable {
		t.Errorf("error is %v; expected status 503", err)
	}
}

func TestNewRejectsURLWithoutScheme(t *testing.T) {
	if _, err := New(Config{URL: "localhost:3100"}); err == nil || !strings.Contains(err.Error(), "localhost:3100") {
		t.Errorf("error is %v; expected one that names the URL", err)
	}
}

// A proxy that speaks HTTP/1.0 ends a response by closing the connection, so a cut one is not a transport error.
func TestTruncatedResultIsCompleteOrAnError(t *testing.T) {
	const stream = `{"stream":{"a":"b"},"values":[["1","x"],["2","y"]]}`
	const body = `{"data":{"resultType":"streams","result":[` + stream + `,` + stream + `]}}`
	for length := range len(body) {
		if result, err := decodeResult([]byte(body[:length])); err == nil && len(result.Entries) != 4 {
			t.Errorf("%s gives %d entries and no error", body[:length], len(result.Entries))
		}
	}
}
