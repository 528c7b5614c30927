package migration

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/client"
	"ringlog/internal/client/textinput"
)

// requireError requires an error that contains expectedText, or none if that is empty.
func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v; expected %q", err, expectedText)
	}
}

func newExport(t *testing.T, mock *lokiMock) (_ Export, path string) {
	return Export{Server: newClient(t, mock), Query: client.Query{Expression: `{app=~".+"}`, End: mockDuration}, ReportProgress: func(Progress) {}},
		filepath.Join(t.TempDir(), "export.jsonl")
}

func requireExported(t *testing.T, path string, entries []client.Entry) {
	t.Helper()
	content, err := os.ReadFile(path)
	requireError(t, err, "")
	var expected, actual []string
	for _, entry := range entries {
		expected = append(expected, fmt.Sprintln(entry.Timestamp, entry.Labels, entry.Line, entry.Line))
	}
	var parser rowParser
	var timestamps []int64
	rows := slices.Collect(bytes.Lines(content))
	for _, text := range rows[1 : len(rows)-1] {
		entry, err := parser.parseRow(text)
		requireError(t, err, "")
		actual = append(actual, fmt.Sprintln(entry.timestamp, entry.labels, string(entry.line), entry.metadata.Get("id")))
		timestamps = append(timestamps, entry.timestamp)
	}
	slices.Sort(expected)
	slices.Sort(actual)
	trailer := string(rows[len(rows)-1])
	if !slices.Equal(expected, actual) || !slices.IsSorted(timestamps) || trailer != fmt.Sprintf("{\"exportedLines\":%d}\n", len(entries)) {
		t.Fatalf("sorted: %t; trailer: %s; difference from the expected rows:\n%s", slices.IsSorted(timestamps), trailer, cmp.Diff(expected, actual))
	}
}

func TestExportFromLokiResumesWithEachLineOnce(t *testing.T) {
	for seed := range 12 {
		mock := newLokiMock(uint64(seed))
		mock.remainingCount = seed * seed
		export, path := newExport(t, mock)
		_, err := export.WriteFile(t.Context(), path)
		if err != nil {
			requireError(t, err, "restarting")
			if content, err := os.ReadFile(path + partialSuffix); err == nil {
				// A crash cuts a row, and the repeated command has a later range.
				requireError(t, os.WriteFile(path+partialSuffix, append(content[:len(content)-seed], "\x00\x00\n"[:seed%4]...), 0o600), "")
				export.Query.Start += 1e6
			}
			_, err = export.WriteFile(t.Context(), path)
		}
		requireError(t, err, "")
		requireExported(t, path, mock.entries)
	}
}

func TestExportFailsIfTheServerCountsMoreLines(t *testing.T) {
	mock := newLokiMock(1)
	mock.entries[3].Line, mock.hiddenLine = "hidden", "hidden"
	export, path := newExport(t, mock)
	_, err := export.WriteFile(t.Context(), path)
	requireError(t, err, "returned 79 lines but counts 80")

	other := export
	other.Source = "another tenant"
	_, err = other.WriteFile(t.Context(), path)
	requireError(t, err, "another server, tenant, query or range")
	other.SkipsVerification = true
	_, err = other.WriteFile(t.Context(), path+".unverified")
	requireError(t, err, "")
	requireExported(t, path+".unverified", slices.Concat(mock.entries[:3], mock.entries[4:]))

	mock.applyChange(func() { mock.hiddenLine = "" })
	export.ReportProgress = func(Progress) {
		_, err := other.WriteFile(t.Context(), path)
		requireError(t, err, "another export is writing")
	}
	_, err = export.WriteFile(t.Context(), path)
	requireError(t, err, "")
	_, err = export.WriteFile(t.Context(), path)
	requireError(t, err, "exists")
	requireExported(t, path, mock.entries)
}

func TestExportHasTheFormatThatItsNameSays(t *testing.T) {
	mock := newLokiMock(1)
	export, path := newExport(t, mock)
	for extension, magic := range map[string]string{".gz": "\x1f\x8b", ".zst": "\x28\xb5"} {
		lineCount, err := export.WriteFile(t.Context(), path+extension)
		requireError(t, err, "")
		content, err := os.ReadFile(path + extension)
		requireError(t, err, "")
		rowCount := int64(0)
		for _, err := range textinput.ReadLines(strings.NewReader(string(content)), textinput.Raw) {
			requireError(t, err, "")
			rowCount++
		}
		if !strings.HasPrefix(string(content), magic) || lineCount != int64(len(mock.entries)) || rowCount != lineCount+2 {
			t.Errorf("%s: the file begins with %.4q, and has %d rows for %d lines", extension, content, rowCount, lineCount)
		}
	}
	_, err := export.WriteFile(t.Context(), path+".parquet")
	requireError(t, err, "not .parquet")
	if names, _ := filepath.Glob(path + "*"); len(names) != 2 {
		t.Errorf("expected only the two exports, actual %q", names)
	}
}

func TestExportLeavesAFileThatAnotherHasFinishedSinceItsOpening(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	file, err := os.Create(path + partialSuffix)
	requireError(t, err, "")
	defer file.Close()
	requireError(t, os.Rename(file.Name(), path), "")
	requireError(t, lockPartialFile(file), "another export")
}

func TestExportAcceptsLinesThatArriveMeanwhile(t *testing.T) {
	mock := newLokiMock(1)
	export, path := newExport(t, mock)
	early := client.Entry{Labels: mock.entries[0].Labels, Timestamp: 1, Line: "ahead of the export"}
	expected := append(slices.Clone(mock.entries), early)
	export.ReportProgress = func(Progress) { mock.applyChange(func() { mock.entries = expected }) }
	_, err := export.WriteFile(t.Context(), path)
	requireError(t, err, "")
	requireExported(t, path, expected)
}

func TestExportRefusesWhatItCannotKeep(t *testing.T) {
	mock := newLokiMock(1)
	mock.entries = slices.Repeat(mock.entries[:1], mock.maxLimit+1)
	export, path := newExport(t, mock)
	for expression, expectedError := range map[string]string{
		`{app=~".+"}`: "raise its max_entries_limit_per_query", `rate({a="1"}[1m])`: "metric query", `{a="1"} | drop a`: "changes lines or labels", "{": "parse error",
	} {
		export.Query.Expression = expression
		_, err := export.WriteFile(t.Context(), path)
		requireError(t, err, expectedError)
		if files, _ := filepath.Glob(path + "*"); len(files) > 0 {
			t.Fatalf("%s leaves the files %v", expression, files)
		}
	}
}

func TestExportRefusesFieldsAmongTheStreamLabels(t *testing.T) {
	const expression, streamLabels = `{app="}"} |= "}" | json`, `{"app":"}"}`
	for labels, expectedError := range map[string]string{streamLabels: "", `{"app":"}","status":"500"}`: "those of no stream"} {
		export, path := newExport(t, nil)
		export.Query, export.SkipsVerification = client.Query{Expression: expression, End: 2}, true
		export.Server = newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.FormValue("match[]") == `{app="}"}` {
				fmt.Fprintf(writer, `{"data":[%s]}`, streamLabels)
				return
			}
			fmt.Fprintf(writer, `{"data":{"resultType":"streams","result":[{"stream":%s,"values":[["1","a"]]}]}}`, labels)
		}))
		_, err := export.WriteFile(t.Context(), path)
		requireError(t, err, expectedError)
	}
}

const (
	exampleHeader = `{"export":{"version":1}}` + "\n"
	exampleRow    = `{"timestamp":"2027-01-07T13:04:05Z","labels":{"a":"1"},"line":"x","structuredMetadata":{"b":"2"}}` + "\n"
)

func TestImportReportsInvalidInputAndMissingLines(t *testing.T) {
	var pushCount atomic.Int64
	server := newClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/query_range") {
			fmt.Fprint(writer, `{"data":{"resultType":"streams","result":[`+
				`{"stream":{"a":"1"},"values":[["1799327045000000000","x",{"structuredMetadata":{"b":"2"}}]]}]}}`)
			return
		}
		pushCount.Add(1)
		writer.WriteHeader(http.StatusNoContent)
	}))
	for _, c := range []struct {
		input, expectedError string
		expectedPushCount    int64
	}{
		{"", "has no row", 0},
		{"\n", "has no row", 0},
		{"\ufeff" + exampleRow + "\r\n", "", 1},
		{exampleRow + exampleRow, "1 lines are missing", 1},
		{exampleHeader + exampleRow, "incomplete", 0},
		{exampleHeader + exampleRow[:30], "incomplete", 0},
		{exampleHeader + exampleRow + `{"exportedLines":2}`, "had 2 lines, but now has 1", 0},
		{`{"export":{"version":4}}`, "version 4", 0},
		{exampleRow + "plain text", "row 2: invalid JSON", 0},
		{strings.Replace(exampleRow, `Z"`, `+0000"`, 1), `+0000"; expected RFC 3339`, 0},
		{strings.Replace(exampleRow, "2027", "2300", 1), "outside the range", 0},
		{strings.Replace(exampleRow, `"a"`, `"a=\"1\", b"`, 1), "label name", 0},
		{strings.Replace(exampleRow, `"2"`, "2", 1), `expected "timestamp"`, 0},
	} {
		_, err := Import{Server: server, ReportProgress: func(Progress) {}}.PushRows(t.Context(), strings.NewReader(c.input))
		requireError(t, err, c.expectedError)
		if actual := pushCount.Swap(0); actual != c.expectedPushCount {
			t.Errorf("%q gives %d pushes; expected %d", c.input, actual, c.expectedPushCount)
		}
	}
}

func FuzzParseRow(f *testing.F) {
	for _, text := range []string{exampleHeader, exampleRow, `{"exportedLines":2}`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		expected, err := new(rowParser).parseRow(text)
		if err != nil || len(expected.labels) == 0 {
			return
		}
		var printed bytes.Buffer
		entry := client.Entry{Labels: expected.labels, Timestamp: expected.timestamp, Line: string(expected.line)}
		requireError(t, client.NewLosslessPrinter(&printed).PrintResult(client.Result{Entries: []client.Entry{entry}}), "")
		actual, err := new(rowParser).parseRow(printed.Bytes())
		if err != nil || actual.timestamp != expected.timestamp || !bytes.Equal(actual.line, expected.line) || !slices.Equal(actual.labels, expected.labels) {
			t.Fatalf("%q is printed as %q, which gives %+v, error %v", text, printed.Bytes(), actual, err)
		}
	})
}
