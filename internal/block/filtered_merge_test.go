package block

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestFilteredMergeOfShreddedBlocksEqualsReference(t *testing.T) {
	// The second object has copies of a third of the entries. Another third differ only in one byte of their lines.
	first, second := newGoldenRuns(), newGoldenRuns()
	for _, run := range second {
		for i := range run.Entries {
			switch entry := &run.Entries[i]; i % 3 {
			case 1:
				entry.Line[len(entry.Line)-1] = '6'
			case 2:
				entry.Origin++
			}
		}
		slices.SortFunc(run.Entries, compareEntries)
	}
	writerOptions := WriterOptions{Codec: CodecShred, BlockBytes: 32 << 10}
	objects := []*testObject{writeTestObject(t, writerOptions, first), writeTestObject(t, writerOptions, second)}
	line := string(first[1].Entries[70].Line)
	for _, text := range []string{"absent", "method=PUT", "code=007", "v1.26", line[:13], line[60:85], line} {
		for variant := range 8 {
			options := ScanOptions{TimeRange: model.AllTime, LineFilter: substringFilter(text), SkipLines: variant&1 != 0}
			if variant&2 != 0 {
				options.Selector = model.Selector{newMatcher(t, model.MatchEqual, "pod", "api-1")}
			}
			if variant&4 != 0 {
				options.TimeRange = model.TimeRange{Min: first[0].Entries[20].Timestamp, Max: first[0].Entries[100].Timestamp}
			}
			merged, _ := mergeNaively(slices.Concat(first, second), options)
			expected := flattenRuns(merged...)
			for i := 0; options.SkipLines && i < len(expected); i++ {
				expected[i].Line = ""
			}
			actual, _, err := collectEntries(slices.Concat(newObjectSources(objects[0], options), newObjectSources(objects[1], options)), options)
			require.NoError(t, err)
			requireEqualSlices(t, fmt.Sprintf("entries with %q in variant %d", text, variant), expected, actual)
		}
	}
}
