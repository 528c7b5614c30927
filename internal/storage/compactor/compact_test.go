package compactor

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/merge"
)

const (
	day = 24 * time.Hour
	// tierFanIn is the number of sorted runs that fill a size tier.
	tierFanIn = 8
)

// runInBackground calls Run on each compactor while duration passes.
func (f *fixture) runInBackground(duration time.Duration, compactors ...*Compactor) {
	ctx, cancel := context.WithTimeout(f.t.Context(), duration)
	defer cancel()
	var nodes sync.WaitGroup
	for _, compactor := range compactors {
		nodes.Go(func() {
			if err := compactor.Run(ctx); err != nil {
				f.t.Error(err)
			}
		})
	}
	nodes.Wait()
}

func TestCompactAllReachesTheFinalFormAndThenWritesNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resent := f.newRecord(push{"acme", 100, 10, time.Hour})
		for range 7 {
			f.publishRecords(resent, f.newRecord(push{"acme", 200, 30, time.Hour}), f.newRecord(push{"B.b", 2, 2, 2 * day}))
		}
		f.flushRecords(2, resent, f.newRecord(push{"unpublished", 2, 2, time.Hour}))
		if report := f.verifyBucket(); report.StoredEntries-report.DistinctEntries != 7000 || report.Level0ObjectCount != 1 {
			t.Errorf("report is %+v, expected 7000 duplicates and 1 level-0 object", report)
		}
		compactor := f.newCompactor()
		compactor.budget.MergeBytes = 4 << 20
		requireNoError(t, compactor.CompactAll(t.Context(), 0))
		f.requireFinalForm()
		if duplicates := testutil.ToFloat64(compactor.metrics.duplicates); duplicates != 7000 {
			t.Errorf("counted %v duplicates, expected 7000", duplicates)
		}
		objects := merge.GroupSortedRuns(f.listObjects("acme"))[0].Objects
		for index, object := range objects[1:] {
			if string(object.MinKey) <= string(objects[index].MaxKey) {
				t.Errorf("the key ranges of objects %d and %d overlap", index, index+1)
			}
		}
		if len(objects) < 2 {
			t.Errorf("the day has %d objects, expected a split by key range", len(objects))
		}

		counter := f.countRequests(0)
		requireNoError(t, compactor.CompactAll(t.Context(), 0))
		if len(counter.counts) != 2 || counter.counts[bucket.OperationGet] == 0 || counter.counts[bucket.OperationList] == 0 {
			t.Errorf("a second call sent %v, expected only GET and LIST", counter.counts)
		}
	})
}

func TestCompactAllMergesTheLevel0ObjectsOfAllPartitionsInOnePass(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var objects []model.Level0Object
		for partition := range model.PartitionID(3) {
			// IDs are unique only within a partition.
			f.sequence = 0
			objects = append(objects, f.flushRecords(partition, f.newRecord(push{"acme", 5, 5, time.Hour})))
		}
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		requireNoError(t, f.flusher.Publish(t.Context(), objects))
		f.requireFinalForm()
		published, compacted := f.flusher.metrics.published.Entries, f.flusher.metrics.compacted.Entries
		if testutil.ToFloat64(published) != 75 || testutil.ToFloat64(compacted) != 0 {
			t.Errorf("published %v entries and compacted %v, expected 75 and 0", testutil.ToFloat64(published), testutil.ToFloat64(compacted))
		}
	})
}

func TestLateEntriesAreProbedAgainstAFinishedRunWithoutRewritingIt(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.flusher.budget.ObjectBytes = 32 << 20
		resent := f.newRecord(push{"acme", 1, 10, time.Minute})
		f.publishRecords(resent, f.newRecord(push{"acme", 1, 10_000, time.Minute}))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		finished := f.listObjects("acme")[0]
		f.publishRecords(resent, f.newRecord(push{"acme", 1, 10, time.Minute}))
		requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
		f.requireEntries(1)
		if objects := f.listObjects("acme"); len(objects) != 2 || !catalog.AreChecked(objects) || len(f.listKeys(finished.Key())) != 1 {
			t.Errorf("the objects are %+v, expected the finished one and another checked one", objects)
		}
	})
}

func TestReplacedObjectsStayForTheDeletionDelay(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Hour}))
		f.publishRecords(f.newRecord(push{"acme", 3, 3, time.Hour}))
		compactor := f.newCompactor()
		requireNoError(t, compactor.CompactAll(t.Context(), time.Minute))
		f.runInBackground(59*time.Second, compactor)
		if report := f.verifyBucket(); report.UnreferencedCount != 4 {
			t.Errorf("unreferenced objects are %v, expected 2 level-0 and 2 replaced objects", report.UnreferencedKeys)
		}
		f.runInBackground(2*maxDeletionInterval, compactor)
		f.requireFinalForm()
	})
}

func TestThirtyDaysOfBackdatedDataCompactAndExpire(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 4 {
			f.publishRecords(f.newRecord(push{"acme", 20, 50, 33 * day}), f.newRecord(push{"small", 1, 5, 30 * day}))
		}
		f.requireEntries(1)
		f.retention = 30 * day
		for range 4 {
			requireNoError(t, f.newCompactor().CompactAll(t.Context(), 0))
			f.requireFinalForm()
			time.Sleep(10*day + time.Hour)
		}
		requireNoError(t, f.bucket.List(t.Context(), "tenants/", func(info bucket.ObjectInfo) error {
			return fmt.Errorf("object %s remains after all data has expired", info.Key)
		}))
	})
}

func TestBackgroundMaintenanceAdoptsCompactsExpiresAndCollects(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.publishRecords(f.newRecord(push{"acme", 20, 20, 3 * day}))
		}
		orphan := f.flushRecords(2, f.newRecord(push{"acme", 5, 5, time.Hour}))
		transaction, err := f.flusher.store.Begin(t.Context(), "acme")
		requireNoError(t, err)
		requireNoError(t, f.bucket.Put(t.Context(), new(transaction.NewObject()).Key(), []byte("left by a crash")))

		// Both nodes believe that they own every job.
		nodes := []*Compactor{f.newCompactor(), f.newCompactor()}
		f.runInBackground(adoptionAge*DefaultCompactionInterval-time.Minute, nodes...)
		f.requirePublished(orphan, false)
		f.runInBackground(day, nodes...)
		f.requireFinalForm()

		f.retention = day
		f.runInBackground(day, nodes...)
		f.requireFinalForm()
		if objects := f.listObjects("acme"); len(objects) > 0 {
			t.Errorf("%d objects remain after all data has expired", len(objects))
		}
	})
}

func TestBackgroundCompactionRewritesADayAboutTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(12 * time.Hour)
		compactor := f.flusher
		for range 48 {
			time.Sleep(DefaultCompactionInterval - time.Second)
			f.publishRecords(f.newRecord(push{"acme", 20, 80, time.Minute}))
			requireNoError(t, compactor.Maintain(t.Context()))
		}
		f.runInBackground(3*time.Hour, compactor)
		f.requireFinalForm()
		ratio := testutil.ToFloat64(compactor.metrics.compacted.Entries) / testutil.ToFloat64(compactor.metrics.published.Entries)
		if t.Logf("each entry was rewritten %.2f times", ratio); ratio > 2.1 {
			t.Errorf("each entry was rewritten %.2f times, expected at most 2.1", ratio)
		}
	})
}

func TestIdleTenantCostsOneRequestPerPassAndOnlyOnItsOwner(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.retention = 30 * day
		requireNoError(t, f.flusher.Publish(t.Context(), f.flushTenants(1, 20)))
		compactor := f.newCompactor()
		compactor.config.IsOwner = func(job string) bool { return strings.HasSuffix(job, "7") }
		counter := f.countRequests(0)
		requireNoError(t, compactor.Maintain(t.Context()))
		if len(counter.counts) != 2 || counter.counts[bucket.OperationGet] != 2 || counter.counts[bucket.OperationList] != 1 {
			t.Errorf("sent %v, expected 1 LIST and 2 GETs", counter.counts)
		}
	})
}

func TestCompactionKeepsTheInputsIfOneIsDamaged(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 3 {
			f.publishRecords(f.newRecord(push{"acme", 5, 5, time.Hour}))
		}
		objects := f.listObjects("acme")
		key := objects[1].Key()
		requireProblem := func() {
			t.Helper()
			if report := f.verifyBucket(); report.ProblemCount != 1 || !strings.Contains(report.Problems[0], key) {
				t.Fatalf("problems are %q, expected one that names %s", report.Problems, key)
			}
		}
		for offset := int64(0); offset < objects[1].Size; offset += 7 {
			restore := f.corruptObject(key, offset)
			requireProblem()
			if offset < objects[1].Section.Length {
				requireErrorNaming(t, f.flusher.CompactAll(t.Context(), 0), key)
			}
			restore()
		}
		f.requireEntries(1)
		requireNoError(t, f.bucket.Delete(t.Context(), key))
		requireProblem()
		requireErrorNaming(t, f.flusher.CompactAll(t.Context(), 0), key)
		if actual := len(f.listObjects("acme")); actual != len(objects) {
			t.Errorf("the manifest has %d objects, expected %d", actual, len(objects))
		}
	})
}

// injectRandomFaults delays every request and, with probability errorRate, fails it before, after or long before it
// applies. The result waits for the late writes.
func (f *fixture) injectRandomFaults(seed uint64, errorRate float64) *sync.WaitGroup {
	var mutex sync.Mutex
	var lateWrites sync.WaitGroup
	random := rand.New(rand.NewPCG(seed, 0))
	f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, _ string, apply func() error) error {
		mutex.Lock()
		delay, isFailing, kind := time.Duration(random.ExpFloat64()*1e7), random.Float64() < errorRate, random.IntN(3)
		mutex.Unlock()
		time.Sleep(delay)
		switch {
		case !isFailing:
			return apply()
		case kind == 0:
			_ = apply()
		case kind == 1 && (operation == bucket.OperationPut || operation == bucket.OperationPutIf):
			lateWrites.Go(func() {
				time.Sleep(10 * delay)
				_ = apply()
			})
		}
		return errInjected
	})
	return &lateWrites
}

func TestConcurrentPublishersAndCompactorsLoseNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(20) {
		errorRate := float64(seed%2) * 0.03
		runWithFixture(t, func(t *testing.T, f *fixture) {
			var objects []model.Level0Object
			for range 12 {
				objects = append(objects, f.flushRecords(1, f.newRecord(push{"acme", 4, 4, 5 * day}), f.newRecord(push{"b", 2, 2, day})))
			}
			requireNoError(t, f.flusher.Publish(t.Context(), objects[:2]))
			lateWrites := f.injectRandomFaults(seed, errorRate)
			var nodes sync.WaitGroup
			startTask := func(delay time.Duration, task func(*Compactor) error) {
				nodes.Go(func() {
					time.Sleep(delay)
					if err := task(f.newCompactor()); err != nil && errorRate == 0 {
						t.Errorf("seed %d: %v", seed, err)
					}
				})
			}
			for batch := range slices.Chunk(objects[2:], 2) {
				startTask(time.Duration(f.random.IntN(300))*time.Millisecond, func(c *Compactor) error { return c.Publish(t.Context(), batch) })
			}
			for range 4 {
				startTask(time.Duration(f.random.IntN(1000))*time.Millisecond, func(c *Compactor) error { return c.CompactAll(t.Context(), 0) })
			}
			nodes.Wait()
			lateWrites.Wait()
			f.bucket.SetHook(nil)
			requireNoError(t, f.flusher.CompactAll(t.Context(), 0))
			f.requireFinalForm()
		})
	}
}

func TestBackgroundPassEndsWhileRunsKeepArriving(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		publishTier := func() {
			for range tierFanIn {
				f.publishRecords(f.newRecord(push{"acme", 2, 2, time.Minute}))
			}
		}
		publishTier()
		f.interceptOnce(bucket.OperationPut, "tenants/", func(apply func() error) error {
			time.Sleep(time.Second)
			publishTier()
			return apply()
		})
		requireNoError(t, f.newCompactor().tenants.CompactTenant(t.Context(), "acme", compact.Background, 0))
		if runCount := len(merge.GroupSortedRuns(f.listObjects("acme"))); runCount != 1+tierFanIn {
			t.Errorf("%d sorted runs remain, expected the merged one and the %d that arrived during the pass", runCount, tierFanIn)
		}
	})
}
