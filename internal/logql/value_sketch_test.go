package logql_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/block/shred"
	"ringlog/internal/logql/internal/blocktest"
	"ringlog/internal/model"
)

// sketchMap is a block.SketchCache that asks for each sketch at the first search.
type sketchMap map[block.SketchKey]*shred.Sketch

func (m sketchMap) GetSketch(key block.SketchKey) *shred.Sketch         { return m[key] }
func (m sketchMap) NeedsSketch(key block.SketchKey) bool                { return m[key] == nil }
func (m sketchMap) SetSketch(key block.SketchKey, sketch *shred.Sketch) { m[key] = sketch }

// generateRunWithIDs returns entries with an ID in their line and another in their metadata, and some of those IDs, including all
// that are written in an unusual way.
func generateRunWithIDs(random *rand.Rand, format string) (run model.Run, searchedIDs []string) {
	unusualFormats := []string{
		`{"n":%d,"id":"\u0061%s"}`, `{"n":%d,"id":null,"id":"a%s"}`, `{"n":%d,"id":"","id":"a%s"}`, `{"n":%d,"id":"a%s","cut`,
		`{"n":%d,"other":"a%s"}`, `n=%d id="" id=a%s`, `n=%d id="\u0061%s"`, `n=%d other=a%s`, `{"n":%d,"id":"a%s"}`, `n=%d id=a%s`,
	}
	run.Key = makeKey(map[string]string{"app": "web"})
	for index := range 600 {
		id, metadataID, lineFormat := fmt.Sprintf("a%015x", random.Uint64()>>4), fmt.Sprintf("%016x", random.Uint64()), format
		if index%20 == 0 {
			lineFormat = unusualFormats[random.IntN(len(unusualFormats))]
			searchedIDs = append(searchedIDs, id, metadataID)
		}
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: int64(index), Line: fmt.Appendf(nil, lineFormat, index, id[1:]), Metadata: makeMetadata(map[string]string{"trace_id": metadataID}),
		})
	}
	return run, searchedIDs
}

func TestValueSketchesSkipBlocksAndHideNoMatch(t *testing.T) {
	for seed, format := range slices.Repeat([]string{`{"n":%d,"id":"a%s"}`, `n=%d id=a%s`, `n=%d id="a%s"`}, 2) {
		run, ids := generateRunWithIDs(rand.New(rand.NewPCG(uint64(seed), 1)), format)
		runs := []model.Run{run}
		hasStreamLabels := seed >= 4
		if hasStreamLabels {
			ids = append(ids, "the-stream-label")
			key := makeKey(map[string]string{"app": "web", "id": "the-stream-label", "trace_id": "the-stream-label"})
			runs = append(runs, model.Run{Key: key, Entries: run.Entries[1:2]})
		}
		scan, sketches := blocktest.StoreRuns(t, block.CodecShred, runs...), sketchMap{}
		search := func(text string, cache block.SketchCache) (matches []uint32, isBlockOpened bool) {
			pipeline := parseQuery(t, text).Log
			options, processor := pipeline.NewScanOptions(block.KeyRange{}, model.AllTime), pipeline.NewProcessor()
			options.Sketches = cache
			options.FindLocal = func(_ string, extents []block.Extent) uint32 {
				isBlockOpened = true
				return 1<<len(extents) - 1
			}
			if err := scan(options, func(rows *block.Rows) error {
				err := processor.FilterRows(rows)
				matches = append(matches, rows.ListRows(nil)...)
				return err
			}); err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			return matches, isBlockOpened
		}
		matchCount := 0
		for _, stages := range []string{`json | id`, `json id="other" | id`, `logfmt | id`, `logfmt | other`, `trace_id`} {
			skipCount := 0
			for index, id := range ids {
				text := fmt.Sprintf(`{app="web"} | %s=%q`, stages, id)
				expected, _ := search(text, nil)
				if index%2 == 1 {
					// The anchors hide the list from the reference.
					text = fmt.Sprintf(`{app="web"} | %s=~"%s|%s"`, stages, id, ids[index-1])
					expected, _ = search(fmt.Sprintf(`{app="web"} | %s=~"^(%s|%s)$"`, stages, id, ids[index-1]), nil)
				}
				actual, isBlockOpened := search(text, sketches)
				if matchCount += len(expected); !slices.Equal(actual, expected) {
					t.Errorf("seed %d: %s matched the rows %v, expected %v", seed, text, actual, expected)
				}
				if !isBlockOpened {
					skipCount++
				}
			}
			// logfmt cannot run on the shapes of JSON lines.
			if skipCount == 0 && !hasStreamLabels && (format[0] != '{' || !strings.HasPrefix(stages, "logfmt")) {
				t.Errorf("seed %d: no search by %s skipped the block", seed, stages)
			}
		}
		if matchCount < len(ids)*3/4 {
			t.Errorf("seed %d: %d IDs had only %d matches", seed, len(ids), matchCount)
		}
	}
}
