package api

import (
	"bytes"
	"compress/gzip"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"pgregory.net/rapid"

	"ringlog/internal/memory/memorytest"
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

func TestRetryAfterIsFromOneToThirtySeconds(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "1", 1500 * time.Millisecond: "2", time.Hour: "30"} {
		header := http.Header{}
		statusCode := prepareErrorResponse(header, &status.Error{Code: status.RateLimited, RetryAfter: delay, Cause: io.EOF})
		if actual := header.Get("Retry-After"); statusCode != http.StatusTooManyRequests || actual != expected {
			t.Errorf("%s: expected 429 with %s, actual %d with %s", delay, expected, statusCode, actual)
		}
	}
}

// stalledWriter blocks in its first Write of more than a gzip header, until resume is closed.
type stalledWriter struct {
	http.ResponseWriter
	reportStall func()
	resume      <-chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	if len(data) > 100 {
		w.reportStall()
		<-w.resume
	}
	return len(data), nil
}

func TestStalledGzipResponsesHoldNoCompressor(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const responseCount, maxBytesPerResponse = 100, 4 * responseChunkBytes
	lines := make([]string, 10_000)
	for index := range lines {
		lines[index] = rand.Text()
	}
	request := httptest.NewRequest(http.MethodGet, "/", nil)
	request.Header.Set("Accept-Encoding", "gzip")
	var stalls, responses sync.WaitGroup
	resume, initialBytes := make(chan struct{}), memorytest.MeasureLiveBytes(t)
	stalls.Add(responseCount)
	for range responseCount {
		writer := stalledWriter{httptest.NewRecorder(), sync.OnceFunc(stalls.Done), resume}
		responses.Go(func() { writeList(writer, request, lines, (*jsonStream).writeString) })
	}
	stalls.Wait()
	if actual := (memorytest.MeasureLiveBytes(t) - initialBytes) / responseCount; actual > maxBytesPerResponse {
		t.Errorf("expected at most %d bytes for each response, actual %d", maxBytesPerResponse, actual)
	}
	close(resume)
	responses.Wait()
}

func TestGzipOutputRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var compressed, expected bytes.Buffer
		output := newGzipOutput(&compressed)
		for _, size := range rapid.SliceOfN(rapid.IntRange(0, 5*responseChunkBytes), 0, 4).Draw(t, "sizes") {
			data := bytes.Repeat([]byte(rand.Text()), size/20+1)[:size]
			expected.Write(data)
			_, _ = output.Write(data)
		}
		output.writeTrailer()
		reader, err := gzip.NewReader(&compressed)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(expected.Bytes(), actual) {
			t.Fatalf("decoded %d of %d bytes, with error %v", len(actual), expected.Len(), err)
		}
	})
}
