package logql_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"go.yaml.in/yaml/v3"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

const second = int64(time.Second)

func loadCases[Case any](t testing.TB, path string) []Case {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	var cases []Case
	if err := decoder.Decode(&cases); err != nil {
		t.Fatal(err)
	}
	return cases
}

func parseQuery(t testing.TB, text string) *logql.Query {
	t.Helper()
	query, err := logql.Parse(text)
	if err != nil {
		t.Fatalf("Parse(%s): %v", text, err)
	}
	return query
}

func makeKey(labels map[string]string) model.StreamKey {
	return model.AppendStreamKey(nil, model.LabelsFromMap(labels))
}

func makeMetadata(values map[string]string) (metadata model.Metadata) {
	for _, label := range model.LabelsFromMap(values) {
		metadata = model.AppendMetadataPair(metadata, label.Name, label.Value)
	}
	return metadata
}

// passesFilter reports whether a scan for pipeline delivers line.
func passesFilter(pipeline *logql.Pipeline, line []byte) bool {
	filter := pipeline.NewScanOptions(block.KeyRange{}, model.AllTime).LineFilter
	return filter == nil || filter.Requirement().Match(line)
}

// addRun adds run to partial as entries, from a byte-compressed block, or from a shredded block, by form.
func addRun(t testing.TB, leaf *logql.Leaf, partial *logql.Partial, run model.Run, form int) error {
	if !leaf.Pipeline.Selector().Matches(run.Key) || len(run.Entries) == 0 {
		return nil
	}
	if form%3 == 2 {
		return partial.Add(run)
	}
	run.Entries = slices.Clone(run.Entries)
	for index := range run.Entries {
		run.Entries[index].Position = uint32(index)
		run.Entries[index].Occurrence = uint32(index)
	}
	scan := blocktest.StoreRuns(t, []block.Codec{block.CodecShred, block.CodecMinLZ}[form%3], run)
	options := leaf.NewScanOptions(block.KeyRange{}, model.AllTime)
	options.SkipTimes = true
	return scan(options, partial.AddRows)
}

// evaluateCells computes a metric query as a cluster does, with one serialized partial for each leaf and cell.
func evaluateCells(t testing.TB, text string, steps logql.Steps, limits logql.Limits, cells ...[]model.Run) (logql.Result, error) {
	query, err := logql.Parse(text)
	if err != nil {
		return logql.Result{}, err
	}
	var totals []*logql.Partial
	for _, leaf := range query.Metric.Leaves() {
		total := leaf.NewPartial(steps, limits)
		for _, cell := range cells {
			partial := leaf.NewPartial(steps, limits)
			for index, run := range cell {
				if err := addRun(t, leaf, partial, run, index); err != nil {
					return logql.Result{}, err
				}
			}
			encoded, err := partial.MarshalBinary()
			if err != nil {
				t.Fatal(err)
			}
			if err := total.MergeBinary(encoded); err != nil {
				return logql.Result{}, err
			}
		}
		totals = append(totals, total)
	}
	return query.Metric.Evaluate(t.Context(), steps, totals, limits)
}

func checkError(t *testing.T, subject string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || status.GetCode(err) != status.InvalidArgument {
		t.Errorf("%.200s: error is %v; expected an InvalidArgument with %q", subject, err, expected)
	}
}

type stageCase struct {
	Line, Stages     string
	Metadata, Labels map[string]string
	Output           *string
	Dropped          bool
	RemovesApp       bool `yaml:"removes_app"`
}

func TestStageCases(t *testing.T) {
	for _, test := range loadCases[stageCase](t, "testdata/stages.yaml") {
		t.Run(test.Stages, func(t *testing.T) {
			pipeline := parseQuery(t, parseQuery(t, `{app="a"} `+test.Stages).String()).Log
			entry := model.Entry{Line: []byte(test.Line), Metadata: makeMetadata(test.Metadata), Level: model.LevelWarn}
			processor := pipeline.NewProcessor()
			processor.SetStream(makeKey(map[string]string{"app": "a"}))
			if actual := processor.Matches(&entry); actual == test.Dropped {
				t.Fatalf("Matches(%q) = %v", test.Line, actual)
			}
			if test.Dropped {
				return
			}
			if !passesFilter(pipeline, entry.Line) {
				t.Errorf("the block filter drops %q", test.Line)
			}
			result := processor.Materialize(&entry)
			if test.Output == nil {
				test.Output = &test.Line
			}
			if result.Line != *test.Output {
				t.Errorf("line is %q; expected %q", result.Line, *test.Output)
			}
			actual := result.Labels().Map()
			if (actual["app"] != "a") != test.RemovesApp {
				t.Errorf("app is %q", actual["app"])
			}
			for _, name := range []string{"app", "detected_level", "__error_details__"} {
				delete(actual, name)
			}
			if difference := cmp.Diff(test.Labels, actual, cmpopts.EquateEmpty()); difference != "" {
				t.Errorf("labels of %q (-expected +actual):\n%s", test.Line, difference)
			}
		})
	}
}

func makeExampleRuns() []model.Run {
	makeEntry := func(seconds int64, line string) model.Entry {
		return model.Entry{Timestamp: seconds * second, Line: []byte(line), Level: model.LevelWarn}
	}
	return []model.Run{
		{
			Key:     makeKey(map[string]string{"app": "a", "host": "x"}),
			Entries: []model.Entry{makeEntry(10, "v=1"), makeEntry(20, "v=3"), makeEntry(60, "v=8")},
		},
		{Key: makeKey(map[string]string{"app": "a", "host": "y"}), Entries: []model.Entry{makeEntry(30, "v=4")}},
	}
}

type metricCase struct{ Query, Expected, Error string }

var expandAbbreviations = strings.NewReplacer(
	"$S", `{app="a"}`, "$U", `{app="a"} | logfmt | unwrap v`, "$C", `sum by (host) (count_over_time({app="a"}[1m]))`,
).Replace

func TestMetricCases(t *testing.T) {
	for _, test := range loadCases[metricCase](t, "testdata/metrics.yaml") {
		text, steps := expandAbbreviations(test.Query), logql.Steps{Start: 60 * second, End: 60 * second}
		if test.Error != "" {
			_, err := evaluateCells(t, text, steps, logql.Limits{}, makeExampleRuns())
			checkError(t, test.Query, err, test.Error)
			continue
		}
		result, err := evaluateCells(t, parseQuery(t, text).String(), steps, logql.Limits{}, makeExampleRuns())
		var samples []string
		for _, series := range result.Series {
			samples = append(samples, fmt.Sprint(series.Labels, " ", series.Points[0].Value))
		}
		if actual := strings.Join(samples, ", "); err != nil || actual != test.Expected {
			t.Errorf("%s = %s, %v; expected %s", test.Query, actual, err, test.Expected)
		}
	}
}

func TestResultTypes(t *testing.T) {
	instant, ranged := logql.Steps{Start: 4e18, End: 4e18}, logql.Steps{Start: 5, End: 12, Step: 5}
	for _, test := range []struct {
		query    string
		steps    logql.Steps
		expected string
	}{
		{"vector(1)+vector(1)", instant, "{vector [{{} [{4000000000000000000 2}]}]}"},
		{"1+1", instant, "{scalar [{{} [{4000000000000000000 2}]}]}"},
		{"1+1", ranged, "{matrix [{{} [{5 2} {10 2}]}]}"},
	} {
		result, err := evaluateCells(t, test.query, test.steps, logql.Limits{})
		if actual := fmt.Sprint(result); err != nil || actual != test.expected {
			t.Errorf("%s at %v = %s, %v; expected %s", test.query, test.steps, actual, err, test.expected)
		}
	}
}

func TestLabelCategories(t *testing.T) {
	processor := parseQuery(t, `{app="a"} | logfmt | label_format env="prod"`).Log.NewProcessor()
	processor.SetStream(makeKey(map[string]string{"app": "a", "env": "dev", "service_name": "s"}))
	actual := processor.Materialize(&model.Entry{
		Timestamp: 7, Line: []byte("n=a\xff"), Metadata: makeMetadata(map[string]string{"trace": "t"}), Level: model.LevelInfo,
	})
	expected := logql.Entry{
		Timestamp: 7,
		Line:      "n=a\xff",
		Stream:    model.LabelsFromMap(map[string]string{"app": "a", "service_name": "s"}),
		Metadata:  model.LabelsFromMap(map[string]string{"detected_level": "info", "trace": "t"}),
		Parsed:    model.LabelsFromMap(map[string]string{"env": "prod", "n": "a\xff"}),
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Errorf("(-expected +actual):\n%s", difference)
	}
}

func TestColumns(t *testing.T) {
	for text, expected := range map[string]logql.Columns{
		"sum by (detected_level) (count_over_time($S | drop __error__ [1m]))":                                          {},
		"sum by (detected_level) (count_over_time($S |= `` | json | logfmt | drop __error__, __error_details__ [1m]))": {},
		"sum by (level, detected_level) (count_over_time($S | drop __error__ [1m]))":                                   {MetadataNames: []string{"level"}},
		"sum(rate($S | a_extracted=`1` [1m]))":                                                                         {MetadataNames: []string{"a", "a_extracted"}},
		"count_over_time($S | keep host [1m])":                                                                         {MetadataNames: []string{"host"}},
		"sum by (app, service_name) (rate($S[1m]))":                                                                    {},
		"sum by (app_extracted) (rate($S[1m]))":                                                                        {MetadataNames: []string{"app", "app_extracted"}},
		"count_over_time($S[1m])":                                                                                      {AllMetadata: true},
		"sum(bytes_rate($S[1m]))":                                                                                      {Lines: true},
		"sum(rate($S != `x` [1m]))":                                                                                    {Lines: true},
	} {
		actual := parseQuery(t, expandAbbreviations(text)).Metric.Leaves()[0].Pipeline.Columns()
		if !cmp.Equal(expected, actual, cmpopts.EquateEmpty()) {
			t.Errorf("columns of %s are %+v; expected %+v", text, actual, expected)
		}
	}
}

func TestLineFilterDecidesOnlyLiterals(t *testing.T) {
	for stages, expected := range map[string]bool{
		"|= `a`": false, "|= `a` or `b` |= `c`": false, "|~ `(?i).*(error|fatal).*`": false,
		"|= `a` |= `b` |= `c` |= `d`": false, "|= `a` != `b`": false, "|~ `(?i)disk`": false, "!~ `(?i)disk`": true,
		"|~ `a+b`": true, "|~ `^a`": true,
		"|~ `a|`": false, "!~ `a|`": true, "|~ `A(?i)b`": true, "|> `a<_>`": true, "|= ip(`10.0.0.1`)": true, "| decolorize |= `a`": true,
	} {
		leaf := parseQuery(t, `sum(rate({app="a"} `+stages+` [1m]))`).Metric.Leaves()[0]
		if actual := leaf.ReadsLines(); actual != expected {
			t.Errorf("%s needs lines: %v; expected %v", stages, actual, expected)
		}
	}
}

func TestLimits(t *testing.T) {
	var runs []model.Run
	for index := range 1000 {
		key := makeKey(map[string]string{"app": "a", "id": fmt.Sprint(index)})
		runs = append(runs, model.Run{Key: key, Entries: []model.Entry{{Timestamp: second}}})
	}
	steps := logql.Steps{Start: second, End: 1000 * second, Step: second}
	result, err := evaluateCells(t, `sum(count_over_time({app="a"}[1s]))`, steps, logql.Limits{MaxSeries: 1, MaxBytes: 1000}, runs)
	if err != nil || fmt.Sprint(result.Series) != "[{{} [{1000000000 1000}]}]" {
		t.Errorf("a sum over 1000 streams within the limits of one series gives %v, %v", result, err)
	}
	_, err = evaluateCells(t, `count_over_time({app="a"}[1s])`, steps, logql.Limits{MaxSeries: 999}, runs[:500], runs[500:])
	checkError(t, "MaxSeries", err, "more than 999 series")
	_, err = evaluateCells(t, `count_over_time({app="a"}[1s])`, steps, logql.Limits{MaxBytes: 1000}, runs)
	checkError(t, "MaxBytes of a partial", err, "more than 1000 bytes")
	_, err = evaluateCells(t, `count_over_time({app="a"}[1h])`, steps, logql.Limits{MaxBytes: 1 << 20}, runs)
	checkError(t, "MaxBytes of a result", err, "more than 1048576 bytes")

	checkError(t, "step count", logql.Steps{End: 11001, Step: 1}.Validate(), "the limit is 11000")
	checkError(t, "step", logql.Steps{End: 1}.Validate(), "must be positive")
	checkError(t, "order", logql.Steps{Start: 1, Step: 1}.Validate(), "before start")
}

func TestPartialMergeAndTimeRange(t *testing.T) {
	plan := parseQuery(t, expandAbbreviations("sum(sum_over_time($U [30s] offset 5s))")).Metric
	leaf, steps := plan.Leaves()[0], logql.Steps{Start: 35 * second, End: 70 * second, Step: 30 * second}
	if actual, expected := leaf.GetTimeRange(steps), (model.TimeRange{Min: 1, Max: 60 * second}); actual != expected {
		t.Errorf("time range is %v; expected %v", actual, expected)
	}
	total := leaf.NewPartial(steps, logql.Limits{})
	for _, run := range makeExampleRuns() {
		partial := leaf.NewPartial(steps, logql.Limits{})
		if err := errors.Join(partial.Add(run), total.Merge(partial)); err != nil || partial.Size() == 0 {
			t.Fatalf("a partial has the size %d and the error %v", partial.Size(), err)
		}
	}
	result, err := plan.Evaluate(t.Context(), steps, []*logql.Partial{total}, logql.Limits{})
	if actual, expected := fmt.Sprint(result.Series), "[{{} [{35000000000 8} {65000000000 8}]}]"; err != nil || actual != expected {
		t.Errorf("result is %s, %v; expected %s", actual, err, expected)
	}
}

func TestMergeBinaryRefusesOtherPartials(t *testing.T) {
	steps := logql.Steps{Start: 60 * second, End: 60 * second}
	leaves := parseQuery(t, expandAbbreviations("$C + sum(sum_over_time($U [1m])) + $C")).Metric.Leaves()
	if len(leaves) != 2 {
		t.Fatalf("the query has %d leaves; expected 2", len(leaves))
	}
	encoded, err := leaves[0].NewPartial(steps, logql.Limits{}).MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	for _, data := range [][]byte{nil, {9}, encoded[:len(encoded)-1], encoded} {
		if leaves[1].NewPartial(steps, logql.Limits{}).MergeBinary(data) == nil {
			t.Errorf("MergeBinary(%x) returned no error", data)
		}
	}
}

func TestInvalidStages(t *testing.T) {
	for stages, expected := range map[string]string{
		`|= ip("10.0.0.256")`:              "not an IP address",
		`| a = ip("10.0.0.2-10.0.0.1")`:    "not an IP address",
		`|> "<a> b"`:                       "named capture",
		`| pattern "<a><b>"`:               "no text between",
		`| pattern "<_> b"`:                "needs a named capture",
		`| regexp "(a)"`:                   "needs a named group",
		`| json a="b..c"`:                  "not a JSON path",
		`| line_format "{{.a"`:             "unclosed action",
		`| label_format a="{{env \"X\"}}"`: `function "env" not defined`,
	} {
		_, err := logql.Parse(`{app="a"} ` + stages)
		checkError(t, stages, err, expected)
	}
}

func TestExtractFields(t *testing.T) {
	for line, expected := range map[string]string{
		`{"http":{"status-code":200},"a":"b"}`: "json [{a b [a]} {http_status_code 200 [http status-code]}]",
		`b=2 a="x y"`:                          "logfmt [{a x y []} {b 2 []}]",
		`plain text`:                           " []",
	} {
		parser, fields := logql.ExtractFields([]byte(line))
		if actual := fmt.Sprint(parser, " ", fields); actual != expected {
			t.Errorf("ExtractFields(%s) = %s; expected %s", line, actual, expected)
		}
	}
}

// FuzzQuery checks that no query and no line causes a panic, and that the canonical text is a fixed point.
func FuzzQuery(f *testing.F) {
	for _, test := range loadCases[stageCase](f, "testdata/stages.yaml") {
		f.Add(`{app="a"} `+test.Stages, []byte(test.Line))
	}
	for _, test := range loadCases[metricCase](f, "testdata/metrics.yaml") {
		f.Add(expandAbbreviations(test.Query), []byte("v=1"))
	}
	f.Fuzz(func(t *testing.T, text string, line []byte) {
		query, err := logql.Parse(text)
		if err != nil || len(text) > 1024 {
			return
		}
		if actual := parseQuery(t, query.String()).String(); actual != query.String() {
			t.Fatalf("%s is formatted as %s, and then as %s", text, query, actual)
		}
		runs := makeExampleRuns()
		entry := &runs[0].Entries[0]
		entry.Line = line
		if query.Log == nil {
			_, err := evaluateCells(t, text, logql.Steps{End: 70 * second, Step: 7 * second}, logql.Limits{}, runs)
			if err != nil && status.GetCode(err) != status.InvalidArgument {
				t.Fatalf("%s: %v", text, err)
			}
			return
		}
		processor := query.Log.NewProcessor()
		if processor.SetStream(runs[0].Key); processor.Matches(entry) {
			if processor.Materialize(entry); !passesFilter(query.Log, line) {
				t.Fatalf("the block filter of %s drops the matching line %q", text, line)
			}
		}
	})
}
