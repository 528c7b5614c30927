package api

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/client"
	"ringlog/internal/goldentest"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

func TestEntryListEqualsJSON(t *testing.T) {
	first, second := model.Labels{{Name: "app", Value: `"a"`}}, model.Labels{{Name: "app", Value: "b"}, {Name: "pod", Value: "é"}}
	metadata := model.Labels{{Name: "trace", Value: "t"}}
	entries := []logql.Entry{
		{Timestamp: 1 << 62, Line: "tab\t\"quote\"\n", Stream: first, Metadata: metadata},
		{Timestamp: 9, Line: "invalid \xff\xfe", Stream: second},
		{Timestamp: 8, Stream: first, Metadata: metadata, Parsed: model.Labels{{Name: "n", Value: "1"}}},
		{Timestamp: 7, Line: "shared", Stream: second, Metadata: metadata},
		{Timestamp: -1, Line: "no labels"},
	}
	var list, document jsonStream
	list.writeEntryList(entries)
	document.writeLogResult(logs.Result{Entries: entries}, true)
	goldentest.RequireBytes(t, "v1.entries", list.buffer)
	decode := func(mediaType string, body []byte) (page client.Result, err error) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !acceptsEntryList(request) {
				t.Errorf("the header Accept is %q", request.Header.Get("Accept"))
			}
			setMediaType(writer.Header(), mediaType)
			_, _ = bytes.NewReader(body).WriteTo(writer)
		}))
		defer server.Close()
		reader, _ := client.New(client.Config{URL: server.URL})
		for page, err = range reader.QueryPages(t.Context(), client.Query{}, client.MaxPageSize) {
		}
		return page, err
	}
	expected, expectedErr := decode(jsonMediaType, document.buffer)
	actual, err := decode(model.EntryListMediaType, list.buffer)
	if difference := cmp.Diff(expected, actual); difference != "" || err != nil || expectedErr != nil {
		t.Errorf("the errors are %v and %v; -JSON +list:\n%s", expectedErr, err, difference)
	}
	for length := range len(list.buffer) {
		if _, err := decode(model.EntryListMediaType, list.buffer[:length]); err == nil {
			t.Errorf("the first %d of %d bytes give no error", length, len(list.buffer))
		}
	}
}
