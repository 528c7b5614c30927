package query_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/status"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

var tableSeedCount = flag.Int("table-seeds", 8, "number of seeds of TestTableCountsEachEntryOnce")

// tableRouter implements table.Cluster for one node of a testCluster.
type tableRouter struct {
	config     *query.Config
	rangeCount int
	// interceptCall, if not nil, replaces a call, which it may make through send.
	interceptCall func(method transport.Method, send func() ([]byte, error)) ([]byte, error)
}

func (r tableRouter) GetOwner(string) model.NodeID  { return r.config.Self.ID }
func (r tableRouter) IsReachable(model.NodeID) bool { return true }

func (r tableRouter) ChooseTableNodes(string, []model.NodeID, []model.NodeID, []bool) (ids, _ []model.NodeID) {
	for _, node := range r.config.Rings.Current().Nodes[:r.rangeCount] {
		ids = append(ids, node.ID)
	}
	return ids, nil
}

func (r tableRouter) ListWorkers(_ string, placementKeys []uint64) []model.NodeID {
	return slices.Repeat([]model.NodeID{r.config.Rings.Current().Nodes[0].ID}, len(placementKeys))
}

func (r tableRouter) Call(ctx context.Context, id model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	node, _ := r.config.Rings.Current().GetNode(id)
	send := func() ([]byte, error) { return r.config.Client.Call(ctx, node.GetPeer(), method, request) }
	if r.interceptCall != nil {
		return r.interceptCall(method, send)
	}
	return send()
}

// tableOptions makes the counts of a testCluster use tables, once its records are those of a large tenant.
type tableOptions struct {
	router   tableRouter
	horizon  time.Duration
	maxBytes int64
	// registries holds the metrics of each node.
	registries []*prometheus.Registry
}

func (o *tableOptions) configureNode(config *query.Config) {
	router, registry := o.router, prometheus.NewRegistry()
	router.config, config.Registerer, o.registries = config, registry, append(o.registries, registry)
	config.UsesTables = func() bool { return true }
	config.Tables = table.New(table.Config{
		NodeID: config.Self.ID,
		Store:  config.Catalog.Store, Cluster: router, MaxBytes: o.maxBytes, Horizon: o.horizon, Scheduler: config.Scheduler, Logger: config.Logger,
	})
	config.Tables.RegisterMethods(config.Server)
}

// countResults returns how often the tables have given each result, and how often each step has followed.
func (o *tableOptions) countResults() map[string]int {
	counts := map[string]int{}
	for _, registry := range o.registries {
		for _, family := range mustSucceed(registry.Gather()) {
			for _, series := range family.GetMetric() {
				if family.GetName() == "ringlog_querier_table_counts_total" {
					for _, label := range series.GetLabel() {
						counts[label.GetValue()] += int(series.GetCounter().GetValue())
					}
				} else if family.GetName() == "ringlog_querier_count_restarts_total" {
					counts["restart"] += int(series.GetCounter().GetValue())
				}
			}
		}
	}
	return counts
}

// The worlds have commits during counts, resends, hedged pushes, late entries, deletions, label policies, short horizons
// and tables without memory. Calls of tables fail before or after they have run, and tasks are repeated.
func TestTableCountsEachEntryOnce(t *testing.T) {
	t.Parallel()
	resultCounts := map[string]int{}
	for seed := range uint64(*tableSeedCount) {
		var callCount atomic.Int64
		options := &tableOptions{
			router:  tableRouter{rangeCount: 1 + int(seed%3)},
			horizon: []time.Duration{time.Hour, 20 * time.Second}[seed%2], maxBytes: []int64{1 << 30, 1 << 30, 1 << 30, 40 << 10}[seed/2%4],
		}
		options.router.interceptCall = func(method transport.Method, send func() ([]byte, error)) ([]byte, error) {
			switch number := callCount.Add(1); {
			case number%211 == 0:
				_, _ = send()
				fallthrough
			case number%223 == 0:
				return nil, status.Errorf(status.Unavailable, "injected failure")
			case number%5 == 0 && method == transport.MethodAddCountRows:
				_, _ = send() // The answer to a repeated task must be the same.
			}
			return send()
		}
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newMetricWorld(t, seed, nil, options.configureNode)
			w.sequence = model.LargeTenantSequence
			if seed%4 < 2 {
				w.avoidComparisons()
			}
			w.runRandomHistory(t, func(w *metricWorld, t *testing.T, move func()) {
				if w.random.IntN(15) == 0 {
					w.deleteRandomEntries()
				}
				// The caches of a query without a policy must not serve one with matchers or with exclusions.
				w.policy = []labelpolicy.Policy{nil, {`{pod=~"[02-9].*"}`}, nil, {`{pod="0"}`, `{service_name="s1", pod!="3"}`}}[len(w.pushes)%4]
				w.checkRandomQuery(t, choose(w.random, nil, move))
			})
		})
		for result, count := range options.countResults() {
			resultCounts[result] += count
		}
	}
	if t.Log(resultCounts); resultCounts["answered"] < resultCounts["compare"] || resultCounts["compare"] == 0 {
		t.Errorf("expected that the tables answer most counts and refuse some, actual %v", resultCounts)
	}
}

// avoidComparisons makes the counts treat their bases as large ones.
func (w *metricWorld) avoidComparisons() {
	for _, node := range w.queriers {
		node.Metrics.MaxComparedObjects = 0
	}
}

// deleteRandomEntries deletes the red lines of a few seconds.
func (w *metricWorld) deleteRandomEntries() {
	start := testStart + w.random.Int64N(60e9)
	deletions := append(w.getDeletions(testTenant), model.Deletion{Query: `{env="prod"} |= "red"`, TimeRange: model.TimeRange{Min: start, Max: start + 5e9}})
	w.deletions.Store(&deletions)
}

// newTableWorld returns a world like newPublishedWorld, whose counts use tables.
func newTableWorld(t *testing.T, options *tableOptions) *metricWorld {
	options.router.rangeCount, options.horizon, options.maxBytes = 2, time.Hour, 1<<30
	w := newMetricWorld(t, 1, nil, options.configureNode)
	w.sequence = model.LargeTenantSequence
	w.publishHundredSeconds()
	return w
}

func TestTableCountReadsNoObjectForResends(t *testing.T) {
	options := &tableOptions{}
	w := newTableWorld(t, options)
	w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 0, 1)
	// The first counts load the tables and the summaries.
	for options.countResults()["answered"] == 0 {
		w.checkQuery(t, histogramQuery, histogramSteps)
	}
	expected := w.checkQuery(t, histogramQuery, histogramSteps).BucketRequests
	for index := 0; index < 100; index += 5 {
		w.sendPush(w.pushes[index], index%partitionCount)
	}
	statistics := w.checkQuery(t, histogramQuery, histogramSteps)
	if counts := options.countResults(); statistics.BucketRequests > expected || counts["answered"] != 3 {
		t.Errorf("expected %d bucket requests and 3 answers of the tables, actual %d and %v", expected, statistics.BucketRequests, counts)
	}
}

func TestTableCountOfALargeBaseWaitsForAFailover(t *testing.T) {
	var beginCount atomic.Int64
	options := &tableOptions{}
	options.router.interceptCall = func(method transport.Method, send func() ([]byte, error)) ([]byte, error) {
		if method == transport.MethodBeginCount && beginCount.Add(1) <= 2 {
			return nil, status.Errorf(status.Unavailable, "injected failure")
		}
		return send()
	}
	w := newTableWorld(t, options)
	w.avoidComparisons()
	// The overlay has no record, so only the base shows that the tenant is large.
	w.sendPush(w.pushes[5], 1)
	w.flushAll(0)
	w.checkQuery(t, histogramQuery, histogramSteps)
	if counts := options.countResults(); counts["unavailable"] == 0 || counts["answered"] != 1 {
		t.Errorf("expected that the tables answer after they were unavailable, actual %v", counts)
	}
}

func TestTableCountLeavesAnotherLevelToTheComparison(t *testing.T) {
	for name, getPush := range map[string]func(*metricWorld) []model.Run{
		"committed": func(w *metricWorld) []model.Run { return w.pushes[6] },
		"uncommitted": func(w *metricWorld) []model.Run {
			w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 0)
			return w.pushes[len(w.pushes)-1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			options := &tableOptions{}
			w := newTableWorld(t, options)
			resent := getPush(w)
			resent[0].Entries[0].Level = model.LevelFatal
			w.sendPush(resent, 1)
			for _, text := range []string{
				histogramQuery, `count_over_time({env="prod"} | detected_level="fatal" [7s])`,
				`sum_over_time({env="prod"} | logfmt | detected_level="fatal" | unwrap n [7s])`,
			} {
				w.checkQuery(t, text, histogramSteps)
			}
			if counts := options.countResults(); counts["answered"] != 0 || counts["level"] != 3 {
				t.Errorf("expected that the tables refuse all 3 counts, actual %v", counts)
			}
		})
	}
}

// A sorted run that overlaps no checked object is in the base, although no table knows its entries.
func TestTableCountLeavesAnUncheckedBaseToTheComparison(t *testing.T) {
	options := &tableOptions{}
	w := newTableWorld(t, options)
	for range 10 {
		w.sendPush(w.generatePush(1, 105*time.Second, time.Nanosecond), 0)
	}
	w.flushPartition(0, 0)
	w.publishRun(0, runLayout{objectEntries: 1000, options: block.FastOptions})
	w.sendPush(w.pushes[len(w.pushes)-1], 1)
	w.sendPush(w.generatePush(1, 110*time.Second, time.Nanosecond), 1, 2)
	for options.countResults()["answered"] == 0 {
		w.checkQuery(t, histogramQuery, histogramSteps)
	}
}

// The record that the tables have chosen to count an entry is committed before its task is accepted.
func TestTableCountIsDiscardedIfASourceDisappears(t *testing.T) {
	var w *metricWorld
	var isArmed atomic.Bool
	options := &tableOptions{}
	options.router.interceptCall = func(method transport.Method, send func() ([]byte, error)) ([]byte, error) {
		reply, err := send()
		if method == transport.MethodAddCountRows && isArmed.CompareAndSwap(true, false) {
			w.flushAll(0)
		}
		return reply, err
	}
	w = newTableWorld(t, options)
	w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 0, 1, 2)
	for options.countResults()["stale"] == 0 {
		isArmed.Store(true)
		w.sendPush(w.pushes[len(w.pushes)-1], 0, 1, 2)
		w.checkQuery(t, histogramQuery, histogramSteps)
	}
}

// Records are committed while a task waits for the tables, so that its second scan misses them.
func TestTableCountKeepsItsBaseAfterACommit(t *testing.T) {
	var w *metricWorld
	var isArmed atomic.Bool
	options := &tableOptions{}
	options.router.interceptCall = func(method transport.Method, send func() ([]byte, error)) ([]byte, error) {
		if method == transport.MethodAddCountRows && isArmed.CompareAndSwap(true, false) {
			w.flushAll(0)
			w.publishRun(0, runLayout{isChecked: true, objectEntries: 1000, options: block.FastOptions})
		}
		return send()
	}
	w = newTableWorld(t, options)
	w.avoidComparisons()
	w.sendPush(w.generatePush(1, 50*time.Second, time.Nanosecond), 0, 1)
	w.sendPush(w.generatePush(1, 60*time.Second, time.Nanosecond), 0)
	w.sendPush(w.pushes[3], 0)
	isArmed.Store(true)
	w.checkQuery(t, histogramQuery, histogramSteps)
	if counts := options.countResults(); counts["replan"] != 1 || counts["restart"]+counts["compare"] != 0 {
		t.Errorf("expected one replan, and neither a restart nor a comparison, actual %v", counts)
	}
}

func TestTableCountOfALargeOverlayNeverComparesAfterAFailure(t *testing.T) {
	for name, expected := range map[string]struct {
		code status.Code
		next string
	}{"failed calls": {status.Unavailable, "retry"}, "too many rows": {status.TooLarge, "divide"}} {
		t.Run(name, func(t *testing.T) {
			options := &tableOptions{}
			options.router.interceptCall = func(method transport.Method, send func() ([]byte, error)) ([]byte, error) {
				if method == transport.MethodAddCountRows && options.countResults()[expected.next] < 3 {
					return nil, status.Errorf(expected.code, "injected failure")
				}
				return send()
			}
			w := newTableWorld(t, options)
			w.avoidComparisons()
			for index := 0; index < 100; index += 5 {
				w.sendPush(w.pushes[index], index%partitionCount)
				w.sendPush(w.generatePush(2, time.Duration(index)*time.Second, time.Nanosecond), 0, 1)
			}
			repeated := w.checkQuery(t, histogramQuery, histogramSteps)
			if single := w.checkQuery(t, histogramQuery, histogramSteps); repeated.ProcessedLines != single.ProcessedLines {
				t.Errorf("the count has processed %d lines with its failures, and %d without", repeated.ProcessedLines, single.ProcessedLines)
			}
			if counts := options.countResults(); counts[expected.next] != 3 || counts["compare"] != 0 {
				t.Errorf("expected %q 3 times and no comparison, actual %v", expected.next, counts)
			}
		})
	}
}
