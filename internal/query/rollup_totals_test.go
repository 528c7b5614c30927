package query_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/labels"
	"ringlog/internal/slowtest"
)

const (
	hourNanoseconds  = int64(time.Hour)
	totalsWorldHours = 24
)

// totalsStart begins a past day. No object may span two days.
var totalsStart = time.Unix(0, testStart).Add(-24 * time.Hour).Truncate(24 * time.Hour).UnixNano()

func newTotalsWorld(t *testing.T, seed uint64) *metricWorld {
	return newMetricWorld(t, seed, nil, func(config *query.Config) { config.MinRollupObjects = 1 })
}

// sendHourlyPush sends entries at the start of an hour, around its start, or within it.
func (w *metricWorld) sendHourlyPush(hour int) {
	offset := time.Duration(totalsStart-testStart) + time.Duration(hour)*time.Hour + choose(w.random, 0, -time.Second, 20*time.Minute, 40*time.Minute)
	w.sendPush(w.generatePush(6, offset, choose(w.random, time.Second, time.Millisecond)), 0)
}

func (w *metricWorld) publishWithTotals(isChecked, hasTotals bool) {
	w.flushAll(0)
	w.publishRun(0, runLayout{
		isChecked: isChecked, hasTotals: hasTotals, objectEntries: 25, pageLimits: catalog.PageLimits{RootObjects: 3, LeafObjects: 6, Children: 3},
	})
}

func (w *metricWorld) removeEntries(selector model.Selector, timeRange model.TimeRange) {
	for key, entries := range w.streams {
		if selector.Matches(model.StreamKey(key)) {
			w.streams[key] = slices.DeleteFunc(entries, func(entry model.Entry) bool { return timeRange.Contains(entry.Timestamp) })
		}
	}
}

// checkVolumeAndValues compares the volume by labelName, and the values of that label, with those of the distinct entries.
func (w *metricWorld) checkVolumeAndValues(t *testing.T, selectorText, labelName string, steps logql.Steps) {
	t.Helper()
	selector, timeRange := mustSucceed(logql.ParseSelector(selectorText)), model.TimeRange{Min: steps.Start, Max: steps.End - 1}
	service := choose(w.random, w.queriers...).Labels
	w.checkVolume(t, service, selector, labelName, steps)
	var expected []string
	for text, entries := range w.streams {
		if key := model.StreamKey(text); selector.Matches(key) && slices.ContainsFunc(entries, func(entry model.Entry) bool { return timeRange.Contains(entry.Timestamp) }) {
			expected = append(expected, string(key.Get(labelName)))
		}
	}
	slices.Sort(expected)
	actual := mustSucceed(service.GetLabelValues(t.Context(), labels.Request{Tenant: testTenant, Selectors: []model.Selector{selector}, TimeRange: timeRange}, labelName))
	if difference := gocmp.Diff(slices.Compact(expected), actual); difference != "" {
		t.Fatalf("values of %s in %s %+v: -expected +actual:\n%s", labelName, selectorText, steps, difference)
	}
}

func (w *metricWorld) checkHourlyQueries(t *testing.T) {
	t.Helper()
	for range 30 {
		selector := choose(w.random, `{service_name=~".+"}`, `{service_name="s0"}`, `{service_name="s1", absent=""}`, `{pod="1"}`)
		steps := logql.Steps{Step: choose[int64](w.random, 1, 2, 2, 5, 12) * hourNanoseconds / 2}
		steps.Start = totalsStart + w.random.Int64N(8)*hourNanoseconds + choose(w.random, 0, 0, 0, 1, -1, hourNanoseconds/2)
		steps.End = steps.Start + (1+w.random.Int64N(2*totalsWorldHours))*hourNanoseconds/2
		w.checkQuery(t, fmt.Sprintf("sum %s (count_over_time(%s %s [%s]))",
			choose(w.random, "", "by (level, detected_level)", "by (service_name, detected_level)", "by (trace)", "by (pod)", "without (pod)"), selector,
			choose(w.random, "", "| drop __error__", `| detected_level!="unknown"`, `| trace=""`), choose(w.random, "1h", "1h", "6h", "150m")), steps)
		w.checkVolumeAndValues(t, selector, choose(w.random, model.ServiceNameLabel, model.ServiceNameLabel, "pod"), steps)
	}
}

func TestTotalsOfRollupsEqualTheScan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		w := newTotalsWorld(t, seed)
		for hour := 1; hour < totalsWorldHours; hour++ {
			w.sendHourlyPush(hour)
			w.sendHourlyPush(hour)
			w.publishWithTotals(true, w.random.IntN(6) > 0)
		}
		w.checkHourlyQueries(t)

		// Late and resent entries are in a checked object, in an unchecked one with totals, in level 0 and in records.
		for _, move := range []func(){
			func() { w.publishWithTotals(true, false) }, func() { w.publishWithTotals(false, true) }, func() { w.flushAll(0) }, func() {},
		} {
			w.sendPush(choose(w.random, w.pushes...), 0)
			move()
			w.sendHourlyPush(1 + w.random.IntN(totalsWorldHours-1))
			move()
		}
		w.checkHourlyQueries(t)

		deletion := model.Deletion{Query: `{pod=~"[0-2]"}`, TimeRange: model.TimeRange{Min: totalsStart + 10*hourNanoseconds, Max: totalsStart + 12*hourNanoseconds}}
		w.deletions.Store(&model.Deletions{deletion})
		w.removeEntries(mustSucceed(logql.ParseSelector(deletion.Query)), deletion.TimeRange)
		cutoff := totalsStart + 5*hourNanoseconds + int64(21*time.Minute)
		w.retention = time.Since(time.Unix(0, cutoff))
		w.removeEntries(nil, model.TimeRange{Max: cutoff})
		w.checkHourlyQueries(t)

		// The cached manifests now list deleted objects and pages.
		w.compactAll()
		w.checkHourlyQueries(t)
	}
}

func TestAlignedQueriesReadNoDataObject(t *testing.T) {
	t.Parallel()
	w := newTotalsWorld(t, 1)
	for hour := 1; hour < totalsWorldHours; hour++ {
		w.sendHourlyPush(hour)
		w.publishWithTotals(true, true)
	}
	var dataReadCount atomic.Int64
	w.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, run func() error) error {
		if strings.HasSuffix(key, ".data") {
			dataReadCount.Add(1)
		}
		return run()
	})
	steps := logql.Steps{Start: totalsStart, End: totalsStart + totalsWorldHours*hourNanoseconds, Step: hourNanoseconds}
	w.checkQuery(t, `sum by (level, detected_level) (count_over_time({service_name=~".+"} | drop __error__ [1h]))`, steps)
	w.checkVolumeAndValues(t, `{service_name=~".+"}`, model.ServiceNameLabel, steps)
	pods := mustSucceed(w.queriers[0].Labels.GetLabelValues(t.Context(), labels.Request{Tenant: testTenant, TimeRange: model.AllTime}, "pod"))
	if len(pods) != 6 || dataReadCount.Load() != 0 {
		t.Errorf("the pods are %v, after %d reads of data objects; expected 6 pods and no read", pods, dataReadCount.Load())
	}
}

func TestQueriesOverMoreObjectsThanFitInMemory(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	w := newMetricWorld(t, 1, nil, disableHedges, func(config *query.Config) { config.Memory = memorytest.NewManager(t, smallLimitBytes) })
	const objectCount = smallLimitBytes/4>>10 + 1
	runs := make([]model.Run, objectCount)
	for index := range runs {
		entry := model.Entry{Timestamp: totalsStart + int64(index)*int64(time.Second), Line: fmt.Append(nil, "n=", index)}
		runs[index] = model.Run{Key: newKey("service_name", "web", "pod", fmt.Sprint(index/1000)), Entries: []model.Entry{entry}}
	}
	w.sendPush(runs, 0)
	w.flushAll(0)
	w.publishRun(0, runLayout{objectEntries: 1, options: block.FastOptions})
	for index := 0; index < objectCount; index += 1000 {
		w.sendPush(runs[index:index+1], 0)
	}
	steps := logql.Steps{Start: totalsStart, End: totalsStart + 3*hourNanoseconds, Step: int64(7 * time.Minute)}
	w.checkQuery(t, `sum(count_over_time({pod=~".+"} |= "7" [1h]))`, steps)
	w.checkVolumeAndValues(t, `{pod=~".+"}`, "pod", steps)
}
