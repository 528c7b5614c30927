package migration

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/push"
)

func formatRow(timestamp int64, app, line string) string {
	return fmt.Sprintf(`{"timestamp":%q,"labels":{"app":%q},"line":%q}`+"\n", formatTime(timestamp), app, line)
}

func formatExport(version int, rows ...string) string {
	return fmt.Sprintf(`{"export":{"version":%d,"source":"abcdef"}}`+"\n%s"+`{"exportedLines":%d}`+"\n", version, strings.Join(rows, ""), len(rows))
}

// importRows imports input into a server that accepts each push, and answers each query with the JSON array streams.
func importRows(t *testing.T, input, streams string) (ImportResult, error) {
	server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/query_range") {
			fmt.Fprintf(writer, `{"data":{"resultType":"streams","result":[%s]}}`, streams)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	return Import{Server: server, ReportProgress: func(Progress) {}}.PushRows(t.Context(), strings.NewReader(input))
}

// formatStream returns a stream of a response, whose lines have the timestamp 1.
func formatStream(app string, lines ...string) string {
	var values []string
	for _, line := range lines {
		values = append(values, fmt.Sprintf(`["1",%q,{"structuredMetadata":{"detected_level":"unknown"}}]`, line))
	}
	return fmt.Sprintf(`{"stream":{"app":%q,"service_name":%[1]q},"values":[%s]}`, app, strings.Join(values, ","))
}

func TestImportIsVerifiedOnlyWithEachLineOnceAndInOrder(t *testing.T) {
	input := formatExport(1, formatRow(1, "a", "x"), formatRow(1, "a", "y"), formatRow(1, "a", "y"), formatRow(1, "b", "z"))
	otherStream := "," + formatStream("b", "z")
	for _, c := range []struct{ streams, expectedError string }{
		{formatStream("a", "x", "y", "y") + otherStream, ""},
		{formatStream("a", "other", "x", "y", "other", "y") + otherStream + "," + formatStream("c", "x"), ""},
		{formatStream("a", "x", "y", "other") + otherStream, "1 lines are missing"},
		{formatStream("a", "x", "y", "y") + "," + formatStream("c", "z"), "1 lines are missing"},
		{strings.Replace(formatStream("a", "x", "y", "y"), "detected_level", "ringlog_truncated", 1) + otherStream, "1 lines are missing or changed"},
		{formatStream("a", "x", "y", "y", "x") + otherStream, "1 lines are stored more often"},
		{formatStream("a", "y", "x", "y") + otherStream, "3 lines with equal timestamps have another order"},
	} {
		result, err := importRows(t, input, c.streams)
		requireError(t, err, c.expectedError)
		if result.IsVerified != (err == nil) {
			t.Errorf("%s: IsVerified is %t with the error %v", c.streams, result.IsVerified, err)
		}
	}
}

func TestImportRefusesRowsWhoseTiesWouldBeReversed(t *testing.T) {
	tie, stored := formatRow(1, "a", "x")+formatRow(1, "a", "y"), formatStream("a", "x", "y")
	for input, expectedError := range map[string]string{
		formatRow(2, "a", "z") + tie: "--direction forward",
		tie + formatRow(0, "a", "z"): "--direction forward",
		tie:                          "do not show whether",
		formatExport(2, formatRow(2, "a", "x"), formatRow(1, "a", "y")): "older than the previous one",
		// These are stored, but the mock lacks z.
		tie + formatRow(2, "a", "z"):                    "1 lines are missing",
		formatRow(2, "a", "z") + formatRow(1, "a", "x"): "1 lines are missing",
	} {
		_, err := importRows(t, input, stored)
		requireError(t, err, expectedError)
	}
}

// The digest of version 1 is that of the pushes of the release b4d8a7ee. With other identities, a repeated import would store lines twice.
func TestIdentitiesOfImportedEntriesArePartOfTheFormat(t *testing.T) {
	start := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	var rows []string
	for index := range int64(1500) {
		timestamp := start.UnixNano() + min(index/3, 200)*1e6
		rows = append(rows, formatRow(timestamp, "coarse", fmt.Sprint(index%2, strings.Repeat("x", 1500))))
		if index < 600 && index%3 == 2 {
			rows = append(rows, formatRow(timestamp+1, "fine", "y"))
		}
	}
	for version, expectedDigest := range map[int]string{1: "4c69c67ded7ad19e", 2: "c5ee8bebd260af0c"} {
		var identities []string
		server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/query_range") {
				fmt.Fprint(writer, `{"data":{"resultType":"streams","result":[]}}`)
				return
			}
			body, readError := io.ReadAll(request.Body)
			pushed := push.Request{Body: body, KeyHash: push.HashIdempotencyKey(request.Header.Get("Idempotency-Key")), Arrival: start.UnixMicro()}
			if request.URL.Path == "/import/push" {
				pushed.Format, pushed.Encoding = push.LokiImport, push.Snappy
			}
			batch, err := new(push.Decoder).Decode(&pushed, push.Limits{MaxLineBytes: 1 << 20}, push.MaxBodyBytes)
			if err := cmp.Or(readError, err); err != nil || batch.Rejection.EntryCount > 0 {
				t.Errorf("decode a push: error %v, rejection %+v", err, batch.Rejection)
			}
			for _, run := range batch.Runs {
				for _, entry := range run.Entries {
					identities = append(identities, fmt.Sprintln(run.Key.Labels(), entry.Timestamp, entry.Origin, entry.Occurrence, string(entry.Line)))
				}
			}
			writer.WriteHeader(http.StatusNoContent)
		}))
		input := formatExport(version, rows[:700]...) + formatExport(version, rows[500:]...)
		_, err := Import{Server: server, SkipsVerification: true, ReportProgress: func(Progress) {}}.PushRows(t.Context(), strings.NewReader(input))
		requireError(t, err, "")
		slices.Sort(identities)
		if actual := fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(identities, "")))); actual != expectedDigest {
			t.Errorf("version %d: the identities have the digest %s; expected %s", version, actual, expectedDigest)
		}
	}
}
