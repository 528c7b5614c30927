package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
)

// The first publication is divided into objects by stream. The second overlaps only its small last object, and is
// larger than that object but smaller than the whole run.
func TestResendBesideADividedRunCountsOnce(t *testing.T) {
	const largeStreamLineCount, lineBytes, resentLineCount, newLineCount = 3000, 4000, 10, 100
	c, random := newTestCluster(t, 3), rand.NewChaCha8([32]byte{})
	store := catalog.NewStore(catalog.Config{Bucket: c.store})
	c.compactor = compactor.New(compactor.Config{Store: store, Memory: memorytest.NewManager(t, memorytest.MinLimitBytes), Logger: c.queriers[0].config.Logger})
	newRun := func(pod string, firstTimestamp int64, lineCount, lineBytes int) model.Run {
		run := model.Run{Key: newKey("app", "web", "pod", pod)}
		for index := range int64(lineCount) {
			line := make([]byte, lineBytes)
			mustSucceed(random.Read(line))
			run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + firstTimestamp + index, Line: line})
		}
		return run
	}
	publishRuns := func(runs ...model.Run) {
		c.pushRuns(0, runs...)
		c.flushPartition(0, 1<<16)
		c.publishPartition(0)
	}
	resent := newRun("z", 1e6, resentLineCount, 10)
	publishRuns(newRun("a", 1, largeStreamLineCount, lineBytes), resent)
	publishRuns(resent, newRun("new", 1e6, newLineCount, 10))

	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({app="web"}[1h]))`)))
	if expected, actual := fmt.Sprint(largeStreamLineCount+resentLineCount+newLineCount), fmt.Sprint(result.Series[0].Points[0].Value); actual != expected {
		t.Errorf("expected %s entries, actual %s", expected, actual)
	}
}
