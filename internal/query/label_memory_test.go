package query_test

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/memory/memorytest"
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

func TestCoordinatorWaitsForTheMemoryOfTheLabelsOfOneEntry(t *testing.T) {
	const fieldCount = 4000
	var managers []*memory.Manager
	c := newTestCluster(t, 3, disableHedges, func(config *query.Config) {
		config.Memory = memorytest.NewManager(t, memorytest.MinLimitBytes)
		managers = append(managers, config.Memory)
	})
	var fields []string
	for index := range fieldCount {
		fields = append(fields, fmt.Sprintf(`"%x":1`, index))
	}
	c.pushRuns(0, model.Run{Key: newKey("app", "web"), Entries: []model.Entry{
		{Timestamp: testStart, Line: []byte(`{"a":1}`)},
		{Timestamp: testStart + 1, Line: fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("k", 1000), strings.Join(fields, ","))},
		{Timestamp: testStart + 2, Line: []byte(`{"a":1,"b":2}`)},
	}})
	// The tasks over flushed data use another class.
	c.flushAll(0)
	var held []*memory.Reservation
	for isGranted := true; isGranted; {
		var reservation *memory.Reservation
		reservation, isGranted = managers[0].TryReserve(memory.Request{Class: memory.LocalScan, Tenant: testTenant, Bytes: 1 << 20})
		held = append(held, reservation)
	}
	var hasWaited, isFinished atomic.Bool
	var releaser sync.WaitGroup
	releaser.Go(func() {
		for ; !hasWaited.Load() && !isFinished.Load(); time.Sleep(time.Millisecond) {
			_, waiterCount := managers[0].GetUsage(memory.LocalScan)
			hasWaited.Store(waiterCount > 0)
		}
		for _, reservation := range held {
			reservation.Release()
		}
	})
	result, err := c.queriers[0].Logs.QueryLogs(t.Context(), newLogRequest(`{app="web"} | json`, logs.Forward, 10))
	isFinished.Store(true)
	releaser.Wait()
	var labelCounts []int
	for _, entry := range result.Entries {
		labelCounts = append(labelCounts, len(entry.Parsed))
	}
	if expected := []int{1, fieldCount, 2}; err != nil || !hasWaited.Load() || !slices.Equal(labelCounts, expected) {
		t.Errorf("expected a wait and entries with %v labels; actual %t, %v and the error %v", expected, hasWaited.Load(), labelCounts, err)
	}
	if reservedBytes, _ := managers[0].GetUsage(memory.LocalScan); reservedBytes != 0 {
		t.Errorf("the finished query holds %d bytes for labels", reservedBytes)
	}
}
