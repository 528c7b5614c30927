package query_test

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
)

// storeSparseStreams stores three services in shared blocks, with entries only in the first second of each minute.
func (c *testCluster) storeSparseStreams(isPublished bool) (runs []model.Run) {
	for service := range 3 {
		run := model.Run{Key: newKey("service_name", fmt.Sprint(service))}
		for index := range 300 {
			run.Entries = append(run.Entries, model.Entry{
				Timestamp: testStart + int64(index/100)*60e9 + int64(index%100)*1e7,
				Line:      fmt.Appendf(nil, "%s request=%d", []string{"timeout", "Timeout", "refused", "done"}[(index+service)%4], index),
			})
		}
		runs = append(runs, run)
	}
	c.pushRuns(0, runs...)
	c.flushAll(8 << 10)
	if isPublished {
		c.publishRun(0, runLayout{isChecked: true, objectEntries: 1 << 20, options: block.WriterOptions{Codec: block.CodecShred}})
	}
	return runs
}

// countMatchesOf counts the entries of search with a metric query.
func (c *testCluster) countMatchesOf(search logs.Request) (count int, bucketRequests int64) {
	request := newInstantRequest(fmt.Sprintf("sum(count_over_time(%s [%dms]))", search.Query, (search.TimeRange.Max-search.TimeRange.Min+1)/1e6))
	request.Steps.Start, request.Steps.End = search.TimeRange.Max, search.TimeRange.Max
	result := mustSucceed(c.queriers[0].Metrics.QueryMetric(c.t.Context(), request))
	for _, series := range result.Series {
		count += int(series.Points[0].Value)
	}
	return count, result.Statistics.BucketRequests
}

func TestSearchesThatShareBitmapsMatchReference(t *testing.T) {
	patterns := []string{"timeout", "(?i)timeout", "timeout|refused", "request=29", "absent", ""}
	for _, isPublished := range []bool{false, true} {
		c, random := newTestCluster(t, 3), rand.New(rand.NewPCG(1, 2))
		runs := c.storeSparseStreams(isPublished)
		for range 150 {
			service, pattern := random.IntN(len(runs)), regexp.MustCompile(patterns[random.IntN(len(patterns))])
			entries := runs[service].Entries
			start := entries[random.IntN(len(entries))].Timestamp + random.Int64N(2)
			request := logs.Request{
				Tenant: testTenant, Query: newInstantRequest(fmt.Sprintf(`{service_name="%d"} |~ %q`, service, pattern)).Query,
				TimeRange: model.TimeRange{Min: start, Max: start + 1e6<<random.IntN(19) - 1}, Direction: logs.Forward, Limit: len(entries),
			}
			var actual, expected []string
			for _, entry := range entries {
				if request.TimeRange.Contains(entry.Timestamp) && pattern.Match(entry.Line) {
					expected = append(expected, string(entry.Line))
				}
			}
			for _, entry := range mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request)).Entries {
				actual = append(actual, entry.Line)
			}
			if !slices.Equal(actual, expected) {
				t.Fatalf("%s in %v returned %q, expected %q", request.Query, request.TimeRange, actual, expected)
			}
			if count, _ := c.countMatchesOf(request); count != len(expected) {
				t.Fatalf("the count of %s in %v is %d, expected %d", request.Query, request.TimeRange, count, len(expected))
			}
		}
	}
}

func TestCountSkipsTheBlocksThatASearchFoundEmpty(t *testing.T) {
	for filter, timeRange := range map[string]model.TimeRange{
		`|= "absent"`: {Min: testStart, Max: testStart + 180e9 - 1},
		"":            {Min: testStart + 20e9, Max: testStart + 30e9 - 1},
	} {
		c := newTestCluster(t, 3, func(config *query.Config) { config.DiskCache = nil })
		c.storeSparseStreams(false)
		request := logs.Request{Tenant: testTenant, Query: newInstantRequest(`{service_name="1"} ` + filter).Query, TimeRange: timeRange, Limit: 10}
		mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), request))
		if count, bucketRequests := c.countMatchesOf(request); count != 0 || bucketRequests != 0 {
			t.Errorf("the count of %s is %d after %d bucket requests, expected 0 and 0", request.Query, count, bucketRequests)
		}
	}
}
