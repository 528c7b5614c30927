package query_test

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/probe"
	"ringlog/internal/vfs"
)

// runRound turns the records of partition 0 into checked objects, with the merge of a round.
func (w *metricWorld) runRound(merger *merge.Merger, store *catalog.Store) {
	w.flushPartition(0, 0)
	w.publishRun(0, runLayout{objectEntries: 1 << 20, options: block.FastOptions})
	job := merge.Job{Transaction: mustSucceed(store.Begin(w.t.Context(), testTenant)), TimeRange: model.AllTime, IsDense: true, Class: sched.Round}
	objects := mustSucceed(job.Transaction.ListObjects(w.t.Context(), model.AllTime))
	job.Replaced = slices.DeleteFunc(objects, func(object catalog.Object) bool { return object.IsChecked })
	job.Inputs = []merge.Input{merge.NewInput(job.Replaced)}
	output := mustSucceed(merger.Run(w.t.Context(), job))
	mustSucceed(job.Transaction.Commit(w.t.Context(), catalog.Change{Add: output.Objects, Remove: job.Replaced}))
	w.withLock(func() { w.publishCount++ })
}

func TestDigestTablesSpareLinesAndAreNeverRequired(t *testing.T) {
	cache := mustSucceed(diskcache.Open(diskcache.Config{Directory: t.TempDir(), GetFreeBytes: vfs.GetFreeBytes}))
	w := newMetricWorld(t, 1, cache)
	store := catalog.NewStore(catalog.Config{Bucket: w.store})
	built := map[string][]byte{}
	merger := merge.New(merge.Config{
		Store: store, Budget: merge.NewBudget(1 << 30), PartCounter: prometheus.NewCounter(prometheus.CounterOpts{Name: "parts"}),
		GetPlacementNode: func(string, uint64) (model.NodeID, bool) { return "", false }, Logger: slog.New(slog.DiscardHandler),
		CacheObject: func(key string, data []byte, _ block.SearchPrefix) {
			w.withLock(func() { built[key] = bytes.Clone(data) })
		},
	})
	// The second round finds a copy, so the third computes a table.
	first := w.generatePush(1, 0, time.Nanosecond)
	for range 2 {
		w.sendPush(first, 0)
		w.runRound(merger, store)
	}
	for range 100 {
		w.sendPush(w.generatePush(5, 30*time.Second, time.Second), 0)
	}
	w.runRound(merger, store)
	for index := range 10 {
		w.sendPush(w.pushes[10*index+1], 1)
		w.sendPush(w.generatePush(5, 30*time.Second, time.Second), 1)
	}

	countBucketBytes := func(modifyTable func(table []byte) []byte) int64 {
		for key, data := range built {
			if cache.Remove(key); strings.HasSuffix(key, probe.GetDigestTableKey("")) {
				cache.Write(key, []diskcache.Range{{Data: modifyTable(bytes.Clone(data))}}, time.Hour)
			}
		}
		return w.checkQuery(t, histogramQuery, histogramSteps).BucketBytes
	}
	keepTable := func(table []byte) []byte { return table }
	countBucketBytes(keepTable) // Caches the indexes in memory.
	withTable := countBucketBytes(keepTable)
	for name, modifyTable := range map[string]func([]byte) []byte{
		"truncated": func(table []byte) []byte { return table[:probe.DigestRowBytes] },
		"damaged":   func(table []byte) []byte { return bytes.ReplaceAll(table, []byte{1}, []byte{2}) },
	} {
		if actual := countBucketBytes(modifyTable); actual <= withTable {
			t.Errorf("read %d bytes with a %s table; expected more than the %d with an intact one", actual, name, withTable)
		}
	}
}
