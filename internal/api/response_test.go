package api

import (
	"compress/gzip"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"pgregory.net/rapid"

	"ringlog/internal/status"
)

func TestJSONStringReplacesExactlyTheInvalidBytes(t *testing.T) {
	fragment := rapid.OneOf(rapid.SliceOf(rapid.Byte()), rapid.Map(rapid.String(), func(text string) []byte { return []byte(text) }))
	rapid.Check(t, func(t *rapid.T) {
		text := slices.Concat(rapid.SliceOf(fragment).Draw(t, "fragments")...)
		encoded := appendJSONString(nil, string(text))
		var actual string
		if err := json.Unmarshal(encoded, &actual); err != nil || !utf8.Valid(encoded) {
			t.Fatalf("%q is not valid UTF-8 JSON: %v", encoded, err)
		}
		if expected := string([]rune(string(text))); actual != expected {
			t.Fatalf("expected %q, actual %q", expected, actual)
		}
	})
}

func TestStreamedResponseHonorsAcceptEncoding(t *testing.T) {
	expected := slices.Repeat([]string{strings.Repeat("x", 1000)}, 500)
	for acceptEncoding, expectsGzip := range map[string]bool{"": false, "gzip": true, "br, GZIP; q=0.5": true, "gzip;q=0": false} {
		request, recorder := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		request.Header.Set("Accept-Encoding", acceptEncoding)
		streamJSON(recorder, request, func(stream *jsonStream) { writeArray(stream, expected, stream.writeString) })
		if isGzip := recorder.Header().Get("Content-Encoding") == "gzip"; isGzip != expectsGzip {
			t.Fatalf("%q: expected gzip %t, actual %t", acceptEncoding, expectsGzip, isGzip)
		}
		var body io.Reader = recorder.Body
		if expectsGzip {
			var err error
			if body, err = gzip.NewReader(body); err != nil {
				t.Fatal(err)
			}
		}
		var actual []string
		if err := json.NewDecoder(body).Decode(&actual); err != nil || !slices.Equal(expected, actual) {
			t.Errorf("%q: decoded %d elements with error %v", acceptEncoding, len(actual), err)
		}
	}
}

func TestRetryAfterIsFromOneToFiveSeconds(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "1", 1500 * time.Millisecond: "2", time.Hour: "5"} {
		header := http.Header{}
		statusCode := prepareErrorResponse(header, &status.Error{Code: status.RateLimited, RetryAfter: delay, Cause: io.EOF})
		if actual := header.Get("Retry-After"); statusCode != http.StatusTooManyRequests || actual != expected {
			t.Errorf("%s: expected 429 with %s, actual %d with %s", delay, expected, statusCode, actual)
		}
	}
}
