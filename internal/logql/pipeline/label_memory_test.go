package pipeline

import (
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/require"
)

func newJSONProcessor(t *testing.T) *Processor {
	p, err := Compile(parseLogQuery(t, `| json`))
	require.NoError(t, err)
	processor := p.NewProcessor()
	processor.SetStream(model.AppendStreamKey(nil, model.LabelsFromMap(map[string]string{"app": "x"})))
	return processor
}

func TestProcessorReleasesTheLabelsOfAWideLine(t *testing.T) {
	// The labels fill several chunks of the arena, are nearly at the limit, and exceed it.
	for _, fieldCount := range []int{2000, 8000, 10_000} {
		processor := newJSONProcessor(t)
		processor.Materialize(&model.Entry{Line: []byte(formatWideLine(1, 900, fieldCount))})
		if state := &processor.full.state; cap(state.labels) > 16 || state.index != nil {
			t.Errorf("after a line of %d fields, the processor keeps %d labels", fieldCount, cap(state.labels))
		}
	}
}

func TestLabelsOfAMaterializedEntryAreReportedAtCheckpoints(t *testing.T) {
	processor := newJSONProcessor(t)
	var reportedBytes int64
	processor.SetCheckpoint(func() error {
		reportedBytes = max(reportedBytes, processor.GetLabelBytes())
		return nil
	})
	entry := processor.Materialize(&model.Entry{Line: []byte(formatWideLine(1, 900, 8000))})
	if size := int64(entry.EstimateBytes()); reportedBytes < size/2 {
		t.Errorf("the processor built an entry of %d bytes, and reported %d", size, reportedBytes)
	}
}
