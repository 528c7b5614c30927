package query_test

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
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
