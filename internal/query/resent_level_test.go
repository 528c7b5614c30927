package query_test

import (
	"fmt"
	"maps"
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
						if count := counts["error"]; count != 0 && count != entryCount {
							t.Errorf("phase %d: expected each entry at most once under the level of its resend, actual %v", phase, counts)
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
