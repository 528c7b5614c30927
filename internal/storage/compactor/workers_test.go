package compactor

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/compact"
	"ringlog/internal/storage/merge"
)

// largeTenant belongs to node "0" of a testCluster.
const largeTenant = "large-0"

type partRunner = func(context.Context) (merge.Output, error)

// runWithLargeTenant runs test on 4 nodes, with a full tier of sorted runs that have 20 duplicates each and a stream
// that is larger than a part. Afterwards a healthy compaction must give the final form, without garbage.
func runWithLargeTenant(t *testing.T, test func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor)) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		resent := f.newRecord(push{largeTenant, 10, 2, time.Hour})
		useSmallBlocks(t)
		for range tierFanIn {
			time.Sleep(time.Minute)
			f.publishRecords(resent, f.newRecord(push{largeTenant, 1, 60, time.Minute}), f.newRecord(push{largeTenant, 20, 5, time.Hour}))
		}
		cluster := f.newCluster(4)
		f.countRequests(time.Millisecond)
		test(t, f, cluster, cluster.nodes["0"])
		f.bucket.SetHook(nil)
		f.requireEntries(tierFanIn)
		requireNoError(t, f.newCompactor().CompactAll(t.Context(), 0))
		f.requireFinalForm()
	})
}

func (f *fixture) requireRunCount(expected int) {
	f.t.Helper()
	if actual := len(merge.GroupSortedRuns(f.listObjects(largeTenant))); actual != expected {
		f.t.Fatalf("the tenant has %d sorted runs, expected %d", actual, expected)
	}
}

func TestEveryNodeWritesPartsOfOneSortedRun(t *testing.T) {
	for _, mode := range []compact.Mode{compact.Background, compact.Forced} {
		runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
			requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, mode, 0))
			f.requireRunCount(1)
			f.requireEntries(1)
			for id, node := range cluster.nodes {
				if testutil.ToFloat64(node.metrics.mergeParts) == 0 {
					t.Errorf("node %s wrote no part in mode %d", id, mode)
				}
			}
			if actual, expected := testutil.ToFloat64(owner.metrics.duplicates), 20.0*(tierFanIn-1); actual != expected {
				t.Errorf("counted %v duplicates, expected %v", actual, expected)
			}
			// The next merge reads the parts as one input, and fails if they are out of order.
			f.publishRecords(f.newRecord(push{largeTenant, 30, 2, time.Hour}))
			requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0))
		})
	}
}

func TestMergesOfOneRoundRunOnSeveralNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range 8 * tierFanIn {
			f.publishRecords(f.newRecord(push{largeTenant, 10, 10, time.Hour}))
		}
		cluster := f.newCluster(4)
		for _, node := range cluster.nodes {
			node.budget.MergeBytes, node.budget.PartBytesPerInput = 1<<20, 1<<30
		}
		f.countRequests(time.Millisecond)
		requireNoError(t, cluster.nodes["0"].tenants.CompactTenant(t.Context(), largeTenant, compact.Background, 0))
		f.requireEntries(1)
		for id, node := range cluster.nodes {
			if testutil.ToFloat64(node.metrics.mergeParts) == 0 {
				t.Errorf("node %s ran no merge", id)
			}
		}
		// The flusher only deletes the level-0 objects that it published.
		f.flusher.config.IsOwner = func(string) bool { return false }
		f.runInBackground(2*day, append(slices.Collect(maps.Values(cluster.nodes)), f.flusher)...)
		f.requireFinalForm()
	})
}

func TestSmallMergeStaysOnItsOwnerAndSendsNoFurtherRequest(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for range tierFanIn {
			f.publishRecords(f.newRecord(push{"small-0", 2, 2, time.Hour}))
		}
		cluster, counter := f.newCluster(4), f.countRequests(0)
		requireNoError(t, cluster.nodes["0"].tenants.CompactTenant(t.Context(), "small-0", compact.Background, time.Hour))
		requireRequests(t, counter, map[bucket.Operation]int{
			bucket.OperationGet: 6, bucket.OperationReadRange: tierFanIn, bucket.OperationPut: 1, bucket.OperationPutIf: 2,
		})
		if lookupCount := cluster.lookupCount.Load(); lookupCount != 0 {
			t.Errorf("looked up %d owners, expected none", lookupCount)
		}
	})
}

func TestPartsOfFailedWorkersAreRepeated(t *testing.T) {
	for name, fail := range map[string]func(*testCluster){
		"all peers are dead": func(cluster *testCluster) { cluster.nodes = nil },
		"replies are lost": func(cluster *testCluster) {
			cluster.interceptPart = func(ctx context.Context, _ model.NodeID, run partRunner) (merge.Output, error) {
				_, _ = run(ctx)
				return merge.Output{}, errInjected
			}
		},
		"a peer crashes during its part": func(cluster *testCluster) {
			cluster.interceptPart = func(ctx context.Context, node model.NodeID, run partRunner) (merge.Output, error) {
				if node == "2" {
					ctx, cancel := context.WithTimeout(ctx, 1500*time.Microsecond)
					defer cancel()
					_, _ = run(ctx)
					return merge.Output{}, errDeadNode
				}
				return run(ctx)
			}
		},
		"the peers have too little memory": func(cluster *testCluster) {
			for _, id := range cluster.ids[1:] {
				cluster.nodes[id].budget.MergeBytes = 1
			}
		},
	} {
		runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
			fail(cluster)
			requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0))
			f.requireRunCount(1)
			f.requireEntries(1)
			if count := testutil.ToFloat64(owner.metrics.repeatedMergeParts); count < 1 || count > 3 {
				t.Errorf("%s: %v parts were repeated, expected at least one, and at most one for each peer", name, count)
			}
		})
	}
}

func TestI7PausedWorkerNeitherOverwritesNorDeletesCommittedObjects(t *testing.T) {
	for _, failsAfterResuming := range []bool{false, true} {
		runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
			var pausedParts []partRunner
			cluster.interceptPart = func(ctx context.Context, node model.NodeID, run partRunner) (merge.Output, error) {
				if node != "1" {
					return run(ctx)
				}
				pausedParts = append(pausedParts, run)
				return merge.Output{}, errInjected
			}
			requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, time.Hour))
			committed := map[string]bool{}
			for _, object := range f.listObjects(largeTenant) {
				committed[object.Key()] = true
			}
			f.bucket.SetHook(func(_ context.Context, operation bucket.Operation, key string, apply func() error) error {
				if committed[key] {
					t.Errorf("the resumed worker sent %v for the committed object %s", operation, key)
				}
				if err := apply(); err != nil || !failsAfterResuming || operation != bucket.OperationPut {
					return err
				}
				return errInjected
			})
			_, _ = pausedParts[0](t.Context())
		})
	}
}

// interceptFirstReply calls action once, after a peer has uploaded its part and before the owner has the reply.
func (c *testCluster) interceptFirstReply(action func()) {
	isPending := make(chan bool, 1)
	isPending <- true
	c.interceptPart = func(ctx context.Context, _ model.NodeID, run partRunner) (merge.Output, error) {
		output, err := run(ctx)
		if len(output.Objects) == 0 {
			return output, err
		}
		select {
		case <-isPending:
			action()
		default:
		}
		return output, err
	}
}

func TestI7PartsThatWereCollectedAreNeverCommitted(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
		collector := f.newCompactor()
		cluster.interceptFirstReply(func() {
			if err := collector.collector.CollectTenant(t.Context(), largeTenant, catalog.CollectAllEpochs, 0); err != nil {
				t.Error(err)
			}
		})
		requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0))
		if testutil.ToFloat64(collector.metrics.deletedObjects) == 0 {
			t.Error("the collector deleted no part")
		}
		f.requireRunCount(1)
	})
}

func TestCrashOfTheOwnerLeavesTheInputs(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
		ctx, crash := context.WithCancel(t.Context())
		cluster.interceptFirstReply(crash)
		if owner.tenants.CompactTenant(ctx, largeTenant, compact.Forced, 0) == nil {
			t.Error("the canceled pass returned no error")
		}
		f.requireRunCount(tierFanIn)
	})
}

func TestPausedOwnerLosesToASecondOwner(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
		cluster.interceptFirstReply(func() {
			if err := cluster.nodes["1"].tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, time.Hour); err != nil {
				t.Error(err)
			}
		})
		requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0))
		if count := testutil.ToFloat64(owner.metrics.compacted.Objects); count != 0 {
			t.Errorf("the paused owner committed %v objects, expected none", count)
		}
		f.requireEntries(1)
	})
}

func TestT2CommitOfPartsLosesItsReplyAndCompactionReplacesThem(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, owner *Compactor) {
		other := cluster.nodes["1"]
		f.interceptOnce(bucket.OperationPutIf, "manifests/", func(apply func() error) error {
			if err := apply(); err != nil {
				t.Error(err)
			}
			if err := other.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, time.Minute); err != nil {
				t.Error(err)
			}
			return errInjected
		})
		requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Background, 0))
		time.Sleep(time.Minute)
		requireNoError(t, other.DeleteDueObjects(t.Context()))
		f.requireEntries(1)
	})
}

func TestDamagedInputOfADividedMergeIsNamed(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, _ *testCluster, owner *Compactor) {
		object := f.listObjects(largeTenant)[3]
		defer f.corruptObject(object.Key(), object.Section.Length/2)()
		requireErrorNaming(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0), object.Key())
		f.requireRunCount(tierFanIn)
	})
}

func TestForcedPassPreemptsABackgroundPass(t *testing.T) {
	runWithLargeTenant(t, func(t *testing.T, f *fixture, _ *testCluster, owner *Compactor) {
		f.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, key string, apply func() error) error {
			if operation == bucket.OperationPut && strings.HasSuffix(key, ".data") {
				<-ctx.Done()
			}
			return apply()
		})
		result := make(chan error)
		go func() { result <- owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Background, 0) }()
		time.Sleep(time.Minute)
		synctest.Wait()
		f.bucket.SetHook(nil)
		requireNoError(t, owner.tenants.CompactTenant(t.Context(), largeTenant, compact.Forced, 0))
		requireNoError(t, <-result)
		f.requireRunCount(1)
	})
}

func TestConcurrentOwnersWithBucketFaultsLoseNothing(t *testing.T) {
	for seed := range uint64(6) {
		runWithLargeTenant(t, func(t *testing.T, f *fixture, cluster *testCluster, _ *Compactor) {
			lateWrites := f.injectRandomFaults(seed, float64(seed%3)*0.003)
			var passes sync.WaitGroup
			for index, id := range cluster.ids {
				delay := time.Duration(f.random.IntN(500)) * time.Millisecond
				passes.Go(func() {
					time.Sleep(delay)
					// Any pass may fail. The caller checks the data.
					if index == 0 {
						_ = cluster.nodes[id].RunTask(t.Context(), Task{Tenants: []string{largeTenant}})
					} else {
						_ = cluster.nodes[id].tenants.CompactTenant(t.Context(), largeTenant, compact.Mode(index%2), 0)
					}
				})
			}
			passes.Wait()
			lateWrites.Wait()
		})
	}
}
