package query_test

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	gocmp "github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/logs"
)

// referenceEntry is one distinct entry of the naive model against which the querier is compared.
type referenceEntry struct {
	key   model.StreamKey
	entry model.Entry
}

// randomWorld is a cluster with random data in a random layout, and the distinct entries of that data.
type randomWorld struct {
	*testCluster
	random *rand.Rand
	// timestampCount is the number of distinct seconds. A small one makes most entries tie.
	timestampCount int64
	entries        []referenceEntry
}

func choose[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func newRandomWorld(t *testing.T, seed uint64) *randomWorld {
	random := rand.New(rand.NewPCG(seed, 0))
	w := &randomWorld{testCluster: newTestCluster(t, 4), random: random, timestampCount: choose[int64](random, 1, 4, 50, 3000)}
	w.setPhaseDivisor(choose(random, 1, 1e2, 1e5))
	w.usesPartitionTasks.Store(seed%3 != 0)
	var pushes [][]model.Run
	streamCount, blockBytes := choose(random, 1, 5, 60), choose(random, 200, 1000, 0)
	for arrival := range int64(60) {
		runs := w.generateRuns(streamCount, arrival)
		if len(pushes) > 0 && random.IntN(4) == 0 {
			runs = choose(random, pushes...)
		}
		pushes = append(pushes, runs)
		w.pushCopy(runs, arrival)
		switch partition := random.IntN(partitionCount); random.IntN(20) {
		case 0, 1, 2, 3:
			w.flushPartition(partition, blockBytes)
		case 4:
			w.publishPartition(partition)
		}
	}
	w.sortEntries()
	return w
}

func (w *randomWorld) sortEntries() {
	slices.SortFunc(w.entries, func(a, b referenceEntry) int {
		return cmp.Or(cmp.Compare(a.entry.Timestamp, b.entry.Timestamp), bytes.Compare(a.key, b.key), model.CompareEntries(&a.entry, &b.entry))
	})
}

func (w *randomWorld) generateRuns(streamCount int, pushIndex int64) []model.Run {
	var runs []model.Run
	// Half of the pushes cover a narrow time range that advances, as live traffic does.
	from, count := int64(0), w.timestampCount
	if w.random.IntN(2) == 0 {
		from, count = pushIndex*count/60, count/60+1
	}
	for _, stream := range w.random.Perm(streamCount)[:1+w.random.IntN(min(streamCount, 6))] {
		run := model.Run{Key: newKey("service_name", fmt.Sprint("s", stream%3), "pod", fmt.Sprint(stream), fmt.Sprint("kind", stream%2), "x")}
		for range 1 + w.random.IntN(8) {
			entry := model.Entry{
				Timestamp: testStart + (1+from+w.random.Int64N(count))*int64(time.Second),
				Line:      fmt.Appendf(nil, "word=%s n=%d", choose(w.random, "red", "tan"), w.random.IntN(10)),
			}
			if entry.Level = model.Level(entry.Line[len(entry.Line)-1] % 3); w.random.IntN(4) == 0 {
				entry.Metadata = model.AppendMetadataPair(nil, "trace", choose(w.random, "a", "b"))
			}
			for _, earlier := range run.Entries {
				if earlier.Timestamp == entry.Timestamp {
					if entry.Position++; bytes.Equal(earlier.Line, entry.Line) && bytes.Equal(earlier.Metadata, entry.Metadata) {
						entry.Occurrence++
					}
				}
			}
			run.Entries = append(run.Entries, entry)
		}
		slices.SortFunc(run.Entries, func(a, b model.Entry) int { return model.CompareEntries(&a, &b) })
		runs = append(runs, run)
	}
	return runs
}

// pushCopy stores runs with the given arrival time, and adds their new entries to the model.
func (w *randomWorld) pushCopy(runs []model.Run, arrival int64) {
	for _, run := range runs {
		for index := range run.Entries {
			entry := &run.Entries[index]
			entry.Arrival = testStart/1000 + arrival
			isCopy := func(known referenceEntry) bool {
				return known.entry.HasSameIdentity(entry) && bytes.Equal(known.key, run.Key)
			}
			if !slices.ContainsFunc(w.entries, isCopy) {
				w.entries = append(w.entries, referenceEntry{run.Key, *entry})
			}
		}
	}
	w.pushRuns(w.random.IntN(partitionCount), runs...)
}

func (w *randomWorld) chooseTimeRange() model.TimeRange {
	if w.random.IntN(3) == 0 {
		return testRange
	}
	a, b := choose(w.random, w.entries...).entry.Timestamp, choose(w.random, w.entries...).entry.Timestamp
	return model.TimeRange{Min: min(a, b), Max: max(a, b)}
}

func (w *randomWorld) chooseSelector() string {
	return choose(w.random, `{pod=~".+"}`, `{service_name="s0"}`, `{service_name="s1",kind0=""}`, `{pod="0"}`, `{pod="none"}`)
}

func (w *randomWorld) choosePipeline() string {
	return w.chooseSelector() + choose(w.random, "", "", ` |= "red"`, ` | logfmt | n > 6`, ` | trace="a"`, ` | logfmt | n="7"`, ` | logfmt | trace="a"`, ` | logfmt | pod="0"`, ` |~ "n=[12]" != "tan"`)
}

func (w *randomWorld) checkLogQuery(t *testing.T) {
	w.checkLogRequest(t, newLogRequest(w.choosePipeline(), choose(w.random, logs.Forward, logs.Backward), choose(w.random, 1, 2, 7, 50, 5000)))
}

// checkLogRequest chooses the time range, the interval and the first page of request.
func (w *randomWorld) checkLogRequest(t *testing.T, request logs.Request) {
	request.TimeRange = w.chooseTimeRange()
	skip := 0
	switch w.random.IntN(4) {
	case 0:
		skip = w.random.IntN(100)
	case 1:
		skip, request.Interval = request.Limit%3, choose(w.random, time.Second, 2500*time.Millisecond, 10*time.Minute)
	}
	ordered, processor := slices.Clone(w.entries), request.Query.Log.NewProcessor()
	if request.Direction == logs.Backward {
		slices.Reverse(ordered)
	}
	var expected []logql.Entry
	for _, known := range ordered {
		processor.SetStream(known.key)
		isSpaced := len(expected) == 0 || time.Duration(known.entry.Timestamp-expected[len(expected)-1].Timestamp).Abs() >= request.Interval
		if isSpaced && request.TimeRange.Contains(known.entry.Timestamp) && request.Query.Log.Selector().Matches(known.key) && processor.Matches(&known.entry) {
			expected = append(expected, processor.Materialize(&known.entry))
		}
	}
	skip = min(skip, len(expected))
	request, expected = w.skipEntries(request, skip, 40), expected[skip:min(skip+request.Limit, len(expected))]
	actual, err := choose(w.random, w.queriers...).Logs.QueryLogs(t.Context(), request)
	if err != nil || fmt.Sprint(expected) != fmt.Sprint(actual.Entries) {
		t.Fatalf("%s %+v: error %v, difference from the expected entries:\n%s", request.Query, request, err, gocmp.Diff(expected, actual.Entries))
	}
}

func (w *randomWorld) checkMetricQuery(t *testing.T) {
	text := fmt.Sprintf(choose(w.random,
		`sum by (detected_level) (count_over_time(%s[7s]))`, `count_over_time(%s[1h])`, `sum by (service_name) (rate(%s[5m]))`,
		`sum(bytes_over_time(%[1]s[1m])) / sum(count_over_time(%[1]s[10m] offset 1s))`,
		`last_over_time(%s | logfmt | unwrap n [1m]) by (pod)`), w.choosePipeline())
	request, timeRange := newInstantRequest(text), w.chooseTimeRange()
	request.Steps = logql.Steps{Start: timeRange.Min, End: timeRange.Max, Step: (timeRange.Max-timeRange.Min)/20 + int64(time.Second)}
	var partials []*logql.Partial
	for _, leaf := range request.Query.Metric.Leaves() {
		partial := leaf.NewPartial(request.Steps, logql.Limits{})
		for _, known := range w.entries {
			if leaf.Pipeline.Selector().Matches(known.key) {
				mustSucceed(0, partial.Add(model.Run{Key: known.key, Entries: []model.Entry{known.entry}}))
			}
		}
		partials = append(partials, partial)
	}
	expected := mustSucceed(request.Query.Metric.Evaluate(t.Context(), request.Steps, partials, logql.Limits{}))
	actual, err := choose(w.random, w.queriers...).Metrics.QueryMetric(t.Context(), request)
	if err != nil || fmt.Sprint(expected) != fmt.Sprint(actual.Result) {
		t.Fatalf("%s %+v: error %v, difference from the expected result:\n%s", text, request.Steps, err, gocmp.Diff(expected, actual.Result))
	}
}

func (w *randomWorld) checkStreamQueries(t *testing.T) {
	request := labels.Request{Tenant: testTenant, TimeRange: w.chooseTimeRange()}
	for range w.random.IntN(3) {
		request.Selectors = append(request.Selectors, mustSucceed(logql.ParseSelector(w.chooseSelector())))
	}
	names, pods, streams := map[string]bool{}, map[string]bool{}, map[string]model.Labels{}
	for _, known := range w.entries {
		isMatch := func(selector model.Selector) bool { return selector.Matches(known.key) }
		if request.TimeRange.Contains(known.entry.Timestamp) && (request.Selectors == nil || slices.ContainsFunc(request.Selectors, isMatch)) {
			pods[string(known.key.Get("pod"))], streams[string(known.key)] = true, known.key.Labels()
			for name := range known.key.All() {
				names[string(name)] = true
			}
		}
	}
	q := choose(w.random, w.queriers...)
	expected := []any{
		slices.Sorted(maps.Keys(names)), slices.Sorted(maps.Keys(pods)), slices.SortedFunc(maps.Values(streams), model.CompareLabels),
		int64(len(streams)),
	}
	actual := []any{
		mustSucceed(q.Labels.GetLabelNames(t.Context(), request)), mustSucceed(q.Labels.GetLabelValues(t.Context(), request, "pod")),
		mustSucceed(q.Labels.GetSeries(t.Context(), request)), mustSucceed(q.Labels.GetIndexStats(t.Context(), request)).StreamCount,
	}
	if difference := gocmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
		t.Fatalf("%+v: difference from the expected names, values, series and stream count:\n%s", request, difference)
	}
}

// TestResultsMatchReference checks that no result depends on block size, task size, the layout of the sources, their
// duplicates, or data that moves while the query runs.
func TestResultsMatchReference(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(t, seed)
			for round := range 24 {
				if partition := w.random.IntN(partitionCount); round >= 12 {
					move := choose(w.random, w.compactAll, func() { w.flushPartition(partition, 300) }, func() { w.publishPartition(partition) })
					w.withLock(func() { w.afterList = move })
				}
				checks := []func(*testing.T){w.checkLogQuery, w.checkLogQuery, w.checkMetricQuery, w.checkStreamQueries}
				for _, index := range w.random.Perm(len(checks)) {
					checks[index](t)
				}
			}
		})
	}
}
