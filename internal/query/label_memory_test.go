package query_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/logs"
)

func TestTasksReserveMemoryForTheLabelsOfOneEntry(t *testing.T) {
	var line strings.Builder
	fmt.Fprintf(&line, `{"%s":{`, strings.Repeat("k", 1000))
	for index := range 9000 {
		fmt.Fprintf(&line, `"%x":1,`, index)
	}
	line.WriteString(`"z":1}}`)
	var hasReserved atomic.Bool
	c := newTestCluster(t, 3, disableHedges, func(config *query.Config) {
		manager := config.Memory
		config.Records = countingReader{config.Records, new(atomic.Int64), func(int64) {
			if reservedBytes, _ := manager.GetUsage(memory.LocalScan); reservedBytes >= min(8<<20, manager.GetMaxBytes(memory.LocalScan)) {
				hasReserved.Store(true)
			}
		}}
	})
	// A task reads a later record, or the first one again, after it has parsed the first.
	for index := range int64(4) {
		c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{{Timestamp: testStart + index, Line: []byte(line.String())}}})
	}
	const text = `{app="web"} | json | __error__=""`
	for name, runQuery := range map[string]func() int{
		"log": func() int {
			return len(mustSucceed(c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(text, logs.Forward, 10))).Entries)
		},
		"metric": func() int {
			return len(mustSucceed(c.queriers[0].Metrics.QueryMetric(t.Context(), newInstantRequest(`count_over_time(`+text+` [1h])`))).Series)
		},
	} {
		hasReserved.Store(false)
		if resultCount := runQuery(); resultCount != 0 || !hasReserved.Load() {
			t.Errorf("the %s query has %d results and hasReserved is %v; expected 0 and true", name, resultCount, hasReserved.Load())
		}
	}
}
