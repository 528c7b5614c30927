package query_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/query/logs"
)

// countByLevel returns the number of entries of each level that pass filter, from a log query and from a metric query.
func countByLevel(t *testing.T, q *testNode, filter string) [2]map[string]int {
	returned, counted := map[string]int{}, map[string]int{}
	for _, entry := range mustSucceed(q.Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"}`+filter, logs.Backward, logs.MaxLimit))).Entries {
		returned[entry.Metadata.Get(model.DetectedLevelLabel)]++
	}
	request := newInstantRequest(`sum by (detected_level) (count_over_time({app="web"}` + filter + `[1h]))`)
	for _, series := range mustSucceed(q.Metrics.QueryMetric(t.Context(), request)).Series {
		counted[series.Labels.Get(model.DetectedLevelLabel)] = int(series.Points[0].Value)
	}
	return [2]map[string]int{returned, counted}
}

// An earlier release has stored the entries as info. This one detects error in the resend, whose identity is the same.
func TestI1ResendWithAnotherDetectedLevelCountsOnce(t *testing.T) {
	const entryCount = 200
	phases := []func(c *testCluster, partition int){
		func(*testCluster, int) {},
		func(c *testCluster, partition int) { c.flushPartition(partition, 0) },
		func(c *testCluster, partition int) { c.publishRun(partition, roundLayout) },
		func(c *testCluster, _ int) { c.compactAll() },
	}
	for firstPhaseCount := range phases {
		for _, timestampStep := range []int64{0, 1} {
			t.Run(fmt.Sprintf("%d phases, step %d", firstPhaseCount, timestampStep), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 3)
				pushCopy := func(partition int, level model.Level) {
					run := model.Run{Key: newKey("app", "web")}
					for index := range int64(entryCount) {
						run.Entries = append(run.Entries, model.Entry{
							Timestamp: testStart + 1 + index*timestampStep, Line: fmt.Append(nil, index), Origin: uint64(1-timestampStep) << 40,
							Arrival: testStart/1000 + int64(partition), Position: uint32(index * (1 - timestampStep)), Level: level,
						})
					}
					c.pushRuns(partition, run)
				}
				pushCopy(0, model.LevelInfo)
				for _, advance := range phases[:firstPhaseCount+1] {
					advance(c, 0)
				}
				pushCopy(1, model.LevelError)
				for phase, advance := range []func(){func() {}, func() { c.flushAll(0) }, func() { c.publishPartition(0); c.publishPartition(1) }, c.compactAll} {
					advance()
					for _, filter := range []string{"", `| detected_level=~"info|error"`, `| detected_level!="warn"`, `| detected_level="info"`} {
						for _, counts := range countByLevel(t, c.queriers[0], filter) {
							if counts["info"]+counts["error"] != entryCount {
								t.Errorf("phase %d, filter %q: expected %d entries, actual %v", phase, filter, entryCount, counts)
							}
						}
					}
					for _, counts := range countByLevel(t, c.queriers[0], `| detected_level="error"`) {
						if count := counts["error"]; count != 0 {
							t.Errorf("phase %d: expected no entry under the level of its resend, actual %v", phase, counts)
						}
					}
				}
				for _, counts := range countByLevel(t, c.queriers[0], "") {
					if !maps.Equal(counts, map[string]int{"info": entryCount}) {
						t.Errorf("after compaction: expected the level of the first copy, actual %v", counts)
					}
				}
			})
		}
	}
}

// listPagedLines returns the lines of a log query, read in small pages.
func listPagedLines(t *testing.T, q *testNode, query string, direction logs.Direction) (lines []string) {
	for request := newLogRequest(query, direction, 7); ; {
		result := mustSucceed(q.Logs.QueryLogs(t.Context(), request))
		for _, entry := range result.Entries {
			lines = append(lines, entry.Line)
		}
		if request.Cursor = result.Cursor; result.Cursor == nil {
			return slices.Sorted(slices.Values(lines))
		}
	}
}

// Both releases detect error in every fifth entry. Either copy may be published first.
func TestI1LevelFilterTestsOnlyTheFirstCopy(t *testing.T) {
	const entryCount, errorPeriod = 50, 5
	var expectedLines []string
	for index := 0; index < entryCount; index += errorPeriod {
		expectedLines = append(expectedLines, fmt.Sprintf("index=%02d", index))
	}
	expectedCounts := map[string]int{"error": len(expectedLines)}
	for _, timestampStep := range []int64{0, 1} {
		for leadingPartition := range 2 {
			t.Run(fmt.Sprintf("step %d, partition %d first", timestampStep, leadingPartition), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster(t, 3)
				c.queriers[1].Metrics.CellBytes = 2 << 10 // It then compares whole attempts.
				for partition := range 2 {
					run := model.Run{Key: newKey("app", "web")}
					for index := range int64(entryCount) {
						run.Entries = append(run.Entries, model.Entry{
							Timestamp: testStart + 1 + index*timestampStep, Line: fmt.Appendf(nil, "index=%02d", index), Level: model.LevelInfo,
							Origin: uint64(1-timestampStep) << 40, Arrival: testStart/1000 + int64(partition), Position: uint32(index * (1 - timestampStep)),
						})
						if partition == 1 || index%errorPeriod == 0 {
							run.Entries[index].Level = model.LevelError
						}
					}
					c.pushRuns(partition, run)
				}
				for phase, advance := range []func(){
					func() {}, func() { c.flushAll(0) }, func() { c.publishRun(leadingPartition, roundLayout) },
					func() { c.publishPartition(1 - leadingPartition) }, c.compactAll,
				} {
					advance()
					for _, filter := range []string{`| detected_level="error"`, `|= "index" | logfmt | index >= 0 and detected_level!="info"`} {
						whole, divided := countByLevel(t, c.queriers[0], filter), countByLevel(t, c.queriers[1], filter)
						for kind, counts := range slices.Concat(whole[:], divided[:]) {
							if !maps.Equal(counts, expectedCounts) {
								t.Errorf("phase %d, filter %q, query kind %d: expected %v, actual %v", phase, filter, kind, expectedCounts, counts)
							}
						}
					}
					for _, direction := range []logs.Direction{logs.Forward, logs.Backward} {
						if lines := listPagedLines(t, c.queriers[0], `{app="web"} | detected_level="error"`, direction); !slices.Equal(lines, expectedLines) {
							t.Errorf("phase %d, direction %v: expected %v, actual %v", phase, direction, expectedLines, lines)
						}
					}
				}
			})
		}
	}
}
