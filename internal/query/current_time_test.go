package query_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"ringlog/internal/query/logs"
)

func TestTemplatesOfLogQueryShareOneCurrentTime(t *testing.T) {
	const lineCount = 200
	// The filter keeps the even or the odd lines, by the parity of the current microsecond.
	const expression = `{app="web"} | label_format parity="{{ mod (add (div (unixEpochNanos now) 1000) (substr 5 6 __line__)) 2 }}"` +
		` | parity="0" | line_format "{{ unixEpochNanos now }} {{ trunc 6 __line__ }}"`
	c := newSmallCluster(t)
	c.pushPaddedLines(0, lineCount, 10, getTenthSecondOffset)
	c.runInEachState(func(state string) {
		startTime := time.Now().UnixNano()
		result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(expression, logs.Forward, lineCount))
		if err != nil || len(result.Entries) != lineCount/2 {
			t.Fatalf("%s: actual %d entries and error %v, expected %d entries", state, len(result.Entries), err, lineCount/2)
		}
		firstTime, _, _ := strings.Cut(result.Entries[0].Line, " ")
		queryTime, _ := strconv.ParseInt(firstTime, 10, 64)
		if queryTime < startTime || queryTime > time.Now().UnixNano() {
			t.Fatalf("%s: the first line is %q, expected a time during the query", state, result.Entries[0].Line)
		}
		for _, entry := range result.Entries {
			text, hasTime := strings.CutPrefix(entry.Line, firstTime+" ")
			if number, _ := strconv.ParseInt(text, 10, 64); !hasTime || (queryTime/1000+number)%2 != 0 {
				t.Fatalf("%s: the line %q was not filtered and formatted at the time %d", state, entry.Line, queryTime)
			}
		}
	})
}

func TestMetricQueryWithCurrentTimeCountsAResendOnce(t *testing.T) {
	const recordCount, streamCount = 10, 5
	const count = `sum by (time) (count_over_time({app="web"} | label_format time="{{ unixEpochNanos now }}" [%s]))`
	c := newSmallCluster(t)
	c.pushNumberedLines(recordCount, streamCount)
	c.flushPartition(0, 0)
	c.pushNumberedLines(recordCount, streamCount)
	// The sum is empty unless both leaves have one time.
	request := newInstantRequest(fmt.Sprintf(count+" + "+count, "1h", "2h"))
	c.runInEachState(func(state string) {
		for range 2 {
			startTime := time.Now().UnixNano()
			result, err := c.queriers[0].Metrics.QueryMetric(t.Context(), request)
			if err != nil || len(result.Series) != 1 || result.Series[0].Points[0].Value != 2*recordCount*streamCount {
				t.Fatalf("%s: actual %v and error %v, expected one series with %d", state, result.Series, err, 2*recordCount*streamCount)
			}
			if queryTime, _ := strconv.ParseInt(result.Series[0].Labels.Get("time"), 10, 64); queryTime < startTime {
				t.Fatalf("%s: the result has the time %d, which precedes the query's start at %d", state, queryTime, startTime)
			}
		}
	})
}
