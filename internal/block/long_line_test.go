package block

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"ringlog/internal/model"
)

// The test is not parallel, since it measures the allocations of the process.
func TestFinalEncodingCopiesAVeryLongLineFewTimes(t *testing.T) {
	const lineBytes, maxCopyCount = 17 << 20, 7
	line := make([]byte, lineBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(line)
	run := model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Line: []byte("short")}, {Timestamp: 1, Line: line}}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	writer := NewObjectWriter(nil, FinalOptions)
	requireNoError(t, writer.WriteRun(run))
	_, err := writer.EndSection("acme")
	requireNoError(t, err)
	runtime.ReadMemStats(&after)
	if actual := float64(after.TotalAlloc-before.TotalAlloc) / lineBytes; actual > maxCopyCount {
		t.Errorf("the writer allocated %.1f times the size of the line, expected at most %d", actual, maxCopyCount)
	}

	object := writeTestObject(t, FinalOptions, []model.Run{run})
	actual, _, err := collectEntries([]Source{object.newSource(object.index.SelectBlocks(scanAll), 8<<10)}, scanAll)
	requireNoError(t, err)
	requireEqualSlices(t, "entries", flattenRuns(run), actual)
}
