package query_test

import (
	"fmt"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
)

func TestSeriesOfManySelectors(t *testing.T) {
	t.Parallel()
	const streamCount, selectorCount = 2000, 700
	c := newTestCluster(t, 3)
	c.pushNumberedLines(2, streamCount)
	c.flushAll(16 << 10)
	request := labels.Request{Tenant: testTenant, TimeRange: testRange}
	all := mustSucceed(c.queriers[0].Labels.GetSeries(t.Context(), request))
	for index, series := range all[:selectorCount] {
		text := series.String()
		if index%10 == 0 {
			text = fmt.Sprintf(`{pod=~"(%s)"}`, series.Get("pod"))
		}
		request.Selectors = append(request.Selectors, mustSucceed(logql.ParseSelector(text)), mustSucceed(logql.ParseSelector(series.String())))
	}
	actual := mustSucceed(c.queriers[0].Labels.GetSeries(t.Context(), request))
	if len(actual) != selectorCount || model.CompareLabels(actual[selectorCount-1], all[selectorCount-1]) != 0 {
		t.Errorf("the selectors give %d series; expected the first %d", len(actual), selectorCount)
	}
	// A stream that was scanned once for each selector would count twice.
	if stats := mustSucceed(c.queriers[0].Labels.GetIndexStats(t.Context(), request)); stats.EntryCount != 2*selectorCount {
		t.Errorf("the selectors give %d entries; expected %d", stats.EntryCount, 2*selectorCount)
	}
}

func TestLabelValuesOfWholeBlocksNeedNoHead(t *testing.T) {
	t.Parallel()
	const streamCount = 10
	c := newTestCluster(t, 3)
	c.pushNumberedLines(1, streamCount)
	key := c.flushPartition(0, 64<<10)
	data, _, err := c.store.Get(t.Context(), key, "")
	blocks := mustSucceed(block.ReadBlockList(c.level0Objects[0].Sections[0], block.NewBytesReader(mustSucceed(data, err), 0)))
	c.flipByte(key, blocks[0].Frames[0].Offset)
	request := labels.Request{Tenant: testTenant, TimeRange: testRange, Selectors: []model.Selector{mustSucceed(logql.ParseSelector(`{app=~"w.*", zone=""}`))}}
	if values := mustSucceed(c.queriers[0].Labels.GetLabelValues(t.Context(), request, "pod")); len(values) != streamCount {
		t.Errorf("pod has the values %q; expected %d", values, streamCount)
	}
	if _, err := c.queriers[0].Labels.GetSeries(t.Context(), request); err == nil {
		t.Error("the series query succeeded; expected it to read the corrupt head")
	}
}
