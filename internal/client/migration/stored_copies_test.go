package migration

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/push"
)

// importBesideCopies imports rows into a server that answers each query with serveQuery. It returns the lines and origins of the pushes.
func importBesideCopies(t *testing.T, skipsVerification bool, serveQuery http.HandlerFunc, rows ...string) (pushed []string, _ error) {
	server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/query_range") {
			serveQuery(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body)
		batch, err := new(push.Decoder).Decode(&push.Request{
			Format: push.LokiImport, Encoding: push.Snappy, Body: body, KeyHash: push.HashIdempotencyKey(request.Header.Get("Idempotency-Key")),
		}, push.Limits{MaxLineBytes: 1 << 20}, push.MaxBodyBytes)
		if err != nil {
			t.Errorf("decode a push: %v", err)
		}
		for _, run := range batch.Runs {
			for _, entry := range run.Entries {
				pushed = append(pushed, fmt.Sprintf("%s %x", entry.Line, entry.Origin))
			}
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	imported := Import{Server: server, SkipsVerification: skipsVerification, ReportProgress: func(Progress) {}}
	_, err := imported.PushRows(t.Context(), strings.NewReader(formatExport(2, rows...)))
	return pushed, err
}

// The query may show the copy of a failed push, which only one replica holds.
func TestImportResendsTheLinesThatAQueryShows(t *testing.T) {
	pushed, err := importBesideCopies(t, true, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, `{"data":{"resultType":"streams","result":[{"stream":{"app":"a"},"values":[["1000000","whole",`+
			`{"structuredMetadata":{"detected_level":"unknown"},"parsed":{"#identity":"abc-0"}}]]}]}}`)
	}, formatRow(1e6, "a", "whole"), formatRow(1e6+1, "a", "fine"))
	requireError(t, err, "")
	if expected := []string{"whole abc", "fine 0"}; !slices.Equal(expected, pushed) {
		t.Errorf("pushed %q; expected %q", pushed, expected)
	}
}

func TestImportPushesNothingAfterAFailedQueryForStoredLines(t *testing.T) {
	for _, c := range []struct {
		statusCode        int
		skipsVerification bool
		expectedError     string
	}{
		{http.StatusServiceUnavailable, true, "no row from 2 on was pushed"},
		{http.StatusBadRequest, false, "--no-verify imports without that query"},
		{http.StatusBadRequest, true, ""},
		{http.StatusInternalServerError, false, "--no-verify imports without that query"},
		{http.StatusInternalServerError, true, ""},
		{http.StatusForbidden, false, ""},
	} {
		pushed, err := importBesideCopies(t, c.skipsVerification, func(writer http.ResponseWriter, _ *http.Request) {
			http.Error(writer, "injected failure", c.statusCode)
		}, formatRow(1, "a", "x"))
		if requireError(t, err, c.expectedError); (len(pushed) == 0) != (err != nil) {
			t.Errorf("%+v: pushed %q with the error %v", c, pushed, err)
		}
	}
}

func TestSearchForStoredLinesReadsMoreLinesForALargerInput(t *testing.T) {
	server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"data":{"resultType":"streams","result":[%s]}}`, formatStream("a", "x"))
	}))
	finder := copyFinder{reader: rangeReader{server: server, readCount: baseReadCount}}
	entries := []importedEntry{newImportedEntry(row{timestamp: 1, labels: model.Labels{{Name: "app", Value: "a"}}}, nil, 0)}
	requireError(t, finder.assignStoredIdentities(t.Context(), entries, "source"), "")
	finder.reader.readCount += 2 * readsPerEntry
	requireError(t, finder.assignStoredIdentities(t.Context(), entries, "source"), errTooManyOtherLines.Error())
}
