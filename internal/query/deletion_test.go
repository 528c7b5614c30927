package query_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/slowtest"
)

// testDeletions remove whole streams and a label name, and split a stream of a block into several spans.
var testDeletions = model.Deletions{
	{Query: `{pod=~".+"} |~ "n=[37]"`, TimeRange: model.TimeRange{Max: testStart + int64(45*time.Second)}},
	{Query: `{service_name="s0"} |= "red" != "n=1"`, TimeRange: model.TimeRange{Min: testStart + int64(2*time.Second), Max: testStart + int64(30*time.Second)}},
	{Query: `{service_name="s1"}`, ExemptSelectors: []string{`{pod=~"1.*"}`}, TimeRange: model.TimeRange{Max: testStart + int64(20*time.Second)}},
	{Query: `{kind1="x"}`, TimeRange: model.AllTime},
}

// isDeleted is testDeletions without the query engine.
func isDeleted(key model.StreamKey, entry model.Entry) bool {
	hasText := func(text string) bool { return bytes.Contains(entry.Line, []byte(text)) }
	service := string(key.Get("service_name"))
	for index, isMatch := range []bool{
		hasText("n=3") || hasText("n=7"), service == "s0" && hasText("red") && !hasText("n=1"),
		service == "s1" && key.Get("pod")[0] != '1', key.Get("kind1") != nil,
	} {
		if isMatch && testDeletions[index].TimeRange.Contains(entry.Timestamp) {
			return true
		}
	}
	return false
}

func (c *testCluster) getDeletions(string) model.Deletions {
	if deletions := c.deletions.Load(); deletions != nil {
		return *deletions
	}
	return nil
}

// deletionPhases has cold caches with deletions, then a cancellation, which a cache of filtered results would ignore, and then
// deletions again, which a cache of stored entries would ignore.
var deletionPhases = []*model.Deletions{&testDeletions, nil, &testDeletions}

// TestResultsOmitDeletedEntries runs the random queries of the differential tests in each of deletionPhases. It fails if an index,
// a summary, a roll-up or a cache answers without asking HasDeletions.
func TestResultsOmitDeletedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("logs and labels, seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(t, seed)
			if seed%2 == 0 {
				w.flushAll(0)
				for partition := range partitionCount {
					w.publishPartition(partition)
				}
				w.compactAll()
			}
			stored := w.entries
			for _, deletions := range deletionPhases {
				w.deletions.Store(deletions)
				w.random = rand.New(rand.NewPCG(seed, 2))
				w.entries = slices.DeleteFunc(slices.Clone(stored), func(known referenceEntry) bool { return deletions != nil && isDeleted(known.key, known.entry) })
				for range 12 {
					w.checkLogQuery(t)
					w.checkMetricQuery(t)
					w.checkStreamQueries(t)
				}
			}
		})
		t.Run(fmt.Sprint("counts and volumes, seed ", seed), func(t *testing.T) {
			t.Parallel()
			newMetricWorld(t, seed, nil).checkDeletionPhases(t, seed)
		})
	}
}

func (w *metricWorld) checkDeletionPhases(t *testing.T, seed uint64) {
	unit := choose(w.random, time.Nanosecond, 100*time.Millisecond, 10*time.Second)
	for index := range 60 {
		w.sendPush(w.generatePush(12, time.Duration(index)*time.Second, unit), w.random.IntN(partitionCount))
		if index%4 == 0 {
			w.sendPush(choose(w.random, w.pushes...), w.random.IntN(partitionCount))
		}
		w.chooseMove(90)()
	}
	stored := w.streams
	for _, deletions := range deletionPhases {
		w.deletions.Store(deletions)
		w.random, w.streams = rand.New(rand.NewPCG(seed, 2)), maps.Clone(stored)
		for key, entries := range stored {
			w.streams[key] = slices.DeleteFunc(slices.Clone(entries), func(entry model.Entry) bool { return deletions != nil && isDeleted(model.StreamKey(key), entry) })
		}
		wholeRange := logql.Steps{Start: testStart, End: testStart + 70e9, Step: 7e9}
		for range 2 { // A cache may admit a result only when its query repeats.
			for _, text := range rangeAggregations[:8] {
				w.checkQuery(t, fmt.Sprintf(text, `{env="prod"}`), wholeRange)
				w.checkQuery(t, fmt.Sprintf(text, `{env="prod"} |= "red"`), wholeRange)
			}
		}
		for range 6 {
			w.checkRandomQuery(t, nil)
			w.checkSums(t, nil)
		}
	}
}

func TestPagesOfOneTimestampOmitDeletedEntries(t *testing.T) {
	c := newTestCluster(t, 3)
	c.deletions.Store(&model.Deletions{{Query: `{app="web"} |~ "[13579]$"`, TimeRange: model.AllTime}})
	c.pushTies(1, 100)
	for _, phase := range []string{"records", "flushed"} {
		request := c.skipEntries(newLogRequest(`{app="web"}`, logs.Forward, 2), 10, 5)
		entries := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request)).Entries
		if len(entries) != 2 || entries[0].Line != "20" || entries[1].Line != "22" {
			t.Errorf("%s: the page is %v, expected the lines 20 and 22", phase, entries)
		}
		c.flushAll(0)
	}
}
