package query_test

import (
	"testing"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
)

// Late objects rewrite and split leaves, whose sections the queries of a node share.
func TestSharedSectionsFollowRewrittenLeaves(t *testing.T) {
	t.Parallel()
	w := newMetricWorld(t, 1, nil)
	w.queriers = w.queriers[:1]
	limits := catalog.PageLimits{RootObjects: 1, LeafObjects: 4, Children: 3}
	for range 40 {
		w.sendPush(w.generatePush(2, time.Duration(w.random.IntN(90))*time.Second, time.Nanosecond), 0)
		w.flushPartition(0, 0)
		w.publishRun(0, runLayout{isChecked: true, objectEntries: 15, options: block.FastOptions, pageLimits: limits})
		w.checkQuery(t, histogramQuery, histogramSteps)
	}
}
