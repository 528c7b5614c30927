package query_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"ringlog/internal/bench/workload"
	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/memory/memorytest"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/vfs"
)

// The history has resendObjectCount objects of an incident, and the overlay as many pushes as two of those.
const resendObjectCount, resendPushCount = 30, 2 * incidentObjectPushes

// pushIncidentRecords replaces all records by those of the overlay. resentPercent of them repeat a committed push.
func (c *incident) pushIncidentRecords(pushes [][]model.Run, resentPercent int) {
	c.withLock(func() { clear(c.records) })
	random := rand.New(rand.NewPCG(1, 1))
	for index, runs := range pushes[len(pushes)-resendPushCount:] {
		if c.pushRuns(index%partitionCount, runs...); random.IntN(100) < resentPercent {
			c.pushRuns(index%partitionCount, pushes[random.IntN(len(pushes)-resendPushCount)]...)
		}
	}
}

// BenchmarkCountOfResends counts one bursting service by level. With "new", each count meets records that no earlier one has read.
// With -cpu 1, the time is the CPU time of all nodes.
func BenchmarkCountOfResends(b *testing.B) {
	layout, usesTables := incidentLayout, false
	layout.cache = mustSucceed(diskcache.Open(diskcache.Config{Directory: b.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
	options := &tableOptions{router: tableRouter{rangeCount: 1}, horizon: time.Hour, maxBytes: 1 << 30}
	c := &incident{load: mustSucceed(workload.New(mustSucceed(workload.GetPreset("test-scale")).Config))}
	c.testCluster = newTestCluster(b, 3, options.configureNode, func(config *query.Config) {
		config.Memory, config.DiskCache, config.UsesTables = memorytest.NewManager(b, 3<<30), layout.cache, func() bool { return usesTables }
	})
	c.sequence, c.publishedThrough = model.LargeTenantSequence, testRange.Max
	transaction := mustSucceed(catalog.NewStore(catalog.Config{Bucket: c.store}).Begin(b.Context(), testTenant))
	var change catalog.Change
	pushes, expected := make([][]model.Run, resendObjectCount*incidentObjectPushes+resendPushCount), 0
	service := ""
	for index := range len(pushes) / incidentObjectPushes {
		runs := c.generateRuns(index, 300)
		if service = c.load.GetLabels(c.lines[0]).Get(model.ServiceNameLabel); index < resendObjectCount {
			change.Add = append(change.Add, c.uploadRun(transaction, runs, layout)...)
		}
		for _, run := range runs {
			push := &pushes[run.Entries[0].Origin]
			if last := len(*push) - 1; last >= 0 && bytes.Equal((*push)[last].Key, run.Key) {
				(*push)[last].Entries = append((*push)[last].Entries, run.Entries...)
			} else {
				*push = append(*push, model.Run{Key: run.Key, Entries: slices.Clone(run.Entries)})
			}
			if (model.Selector{{Name: model.ServiceNameLabel, Value: service}}).Matches(run.Key) {
				expected++
			}
		}
	}
	mustSucceed(transaction.Commit(b.Context(), change))
	request := newInstantRequest(fmt.Sprintf(`sum by (detected_level) (count_over_time({service_name=%q}[10s]))`, service))
	request.Steps = logql.Steps{Start: testStart, End: testStart + int64(incidentDuration), Step: 10e9}
	runCount := func(b *testing.B) {
		actual := 0
		for _, series := range mustSucceed(c.queriers[0].Metrics.QueryMetric(b.Context(), request)).Series {
			for _, point := range series.Points {
				actual += int(point.Value)
			}
		}
		if actual != expected {
			b.Fatalf("counted %d entries; expected %d", actual, expected)
		}
	}
	for _, mode := range []string{"comparison/new", "comparison/repeated", "tables/new", "tables/repeated"} {
		for _, resentPercent := range []int{0, 2, 20} {
			b.Run(fmt.Sprintf("%s/resent=%d", mode, resentPercent), func(b *testing.B) {
				usesTables = strings.HasPrefix(mode, "tables")
				c.pushIncidentRecords(pushes, resentPercent)
				for runCount(b); usesTables && options.countResults()["answered"] == 0; {
					runCount(b)
				}
				for b.Loop() {
					if strings.HasSuffix(mode, "new") {
						b.StopTimer()
						c.pushIncidentRecords(pushes, resentPercent)
						b.StartTimer()
					}
					runCount(b)
				}
			})
		}
	}
	b.Log(options.countResults())
}

// BenchmarkCountOfManyRecords counts four seconds of the largest burst's records on 63 nodes and 8 tables. Each has one
// entry, so the time is that of a record apart from its lines.
func BenchmarkCountOfManyRecords(b *testing.B) {
	const nodeCount, recordCount = 63, 120_000
	options := &tableOptions{router: tableRouter{rangeCount: 8}, horizon: time.Hour, maxBytes: 1 << 30}
	c := newTestCluster(b, nodeCount, useAllWorkers(b), options.configureNode, func(config *query.Config) {
		config.Memory = memorytest.NewManager(b, 16<<30)
	})
	expected := c.publishSlices(4, 1) + recordCount
	c.sequence = model.LargeTenantSequence
	for index := range int64(recordCount) {
		entry := model.Entry{Timestamp: testStart + 1 + index%2000*2e6, Line: fmt.Append(nil, "record ", index)}
		c.pushRuns(int(index*nodeCount/recordCount), model.Run{Key: newKey("service_name", "web"), Entries: []model.Entry{entry}})
	}
	for c.checkSliceCount(expected); b.Loop(); {
		c.checkSliceCount(expected)
	}
	b.Log(options.countResults())
}
