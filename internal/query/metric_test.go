package query_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/slowtest"
)

const histogramQuery = `sum by (detected_level) (count_over_time({service_name="s0", env="prod"}[7s]))`

var (
	histogramSteps = logql.Steps{Start: testStart + 123, End: testStart + int64(2*time.Minute), Step: int64(7 * time.Second)}
	roundLayout    = runLayout{isChecked: true, withTimestamps: true, objectEntries: 1000, options: block.FinalOptions}

	rangeAggregations = []string{
		`sum by (detected_level) (count_over_time(%s[7s]))`, `sum by (env, trace) (count_over_time(%s[3s]))`, `count_over_time(%s[1m])`,
		`sum by (pod) (rate(%s[11s] offset 1s))`, `absent_over_time(%s[1s])`, `sum by (detected_level) (bytes_over_time(%s[9s]))`,
		`bytes_rate(%s[20s])`, `sum(sum_over_time(%s | logfmt | unwrap n [10s]))`, `quantile_over_time(0.7, %s | logfmt | unwrap n [5s]) by (word)`,
		`avg_over_time(%s | logfmt | unwrap n [10s]) by (pod)`, `stddev_over_time(%s | logfmt | unwrap n [4s]) by (word)`,
		`min_over_time(%s | logfmt | unwrap n [2s]) by (pod)`, `max_over_time(%s | logfmt | unwrap n [2s]) by (pod)`,
		`first_over_time(%s | logfmt | unwrap n [3s]) by (pod)`, `last_over_time(%s | logfmt | unwrap n [3s]) by (pod)`,
		`sum(rate_counter(%s | logfmt | unwrap n [10s]))`,
	}
)

// chooseMove returns a flush or a publication of one partition.
func (w *metricWorld) chooseMove(checkedPercent int) func() {
	partition, blockBytes := w.random.IntN(partitionCount), choose(w.random, 300, 0)
	layout := runLayout{
		isChecked: w.random.IntN(100) < checkedPercent, withTimestamps: w.random.IntN(4) > 0, objectEntries: choose(w.random, 50, 1000),
		options: choose(w.random, block.FinalOptions, block.WriterOptions{Codec: block.CodecMinLZ, BlockBytes: 300}),
	}
	isPublication := w.random.IntN(2) == 0
	return func() {
		w.flushPartition(partition, blockBytes)
		if isPublication {
			w.publishRun(partition, layout)
		}
	}
}

func TestMetricsCountEachEntryOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	checkRandomWorlds(t, 32, (*metricWorld).checkRandomQuery)
}

// checkRandomWorlds has resent, hedged and late pushes and coarse clocks in records, level-0 objects, checked runs and
// unchecked runs. check runs move, if that is not nil, between the steps of its query.
func checkRandomWorlds(t *testing.T, seedCount uint64, check func(w *metricWorld, t *testing.T, move func()), options ...func(*query.Config)) {
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			newMetricWorld(t, seed, nil, options...).runRandomHistory(t, check)
		})
	}
}

func (w *metricWorld) runRandomHistory(t *testing.T, check func(w *metricWorld, t *testing.T, move func())) {
	streamCount, checkedPercent := choose(w.random, 1, 2, 40), choose(w.random, 0, 70, 100)
	unit := choose(w.random, time.Nanosecond, 100*time.Millisecond, 10*time.Second, time.Hour)
	cellBytes := choose[int64](w.random, 10<<10, 100<<10, 10<<20)
	for _, node := range w.queriers {
		if node.Metrics.CellBytes = cellBytes; streamCount == 2 {
			node.Metrics.FingerprintsPerFetch = -1 << 30 // Every probe is regrouped.
		}
		if cellBytes == 100<<10 {
			node.Metrics.SubqueryEntries = 100
		}
	}
	for index := range 100 {
		offset := time.Duration(index) * 600 * time.Millisecond
		partitions := w.random.Perm(partitionCount)[:choose(w.random, 1, 1, 1, 1, 2)]
		switch kind := w.random.IntN(6); {
		case kind == 0 && index > 0:
			w.sendPush(choose(w.random, w.pushes...), partitions...)
		case kind == 1:
			w.sendPush(w.generatePush(streamCount, time.Duration(w.random.Int64N(int64(offset)+1)), unit), partitions...)
		default:
			w.sendPush(w.generatePush(streamCount, offset, unit), partitions...)
		}
		if move := w.chooseMove(checkedPercent); index >= 60 {
			check(w, t, choose(w.random, nil, move))
		} else if w.random.IntN(4) == 0 {
			move()
		}
	}
}

func (w *metricWorld) checkRandomQuery(t *testing.T, move func()) {
	t.Helper()
	w.checkRandomAggregation(t, move, rangeAggregations)
}

func (w *metricWorld) checkRandomAggregation(t *testing.T, move func(), formats []string) {
	t.Helper()
	pipeline := choose(w.random, `{env="prod"}`, `{service_name="s0"}`, `{service_name="s1", pod!="3"}`) +
		choose(w.random, "", "", "", ` |= "red"`, ` != "red"`, ` | trace="a"`, ` | logfmt | word="red"`)
	step := choose(w.random, 7e9, 1e9+w.random.Int64N(10e9))
	start := testStart - choose(w.random, 0, w.random.Int64N(1e9), -20e9)
	w.runBeforeRead(w.random.IntN(8), move)
	text := choose(w.random, formats[0], choose(w.random, formats...), choose(w.random, formats...))
	w.checkQuery(t, fmt.Sprintf(text, pipeline), logql.Steps{Start: start, End: start + 70e9, Step: step})
}

// newPublishedWorld returns a world with one stream, whose entries of 100 seconds are in 10 checked runs.
func newPublishedWorld(t *testing.T) *metricWorld {
	w := newMetricWorld(t, 1, nil)
	w.publishHundredSeconds()
	return w
}

func (w *metricWorld) publishHundredSeconds() {
	for index := range 100 {
		w.sendPush(w.generatePush(1, time.Duration(index)*time.Second, time.Nanosecond), 0)
		if index%10 == 9 {
			w.flushPartition(0, 0)
			w.publishRun(0, roundLayout)
		}
	}
}

func TestT7CopyOfCheckedEntryCountsOnce(t *testing.T) {
	w := newPublishedWorld(t)
	w.sendPush(w.pushes[5], 1)
	w.checkQuery(t, histogramQuery, histogramSteps)
	w.flushPartition(1, 0)
	w.checkQuery(t, histogramQuery, histogramSteps)
	w.sendPush(w.pushes[5], 2)
	w.flushPartition(2, 0)
	w.publishRun(2, runLayout{objectEntries: 1000, options: block.FastOptions})
	w.checkQuery(t, histogramQuery, histogramSteps)

	// A later release may derive another level.
	w.pushes[6][0].Entries[0].Level = model.LevelFatal
	w.sendPush(w.pushes[6], 1)
	w.checkQuery(t, histogramQuery, histogramSteps)

	// The query lists a record, and then reads a root that has its entries too.
	w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 0, 1)
	w.afterList = func() {
		w.flushPartition(1, 0)
		w.publishRun(1, roundLayout)
	}
	w.checkQuery(t, histogramQuery, histogramSteps)
}

// The original of the first line is published last, in a spare object.
func TestT11EarlierCopyInASpareObjectOrdersEqualTimestamps(t *testing.T) {
	w := newMetricWorld(t, 1, nil)
	newPush := func(line string) []model.Run {
		return []model.Run{{Key: newKey("env", "prod"), Entries: []model.Entry{{Timestamp: testStart, Line: []byte(line)}}}}
	}
	w.sendPush(newPush("n=2"), 1)
	w.sendPush(newPush("n=1"), 0)
	w.sendPush(newPush("n=2"), 0)
	for partition := range 2 {
		w.flushPartition(partition, 0)
		w.publishRun(partition, roundLayout)
	}
	w.checkQuery(t, `first_over_time({env="prod"} | logfmt | unwrap n [1m])`, logql.Steps{Start: testStart, End: testStart, Step: int64(time.Second)})
	result := mustSucceed(w.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{env="prod"}`, logs.Forward, 1)))
	if line := result.Entries[0].Line; line != "n=2" {
		t.Errorf("the first line is %q, expected n=2", line)
	}
}

func TestI14CountReadsNoSpareObject(t *testing.T) {
	w := newPublishedWorld(t)
	expectedCount := w.checkQuery(t, histogramQuery, histogramSteps).ProcessedLines
	w.sendPush(w.pushes[5], 1)
	w.flushPartition(1, 0)
	w.publishRun(1, roundLayout)
	if actualCount := w.checkQuery(t, histogramQuery, histogramSteps).ProcessedLines; actualCount != expectedCount {
		t.Errorf("the count has processed %d lines after a resend, expected %d", actualCount, expectedCount)
	}
}

// TestT12PublicationDuringCountRepeatsOnlyItsSources replans with a root that lists the moved entries as checked.
func TestT12PublicationDuringCountRepeatsOnlyItsSources(t *testing.T) {
	// The third read is that of a candidate.
	for readCount := range 3 {
		w := newPublishedWorld(t)
		w.sendPush(w.generatePush(1, 101*time.Second, time.Nanosecond), 1)
		w.sendPush(w.pushes[5], 1)
		entryCount := w.checkQuery(t, histogramQuery, histogramSteps).ProcessedLines
		var isPublished atomic.Bool
		w.runBeforeRead(readCount, func() {
			w.flushPartition(1, 0)
			w.publishRun(1, roundLayout)
			isPublished.Store(true)
		})
		if actual := w.checkQuery(t, histogramQuery, histogramSteps).ProcessedLines; !isPublished.Load() || actual > entryCount+40 {
			t.Errorf("after %d reads: processed %d of %d entries; expected a publication, and only two pushes again", readCount, actual, entryCount)
		}
	}
}

func TestHistogramReadsSummariesAndProbesOnlyLateEntries(t *testing.T) {
	w := newPublishedWorld(t)
	// These nodes have no disk cache, so each object has a request for its directory, and one for its pages.
	if actual := w.checkQuery(t, histogramQuery, histogramSteps); actual.BucketRequests != 20 || actual.TaskCount > int64(len(w.queriers)) {
		t.Errorf("first histogram: %+v; expected 20 bucket requests, and one task for each node", actual)
	}
	text, instant := `sum(count_over_time({service_name="s0"}[1h]))`, logql.Steps{Start: histogramSteps.End, End: histogramSteps.End}
	if actual := w.checkQuery(t, text, instant).BucketRequests; actual != 0 {
		t.Errorf("a count without a step edge made %d bucket requests; expected none", actual)
	}
	w.sendPush(w.generatePush(1, 4*time.Second, time.Nanosecond), 1)
	w.sendPush(w.generatePush(1, 110*time.Second, time.Nanosecond), 1)
	if actual := w.checkQuery(t, text, instant).BucketRequests; actual != 2 {
		t.Errorf("a count with one late push made %d bucket requests; expected those of one index and one head", actual)
	}
}

func TestRepeatedFilteredCountScansOnlyNewSources(t *testing.T) {
	const text = `sum by (detected_level) (count_over_time({service_name="s0"} |= "red" [7s]))`
	w := newPublishedWorld(t)
	// An object that a query scans in part must not be cached.
	w.checkQuery(t, text, logql.Steps{Start: testStart + 25e9, End: testStart + 45e9, Step: 5e9})
	w.checkQuery(t, text, histogramSteps)
	if actual := w.checkQuery(t, text, logql.Steps{Start: testStart + 33e9, End: testStart + 77e9, Step: 9e9}); actual.BucketRequests != 0 {
		t.Errorf("a repeated count made %d bucket requests; expected none", actual.BucketRequests)
	}
	w.sendPush(w.pushes[5], 1)
	w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 1)
	w.checkQuery(t, text, histogramSteps)
}

func TestRetentionCutsSummariesAndCachedMatches(t *testing.T) {
	for _, filter := range []string{"", `|= "word"`, `| logfmt | word!=""`} {
		w := newMetricWorld(t, 1, nil)
		w.sendPush(w.generatePush(1, time.Minute, time.Nanosecond), 0)
		kept := w.generatePush(1, 50*time.Minute, time.Nanosecond)
		w.sendPush(kept, 0)
		w.flushPartition(0, 0)
		w.publishRun(0, roundLayout)
		text, instant := `sum(count_over_time({env="prod"}`+filter+`[1h]))`, logql.Steps{Start: testRange.Max, End: testRange.Max}
		w.checkQuery(t, text, instant)
		w.retention = time.Since(time.Unix(0, testStart).Add(25 * time.Minute))
		w.streams[string(kept[0].Key)] = kept[0].Entries
		w.checkQuery(t, text, instant)
	}
}

func TestCachedMatchesKeepTheLabelsThatTheCountReads(t *testing.T) {
	t.Parallel()
	w := newMetricWorld(t, 1, nil)
	for index := range 30 {
		// The streams of the other service have metadata, so that the heads would not decide.
		w.sendPush(slices.DeleteFunc(w.generatePush(8, time.Duration(index)*time.Second, time.Nanosecond), func(run model.Run) bool {
			return string(run.Key.Get(model.ServiceNameLabel)) != "s0"
		}), 0)
	}
	w.flushPartition(0, 0)
	w.publishRun(0, runLayout{isChecked: true, objectEntries: 200, options: block.FastOptions})
	for _, format := range []string{
		`sum(count_over_time(%s [7s]))`, `sum by (detected_level) (count_over_time(%s [7s]))`, `count_over_time(%s [7s])`,
		`sum by (pod, service_name) (count_over_time(%s [7s]))`, `sum without (pod) (count_over_time(%s [7s]))`,
		`sum(count_over_time(%s | pod="2" [7s]))`, `sum by (host) (count_over_time(%s | label_format host=pod [7s]))`,
	} {
		text := fmt.Sprintf(format, `{service_name="s0", pod!="4"} |= "red"`)
		w.checkQuery(t, text, logql.Steps{Start: testStart, End: testStart + 70e9, Step: 7e9})
		if statistics := w.checkQuery(t, text, logql.Steps{Start: testStart - 3e9, End: testStart + 70e9, Step: 5e9}); statistics.ProcessedLines > 0 {
			t.Errorf("%s: the second count has scanned %d lines", text, statistics.ProcessedLines)
		}
	}
}
