package pipeline

import (
	"fmt"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/slowtest"
)

// formatWideLine returns a JSON line with fieldCount fields in an object whose key has keyBytes bytes.
func formatWideLine(id, keyBytes, fieldCount int) string {
	var fields strings.Builder
	for index := range fieldCount {
		fmt.Fprintf(&fields, `"field%d":"value",`, index)
	}
	return fmt.Sprintf(`{"id":%d,"%s":{%s"last":1}}`, id, strings.Repeat("k", keyBytes), fields.String())
}

func TestErrorFilterRebuildsNoLongLineFarBelowTheLabelLimit(t *testing.T) {
	scan := storeLines(t, 30, func(index int) string { return formatWideLine(index, 10, 1600) })
	for stages, expected := range map[string]int{
		`| json | __error__=""`: 30, `| json | id="7" | __error__=""`: 1, `| json | __error__="" | id="7"`: 1, `| json | __error__!=""`: 0,
	} {
		p, err := CompileSampling(parseLogQuery(t, stages), Sampling{})
		require.NoError(t, err)
		sampler, sampleCount := NewSampler(p, resolveAsText), 0
		require.NoError(t, scan(p.NewScanOptions(block.KeyRange{}, model.AllTime), func(rows *block.Rows) error {
			_, err := sampler.SampleRows(rows)
			sampleCount += len(rows.ListRows(nil))
			return err
		}))
		if rebuiltCount := sampler.predicate.lines.Len(); sampleCount != expected || rebuiltCount > 0 {
			t.Errorf("%s gives %d samples and rebuilds %d lines; expected %d and 0", stages, sampleCount, rebuiltCount, expected)
		}
	}
}

func TestErrorFilterExtractsAllLabelsOnlyIfTheyCanChangeTheResult(t *testing.T) {
	wideLine, oversizedLine := formatWideLine(1, 10, 10_000), formatWideLine(1, 900, 10_000)
	for _, test := range []struct {
		line, stages        string
		isKept, extractsAll bool
	}{
		{wideLine, `| json | __error__=""`, true, false},
		{wideLine, `| json | __error__!=""`, false, false},
		{oversizedLine, `| json | __error__="" | id="2"`, false, false},
		{oversizedLine, `| json | id="2" | __error__!=""`, false, false},
		{oversizedLine, `| json | __error__="" | id="1"`, false, true},
	} {
		p, err := Compile(parseLogQuery(t, test.stages))
		require.NoError(t, err)
		processor := p.NewProcessor()
		processor.SetStream(model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x"})))
		isKept := processor.Matches(&model.Entry{Line: []byte(test.line)})
		if extractsAll := processor.filter.limitCheck.full != nil; isKept != test.isKept || extractsAll != test.extractsAll {
			t.Errorf("%s on %d bytes: isKept is %v and extractsAll %v; expected %v and %v", test.stages, len(test.line), isKept, extractsAll, test.isKept, test.extractsAll)
		}
	}
}

func TestColumnsSeeTheLabelLimitOfASharedShape(t *testing.T) {
	slowtest.SkipIfShort(t)
	// The lines are below maxSafeBytes with their values, but not with their names. From 16 lines on, the constant fields are literals of a shape.
	scan := storeLines(t, 20, func(index int) string { return formatWideLine(index, 1000, 9000) })
	for stages, expected := range map[string]int{`| json | __error__=""`: 0, `| json | __error__!=""`: 20, `| json | __error__!="" | id="2"`: 1} {
		p, err := Compile(parseLogQuery(t, stages))
		require.NoError(t, err)
		if actual := evaluateRows(p, scan); actual == nil || len(actual) != expected {
			t.Errorf("%s keeps the rows %v; expected %d", stages, actual, expected)
		}
	}
}
