package client

import (
	"encoding/json"
	"fmt"
	"hash/crc32"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"ringlog/internal/model"
)

func newTestClient(t *testing.T, policy RetryPolicy, handler http.HandlerFunc) *Client {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := New(Config{URL: server.URL + "/", Tenant: "acme", Token: "secret", Retry: policy})
	if err != nil {
		t.Fatal(err)
	}
	return client
}

// newLogQueryHandler answers query_range over entries, which are in forward order and have the label "stream".
// Its cursor has a timestamp, and the count and the checksum of the returned lines with that timestamp.
func newLogQueryHandler(entries []Entry) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		start, _ := time.Parse(time.RFC3339, request.FormValue("start"))
		end, _ := time.Parse(time.RFC3339, request.FormValue("end"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		selected := slices.DeleteFunc(slices.Clone(entries), func(entry Entry) bool {
			return entry.Timestamp < start.UnixNano() || entry.Timestamp >= end.UnixNano()
		})
		if request.FormValue("direction") != "forward" {
			slices.Reverse(selected)
		}
		firstIndex := 0
		if cursor := request.FormValue("cursor"); cursor != "" {
			var timestamp int64
			var tieCount int
			_, _ = fmt.Sscan(cursor, &timestamp, &tieCount)
			firstIndex = slices.IndexFunc(selected, func(entry Entry) bool { return entry.Timestamp == timestamp })
			if request.FormValue("rewind") != "true" {
				if firstIndex += tieCount; firstIndex > len(selected) || formatCursor(selected[:firstIndex]) != cursor {
					writer.WriteHeader(http.StatusConflict)
					return
				}
			}
		}
		if limit > 0 && firstIndex+limit <= len(selected) {
			selected = selected[:firstIndex+limit]
			writer.Header().Set(cursorHeader, formatCursor(selected))
		}
		values := map[string][][]any{}
		for _, entry := range selected[firstIndex:] {
			name := entry.Labels.Get("stream")
			values[name] = append(values[name], []any{strconv.FormatInt(entry.Timestamp, 10), entry.Line, struct{}{}})
		}
		result := []any{}
		for name := range values {
			result = append(result, map[string]any{"stream": map[string]string{"stream": name}, "values": values[name]})
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"data": map[string]any{"resultType": "streams", "result": result}})
	}
}

func formatCursor(returned []Entry) string {
	ties := returned[findLastTimestamp(returned):]
	return fmt.Sprint(ties[0].Timestamp, len(ties), crc32.ChecksumIEEE(fmt.Append(nil, listLines(ties))))
}

func newStreamLabels(name string) model.Labels { return model.Labels{{Name: "stream", Value: name}} }
