package query_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"ringlog/internal/bucket"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
	"ringlog/internal/slowtest"
)

// Small blocks make some of them answerable from the index alone, and leave others to their heads.
func TestVolumesAndLabelsDoNotDependOnStorage(t *testing.T) {
	const step, stepCount = 1000, 3
	c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	steps := logql.Steps{Start: testStart, End: testStart + step*stepCount, Step: step}
	expectedBytes, expectedPods := map[string]float64{}, map[string]bool{}
	for record := range 200 {
		service, pod := fmt.Sprint("service-", random.IntN(3)), fmt.Sprint(random.IntN(60))
		run := model.Run{Key: newKey(model.ServiceNameLabel, service, "pod", pod)}
		for timestamp := steps.Start - 100 + random.Int64N(step*stepCount); len(run.Entries) < 5; timestamp += 1 + random.Int64N(100) {
			line := fmt.Append(nil, record, strings.Repeat("x", random.IntN(100)))
			run.Entries = append(run.Entries, model.Entry{Timestamp: timestamp, Line: line})
			if service != "service-1" && steps.Start <= timestamp && timestamp < steps.End {
				expectedBytes[fmt.Sprint(service, " ", timestamp+step-(timestamp-steps.Start)%step)] += float64(len(line))
				expectedPods[pod] = true
			}
		}
		c.pushRuns(record%partitionCount, run)
	}
	selector := mustSucceed(logql.ParseSelector(`{service_name=~"service-[02]"}`))
	streams := labels.Request{Tenant: testTenant, Selectors: []model.Selector{selector}, TimeRange: model.TimeRange{Min: steps.Start, Max: steps.End - 1}}
	for _, phase := range []string{"records", "flushed"} {
		series, _, err := c.queriers[0].Labels.GetVolume(t.Context(), labels.VolumeRequest{
			Tenant: testTenant, Selector: selector, Steps: steps, Limit: 10, Grouping: labels.VolumeGrouping{LabelNames: []string{model.ServiceNameLabel}},
		})
		actualBytes := map[string]float64{}
		for _, result := range mustSucceed(series, err) {
			for _, point := range result.Points {
				actualBytes[fmt.Sprint(result.Labels.Get(model.ServiceNameLabel), " ", point.Timestamp)] = point.Value
			}
		}
		expected := []any{expectedBytes, slices.Sorted(maps.Keys(expectedPods)), map[string]int64{model.ServiceNameLabel: 2, "pod": int64(len(expectedPods))}}
		actual := []any{
			actualBytes, mustSucceed(c.queriers[0].Labels.GetLabelValues(t.Context(), streams, "pod")),
			mustSucceed(c.queriers[0].Labels.GetLabelCardinalities(t.Context(), streams)),
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Errorf("%s: -expected +actual:\n%s", phase, difference)
		}
		c.flushAll(400)
	}
}

func TestStatisticsCountEachEntryOnceAfterAReplan(t *testing.T) {
	const recordCount, streamCount = 30, 10
	c := newTestCluster(t, 3)
	c.pushNumberedLines(recordCount, streamCount)
	c.flushAll(300)
	c.publishPartition(0)
	c.publishPartition(1)
	// The tenant objects are read, the level-0 object is not, and the next snapshot has all their entries in one object.
	firstRead, compacted := sync.Once{}, make(chan struct{})
	c.store.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
		if strings.HasPrefix(key, "level0/") {
			go firstRead.Do(func() {
				time.Sleep(100 * time.Millisecond) // Lets the other tasks finish. The expected result does not depend on it.
				c.store.SetHook(nil)
				c.publishPartition(2)
				c.compactAll()
				close(compacted)
			})
			<-compacted
		}
		return apply()
	})
	actual := mustSucceed(c.queriers[0].Labels.GetIndexStats(t.Context(), labels.Request{Tenant: testTenant, TimeRange: testRange}))
	<-compacted
	if actual.EntryCount != recordCount*streamCount {
		t.Errorf("expected %d entries, actual %d", recordCount*streamCount, actual.EntryCount)
	}
}

func TestStatisticsCountAResentEntryOnce(t *testing.T) {
	c := newTestCluster(t, 3)
	c.pushNumberedLines(1, 1)
	c.pushNumberedLines(1, 1)
	actual := mustSucceed(c.queriers[0].Labels.GetIndexStats(t.Context(), labels.Request{Tenant: testTenant, TimeRange: testRange}))
	if actual.EntryCount != 1 {
		t.Errorf("expected 1 entry, actual %d", actual.EntryCount)
	}
}

// checkSums compares the statistics and the volume of a random selector and range with those of the distinct entries.
func (w *metricWorld) checkSums(t *testing.T, move func()) {
	t.Helper()
	selector := mustSucceed(logql.ParseSelector(choose(w.random, `{}`, `{service_name="s0"}`, `{service_name="s1", pod!="3"}`)))
	steps := logql.Steps{Start: testStart + choose[int64](w.random, 0, 5e9), Step: choose[int64](w.random, 7e9, 70e9)}
	steps.End = steps.Start + 70e9
	timeRange := model.TimeRange{Min: steps.Start, Max: steps.End - 1}
	labelName := choose(w.random, model.ServiceNameLabel, "pod")
	var expectedStats labels.IndexStats
	for text, entries := range w.streams {
		key, previousCount := model.StreamKey(text), expectedStats.EntryCount
		for _, entry := range entries {
			if selector.Matches(key) && timeRange.Contains(entry.Timestamp) {
				size := len(entry.Line) + len(entry.Metadata)
				expectedStats.EntryCount++
				expectedStats.RawBytes += int64(size)
			}
		}
		expectedStats.StreamCount += min(expectedStats.EntryCount-previousCount, 1)
	}
	service := choose(w.random, w.queriers...).Labels
	w.runBeforeRead(w.random.IntN(16), move)
	actualStats := mustSucceed(service.GetIndexStats(t.Context(), labels.Request{Tenant: testTenant, Selectors: []model.Selector{selector}, TimeRange: timeRange}))
	if actualStats.BlockCount = 0; actualStats != expectedStats {
		t.Fatalf("%v %+v: expected %+v, actual %+v", selector, steps, expectedStats, actualStats)
	}
	w.checkVolume(t, service, selector, labelName, steps)
}

// checkVolume compares the volume by labelName with that of the distinct entries.
func (w *metricWorld) checkVolume(t *testing.T, service *labels.Service, selector model.Selector, labelName string, steps logql.Steps) {
	t.Helper()
	expectedBytes := map[string]float64{}
	for text, entries := range w.streams {
		for _, entry := range entries {
			if key := model.StreamKey(text); selector.Matches(key) && steps.Start <= entry.Timestamp && entry.Timestamp < steps.End {
				intervalEnd := min(entry.Timestamp+steps.Step-(entry.Timestamp-steps.Start)%steps.Step, steps.End)
				expectedBytes[fmt.Sprintf("%s %d", key.Get(labelName), intervalEnd)] += float64(len(entry.Line) + len(entry.Metadata))
			}
		}
	}
	series, _, err := service.GetVolume(t.Context(), labels.VolumeRequest{
		Tenant: testTenant, Selector: selector, Steps: steps, Limit: 100, Grouping: labels.VolumeGrouping{LabelNames: []string{labelName}},
	})
	actualBytes := map[string]float64{}
	for _, result := range mustSucceed(series, err) {
		for _, point := range result.Points {
			actualBytes[fmt.Sprint(result.Labels.Get(labelName), " ", point.Timestamp)] = point.Value
		}
	}
	if difference := cmp.Diff(expectedBytes, actualBytes); difference != "" {
		t.Fatalf("%v %+v: -expected +actual:\n%s", selector, steps, difference)
	}
}

func TestStatisticsAndVolumesCountEachEntryOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkRandomWorlds(t, 12, func(w *metricWorld, t *testing.T, move func()) {
		// Each check runs two queries over all entries, so only a sample is checked.
		if w.random.IntN(2) == 0 {
			w.checkSums(t, move)
		}
	})
}
