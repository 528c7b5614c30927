package query_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

// smallLimitBytes gives results a limit of 4.8 MiB, so that little data exceeds it.
const smallLimitBytes = 32 << 20

func newSmallCluster(t *testing.T) *testCluster {
	return newTestCluster(t, 3, disableHedges, func(config *query.Config) {
		config.Memory = memorytest.NewManager(t, smallLimitBytes)
		// These tests check results and memory. With -race and beside each other, one of their queries can take over a minute.
		config.Timeout = 10 * time.Minute
	})
}

// runInEachState calls check while the data is unflushed, flushed and compacted.
func (c *testCluster) runInEachState(check func(state string)) {
	check("unflushed")
	c.flushAll(0)
	check("flushed")
	for partition := range partitionCount {
		c.publishPartition(partition)
	}
	c.compactAll()
	check("compacted")
}

// pushPaddedLines stores the lines with the numbers from first to before end, in pushes of 100 that share an origin.
func (c *testCluster) pushPaddedLines(first, end, lineBytes int, getOffset func(number int) time.Duration) {
	for start := first; start < end; start += 100 {
		run := model.Run{Key: newKey("app", "web")}
		for number := start; number < min(start+100, end); number++ {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + 1 + int64(getOffset(number)), Arrival: int64(start), Origin: 1, Position: uint32(number),
				Line: fmt.Appendf(nil, "%06d%s", number, bytes.Repeat([]byte("x"), lineBytes)),
			})
		}
		c.pushRuns(start/100%partitionCount, run)
	}
}

func getEqualOffset(int) time.Duration { return 0 }

func getTenthSecondOffset(number int) time.Duration { return time.Duration(number) * time.Second / 10 }

// checkLineNumbers asserts that request returns request.Limit lines of pushPaddedLines, from the number first on.
func (c *testCluster) checkLineNumbers(state string, request logs.Request, first, step int) logs.Result {
	c.t.Helper()
	result, err := c.queriers[0].Logs.QueryLogs(c.t.Context(), request)
	if err != nil || len(result.Entries) != request.Limit {
		c.t.Errorf("%s: %+v: expected all entries, actual %d and error %v", state, request, len(result.Entries), err)
	}
	for index, entry := range result.Entries {
		if expected := fmt.Sprintf("%06d", first+index*step); !strings.HasPrefix(entry.Line, expected) {
			c.t.Fatalf("%s: %+v: expected line %s at index %d, actual %.6s", state, request, expected, index, entry.Line)
		}
	}
	return result
}

func TestLargeResultWithOneTimestampIsReturnedInEachState(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const lineCount, limit, skip = 2000, 1500, 100
	c := newSmallCluster(t)
	c.pushPaddedLines(0, lineCount, 2800, getEqualOffset)
	c.runInEachState(func(state string) {
		forward, backward := newLogRequest(`{app="web"}`, logs.Forward, limit), newLogRequest(`{app="web"}`, logs.Backward, limit)
		c.checkLineNumbers(state, forward, 0, 1)
		c.checkLineNumbers(state, backward, lineCount-1, -1)
		forward.TimeRange = model.TimeRange{Min: testStart + 1, Max: testStart + 1}
		backward.TimeRange = forward.TimeRange
		c.checkLineNumbers(state, c.skipEntries(forward, skip, skip), skip, 1)
		c.checkLineNumbers(state, c.skipEntries(backward, skip, skip), lineCount-1-skip, -1)
		for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
			if _, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, direction, lineCount)); status.GetCode(err) != status.InvalidArgument {
				t.Errorf("%s: expected status 400 for a result over the limit, actual %v", state, err)
			}
		}
	})
	c.waitUntilIdle(func() bool { return true })
}

func TestOmittedEntriesDoNotCountAsResult(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const lineCount = 400
	c := newSmallCluster(t)
	c.pushPaddedLines(0, lineCount, 30_000, getTenthSecondOffset)
	c.runInEachState(func(state string) {
		for direction, step := range map[logs.Direction]int{logs.Forward: 1, logs.Backward: -1} {
			first := (lineCount - 1) * (1 - step) / 2
			spaced, skipping := newLogRequest(`{app="web"}`, direction, 35), newLogRequest(`{app="web"}`, direction, 10)
			spaced.Interval = time.Second
			c.checkLineNumbers(state, spaced, first, 10*step)
			c.checkLineNumbers(state, c.skipEntries(skipping, 350, 100), first+350*step, step)
			c.checkLineNumbers(state, newLogRequest(`{app="web"} | line_format "{{trunc 6 __line__}}"`, direction, lineCount), first, step)
		}
	})
}

// TestPagedSearchesKeepTheOrderOfEarliestCopies has few timestamps, and lines of which tasks and pages hold few.
func TestPagedSearchesKeepTheOrderOfEarliestCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(4) {
		c, random := newSmallCluster(t), rand.New(rand.NewPCG(seed, 0))
		c.setPhaseDivisor(choose(random, 1, 1e5))
		timestampCount := choose[int64](random, 1, 4, 30)
		var stored []logs.StoredEntry
		for number := range 300 {
			added := logs.StoredEntry{Key: newKey("app", "web", "pod", fmt.Sprint(random.IntN(2))), Entry: &model.Entry{
				Timestamp: testStart + random.Int64N(timestampCount), Arrival: random.Int64N(50),
				Line: fmt.Appendf(nil, "%06d%s", number, bytes.Repeat([]byte("x"), choose(random, 0, 1000, 60_000))),
			}}
			stored = append(stored, added)
			for entry := *added.Entry; entry.Arrival < 60; entry.Arrival += random.Int64N(100) {
				c.pushRuns(random.IntN(partitionCount), model.Run{Key: added.Key, Entries: []model.Entry{entry}})
			}
		}
		slices.SortFunc(stored, func(a, b logs.StoredEntry) int {
			return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), bytes.Compare(a.Key, b.Key), model.CompareEntries(a.Entry, b.Entry))
		})
		c.runInEachState(func(state string) {
			for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
				for _, skip := range []int{0, 10, 250} {
					request := newLogRequest(`{app="web"}`, direction, 1+random.IntN(180))
					request = c.skipEntries(request, skip, 100)
					actual := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request)).Entries
					expected := stored[skip:min(skip+request.Limit, len(stored))]
					if !slices.EqualFunc(expected, actual, func(a logs.StoredEntry, b logql.Entry) bool { return string(a.Line) == b.Line }) {
						t.Errorf("seed %d, %s: %+v returned other entries than expected", seed, state, request)
					}
				}
				slices.Reverse(stored)
			}
		})
	}
}

func TestLineOfAlmostTheResultLimitIsReturnedToConcurrentQueries(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newSmallCluster(t)
	for number, lineBytes := range []int{10, 4 << 20, 10} {
		c.pushPaddedLines(number, number+1, lineBytes, getTenthSecondOffset)
	}
	c.runInEachState(func(state string) {
		var group sync.WaitGroup
		for _, q := range slices.Concat(c.queriers, c.queriers) {
			group.Go(func() {
				if result, err := q.Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`, logs.Backward, 10)); err != nil || len(result.Entries) != 3 {
					t.Errorf("%s: expected 3 entries, actual %d and error %v", state, len(result.Entries), err)
				}
			})
		}
		group.Wait()
	})
	c.waitUntilIdle(func() bool { return true })
}

func TestIntervalQueryReadsPagesAgainAfterABurst(t *testing.T) {
	const limit = 500
	c := newTestCluster(t, 3, disableHedges)
	c.pushPaddedLines(0, limit, 0, func(number int) time.Duration { return time.Duration(number) })
	c.pushPaddedLines(limit, 11*limit, 0, func(number int) time.Duration { return getTenthSecondOffset(number - limit + 10) })
	request := newLogRequest(`{app="web"}`, logs.Forward, limit)
	request.Interval = time.Second
	result := mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request))
	if len(result.Entries) != limit || result.Statistics.TaskCount > limit/5 {
		t.Errorf("expected %d entries from at most %d tasks, actual %d and %+v", limit, limit/5, len(result.Entries), result.Statistics)
	}
}

func (c *testCluster) checkInstantValue(state, text string, expected float64) {
	c.t.Helper()
	result, err := c.queriers[0].Metrics.QueryMetric(c.t.Context(), newInstantRequest(text))
	if err != nil || len(result.Series) != 1 || result.Series[0].Points[0].Value != expected {
		c.t.Errorf("%s: %s: expected %v, actual %v and error %v", state, text, expected, result.Series, err)
	}
}

// TestCountOfManyResentEntriesWithOneTimestamp is not parallel: with -race, one query can take a quarter of its timeout.
func TestCountOfManyResentEntriesWithOneTimestamp(t *testing.T) {
	slowtest.SkipIfShort(t)
	const lineCount = 12_000
	c := newSmallCluster(t)
	// In the second round, the first one is the base.
	for range 2 {
		c.pushPaddedLines(0, lineCount, 0, getEqualOffset)
		c.pushPaddedLines(50, lineCount, 0, getEqualOffset)
		c.runInEachState(func(state string) { c.checkInstantValue(state, `sum(count_over_time({app="web"}[1h]))`, lineCount) })
	}
	c.pushPaddedLines(0, lineCount, 0, getEqualOffset)
	c.checkInstantValue("resent", `last_over_time({app="web"} | regexp "(?P<number>.+)" | unwrap number [1h])`, lineCount-1)
}

func TestMetricQueryHasTheWholeResultLimitInEachState(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	// Each series takes about 1.3 KB.
	const fittingCount, excessiveCount = 3300, 4200
	c := newSmallCluster(t)
	c.pushPaddedLines(0, excessiveCount, 1000, getTenthSecondOffset)
	c.pushPaddedLines(50, excessiveCount, 1000, getTenthSecondOffset)
	newText := func(count int) string {
		return fmt.Sprintf(`count_over_time({app="web"} | regexp "(?P<id>(?P<number>[0-9]+).*)" | number < %d [1h])`, count)
	}
	c.runInEachState(func(state string) {
		result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(newText(fittingCount)))
		if err != nil || len(result.Series) != fittingCount {
			t.Errorf("%s: expected %d series, actual %d and error %v", state, fittingCount, len(result.Series), err)
		}
		for _, series := range result.Series {
			if value := series.Points[0].Value; value != 1 {
				t.Fatalf("%s: expected the count 1 for line %s, actual %v", state, series.Labels.Get("number"), value)
			}
		}
		c.checkInstantValue(state, "count("+newText(fittingCount)+")", fittingCount)
		if _, err := c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(newText(excessiveCount))); status.GetCode(err) != status.InvalidArgument {
			t.Errorf("%s: expected status 400 for a result over the limit, actual %v", state, err)
		}
	})
	c.checkInstantValue("in passes", "count("+newText(excessiveCount)+")", excessiveCount)
	c.waitUntilIdle(func() bool { return true })
}

func TestSmallResultIsReturnedAfterAResendOfLargeTies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tieCount, timestampCount = 1000, 3
	c := newSmallCluster(t)
	getOffset := func(number int) time.Duration { return time.Duration(number/tieCount) * time.Second }
	c.pushPaddedLines(0, timestampCount*tieCount, 3000, getOffset)
	// The copies arrive after all other lines of their timestamp, so only a merge can order the ties.
	for timestampIndex := range timestampCount {
		run := model.Run{Key: newKey("app", "web")}
		for number := timestampIndex * tieCount; number < timestampIndex*tieCount+100; number++ {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + 1 + int64(getOffset(number)), Arrival: timestampCount * tieCount, Origin: 1, Position: uint32(number),
				Line: fmt.Appendf(nil, "%06d%s", number, bytes.Repeat([]byte("x"), 3000)),
			})
		}
		c.flushAll(0)
		c.pushRuns(0, run)
	}
	c.runInEachState(func(state string) {
		spaced, skipping := newLogRequest(`{app="web"}`, logs.Backward, timestampCount), newLogRequest(`{app="web"}`, logs.Backward, 7)
		spaced.Interval = time.Second
		c.checkLineNumbers(state, spaced, timestampCount*tieCount-1, -tieCount)
		c.checkLineNumbers(state, c.skipEntries(skipping, 1800, 900), timestampCount*tieCount-1-1800, -1)
	})
}
