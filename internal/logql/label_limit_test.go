package logql_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
)

// joinNumbered joins count copies of format, each with its index.
func joinNumbered(format string, count int) string {
	parts := make([]string, count)
	for index := range parts {
		parts[index] = fmt.Sprintf(format, index)
	}
	return strings.Join(parts, ",")
}

var (
	largeValueLine = `{"x":"\n` + strings.Repeat("v", 500_000) + `","z":"1"}`
	longNamesLine  = `{"` + strings.Repeat("k", 1000) + `":{` + joinNumbered(`"%x":1`, 100_000) + `},"z":"1"}`
)

func TestLabelsOfOneEntryNeedBoundedMemory(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const maxAllocatedBytes = 128 << 20
	for name, test := range map[string]struct{ line, stages string }{
		"paths":         {largeValueLine, `| json ` + joinNumbered(`a%d="x"`, 800)},
		"logfmt":        {"x=" + strings.Repeat("v", 500_000), `| logfmt ` + joinNumbered(`a%d="x"`, 800)},
		"long names":    {longNamesLine, `| json`},
		"many parsers":  {largeValueLine, strings.Repeat(`| unpack `, 250)},
		"nested groups": {strings.Repeat("v", 200_000), "| regexp `" + strings.ReplaceAll(joinNumbered(`(?P<a%d>`, 90), ",", "") + ".*" + strings.Repeat(")", 90) + "`"},
	} {
		t.Run(name, func(t *testing.T) {
			entry := model.Entry{Timestamp: second, Line: []byte(test.line)}
			processor := parseQuery(t, `{app="a"}`+test.stages).Log.NewProcessor()
			processor.SetStream(makeKey(map[string]string{"app": "a"}))
			var result logql.Entry
			allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() { result = processor.Materialize(&entry) })
			if kind := result.Parsed.Get(model.ErrorLabel); kind != "LabelLimitErr" || result.Line != test.line || allocatedBytes > maxAllocatedBytes {
				t.Errorf("expected the line with LabelLimitErr, actual error %q, %d labels and %d allocated bytes", kind, len(result.Parsed), allocatedBytes)
			}
		})
	}
	if allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() { logql.ExtractFields([]byte(longNamesLine)) }); allocatedBytes > maxAllocatedBytes {
		t.Errorf("ExtractFields allocated %d bytes", allocatedBytes)
	}
}

func TestErrorFiltersSeeTheLabelLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	// Each field of denseLine takes the fewest bytes for its name.
	denseLine := `{"` + strings.Repeat("k", 1000) + `":{` + joinNumbered(`"%x":1`, 9000) + `},"z":"1"}`
	for _, test := range []struct {
		line, stages string
		isKept       bool
	}{
		{longNamesLine, `| json | __error__=""`, false},
		{longNamesLine, `| json | __error__!=""`, true},
		{longNamesLine, `| json | z="1" | __error__="LabelLimitErr"`, true},
		{longNamesLine, `| json | z="2" | __error__="LabelLimitErr"`, false},
		{longNamesLine, `| json | z="1" and __error_details__=~".*8 MiB.*"`, true},
		{longNamesLine, `|= "absent" | json | __error__!=""`, false},
		{longNamesLine, `| __error__="" | json`, true},
		{longNamesLine, `| json z | __error__="" | json`, true},
		{longNamesLine, `| json z | __error__!=""`, false},
		{longNamesLine, `| json | drop __error__ | __error__=""`, true},
		{longNamesLine, `| json | z=ip("10.0.0.1") | __error__!=""`, true},
		{longNamesLine, `| json | label_format e="{{.__error__}}" | e!="" | __error__!=""`, true},
		{longNamesLine, `| json | __error__="" or z="2"`, false},
		{denseLine, `| json | z="1" | __error__=""`, false},
		{denseLine, `| json | __error__!=""`, true},
		{`{"z":"1"}`, `| json | __error__!=""`, false},
		{largeValueLine, `| json | __error__=""`, true},
		{largeValueLine, `| json ` + joinNumbered(`a%d="x"`, 40) + ` | __error__=""`, false},
		{`{"x":"` + strings.Repeat("v", 12_000) + `"}`, `| json ` + joinNumbered(`a%d="x"`, 800) + ` | __error__!=""`, true},
		{"x=" + strings.Repeat("v", 12_000), `| logfmt ` + joinNumbered(`a%d="x"`, 800) + ` | __error__!=""`, true},
		{"v", "| line_format `x={{repeat 500000 __line__}}` | logfmt " + joinNumbered(`a%d="x"`, 40) + ` | __error__!=""`, true},
	} {
		run := model.Run{Key: makeKey(map[string]string{"app": "a"}), Entries: []model.Entry{{Timestamp: second, Line: []byte(test.line)}}}
		processor := parseQuery(t, `{app="a"}`+test.stages).Log.NewProcessor()
		processor.SetStream(run.Key)
		if actual := processor.Matches(&run.Entries[0]); actual != test.isKept {
			t.Errorf("%.80s keeps a line of %d bytes: %v, expected %v", test.stages, len(test.line), actual, test.isKept)
		}
		for form := range 3 {
			query := `sum(count_over_time({app="a"}` + test.stages + ` | drop __error__ [1m]))`
			result, err := evaluateCells(t, query, logql.Steps{Start: second, End: second}, logql.Limits{}, append(make([]model.Run, form), run))
			if actual := len(result.Series) > 0; actual != test.isKept || err != nil {
				t.Errorf("%.100s in form %d counts a line of %d bytes: %v, with the error %.200v; expected %v", query, form, len(test.line), actual, err, test.isKept)
			}
		}
	}
}

func TestLabelLimitGivesOneResultOnRowsAndColumns(t *testing.T) {
	slowtest.SkipIfShort(t)
	repeatedKeyLine := `{"` + strings.Repeat("k", 1000) + `":{` + strings.Repeat(`"a":1,`, 50_000) + `"a":1},"z":"1"}`
	manyNames := joinNumbered("a%d", 40)
	for index, test := range []struct {
		line, query    string
		expectedSeries int
		expectsError   bool
	}{
		{line: longNamesLine, query: `count_over_time({app="a"} | json [1m])`, expectsError: true},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | z="2" [1m])`},
		{line: longNamesLine, query: `sum by (z) (count_over_time({app="a"} | json | z="1" [1m]))`, expectedSeries: 1},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | __error__="" [1m])`},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | __error__!="" [1m])`, expectsError: true},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | __error__!="" and z="1" | drop __error__ [1m])`, expectsError: true},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | keep z [1m])`, expectedSeries: 1},
		{line: repeatedKeyLine, query: `count_over_time({app="a"} | json [1m])`, expectedSeries: 1},
		{line: largeValueLine, query: `sum by (` + manyNames + `) (count_over_time({app="a"} | json ` + joinNumbered(`a%d="x"`, 40) + ` [1m]))`, expectsError: true},
		// The labels that the filters need exceed the limit, although the first filter alone would drop the entry.
		{line: largeValueLine, query: `count_over_time({app="a"} | json ` + joinNumbered(`a%d="x"`, 40) + ` | a0="absent" | ` + joinNumbered(`a%d!=""`, 40) + ` [1m])`, expectsError: true},
		{line: longNamesLine, query: `count_over_time({app="a"} | json | z="absent" | ` + joinNumbered(`a%d=""`, 70) + ` [1m])`, expectsError: true},
	} {
		run := model.Run{Key: makeKey(map[string]string{"app": "a"}), Entries: []model.Entry{{Timestamp: second, Line: []byte(test.line)}}}
		// evaluateCells selects the form of a run by its index.
		for form := range 3 {
			result, err := evaluateCells(t, test.query, logql.Steps{Start: second, End: second}, logql.Limits{}, append(make([]model.Run, form), run))
			if isLimitError := err != nil && strings.Contains(err.Error(), "LabelLimitErr"); isLimitError != test.expectsError || len(result.Series) != test.expectedSeries {
				t.Errorf("case %d, form %d: %d series, error %.200v", index, form, len(result.Series), err)
			}
		}
	}
}

func TestCanonicalTextOfTheLongestQueryIsAccepted(t *testing.T) {
	selector := "{a=`" + strings.Repeat("\x01", 60_000) + "`}"
	for _, text := range []string{`{app="a"} | logfmt | ` + joinNumbered("a=%d", 8000), selector} {
		if _, err := logql.ParseCanonical(parseQuery(t, text).GetCanonical(0)); err != nil {
			t.Errorf("%.40q: %v", text, err)
		}
	}
	if _, err := logql.ParseCanonicalSelector(parseQuery(t, selector).String()); err != nil {
		t.Error(err)
	}
}

// A search of each character of the text in the set would take minutes.
func TestTrimFunctionsTakeLinearTime(t *testing.T) {
	entry := model.Entry{Line: []byte(strings.Repeat("é", 400_000) + "x")}
	for _, call := range []string{"trimAll $set __line__", "Trim __line__ $set", "TrimLeft __line__ $set"} {
		processor := parseQuery(t, "{app=\"a\"} | line_format `{{$set := print (repeat 400000 \"ü\") \"é\"}}{{"+call+"}}`").Log.NewProcessor()
		processor.SetStream(makeKey(map[string]string{"app": "a"}))
		if actual := processor.Materialize(&entry); actual.Line != "x" {
			t.Errorf("%s: line %.20q, labels %v", call, actual.Line, actual.Parsed)
		}
	}
}

func TestParserRetainsNoOutgrownBuffers(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	// The names take 7 MB, and their index as much again.
	const maxLiveBytes = 20 << 20
	entry := model.Entry{Timestamp: second, Line: []byte(`{"` + strings.Repeat("k", 1000) + `":{` + joinNumbered(`"%x":1`, 7000) + `}}`)}
	processor := parseQuery(t, `{app="a"} | json`).Log.NewProcessor()
	processor.SetStream(makeKey(map[string]string{"app": "a"}))
	initialBytes := memorytest.MeasureLiveAndPooledBytes(t)
	if actual := len(processor.Materialize(&entry).Parsed); actual != 7000 {
		t.Fatalf("expected 7000 labels, actual %d", actual)
	}
	if actual := memorytest.MeasureLiveAndPooledBytes(t) - initialBytes; actual > maxLiveBytes {
		t.Errorf("expected at most %d live bytes, actual %d", maxLiveBytes, actual)
	}
	runtime.KeepAlive(processor)
}
