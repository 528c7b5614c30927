package block

import (
	"fmt"
	"testing"

	"ringlog/internal/knownbug"
	"ringlog/internal/model"
)

func TestMergeOfManyTiesKeepsTheLastArrival(t *testing.T) {
	const pushCount, retryArrival = 30, 1000
	key, options := newKey("app", "a"), ScanOptions{TimeRange: model.AllTime}
	var pushes []model.Run
	for index := range pushCount {
		pushes = append(pushes, newTiedRun(key, 2*index+1, int64(index)))
	}
	var sources []Source
	for _, runs := range [][]model.Run{pushes, {newTiedRun(key, 1, retryArrival)}} {
		runs, _ = mergeNaively(runs, options)
		object := writeTestObject(t, WriterOptions{Codec: CodecMinLZ, BlockBytes: 150_000}, runs)
		sources = append(sources, object.newSource(object.index.SelectBlocks(options), 8<<10))
	}
	merged := Merge(sources, options)
	defer merged.Close()
	requireEqual(t, "the result of Next", true, merged.Next())
	knownbug.Expect(t, "A tail omits a late retry among equal timestamps", func() error {
		if actual := merged.Run().Entries[0].GetLastArrival(); actual != retryArrival {
			return fmt.Errorf("the last arrival is %d, expected %d", actual, retryArrival)
		}
		return nil
	})
}
