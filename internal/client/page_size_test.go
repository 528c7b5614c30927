package client

import (
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"ringlog/internal/slowtest"
)

func newNumberedEntries(count int) []Entry {
	entries := make([]Entry, count)
	for index := range entries {
		entries[index] = Entry{Labels: newStreamLabels("a"), Timestamp: int64(index / 3), Line: strconv.Itoa(index)}
	}
	return entries
}

func readAllLines(t *testing.T, client *Client, query Query, maxPageSize int) (lines []string) {
	t.Helper()
	for page, err := range client.QueryPages(t.Context(), query, maxPageSize) {
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, listLines(page.Entries)...)
	}
	return lines
}

func listLines(entries []Entry) (lines []string) {
	for _, entry := range entries {
		lines = append(lines, entry.Line)
	}
	return lines
}

func TestPageThatIsTooLargeIsRequestedInParts(t *testing.T) {
	entries := newNumberedEntries(2000)
	for name, test := range map[string]struct {
		maxLimit int
		fail     http.HandlerFunc
	}{
		"memory": {40, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "the result needs more than 154 MiB of memory; narrow the query", http.StatusBadRequest)
		}},
		"query timeout": {firstPageSize, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusGatewayTimeout) }},
		"disconnected reader": {40, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "1000")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			client := newTestClient(t, RetryPolicy{}, func(writer http.ResponseWriter, request *http.Request) {
				if limit, _ := strconv.Atoi(request.FormValue("limit")); limit > test.maxLimit {
					test.fail(writer, request)
				} else {
					newLogQueryHandler(entries)(writer, request)
				}
			})
			if actual := readAllLines(t, client, Query{End: 1000, Forward: true}, MaxPageSize); !slices.Equal(actual, listLines(entries)) {
				t.Errorf("%d lines differ from the expected %d", len(actual), len(entries))
			}
		})
	}
}

func TestPagesFitASlowLink(t *testing.T) {
	slowtest.SkipIfShort(t)
	entries := newNumberedEntries(20_000)
	// The server ends a response after 2 minutes.
	for _, bytesPerSecond := range []int{1000, 50} {
		runWithFakeNetwork(t, RetryPolicy{SilenceTimeout: 15 * time.Second}, func(writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			newLogQueryHandler(entries)(recorder, request)
			maps.Copy(writer.Header(), recorder.Header())
			for seconds := 0; seconds < 120 && recorder.Body.Len() > 0 && request.Context().Err() == nil; seconds++ {
				_, _ = writer.Write(recorder.Body.Next(bytesPerSecond))
				_ = http.NewResponseController(writer).Flush()
				time.Sleep(time.Second)
			}
		}, func(t *testing.T, client *Client) {
			limit := 20 * bytesPerSecond
			if actual := readAllLines(t, client, Query{End: 10_000, Forward: true, Limit: limit}, MaxPageSize); !slices.Equal(actual, listLines(entries[:limit])) {
				t.Errorf("at %d bytes a second, %d lines differ from the expected %d", bytesPerSecond, len(actual), limit)
			}
		})
	}
}
