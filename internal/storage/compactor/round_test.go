package compactor

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

// runWithRounds runs test on 4 nodes whose rounds have parts of about 100 entries.
func runWithRounds(t *testing.T, test func(t *testing.T, f *fixture, cluster *testCluster)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		useSmallBlocks(t)
		f.sequence = model.LargeTenantSequence
		cluster := f.newCluster(4)
		for _, node := range cluster.nodes {
			node.budget.RoundPartBytes = 28 << 10
		}
		test(t, f, cluster)
	})
}

// runLoad has three partitions flush the result of getRecords every 5 s, and publish it at once. It returns the longest
// time that a publication took.
func (f *fixture) runLoad(cluster *testCluster, duration time.Duration, getRecords func() []record) time.Duration {
	const flushInterval = 5 * time.Second
	var publications sync.WaitGroup
	delays := make([]time.Duration, 3*duration/flushInterval)
	for index := range delays {
		object := f.flushRecords(model.PartitionID(index%3), getRecords()...)
		publications.Go(func() {
			start := time.Now()
			if err := cluster.nodes["3"].Publish(f.t.Context(), []model.Level0Object{object}); err != nil {
				f.t.Error(err)
			}
			delays[index] = time.Since(start)
		})
		time.Sleep(flushInterval / 3)
	}
	publications.Wait()
	return slices.Max(delays)
}

func (f *fixture) newCurrentRecords() []record {
	return []record{f.newRecord(push{largeTenant, 20, 5, 5 * time.Second})}
}

// requireChecked checks that each entry is stored once in a checked object, and otherwise only in spare ones.
func (f *fixture) requireChecked() {
	f.t.Helper()
	f.requireEntries(1)
	if !catalog.AreChecked(catalog.OmitSpareObjects(f.listObjects(largeTenant))) {
		f.t.Fatal("the tenant has an unchecked object")
	}
}

func TestRoundsStoreLateAndResentEntriesOnce(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		const roundCount = 12
		var previous []record
		delay := f.runLoad(cluster, roundCount*publish.DefaultRoundInterval, func() []record {
			resent := previous
			previous = append(f.newCurrentRecords(), f.newRecord(push{largeTenant, 2, 1, 5 * time.Minute}))
			return slices.Concat(resent, previous)
		})
		f.requireChecked()
		manifest, err := f.flusher.store.ReadManifest(t.Context(), largeTenant)
		requireNoError(t, err)
		if delay > publish.DefaultRoundInterval+time.Second || manifest.Version() > roundCount+2 {
			t.Errorf("publishing took up to %s and %d commits, expected one round, and one commit for each", delay, manifest.Version())
		}
		for id, node := range cluster.nodes {
			if testutil.ToFloat64(node.metrics.mergeParts) == 0 {
				t.Errorf("node %s built no part", id)
			}
		}

		start := time.Now().Add(-time.Minute)
		var readCount int64
		for _, object := range catalog.OmitSpareObjects(f.listObjects(largeTenant)) {
			if object.Section.TimeRange.Overlaps(model.TimeRange{Min: start.UnixNano(), Max: start.Add(10 * time.Second).UnixNano()}) {
				readCount += object.Section.EntryCount
			}
		}
		if limit := int64(4 * len(f.entries[largeTenant]) / roundCount); readCount > limit {
			t.Errorf("the objects that overlap 10 s have %d entries, expected at most %d", readCount, limit)
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRoundsSurviveFailedOwnersAndBuilders(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		delete(cluster.nodes, "0")
		cluster.interceptPart = func(ctx context.Context, node model.NodeID, run partRunner) (merge.Output, error) {
			output, err := run(ctx)
			if node == "2" {
				return merge.Output{}, errInjected
			}
			return output, err
		}
		if delay := f.runLoad(cluster, 30*time.Second, f.newCurrentRecords); delay > publish.DefaultRoundInterval+time.Second {
			t.Errorf("publishing took up to %s, expected one round", delay)
		}
		f.requireChecked()
	})
}

func TestSlowNodeBuildsFewParts(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		type slowKey struct{}
		cluster.interceptPart = func(ctx context.Context, node model.NodeID, run partRunner) (merge.Output, error) {
			return run(context.WithValue(ctx, slowKey{}, node == "2"))
		}
		f.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, _ string, apply func() error) error {
			if operation == bucket.OperationPut && ctx.Value(slowKey{}) == true {
				time.Sleep(8 * time.Second)
			}
			return apply()
		})
		f.runLoad(cluster, 2*time.Minute, f.newCurrentRecords)
		if count := testutil.ToFloat64(cluster.nodes["2"].metrics.mergeParts); count > 2 {
			t.Errorf("the slow node built %v parts in 12 rounds, expected at most 2", count)
		}
	})
}

func TestRoundDoesNotWaitForAStalledBuilder(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		cluster.interceptPart = func(ctx context.Context, node model.NodeID, run partRunner) (merge.Output, error) {
			if node == "2" {
				<-ctx.Done()
			}
			return run(ctx)
		}
		if delay := f.runLoad(cluster, 30*time.Second, f.newCurrentRecords); delay > publish.DefaultRoundInterval+3*time.Second {
			t.Errorf("publishing took up to %s, expected one round", delay)
		}
		f.requireChecked()
	})
}

func TestCompactionOfCheckedObjectsDuringARoundCausesNoRewrite(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, _ *testCluster) {
		publishEntries := func() { f.publishRecords(f.newRecord(push{largeTenant, 5, 5, time.Minute})) }
		publishEntries()
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			requireNoError(t, f.newCompactor().RunTask(t.Context(), Task{Tenants: []string{largeTenant}, DeletionDelay: time.Hour}))
			return apply()
		})
		publishEntries()
		f.requireChecked()
		if count := testutil.ToFloat64(f.flusher.metrics.compacted.Entries); count > 0 {
			t.Errorf("the owner wrote %v entries again, expected none", count)
		}
	})
}

func TestRoundContinuesWhenTheCallThatRunsItIsCanceled(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, _ *testCluster) {
		first := []model.Level0Object{f.flushRecords(1, f.newCurrentRecords()...)}
		second := []model.Level0Object{f.flushRecords(2, f.newCurrentRecords()...)}
		ctx, cancel := context.WithCancel(t.Context())
		f.interceptOnce(bucket.OperationPut, "tenants/", func(func() error) error {
			cancel()
			return ctx.Err()
		})
		result := make(chan error)
		go func() { result <- f.flusher.Publish(ctx, first) }()
		time.Sleep(time.Millisecond)
		requireNoError(t, f.flusher.Publish(t.Context(), second))
		if <-result == nil {
			t.Error("the canceled publication returned no error")
		}
		requireNoError(t, f.flusher.Publish(t.Context(), first))
		f.requireChecked()
	})
}

func TestDamagedObjectsStopNoRound(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		f.publishRecords(f.newRecord(push{largeTenant, 20, 5, time.Minute}))
		var restores []func()
		for _, object := range f.listObjects(largeTenant) {
			restores = append(restores, f.corruptObject(object.Key(), object.Section.Length-1))
		}
		intact := f.flushRecords(1, f.newRecord(push{largeTenant, 20, 5, time.Minute}))
		damaged := f.flushRecords(1, f.newCurrentRecords()...)
		restores = append(restores, f.corruptObject(catalog.Level0Key(1, damaged.ID), damaged.Sections[0].Offset+10))
		requireErrorNaming(t, cluster.nodes["3"].Publish(t.Context(), []model.Level0Object{intact, damaged}), catalog.Level0Key(1, damaged.ID))
		f.requirePublished(intact, true)
		f.requirePublished(damaged, false)
		if catalog.AreChecked(f.listObjects(largeTenant)) {
			t.Error("all objects are checked, although the probe has failed")
		}
		for _, restore := range restores {
			restore()
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func TestRoundsOfScatteredTimestampsEndChecked(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, _ *testCluster) {
		for range 2 {
			f.publishRecords(f.newRecord(push{largeTenant, 2, 150, 80 * day}))
		}
		f.requireEntries(1)
		f.runInBackground(day, f.flusher)
		f.requireFinalForm()
	})
}

func TestRoundsAreJoinedOnceAndCanBeRebuilt(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const roundCount = 4
		time.Sleep(time.Minute)
		f.sequence = model.LargeTenantSequence
		f.flusher.budget.ObjectBytes = 32 << 20
		for range roundCount {
			f.publishRecords(f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
		}
		f.runInBackground(3*time.Hour-time.Minute, f.flusher)
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		if count := len(f.listObjects(largeTenant)); count != roundCount {
			t.Fatalf("the tenant has %d objects before 3 hours, expected %d", count, roundCount)
		}
		f.runInBackground(2*day, f.flusher)
		joined, report := f.listObjects(largeTenant), f.verifyBucket()
		entryCount, compactedCount := int64(len(f.entries[largeTenant])), int64(testutil.ToFloat64(f.flusher.metrics.compacted.Entries))
		if len(joined) != 1 || !joined[0].IsChecked || compactedCount != entryCount || report.DistinctEntries != entryCount || report.ProblemCount > 0 {
			t.Fatalf("compaction wrote %d entries to %+v, with the report %+v; expected %d in one checked object", compactedCount, joined, report, entryCount)
		}
		requireNoError(t, f.flusher.Rebuild(t.Context(), catalog.ManifestKey(largeTenant)))
		f.requireChecked()
	})
}

func TestForcedCompactionReplacesLaterCopiesAtTheSmallestFanIn(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.ObjectBytes = 32 << 20
		var originals []record
		for index := range uint64(4) {
			originals = append(originals, f.newRecord(push{largeTenant, 3, 1, time.Second}))
			entries := block.Merge([]block.Source{block.NewRecordSource(originals[index].data)}, block.ScanOptions{TimeRange: model.AllTime})
			entries.Next()
			entries.Run().Entries[0].Arrival++
			f.sequence = model.LargeTenantSequence + index
			f.publishRecords(record{largeTenant, block.AppendRecord(nil, []model.Run{entries.Run()})}, f.newRecord(push{largeTenant, 30, 300, time.Second}))
			entries.Close()
		}
		f.sequence = 0
		f.publishRecords(originals...)
		f.flusher.budget.MergeBytes = 1
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireChecked()
		if actual, limit := testutil.ToFloat64(f.flusher.metrics.compacted.Entries), 1.01*float64(len(f.entries[largeTenant])); actual > limit {
			t.Errorf("compaction wrote %v entries, expected at most %v", actual, limit)
		}
	})
}

func TestPartsOfARoundHaveSimilarSizesWithAFewHotStreams(t *testing.T) {
	runWithRounds(t, func(t *testing.T, f *fixture, cluster *testCluster) {
		f.runLoad(cluster, 5*time.Second, func() []record { return []record{f.newRecord(push{largeTenant, 3, 100, time.Second})} })
		f.requireChecked()
		objects := f.listObjects(largeTenant)
		for _, object := range objects {
			if limit := int64(len(f.entries[largeTenant]) / len(objects) * 4 / 3); len(objects) != 5 || object.Section.EntryCount > limit {
				t.Errorf("one of %d objects has %d entries, expected 5 objects with at most %d", len(objects), object.Section.EntryCount, limit)
			}
		}
	})
}

func TestForcedCompactionRemovesExpiredEntriesAndFindsCopiesInJoinedObjects(t *testing.T) {
	for _, isExpiry := range []bool{true, false} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			time.Sleep(time.Minute)
			f.flusher.budget.ObjectBytes = 32 << 20
			original := f.newRecord(push{largeTenant, 1, 1, time.Second})
			entries := block.Merge([]block.Source{block.NewRecordSource(original.data)}, block.ScanOptions{TimeRange: model.AllTime})
			defer entries.Close()
			entries.Next()
			entries.Run().Entries[0].Arrival++
			f.sequence = model.LargeTenantSequence
			f.publishRecords(record{largeTenant, block.AppendRecord(nil, []model.Run{entries.Run()})}, f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
			cutoff := time.Now().Add(-6 * time.Second)
			f.publishRecords(f.newRecord(push{largeTenant, 30, 300, 12 * time.Second}))
			// A pass between the times at which the two runs are due would join each by itself.
			time.Sleep(4 * time.Hour)
			f.runInBackground(time.Hour, f.flusher)
			if objects := f.listObjects(largeTenant); len(objects) != 1 || !objects[0].IsJoined || len(objects[0].RollupDetails) == 0 {
				t.Fatalf("the tenant has %d objects, expected a joined one", len(objects))
			}
			if isExpiry {
				f.retention = time.Since(cutoff)
			} else {
				f.sequence = 0
				f.publishRecords(original)
			}
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			spareCount := f.countSpareEntries(largeTenant)
			if isExpiry {
				f.requireChecked()
			} else if spareCount != 1 || !catalog.AreChecked(catalog.OmitSpareObjects(f.listObjects(largeTenant))) {
				t.Errorf("the objects are %+v, expected checked ones and a spare one with the earlier copy", f.listObjects(largeTenant))
			}
			if report := f.verifyBucket(); report.StoredEntries != report.DistinctEntries+spareCount || report.ProblemCount > 0 {
				t.Errorf("the report is %+v, expected no problem, and no copies but %d spare ones", report, spareCount)
			}
		})
	}
}
