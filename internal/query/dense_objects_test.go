package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/slowtest"
	"ringlog/internal/storage/merge"
	"ringlog/internal/version"
)

// rewriteObjects runs job on the objects that selectObjects returns, and commits the result.
func (c *testCluster) rewriteObjects(job merge.Job, selectObjects func(*catalog.Manifest) []catalog.Object) {
	store := catalog.NewStore(catalog.Config{Bucket: c.store, IsFeatureActive: func(version.Feature) bool { return true }})
	job.Transaction = mustSucceed(store.Begin(c.t.Context(), testTenant))
	job.Replaced = selectObjects(job.Transaction.Manifest)
	if len(job.Replaced) == 0 {
		return
	}
	if job.Inputs = []merge.Input{merge.NewInput(job.Replaced)}; job.Operation == merge.OperationMerge {
		job.Inputs = merge.NewInputs(merge.GroupSortedRuns(job.Replaced))
	}
	output := mustSucceed(merge.New(merge.Config{
		Store: store, Budget: merge.NewBudget(1 << 30), PartCounter: prometheus.NewCounter(prometheus.CounterOpts{Name: "parts"}),
		GetPlacementNode: func(string, uint64) (model.NodeID, bool) { return "", false }, CacheObject: func(string, []byte, block.SearchPrefix) {},
	}).Run(c.t.Context(), job))
	mustSucceed(job.Transaction.Commit(c.t.Context(), catalog.Change{Add: output.Objects, Remove: job.Replaced}))
	c.withLock(func() { c.publishCount++ })
}

func TestDenseMergesAndJoinsChangeNoResult(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newRandomWorld(t, seed)
			checkQueries := func() {
				for range 12 {
					w.checkLogQuery(t)
					w.checkLogQuery(t)
					w.checkMetricQuery(t)
					w.checkStreamQueries(t)
				}
			}
			w.flushAll(300)
			for partition := range partitionCount - 1 {
				w.publishPartition(partition)
			}
			for range 12 {
				w.rewriteObjects(merge.Job{TimeRange: model.AllTime, IsDense: true, Class: sched.Compaction}, func(manifest *catalog.Manifest) []catalog.Object {
					for _, object := range mustSucceed(manifest.ListObjects(t.Context(), model.AllTime)) {
						if !object.IsDense {
							return []catalog.Object{object}
						}
					}
					return nil
				})
			}
			checkQueries()
			w.rewriteObjects(merge.Job{Operation: merge.OperationJoin}, func(manifest *catalog.Manifest) []catalog.Object {
				return mustSucceed(manifest.ListCheckedObjects(t.Context(), model.AllTime, nil))
			})
			checkQueries()
		})
	}
}
