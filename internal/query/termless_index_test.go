package query_test

import (
	"fmt"
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
)

func TestAnswersDoNotDependOnTheTermsOfAnIndex(t *testing.T) {
	t.Parallel()
	const recordCount, streamCount = 3, 200
	var answers [2][]any
	for index, indexBytes := range []int64{0, 1} {
		c := newTestCluster(t, 3)
		c.indexBytes = indexBytes
		c.pushNumberedLines(recordCount, streamCount)
		c.flushAll(1 << 10)
		checkQueryCounts(t, c.queriers[0], recordCount, streamCount)
		service := c.queriers[0].Labels
		for _, text := range []string{`{app="web"}`, `{pod=~".*1"}`, `{app="web", pod!~".*1"}`, `{app="absent"}`} {
			request := labels.Request{Tenant: testTenant, TimeRange: testRange, Selectors: []model.Selector{mustSucceed(logql.ParseSelector(text))}}
			answers[index] = append(answers[index], mustSucceed(service.GetLabelNames(t.Context(), request)),
				mustSucceed(service.GetLabelValues(t.Context(), request, "pod")), mustSucceed(service.GetSeries(t.Context(), request)),
				mustSucceed(service.GetIndexStats(t.Context(), request)).EntryCount)
		}
	}
	if difference := cmp.Diff(answers[0], answers[1]); difference != "" {
		t.Errorf("-with terms +without terms:\n%s", difference)
	}
}

func TestScansDoNotHoldTheLongKeysOfAllBlocks(t *testing.T) {
	t.Parallel()
	// The first and the last keys of all blocks are several times as large as the largest result.
	const objectCount, memoryBytes = 200, 16 << 20
	c := newTestCluster(t, 3, func(config *query.Config) {
		config.Memory = memorytest.NewManager(t, memoryBytes)
	})
	for index := range int64(objectCount) {
		key := newKey("app", "web", "url", fmt.Sprintf("%040000d", index))
		c.pushRuns(0, model.Run{Key: key, Entries: []model.Entry{{Timestamp: testStart + index%2, Line: fmt.Appendf(nil, "%d", index)}}})
		c.flushPartition(0, 0)
	}
	for direction, expected := range map[logs.Direction]string{logs.Forward: "0", logs.Backward: "199"} {
		result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, direction, 1)))
		if len(result.Entries) != 1 || result.Entries[0].Line != expected {
			t.Errorf("direction %v returned %d entries, expected only the line %s", direction, len(result.Entries), expected)
		}
	}
}
