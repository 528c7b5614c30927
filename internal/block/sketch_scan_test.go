package block

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"ringlog/internal/block/shred"
	"ringlog/internal/model"
	"ringlog/internal/require"
	"ringlog/internal/textsearch"
)

// sketchMap is a SketchCache for one object.
type sketchMap map[SketchKey]*shred.Sketch

func (m sketchMap) GetSketch(key SketchKey) *shred.Sketch { return m[key] }
func (m sketchMap) NeedsSketch(key SketchKey) bool        { return m[key] == nil }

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

func writeObjectWithPrefix(t *testing.T) *testObject {
	random := rand.New(rand.NewPCG(1, 2))
	run := model.Run{Key: model.AppendStreamKey(nil, model.Labels{{Name: "app", Value: "web"}})}
	for index := range int64(8000) {
		message := []string{"cache miss", "order placed", "connection refused"}[random.IntN(3)]
		line := fmt.Appendf(nil, `{"msg":%q,"trace":"%016x%016x","ms":%d}`, message, random.Uint64(), random.Uint64(), random.IntN(1000))
		run.Entries = append(run.Entries, model.Entry{Timestamp: index, Line: line})
	}
	return writeTestObject(t, WriterOptions{Codec: CodecShred, BlockBytes: 128 << 10, HasSearchPrefix: true}, []model.Run{run})
}

func TestCountOfAMessageReadsOnlyTheSearchPrefix(t *testing.T) {
	object := writeObjectWithPrefix(t)
	isInPrefix := func(read Extent) bool {
		return slices.ContainsFunc(object.prefix.Extents, func(e Extent) bool { return e.Offset <= read.Offset && read.getEnd() <= e.getEnd() })
	}
	options := ScanOptions{
		TimeRange: model.AllTime, SkipLines: true, SkipMetadata: true,
		LineFilter: textsearch.NewBlockFilter(textsearch.NewLiteral("connection refused").Requirement()),
		FindLocal: func(_ string, extents []Extent) (present uint32) {
			for index, extent := range extents {
				if extent.Length > 0 && isInPrefix(extent) {
					present |= 1 << index
				}
			}
			return present
		},
	}
	matchCount := 0
	_, err := object.scanBlocks(object.index.GetBlocks(), options, func(rows *Rows) error {
		matchCount += len(rows.ListRows(nil))
		return nil
	})
	require.NoError(t, err)
	var prefixBytes int64
	for _, extent := range object.prefix.Extents {
		prefixBytes += min(extent.Length, int64(len(object.data))-extent.Offset)
	}
	if matchCount < 2000 || prefixBytes > int64(len(object.data))/8 || !isInPrefix(GetIndexExtent(object.section)) {
		t.Errorf("found %d matches, and the prefix %v has %d of %d bytes", matchCount, object.prefix.Extents, prefixBytes, len(object.data))
	}
	for _, read := range object.reads {
		if !isInPrefix(read) {
			t.Errorf("the read %v lies outside the prefix %v", read, object.prefix.Extents)
		}
	}
}

func TestSketchListIsValidOnlyIntactAndForItsSection(t *testing.T) {
	object := writeObjectWithPrefix(t)
	encoded := object.prefix.Sketches
	_, err := ParseSketchList(object.section, encoded)
	require.NoError(t, err)
	otherTenant, otherLength := object.section, object.section
	otherTenant.Tenant, otherLength.Length = "other", otherLength.Length+1
	for _, section := range []model.Section{otherTenant, otherLength} {
		if _, err := ParseSketchList(section, encoded); err == nil {
			t.Errorf("the list is valid for the section %+v", section)
		}
	}
	for offset := 0; offset < len(encoded); offset += 97 {
		encoded[offset] ^= 1
		if _, err := ParseSketchList(object.section, encoded); err == nil {
			t.Errorf("the list is valid with a changed bit at offset %d", offset)
		}
		encoded[offset] ^= 1
	}
}
