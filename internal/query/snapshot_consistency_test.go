package query_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/knownbug"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

var wholeDaySteps = logql.Steps{Start: totalsStart, End: totalsStart + totalsWorldHours*hourNanoseconds, Step: hourNanoseconds}

// The thresholds of roll-ups and of parts are so low that each replan can cross them.
func TestResultsAreExactAcrossReplansAndThresholds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(16) {
		w := newMetricWorld(t, seed, nil, func(config *query.Config) {
			config.MinRollupObjects, config.MaxListedObjects = 1+int64(seed), 8+int64(seed*7%16)
		})
		for hour := 1; hour < totalsWorldHours; hour += 2 {
			w.sendHourlyPush(hour)
			// The first read of a record finds it published.
			w.runBeforeRead(0, func() { w.publishWithTotals(true, true) })
			text := fmt.Sprintf(`sum %s (count_over_time({env="prod"} %s [1h]))`, choose(w.random, "", "by (pod)"), choose(w.random, "", `|= "red"`))
			if hour%4 == 1 {
				text = `sum(count_over_time({service_name=~".+"}[1h]))`
			}
			w.checkQuery(t, text, wholeDaySteps)
			w.sendHourlyPush(hour + 1)
			w.runBeforeRead(0, func() { w.publishWithTotals(true, true) })
			w.checkVolumeAndValues(t, `{service_name=~".+"}`, model.ServiceNameLabel, wholeDaySteps)
		}
	}
}

func TestCountInPartsCountsCachedMatchesOnce(t *testing.T) {
	t.Parallel()
	w := newMetricWorld(t, 1, nil, func(config *query.Config) { config.MaxListedObjects = 8 })
	// Each object overlaps the next, so each cut between parts lies within one.
	for index := range 32 {
		w.sendPush(w.generatePush(1, time.Duration(index)*1500*time.Millisecond, time.Nanosecond), 0)
		w.flushPartition(0, 0)
		w.publishRun(0, roundLayout)
	}
	const text = `sum(count_over_time({env="prod"} |= "word" [%s]))`
	for end := testStart + 6e9; end < testStart+56e9; end += 3e9 {
		w.checkQuery(t, fmt.Sprintf(text, "6s"), logql.Steps{Start: end, End: end})
	}
	for range 2 {
		w.checkQuery(t, fmt.Sprintf(text, "6s"), logql.Steps{Start: testStart + 1, End: testStart + 60e9, Step: 5e9})
	}
}

func TestObjectThatOutlastsACellUsesCachedMatches(t *testing.T) {
	t.Parallel()
	w := newMetricWorld(t, 1, nil)
	for index := range 8 {
		w.sendPush(w.generatePush(1, time.Duration(index)*time.Second, time.Nanosecond), 0)
	}
	w.flushPartition(0, 0)
	w.publishRun(0, roundLayout)
	const text = `sum(count_over_time({env="prod"} |= "word" [1m]))`
	w.checkQuery(t, text, logql.Steps{Start: testStart + 50e9, End: testStart + 50e9})
	if statistics := w.checkQuery(t, text, logql.Steps{Start: testStart + 4e9, End: testStart + 4e9}); statistics.ProcessedLines > 0 {
		t.Errorf("the query scanned %d lines, expected 0", statistics.ProcessedLines)
	}
}

// hookedLister calls afterList after each listing.
type hookedLister struct {
	plan.Lister
	afterList *func()
}

func (l hookedLister) List(ctx context.Context, tenant string, timeRange model.TimeRange, maxRecords int, cursor quorum.Cursor) (quorum.Listing, error) {
	defer func() { (*l.afterList)() }()
	return l.Lister.List(ctx, tenant, timeRange, maxRecords, cursor)
}

// Each push has one line of each stream, so all streams have equal counts in every state.
func TestRangeFunctionsAndPassesSeeOneSnapshot(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const streamCount, all = 16, `count_over_time({app="web"}[1h])`
	for text, expectedValue := range map[string]float64{
		`sum(` + all + `) / sum(count_over_time({app="web"} |= "line" [2h]))`:                 1,
		`sum(count_over_time({pod="0"}[1h])) - sum(count_over_time({pod="1"}[2h] offset 1m))`: 0,
		`stdvar(` + all + `)`:               0,
		`count(` + all + ` == ` + all + `)`: streamCount,
	} {
		for name, move := range map[string]func(*metricWorld){
			"none":        func(*metricWorld) {},
			"flush":       func(w *metricWorld) { w.flushPartition(0, 0) },
			"publication": func(w *metricWorld) { w.flushPartition(0, 0); w.publishRun(0, roundLayout) },
			"compaction":  func(w *metricWorld) { w.flushPartition(0, 0); w.publishPartition(0); w.compactAll() },
		} {
			for readCount := range 3 {
				var afterList func()
				w := newMetricWorld(t, 1, nil, func(config *query.Config) {
					config.Lister, config.MaxSeries = hookedLister{config.Lister, &afterList}, streamCount/4
				})
				var pushCount atomic.Int64
				afterList = func() {
					var runs []model.Run
					timestamp := testStart + pushCount.Add(1)
					for stream := range streamCount {
						runs = append(runs, model.Run{Key: newKey("app", "web", "pod", fmt.Sprint(stream)), Entries: []model.Entry{{Timestamp: timestamp, Line: []byte("line")}}})
					}
					w.pushRuns(0, runs...)
				}
				afterList()
				w.flushPartition(0, 0)
				w.publishRun(0, runLayout{objectEntries: streamCount, options: block.FastOptions})
				afterList()
				w.runBeforeRead(readCount, func() { move(w) })
				result, err := w.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(text))
				if err != nil || !hasOnlyValue(result, expectedValue) {
					t.Errorf("%s with move %s after %d reads: expected %v, actual %v and error %v", text, name, readCount, expectedValue, result.Series, err)
				}
			}
		}
	}
}

func hasOnlyValue(result metrics.Result, value float64) bool {
	return len(result.Series) == 1 && slices.ContainsFunc(result.Series[0].Points, func(point logql.Point) bool { return point.Value == value })
}

func TestRatioNamesAMissingObject(t *testing.T) {
	w := newWorldOfObjects(t, time.Minute)
	manifest := mustSucceed(catalog.NewStore(catalog.Config{Bucket: w.store}).ReadManifest(t.Context(), testTenant))
	key := mustSucceed(manifest.ListObjects(t.Context(), model.AllTime))[0].Key()
	mustSucceed(0, w.store.Delete(t.Context(), key))
	_, err := w.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`count_over_time({env="prod"} |= "red" [1h]) / count_over_time({env="prod"}[1h])`))
	if status.GetCode(err) != status.Internal || !strings.Contains(err.Error(), key) {
		t.Errorf("expected an internal error with the key %s, actual %v", key, err)
	}
}

// Each listing finds a new record, which is flushed before it is read, after the previous level-0 object has been published.
func TestRatioEndsBesideContinuousFlushes(t *testing.T) {
	var afterList func()
	w := newMetricWorld(t, 1, nil, func(config *query.Config) { config.Lister = hookedLister{config.Lister, &afterList} })
	listingCount := 0
	pushBatch := func() { w.sendPush(w.generatePush(1, time.Minute, time.Nanosecond), 0) }
	afterList = func() {
		if listingCount++; listingCount < 10 {
			w.publishRun(0, roundLayout)
			w.flushPartition(0, 0)
			pushBatch()
		}
	}
	pushBatch()
	w.flushPartition(0, 0)
	pushBatch()
	result, err := w.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`sum(count_over_time({env="prod"}[1h])) / sum(count_over_time({env="prod"}[2h]))`))
	if err != nil || !hasOnlyValue(result, 1) || listingCount != 2 {
		t.Errorf("expected the value 1 after 2 listings, actual %v and error %v after %d", result.Series, err, listingCount)
	}
}

func TestFlushDuringARatioRepeatsNoScanOfOlderObjects(t *testing.T) {
	const text = `sum(last_over_time({env="prod"} | logfmt | unwrap n [1h])) / sum(last_over_time({env="prod"} | logfmt | unwrap n [2h]))`
	var expectedLineCount int64
	for readCount := range 4 {
		w := newWorldOfObjects(t, time.Minute, 2*time.Minute)
		var hasReadObject atomic.Bool
		w.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, run func() error) error {
			hasReadObject.CompareAndSwap(false, strings.HasSuffix(key, ".data"))
			return run()
		})
		w.sendPush(w.generatePush(1, 30*time.Minute, time.Nanosecond), 0)
		w.runBeforeRead(readCount, func() {
			if w.flushPartition(0, 0); hasReadObject.Load() {
				t.Errorf("an object was scanned before read %d of a record, so the flush repeats that scan", readCount)
			}
		})
		lineCount := w.checkQuery(t, text, logql.Steps{Start: testRange.Max, End: testRange.Max}).ProcessedLines
		if expectedLineCount = cmp.Or(expectedLineCount, lineCount); lineCount != expectedLineCount {
			t.Errorf("with a flush after %d reads, the statistics have %d lines; expected %d", readCount, lineCount, expectedLineCount)
		}
	}
}

// checkObjectReadsBesideAFlush flushes the only record, which has timestamps from recordOffset on, before each of its reads in turn.
// It returns an error if the query text then reads the published objects again.
func checkObjectReadsBesideAFlush(t *testing.T, text string, recordOffset time.Duration, maxSeries int) error {
	runQuery := func(readsBeforeFlush int) (objectReadCount int64, recordReadCount int) {
		w := newMetricWorld(t, 1, nil, func(config *query.Config) { config.MaxSeries = maxSeries })
		for _, offset := range []time.Duration{time.Minute, 2 * time.Minute} {
			w.sendPush(w.generatePush(3, offset, time.Nanosecond), 0)
			w.flushPartition(0, 0)
			w.publishRun(0, roundLayout)
		}
		w.sendPush(w.generatePush(3, recordOffset, time.Nanosecond), 0)
		var readCount atomic.Int64
		w.store.SetHook(func(_ context.Context, _ bucket.Operation, key string, run func() error) error {
			if strings.HasSuffix(key, ".data") {
				readCount.Add(1)
			}
			return run()
		})
		w.runBeforeRead(readsBeforeFlush, func() { w.flushPartition(0, 0) })
		w.checkQuery(t, text, logql.Steps{Start: testRange.Max, End: testRange.Max})
		w.withLock(func() { recordReadCount = readsBeforeFlush - w.readsUntilHook })
		return readCount.Load(), recordReadCount
	}
	undisturbedCount, recordReadCount := runQuery(math.MaxInt32)
	for readsBeforeFlush := recordReadCount - 1; readsBeforeFlush >= 0; readsBeforeFlush-- {
		// The tolerance is for the reads of a pass that exceeds maxSeries, which are canceled at any point.
		if actualCount, _ := runQuery(readsBeforeFlush); actualCount > undisturbedCount*5/4 {
			return fmt.Errorf("%s: %d reads of published objects with a flush, and %d without", text, actualCount, undisturbedCount)
		}
	}
	return nil
}

func TestFlushRepeatsNoScanOfAQueryInPassesOrBesideBackdatedPushes(t *testing.T) {
	const (
		issueName = "A flush can restart a metric query"
		values    = `last_over_time({env="prod"} | logfmt | unwrap n [%s]) by (pod, word)`
	)
	ratio, maximum := fmt.Sprintf(`sum(`+values+`) / sum(`+values+`)`, "1h", "2h"), fmt.Sprintf(`max(`+values+`)`, "1h")
	mustSucceed(0, checkObjectReadsBesideAFlush(t, ratio, 30*time.Minute, 1000))
	knownbug.Expect(t, issueName, "reads of published objects",
		func() error { return checkObjectReadsBesideAFlush(t, ratio, time.Second, 1000) })
	knownbug.Expect(t, issueName, "reads of published objects",
		func() error { return checkObjectReadsBesideAFlush(t, maximum, 30*time.Minute, 2) })
}
