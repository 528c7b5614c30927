package block

import (
	"math/rand/v2"
	"testing"

	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/require"
)

func TestFinalEncodingCopiesAVeryLongLineFewTimes(t *testing.T) {
	if memorytest.RerunInOwnProcess(t) {
		return
	}
	const lineBytes, maxCopyCount = 17 << 20, 7
	line := make([]byte, lineBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	run := model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Line: []byte("short")}, {Timestamp: 1, Line: line}}}
	allocatedBytes := memorytest.MeasureAllocatedBytes(t, func() {
		writer := NewObjectWriter(nil, FinalOptions)
		require.NoError(t, writer.WriteRun(run))
		_, err := writer.EndSection("acme")
		require.NoError(t, err)
	})
	if actual := float64(allocatedBytes) / lineBytes; actual > maxCopyCount {
		t.Errorf("the writer allocated %.1f times the size of the line, expected at most %d", actual, maxCopyCount)
	}

	object := writeTestObject(t, FinalOptions, []model.Run{run})
	actual, _, err := collectEntries([]Source{object.newSource(object.index.SelectBlocks(scanAll), 8<<10)}, scanAll)
	require.NoError(t, err)
	requireEqualSlices(t, "entries", flattenRuns(run), actual)
}
