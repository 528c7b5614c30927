package querier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"

	"ringlog/internal/logql"
	"ringlog/internal/model"
)

// histogramWorld is a cluster with hot streams, and the distinct entries that it holds.
type histogramWorld struct {
	*testCluster
	random *rand.Rand
	runs   []model.Run
}

// pushRandomRun stores 20 entries within two seconds from offset, whose timestamps are multiples of unit.
func (w *histogramWorld) pushRandomRun(offset, unit time.Duration) {
	run := model.Run{Key: newKey("service_name", "web", "pod", fmt.Sprint(w.random.IntN(3)))}
	for index := range 20 {
		run.Entries = append(run.Entries, model.Entry{
			Timestamp: testStart + int64(offset+time.Duration(w.random.Int64N(2e9)).Truncate(unit)),
			Line:      fmt.Appendf(nil, "%04d %02d", len(w.runs), index), Level: model.Level(w.random.IntN(3)),
		})
	}
	slices.SortFunc(run.Entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
	w.runs = append(w.runs, run)
	w.pushRuns(w.random.IntN(partitionCount), run)
}

// checkHistogram compares a histogram with random steps to a reference, and returns the entries that it scanned.
func (w *histogramWorld) checkHistogram(t *testing.T) int64 {
	t.Helper()
	request := newInstantRequest(`sum by (detected_level) (count_over_time({service_name="web"}[7s]))`)
	start := testStart - w.random.Int64N(1e9)
	request.Steps = logql.Steps{Start: start, End: start + int64(2*time.Minute), Step: 1e9 + w.random.Int64N(10e9)}
	partial := request.Query.Metric.Leaves()[0].NewPartial(request.Steps, logql.Limits{})
	for _, run := range w.runs {
		mustSucceed(0, partial.Add(run))
	}
	expected := mustSucceed(request.Query.Metric.Evaluate(t.Context(), request.Steps, []*logql.Partial{partial}, logql.Limits{}))
	actual := mustSucceed(choose(w.random, w.queriers...).QueryMetric(t.Context(), request))
	if difference := gocmp.Diff(expected, actual.Result); difference != "" {
		t.Fatalf("steps %+v: difference from the expected result:\n%s", request.Steps, difference)
	}
	return actual.Statistics.ProcessedLines
}

func TestHistogramScansOnlyChangedSlices(t *testing.T) {
	for seed, unit := range []time.Duration{time.Nanosecond, time.Microsecond, 100 * time.Millisecond} {
		w := &histogramWorld{testCluster: newTestCluster(t, 4), random: rand.New(rand.NewPCG(uint64(seed), 0))}
		sizes := smallSizes
		sizes.sliceBytes = 400 * entryWeight
		w.setSizes(sizes)
		for index := range 300 {
			w.pushRandomRun(time.Duration(index)*300*time.Millisecond, unit)
			if index%10 == 0 {
				w.pushRuns(w.random.IntN(partitionCount), w.runs[index])
			}
			if index%25 == 0 {
				w.flushAll(200)
			}
		}
		firstCount := w.checkHistogram(t)
		if repeatedCount := w.checkHistogram(t); repeatedCount > firstCount/4 {
			t.Errorf("unit %s: the first query scanned %d entries, and the second still %d", unit, firstCount, repeatedCount)
		}
		// Late entries, late copies and moved sources must each replace the timelines that they affect.
		for round := range 30 {
			switch partition := w.random.IntN(partitionCount); round % 5 {
			case 0, 1:
				w.pushRandomRun(time.Duration(w.random.Int64N(90e9)).Truncate(time.Second), unit)
			case 2:
				w.pushRuns(partition, choose(w.random, w.runs...))
			case 3:
				w.flushPartition(partition, 200)
			default:
				w.publishPartition(partition)
			}
			w.checkHistogram(t)
		}
	}
}

func TestCompactedCountsUseIndexAndNoTimeline(t *testing.T) {
	const entryCount = 40_000
	c := newTestCluster(t, 3)
	c.setSizes(smallSizes)
	run := model.Run{Key: newKey("service_name", "web")}
	for index := range entryCount {
		run.Entries = append(run.Entries, model.Entry{Timestamp: testStart + 1 + int64(index)*1e6, Line: fmt.Appendf(nil, "%-200d", index)})
	}
	c.pushRuns(0, run)
	c.flushPartition(0, 0)
	c.publishPartition(0)
	c.compactAll()
	for _, grouping := range []string{"service_name", "detected_level", "service_name"} {
		result := mustSucceed(c.queriers[0].QueryMetric(t.Context(),
			newInstantRequest(`sum by (`+grouping+`) (count_over_time({service_name="web"}[1h]))`)))
		if actual := result.Series[0].Points[0].Value; actual != entryCount || result.Statistics.ProcessedLines != entryCount {
			t.Errorf("by %s: expected %d entries, actual %v of %d processed", grouping, entryCount, actual, result.Statistics.ProcessedLines)
		}
	}
}

func TestHistogramReadsEachRecordOnceAcrossFlushes(t *testing.T) {
	w := &histogramWorld{testCluster: newTestCluster(t, 3), random: rand.New(rand.NewPCG(1, 0))}
	var readCount atomic.Int64
	for _, q := range w.queriers {
		q.config.Records = recordReaderFunc(func(partition model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
			readCount.Add(1)
			return w.ReadRecord(partition, id, dst)
		})
	}
	sizes := smallSizes
	sizes.sliceBytes = 400 * entryWeight
	w.setSizes(sizes)
	for index := range 200 {
		w.pushRandomRun(10*time.Second+time.Duration(index)*300*time.Millisecond, time.Nanosecond)
	}
	w.checkHistogram(t)
	firstCount := readCount.Swap(0)
	w.flushPartition(0, 200)
	if w.checkHistogram(t); readCount.Load() > firstCount/4 {
		t.Errorf("the first histogram read %d records, and the one after a flush still %d", firstCount, readCount.Load())
	}
}
