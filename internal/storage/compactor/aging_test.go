package compactor

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

var agesSmallWorkload = flag.Bool("age-small-workload", false, "run TestPUTsOfTheSmallWorkload, which takes minutes")

// agingLoad describes tenants that each push one line at random times.
type agingLoad struct {
	pushesPerSecond []float64
	lineBytes       int
	flushAge        time.Duration
}

// agingCluster is nodes with one partition each, which run only on their own timers.
type agingCluster struct {
	*fixture
	agingLoad
	partitions []*agingPartition
	// timestamps holds those of the distinct entries, by tenant index.
	timestamps [][]int64
}

func (f *fixture) startAgingCluster(nodeCount int, load agingLoad) *agingCluster {
	c := &agingCluster{fixture: f, agingLoad: load, timestamps: make([][]int64, len(load.pushesPerSecond))}
	var nodes sync.WaitGroup
	f.t.Cleanup(nodes.Wait)
	for index := range nodeCount {
		node := f.newCompactorWithConfig(Config{
			Store: catalog.NewStore(catalog.Config{Bucket: f.bucket}), PublishInterval: DefaultCompactionInterval,
			PackLimits: publish.PackLimits{TenantBytes: merge.FinishedRunBytes, MinTenants: 1},
		})
		*node.budget = *merge.NewBudget(512 << 20)
		node.config.IsOwner = func(job string) bool { return int(job[len(job)-1])%nodeCount == index }
		nodes.Go(func() { _ = node.Run(f.t.Context()) })
		c.partitions = append(c.partitions, f.newAgingPartition(model.PartitionID(index), node, load.flushAge))
	}
	return c
}

// getAgingTenant returns names whose order is unrelated to the tenants' sizes.
func getAgingTenant(index int) string { return fmt.Sprintf("%03d-%d", index*617%1000, index) }

// pushEntry makes one entry in 50 late by up to 5 minutes, and resends as many to another partition.
func (c *agingCluster) pushEntry(tenantIndex int) {
	timestamp := time.Now().UnixNano() - 1
	if c.random.IntN(50) == 0 {
		timestamp -= c.random.Int64N(int64(5 * time.Minute))
	}
	c.timestamps[tenantIndex] = append(c.timestamps[tenantIndex], timestamp)
	payload := block.AppendRecord(nil, []model.Run{{
		Key:     model.AppendStreamKey(nil, model.Labels{{Name: "pod", Value: fmt.Sprint(c.random.IntN(4))}}),
		Entries: []model.Entry{{Timestamp: timestamp, Line: fmt.Append(bytes.Repeat([]byte("x"), c.lineBytes), " ", c.random.Uint64())}},
	}})
	copyCount := 1
	if c.random.IntN(50) == 0 {
		copyCount = 2
	}
	for offset := range copyCount {
		// The IDs of each partition are consecutive.
		p := c.partitions[(tenantIndex+offset)%len(c.partitions)]
		p.recordCount++
		requireNoError(c.t, p.Append(replica.Header{
			ID: model.ID{Sequence: p.recordCount}, Tenant: getAgingTenant(tenantIndex), TimeRange: model.TimeRange{Min: timestamp, Max: timestamp},
			EntryCount: 1, Size: uint32(len(payload)),
		}, payload, func(replica.Vote, error) {}))
	}
}

func (c *agingCluster) runFor(duration time.Duration) {
	for range duration / time.Second {
		time.Sleep(time.Second)
		for index, rate := range c.pushesPerSecond {
			for range int(rate + c.random.Float64()) {
				c.pushEntry(index)
			}
		}
		for _, p := range c.partitions {
			p.Tick(0)
			p.runEvents()
		}
	}
}

// requireExactCounts counts the retained entries of each tenant in the sources that a query would read.
func (c *agingCluster) requireExactCounts() {
	// Later entries may still be records.
	timeRange := model.TimeRange{Min: time.Now().Add(-c.retention).UnixNano(), Max: time.Now().Add(-c.flushAge - 6*time.Minute).UnixNano()}
	for index, timestamps := range c.timestamps {
		tenant := getAgingTenant(index)
		inputs := merge.NewInputs(merge.GroupSortedRuns(c.listObjects(tenant)))
		for _, p := range c.partitions {
			for _, object := range p.List(tenant, timeRange).Objects {
				inputs = append(inputs, merge.Input{{Key: catalog.Level0Key(p.id, object.ID), Summary: object.Section}})
			}
		}
		var expected int64
		for _, timestamp := range timestamps {
			if timeRange.Contains(timestamp) {
				expected++
			}
		}
		if actual, err := merge.CountEntries(c.t.Context(), c.flusher.store, inputs, timeRange); err != nil || actual.DistinctEntries != expected {
			c.t.Fatalf("at %v, tenant %s has %d entries and error %v, expected %d", time.Now(), tenant, actual.DistinctEntries, err, expected)
		}
	}
}

// countWrites logs how often each stage has written the mean entry, and returns the sum.
func (c *agingCluster) countWrites() (total float64) {
	var counts [4]float64
	for _, p := range c.partitions {
		m := &p.storage.metrics
		for index, stage := range []merge.StageMetrics{m.level0, m.packed, m.published, m.compacted} {
			counts[index] += testutil.ToFloat64(stage.Entries)
		}
	}
	for index, name := range []string{"flush", "pack", "publish", "compaction"} {
		c.t.Logf("%s: %.2f writes of an entry", name, counts[index]/counts[0])
		total += counts[index] / counts[0]
	}
	return total
}

func TestClusterAgesPastRetentionInTheBackground(t *testing.T) {
	t.Parallel()
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.retention = day
		load := agingLoad{lineBytes: 16 << 10, flushAge: 10 * time.Minute}
		for rank := 1.0; rank <= 12; rank++ {
			load.pushesPerSecond = append(load.pushesPerSecond, 0.1/(rank*rank))
		}
		c := f.startAgingCluster(3, load)
		for hours := 0; hours < 72; hours += 4 {
			if hours == 28 {
				c.pushesPerSecond = nil
			}
			c.runFor(4 * time.Hour)
			c.requireExactCounts()
		}
		if keys := append(f.listKeys("tenants/"), f.listKeys("level0/")...); len(keys) > 0 {
			t.Errorf("the objects %v remain after all entries have expired", keys)
		}
		if actual := c.countWrites(); actual > 3.1 {
			t.Errorf("an entry was written %.2f times, expected at most 3.1", actual)
		}
	})
}

// This runs every hundredth tenant of the benchmark workload "small" on one partition, with one long line for each push.
func TestPUTsOfTheSmallWorkload(t *testing.T) {
	if !*agesSmallWorkload {
		t.Skip("requires -age-small-workload")
	}
	const sampleFactor, partitionCount, harmonicNumber = 100, 6, 10.886
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.retention = day
		load := agingLoad{lineBytes: 30 * 380, flushAge: 9 * time.Second}
		for rank := sampleFactor / 2.0; rank < 30_000; rank += sampleFactor {
			load.pushesPerSecond = append(load.pushesPerSecond, 1000/harmonicNumber/rank)
		}
		c := f.startAgingCluster(1, load)
		c.runFor(36 * time.Hour)
		var mutex sync.Mutex
		putsPerDay := map[string]int{}
		f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
			if operation == bucket.OperationPut || operation == bucket.OperationPutIf {
				kind, _, _ := strings.Cut(strings.TrimPrefix(key, "versions/"), "/")
				weight := sampleFactor
				if kind == "level0" || kind == "ledgers" {
					weight = partitionCount
				}
				mutex.Lock()
				putsPerDay[kind] += weight
				putsPerDay["total"] += weight
				mutex.Unlock()
			}
			return apply()
		})
		c.runFor(day)
		f.bucket.SetHook(nil)
		c.countWrites()
		t.Logf("PUTs a day: %v", putsPerDay)
		if actual := putsPerDay["total"] / 24; actual > 30_000 {
			t.Errorf("%d PUTs an hour, expected at most 30,000", actual)
		}
	})
}
