package block

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// sketchMap is a SketchCache for one object.
type sketchMap map[SketchKey]*shred.Sketch

func (m sketchMap) GetSketch(key SketchKey) *shred.Sketch { return m[key] }
func (m sketchMap) RecordSearch(key SketchKey) bool       { return m[key] == nil }

func (m sketchMap) SetSketch(key SketchKey, sketch *shred.Sketch) { m[key] = sketch }

func TestSearchWithSketchesReadsFewBlocksAndFindsEveryID(t *testing.T) {
	const lineCount, searchCount = 4000, 200
	random := rand.New(rand.NewPCG(5, 6))
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})}
	var ids []string
	for index := range int64(lineCount) {
		ids = append(ids, fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64()))
		run.Entries = append(run.Entries, model.Entry{Timestamp: index, Line: fmt.Appendf(nil, "n=%d trace_id=%s status=200", index, ids[index])})
	}
	sources := []Source{NewRecordSource(AppendRecord(nil, []model.Run{run}))}
	object := finishTestObject(t, writeMerged(t, nil, sources, WriterOptions{Codec: CodecShred, BlockBytes: 16 << 10}))
	options := ScanOptions{TimeRange: model.AllTime, Sketches: sketchMap{}, FindLocal: func(string, []Extent) uint32 { return uint32(allFrames) }}
	var firstReadCount, readCount int
	for index := 0; index < lineCount; index += lineCount / searchCount {
		options.LineFilter = textsearch.NewBlockFilter(textsearch.NewLiteral(ids[index]).Requirement())
		var timestamps []int64
		_, err := object.scanBlocks(object.index.GetBlocks(), options, func(rows *Rows) error {
			for _, row := range rows.ListRows(nil) {
				timestamps = append(timestamps, rows.Timestamps[row])
			}
			return nil
		})
		require.NoError(t, err)
		requireEqual(t, "timestamps of the matches", fmt.Sprint([]int{index}), fmt.Sprint(timestamps))
		if readCount += object.roundTripCount; index == 0 {
			firstReadCount = readCount
		}
	}
	if readCount > firstReadCount*searchCount/3 {
		t.Errorf("%d searches made %d reads, and the first %d, expected at most a third of that for each", searchCount, readCount, firstReadCount)
	}
}
