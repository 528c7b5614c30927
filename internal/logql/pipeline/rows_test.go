package pipeline

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func parseLogQuery(t testing.TB, stages string) *syntax.LogQuery {
	tree, err := syntax.Parse(`{app="x"} ` + stages)
	require.NoError(t, err)
	return tree.(*syntax.LogQuery)
}

func resolveAsText(labels model.Metadata) (*string, error) { return new(string(labels)), nil }

var valuePattern = regexp.MustCompile(`[:=]("[^"]*"|\w+|\[1\])`)

// valueKind selects the values that varyValues generates.
type valueKind int

const (
	numericValues valueKind = iota
	idValues
	mixedValues
)

// generateID returns a value of at least minSearchedValueBytes.
func generateID(random *rand.Rand) string { return fmt.Sprintf("0123abcd%04x", random.IntN(20)) }

// varyValues replaces values of line, so that lines share a shape whose fields are not constant.
func varyValues(random *rand.Rand, line string, kind valueKind) string {
	return valuePattern.ReplaceAllStringFunc(line, func(match string) string {
		switch {
		case kind == idValues && match[1] == '"' && random.IntN(100) > 0:
			return match[:1] + `"` + generateID(random) + `"`
		case kind == idValues && match[0] == '=' && random.IntN(100) > 0:
			return "=" + generateID(random)
		case kind == numericValues && match[1] == '"':
			return fmt.Sprintf(`%c"%02d"`, match[0], random.IntN(300))
		case kind == numericValues:
			return fmt.Sprint(match[:1], random.IntN(100_000))
		case random.IntN(40) == 0:
			return match[:1] + pickText(random, "", "007", "1e0", "NaN", "-", `a=2`, `x"y`, `"`, `\`, `{"a":1}`, `[1, "a"`, "1 a b", " 2", `"1"x`, "1\na=2")
		case match[1] == '"':
			return match[:1] + `"` + pickText(random, generateValue(random), generateValue(random), "1", "", "null", `\u0078`, `x\/y`, ` a=2 `, `\"`, `\q`,
				`\x78`, `\U00000078`, `\u{78}`, "o\u212a") + `"`
		case match[1] == '[':
			return match[:1] + pickText(random, "[1]", "[2,1]", "[]", `["x", {"a":1}]`)
		}
		return match[:1] + pickText(random, "1", "2", "2", "1.0", "-0", "2.5", "0.10", "null", "true")
	})
}

// generateRuns gives each entry a different timestamp.
func generateRuns(random *rand.Rand) (runs []model.Run) {
	var templates []string
	for range 1 + random.IntN(4) {
		templates = append(templates, pickText(random, "", "", "", "", "", "$V: ", "[$V] ", "\ufeff", "\x1e", `"a `, `"$V"=1 `)+generateLine(random, 0)+
			pickText(random, "", "", "", "", "", "", "", "", " $V", " ", "}", `,"z":1`, `,"z":1}`, `z="x"a=1`, "\r", "\x00", ` "b"=2`, ` "z a=1"=2`, " \ufeffa=1"))
	}
	kind, entryCount := min(valueKind(random.IntN(5)), mixedValues), 40
	if random.IntN(20) == 0 {
		entryCount = 600 // The fields of such a block are lazy nodes.
	}
	metadataNames := []string{pickText(random, "a", "app", "A"), pickText(random, "b", "b_extracted")}[:random.IntN(3)]
	for stream := range 1 + random.IntN(3) {
		labels := map[string]string{"app": "x", "service_name": "x", "pod": fmt.Sprint(stream)}
		if name := generateName(random); !model.IsErrorLabel(name) && name != "app" && random.IntN(2) == 0 {
			labels[name] = pickText(random, "1", "2", "x", "0123456789ab")
		}
		run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(labels))}
		for index := range entryCount {
			line := strings.ReplaceAll(varyValues(random, pickText(random, templates...), kind), "$V", pickText(random, "a", "b a", "{ a"))
			entry := model.Entry{Timestamp: int64(entryCount*stream + index), Line: []byte(line), Level: model.Level(random.IntN(2))}
			for _, name := range metadataNames {
				if kind == numericValues {
					entry.Metadata = model.AppendMetadataPair(entry.Metadata, name, fmt.Sprint(random.IntN(500)))
				} else if random.IntN(3) == 0 {
					entry.Metadata = model.AppendMetadataPair(entry.Metadata, name, pickText(random, "1", "2", "2", "x", "0123456789ab"))
				}
			}
			run.Entries = append(run.Entries, entry)
		}
		runs = append(runs, run)
	}
	slices.SortFunc(runs, func(a, b model.Run) int { return bytes.Compare(a.Key, b.Key) })
	return runs
}

// evaluateEntries returns the result for the timestamp of each entry that is kept, or nil after an error.
func evaluateEntries(p *Pipeline, runs []model.Run) map[int64]string {
	results := map[int64]string{}
	for _, run := range runs {
		if p.sampling == nil {
			processor := p.NewProcessor()
			processor.SetStream(run.Key)
			for _, entry := range run.Entries {
				if processor.Matches(&entry) {
					results[entry.Timestamp] = "kept"
				}
			}
			continue
		}
		sampler := NewSampler(p, resolveAsText)
		sampler.SetStream(run.Key)
		for _, entry := range run.Entries {
			series, value, err := sampler.Sample(&entry)
			if err != nil {
				return nil
			}
			if series != nil {
				results[entry.Timestamp] = fmt.Sprintf("%q %v", *series, value)
			}
		}
	}
	return results
}

// evaluateRows is evaluateEntries on the columns of the last of scans. The others fill the caches and the scratch buffers.
func evaluateRows(p *Pipeline, scans ...blocktest.ScanFunc) (results map[int64]string) {
	var sampler *Sampler[string]
	if p.sampling != nil {
		sampler = NewSampler(p, resolveAsText)
	}
	processor := p.NewProcessor()
	for _, scan := range scans {
		results = evaluateScan(p, processor, sampler, scan)
	}
	return results
}

func evaluateScan(p *Pipeline, processor *Processor, sampler *Sampler[string], scan blocktest.ScanFunc) map[int64]string {
	results := map[int64]string{}
	err := scan(p.NewScanOptions(block.KeyRange{}, model.AllTime), func(rows *block.Rows) error {
		if p.sampling == nil {
			err := processor.FilterRows(rows)
			for _, row := range rows.ListRows(nil) {
				results[rows.Timestamps[row]] = "kept"
			}
			return err
		}
		samples, err := sampler.SampleRows(rows)
		if err != nil {
			return err
		}
		for _, row := range rows.ListRows(nil) {
			value := 0.0
			if len(samples.Values) > 0 {
				value = samples.Values[row]
			}
			results[rows.Timestamps[row]] = fmt.Sprintf("%q %v", *samples.Series[samples.SeriesIndexes[row]], value)
		}
		return nil
	})
	if err != nil {
		return nil
	}
	return results
}

func generatePipeline(random *rand.Rand) (description string, p *Pipeline, err error) {
	description = `{app="x"} ` + pickText(random, "", "", "| json", "| json", "| logfmt", "| logfmt", "| json | logfmt | drop __error__, __error_details__",
		`| json a, b="a[0]"`, `| json a, b="a.b"`, `!= "x"`, `|~ "(?i)K"`, `!~ "(?i)K"`, `|~ "(?i)ok" or "(?i)e"`, `| unpack |~ "(?i)1k"`, `!~ "a.+2"`, `|~ "a.+2"`, `|~ "a.{1,3}[12]"`, `|~ "abcd0+[1-9]" or "x/y"`, `|~ "2+$"`,
		`|~ "1.*\\b"`)
	for range random.IntN(4) {
		description += " " + pickText(random, generateStage(random), generateStage(random), `| a="`+generateValue(random)+`"`, "| b >= 2", "| a < 150", `| a!=""`,
			`| a="`+pickText(random, generateID(random), "0123456789ab")+`"`)
	}
	description += pickText(random, "", ` | __error__=""`, " | drop __error__")
	tree, err := syntax.Parse(description)
	if err != nil {
		return "", nil, err
	}
	if random.IntN(3) == 0 {
		p, err = Compile(tree.(*syntax.LogQuery))
		return description, p, err
	}
	sampling := Sampling{Grouping: syntax.Grouping{Without: random.IntN(8) == 0, Names: []string{"a", "b", generateName(random)}[:random.IntN(4)]}}
	if random.IntN(3) == 0 {
		sampling.Unwrap = &syntax.Unwrap{Name: generateName(random)}
		if random.IntN(4) > 0 {
			sampling.Unwrap.Filters = []syntax.LabelFilter{&syntax.StringFilter{Matcher: model.Matcher{Name: model.ErrorLabel}}}
		}
	} else {
		sampling.CountsBytes = random.IntN(4) == 0
	}
	p, err = CompileSampling(tree.(*syntax.LogQuery), sampling)
	return fmt.Sprintf("%s with %+v and unwrap %+v", description, sampling, sampling.Unwrap), p, err
}

func checkColumnsAgainstEntries(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	runs := generateRuns(random)
	scans := []blocktest.ScanFunc{blocktest.StoreRuns(t, block.CodecMinLZ, runs...), blocktest.StoreRuns(t, block.CodecShred, runs...)}
	earlierScan := blocktest.StoreRuns(t, block.CodecShred, generateRuns(random)...)
	for range 20 {
		description, p, err := generatePipeline(random)
		if err != nil {
			continue
		}
		expected := evaluateEntries(p, runs)
		for form, scan := range scans {
			actual := evaluateRows(p, earlierScan, scan)
			if (actual == nil) != (expected == nil) {
				t.Fatalf("seed %d, form %d: %s fails: %v; expected %v", seed, form, description, actual == nil, expected == nil)
			}
			for _, run := range runs {
				for _, entry := range run.Entries {
					if actual[entry.Timestamp] != expected[entry.Timestamp] {
						t.Fatalf("seed %d, form %d: %s on line %s, stream %s, metadata %q gives %s; expected %s", seed, form, description,
							entry.Line, run.Key.Labels(), entry.Metadata, actual[entry.Timestamp], expected[entry.Timestamp])
					}
				}
			}
		}
	}
}

func FuzzColumnsAgreeWithEntries(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(checkColumnsAgainstEntries)
}

func storeLines(t testing.TB, count int, getLine func(index int) string) blocktest.ScanFunc {
	run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x", "service_name": "x"}))}
	for index := range count {
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: int64(index), Line: []byte(getLine(index)), Metadata: model.AppendMetadataPair(nil, "user", fmt.Sprint(index%10)),
		})
	}
	return blocktest.StoreRuns(t, block.CodecShred, run)
}

func TestOrdinaryLinesAreNotRebuilt(t *testing.T) {
	const (
		jsonLine   = `{"msg":"took \"%[1]d\" ms", "tags":[%[1]d], "http":{"status":%[2]d}, "size":%[1]d}`
		logfmtLine = `msg="took \"%[1]d\" ms" url=/?id=%[1]d http.status=%[2]d size=%[1]d`
	)
	for _, test := range []struct{ format, stages string }{
		{jsonLine, `| json | http_status >= 500`},
		{jsonLine, `!= "absent" | json size, code="http.status" | code="500" | __error__=""`},
		{jsonLine, `| json | logfmt | drop __error__ | http_status >= 500 or user="x" | keep size, user`},
		{jsonLine, `| json | label_format class="{{div .http_status 100}}xx" | class="5xx"`},
		{jsonLine, `| json | line_format "code {{.http_status}}" |~ "e 5.."`},
		{jsonLine, `|~ "(?i)STATUS\":500" | json`},
		{jsonLine, `|~ "status\":5[0-9]+" | json`},
		{jsonLine, `| unpack |= ":500}," | json`},
		{logfmtLine, `| json | logfmt | drop __error__, __error_details__ | http_status >= 500`},
		{"INFO worker %[1]d: " + logfmtLine, `| user=~".+" | logfmt | http_status >= 500`},
	} {
		scan := storeLines(t, 1000, func(index int) string { return fmt.Sprintf(test.format, index, 200+index%4*100) })
		p, err := CompileSampling(parseLogQuery(t, test.stages), Sampling{Unwrap: &syntax.Unwrap{Name: "size"}, Grouping: syntax.Grouping{Names: []string{"user"}}})
		require.NoError(t, err)
		sampler, sampleCount := NewSampler(p, resolveAsText), 0
		require.NoError(t, scan(p.NewScanOptions(block.KeyRange{}, model.AllTime), func(rows *block.Rows) error {
			_, err := sampler.SampleRows(rows)
			sampleCount += len(rows.ListRows(nil))
			return err
		}))
		if rebuiltCount := sampler.predicate.lines.Len(); sampleCount != 250 || rebuiltCount > 0 {
			t.Errorf("%s gives %d samples and rebuilds %d lines; expected 250 and 0", test.stages, sampleCount, rebuiltCount)
		}
	}
}

func TestCheckpointInterruptsOneLine(t *testing.T) {
	errCanceled := errors.New("canceled")
	scan := storeLines(t, 1, func(int) string { return strings.Repeat(strings.Repeat("a", 999)+" ", 1000) })
	for _, stages := range []string{"|~ `\\w{1000}`", "| regexp `(?P<a>\\w{1000})` | a!=``", "| pattern `<a>` | a=~`.*\\w{1000}.*`"} {
		p, err := Compile(parseLogQuery(t, stages))
		require.NoError(t, err)
		processor := p.NewProcessor()
		processor.SetCheckpoint(func() error { return errCanceled })
		if err := scan(p.NewScanOptions(block.KeyRange{}, model.AllTime), processor.FilterRows); !errors.Is(err, errCanceled) {
			t.Errorf("%s gives the error %v; expected %v", stages, err, errCanceled)
		}
	}
}

func TestSearchForAParsedIDVisitsOnlyBlocksThatMayHaveIt(t *testing.T) {
	getID := func(index int) string { return fmt.Sprintf("%016x%016[1]x", uint64(index+1)*0x9e3779b97f4a7c15) }
	scan := storeLines(t, 1000, func(index int) string { return fmt.Sprintf(`{"id":%q,"parent":%q}`, getID(index), getID(1000+index)) })
	for index, expected := range map[int]int{7: 1, 1007: 0, 2007: 0} {
		p, err := Compile(parseLogQuery(t, fmt.Sprintf("| json | id=%q", getID(index))))
		require.NoError(t, err)
		visitCount := 0
		require.NoError(t, scan(p.NewScanOptions(block.KeyRange{}, model.AllTime), func(*block.Rows) error { visitCount++; return nil }))
		if visitCount != expected {
			t.Errorf("the search for ID %d visits %d blocks; expected %d", index, visitCount, expected)
		}
	}
}

func TestFirstPathOfANameWinsOnColumns(t *testing.T) {
	run := model.Run{Key: model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x", "service_name": "x"}))}
	for index := range 3000 {
		// Arrays of different lengths are stored whole, so the example of their shape ends before them.
		line := fmt.Appendf(nil, `{"caller":"c%d","users":["u%d"%s],"ms":%d}`, index%2, index%3, strings.Repeat(`,"v"`, index%7), index)
		run.Entries = append(run.Entries, model.Entry{Timestamp: int64(index), Line: line})
	}
	scan := blocktest.StoreRuns(t, block.CodecShred, run)
	// The stream has the label app, so a parser stores that name as app_extracted.
	for _, names := range [][3]string{{"user", "user", "user"}, {"app", "app_extracted", "app_extracted"}, {"app_extracted", "app", "app_extracted"}} {
		for _, filter := range []string{"", "| " + names[2] + `="u1"`} {
			stages := fmt.Sprintf(`| json %s="users[0]", %s="caller" %s | drop __error__, __error_details__`, names[0], names[1], filter)
			p, err := CompileSampling(parseLogQuery(t, stages), Sampling{Grouping: syntax.Grouping{Names: names[2:]}})
			require.NoError(t, err)
			if expected, actual := evaluateEntries(p, []model.Run{run}), evaluateRows(p, scan); len(expected) == 0 || !maps.Equal(expected, actual) {
				t.Errorf("%s: expected %d samples such as %s, actual %d such as %s", stages, len(expected), expected[1], len(actual), actual[1])
			}
		}
	}
}
