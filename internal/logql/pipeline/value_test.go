package pipeline

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

// storedLines holds lines as entries, in a block of a flush, and in a block of a compaction.
type storedLines struct {
	run   model.Run
	scans []blocktest.ScanFunc
}

func storeInEachForm(t *testing.T, lines []string) (stored storedLines) {
	stored.run.Key = model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x", "service_name": "x"}))
	for index, line := range lines {
		stored.run.Entries = append(stored.run.Entries, model.Entry{Timestamp: int64(index), Line: []byte(line)})
	}
	stored.scans = []blocktest.ScanFunc{blocktest.StoreRuns(t, block.CodecMinLZ, stored.run), blocktest.StoreRuns(t, block.CodecShred, stored.run)}
	return stored
}

// sampleLines returns the sample of each kept line by its index, after checking that all forms agree.
func (s storedLines) sampleLines(t *testing.T, stages string, sampling Sampling) map[int64]string {
	t.Helper()
	p, err := CompileSampling(parseLogQuery(t, stages), sampling)
	require.NoError(t, err)
	expected := evaluateEntries(p, []model.Run{s.run})
	for form, scan := range s.scans {
		if actual := evaluateRows(p, scan); !maps.Equal(expected, actual) {
			t.Fatalf("%s gives %v in form %d; expected %v", stages, actual, form, expected)
		}
	}
	return expected
}

func TestFramingBytesChangeNoSample(t *testing.T) {
	sampling := Sampling{Unwrap: &syntax.Unwrap{Name: "last"}, Grouping: syntax.Grouping{Names: []string{"first"}}}
	for stages, format := range map[string]string{
		"| json":                     `{"first":"%d","last":%d}`,
		"| json first, last":         `{"first":"%d","last":%d}`,
		"| unpack":                   `{"first":"%d","_entry":"x","last":"%d"}`,
		"| logfmt":                   `first=%d last=%d`,
		"| logfmt --strict":          `first=%d last="%d"`,
		"| pattern `<first> <last>`": `%d %d`,
		"|> `GET <_> ms` | pattern `GET <first> <last> ms`":                                  `GET %d %d ms`,
		"| regexp `^(?P<first>\\d+) (?P<last>.+)$`":                                          `%d %d`,
		"| label_format first=`{{(fromJson __line__).a}}`, last=`{{(fromJson __line__).b}}`": `{"a":%d,"b":%d}`,
	} {
		var expected map[int64]string
		for _, edges := range []string{"|", "\ufeff|", "|\r", "\ufeff|\r\n", "\r|\n", "\x00\x00\ufeff|\x00", "\x1e|\n", "|\r\n\x1a"} {
			var lines []string
			for index := range 50 {
				lines = append(lines, strings.Replace(edges, "|", fmt.Sprintf(format, index%5, index), 1))
			}
			actual := storeInEachForm(t, lines).sampleLines(t, stages+` | first="1" | last > 10`, sampling)
			if expected == nil {
				expected = actual
			}
			if len(actual) != 8 || !maps.Equal(expected, actual) {
				t.Errorf("%s with the edges %q gives %v; expected the 8 samples %v", stages, edges, actual, expected)
			}
		}
	}
}

func TestParsersDecodeWhatSlogEncodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var output strings.Builder
	for parser, handler := range map[string]slog.Handler{
		"logfmt": slog.NewTextHandler(&output, nil), "logfmt --strict": slog.NewTextHandler(&output, nil), "json": slog.NewJSONHandler(&output, nil),
	} {
		output.Reset()
		var values []string
		for len(values) < 60 {
			value := ""
			for range 1 + random.IntN(3) {
				value += pickText(random, "\x1b", `\x1b`, "\a", "\v", "\x00", "\x7f", "\U000e0001", "\u2028", "😀", `"`, `\`, "=", " ", "a", "\r\n", `C:\apps`)
			}
			if !slices.Contains(values, value) {
				values = append(values, value)
				slog.New(handler).Info("m", "the key", value)
			}
		}
		stored := storeInEachForm(t, slices.Collect(strings.Lines(output.String())))
		for index, value := range values {
			if kept := stored.sampleLines(t, fmt.Sprintf("| %s | the_key=%q", parser, value), Sampling{}); len(kept) != 1 || kept[int64(index)] == "" {
				t.Errorf("%s finds the value %q in the lines %v; expected line %d", parser, value, kept, index)
			}
		}
	}
}

func TestAddressFiltersIgnoreNotation(t *testing.T) {
	groups := []struct{ notations, ranges string }{
		{
			"192.0.2.7 ::ffff:192.0.2.7 ::FFFF:C000:207 0:0:0:0:0:ffff:c000:0207 192.0.2.7:443 /192.0.2.7:443 [::ffff:192.0.2.7]:443 ::ffff:192.0.2.7:443",
			"192.0.2.7 192.0.2.0/24 ::ffff:192.0.2.7 ::ffff:c000:200/120 192.0.2.1-::ffff:192.0.2.9",
		},
		{"2001:db8::7 2001:0DB8:0:0:0:0:0:7 [2001:db8::7] [2001:db8::7]:443 2001:db8::7%eth0 2001:db8::0.0.0.7", "2001:db8::7 2001:db8::/32"},
		{"64:ff9b::192.0.2.7 64:ff9b::c000:207", "64:ff9b::/96 ::/8"},
		{"203.0.113.9 ::ffff:cb00:7109", "200.0.0.0-255.0.0.0"},
	}
	var lines []string
	for _, group := range groups {
		for notation := range strings.FieldsSeq(group.notations) {
			lines = append(lines, fmt.Sprintf(`{"peer":%q}`, notation))
		}
	}
	stored := storeInEachForm(t, lines)
	for _, group := range groups {
		for addresses := range strings.FieldsSeq(group.ranges) {
			for _, filter := range []string{"|=", "!=", "| json | peer =", "| json | peer !="} {
				kept := stored.sampleLines(t, fmt.Sprintf("%s ip(%q)", filter, addresses), Sampling{})
				for index, line := range lines {
					expected := slices.Contains(strings.Fields(group.notations), strings.Split(line, `"`)[3]) != strings.Contains(filter, "!")
					if _, actual := kept[int64(index)]; actual != expected {
						t.Errorf("%s ip(%q) keeps %s: %v; expected %v", filter, addresses, line, actual, expected)
					}
				}
			}
		}
	}
}

func TestPrintSeparatesDecodedNumbers(t *testing.T) {
	const stages = "| label_format both=`{{with fromJson __line__}}{{print .a .b}}{{end}}` | both=`0 2`"
	if kept := storeInEachForm(t, []string{`{"a":0,"b":2}`}).sampleLines(t, stages, Sampling{}); len(kept) != 1 {
		t.Errorf("%s keeps %d lines, expected 1", stages, len(kept))
	}
}

func TestDecodedZeroKeepsItsTextAndIsFalse(t *testing.T) {
	const format = `{{$n := (fromJson __line__).a}}{{$n}} {{print $n $n}} {{if $n}}true{{end}}{{default "unset" $n}} {{eq $n 0}} {{lt $n 1}}` +
		` {{add $n 1}} {{printf "%d %.1f" $n $n}}`
	for zero, rounded := range map[string]string{"0": "0.0", "-0.0": "-0.0", "0.00": "0.0", "0e5": "0.0"} {
		expected := fmt.Sprintf("%[1]s %[1]s %[1]s unset true true 1 0 %s", zero, rounded)
		stages := fmt.Sprintf("| label_format text=`%s` | text=%q", format, expected)
		if kept := storeInEachForm(t, []string{`{"a":` + zero + `}`}).sampleLines(t, stages, Sampling{}); len(kept) != 1 {
			t.Errorf("the number %s is not formatted as %q", zero, expected)
		}
	}
}

func TestBackslashesAreReadAsTheLoggerMeantThem(t *testing.T) {
	values := map[string]string{
		`a:\nbc\x1b`: "a:\nbc\x1b", `done\a`: "done\a", `\vnext`: "\vnext", `a\nb\e[0m`: "a\nb\x1b[0m", `CORP\\admin\ax`: "CORP\\admin\ax",
		`\xe2\x86\x92`: "→", `\\server\admin`: `\server\admin`,
	}
	for _, path := range []string{`CORP\admin`, `CORP\eve`, `logs\01\v2`, `D:\a\v`, `out\x64\app.exe`, `C:\apps\x86`} {
		values[path] = path
	}
	for quoted, expected := range values {
		for parser, format := range map[string]string{"logfmt": `v="%s"`, "json": `{"v":"%s"}`} {
			line := fmt.Sprintf(format, quoted)
			if kept := storeInEachForm(t, []string{line}).sampleLines(t, fmt.Sprintf("| %s | v=%q", parser, expected), Sampling{}); len(kept) == 0 {
				t.Errorf("the line %s lacks the value %q", line, expected)
			}
		}
	}
}

func TestAssertionsSeeTheWholeLine(t *testing.T) {
	var lines []string
	for index := range 600 {
		lines = append(lines, fmt.Sprintf("first=%d took=%dms last=%d", index, index%97, index))
	}
	stored := storeInEachForm(t, lines)
	for expression, expected := range map[string]int{`took=\d+ms`: 600, `took=\d+ms$`: 0, `^ took=\d`: 0, `took=\d+ms last=1\b`: 1} {
		if kept := stored.sampleLines(t, "|~ `"+expression+"`", Sampling{}); len(kept) != expected {
			t.Errorf("%s keeps %d lines; expected %d", expression, len(kept), expected)
		}
	}
}

func TestSearchForAParsedIDFindsStoredLabels(t *testing.T) {
	const id = "0123456789abcdef"
	for _, source := range []string{"stream", "metadata"} {
		run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x", "stream": id}))}
		for index := range 100 {
			line := fmt.Appendf(nil, `{"number":%d}`, index)
			run.Entries = append(run.Entries, model.Entry{Timestamp: int64(index), Line: line, Metadata: model.AppendMetadataPair(nil, "metadata", id)})
		}
		stored := storedLines{run, []blocktest.ScanFunc{blocktest.StoreRuns(t, block.CodecShred, run)}}
		if kept := stored.sampleLines(t, fmt.Sprintf("| json | %s=%q", source, id), Sampling{}); len(kept) != len(run.Entries) {
			t.Errorf("the search for the ID in the %s keeps %d lines; expected all", source, len(kept))
		}
	}
}

// TestCaseInsensitiveFiltersFoldBeyondASCII covers the rows that the scan's search, which folds only ASCII, cannot decide.
func TestCaseInsensitiveFiltersFoldBeyondASCII(t *testing.T) {
	words := []string{"disk", "DISK", "dis\u212a", "di\u017fk", "desk", "5\u212a", "\u017f"}
	var lines []string
	for index := range 100 * len(words) {
		lines = append(lines, fmt.Sprintf("number=%d word=%s", index, words[index%len(words)]))
	}
	stored := storeInEachForm(t, lines)
	for stages, expected := range map[string]int{"|~ `(?i)disk`": 400, "!~ `(?i)disk`": 300, "|~ `(?i)disk|desk` | logfmt | number < 7": 5} {
		if kept := stored.sampleLines(t, stages, Sampling{}); len(kept) != expected {
			t.Errorf("%s keeps %d lines; expected %d", stages, len(kept), expected)
		}
	}
}
