package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/require"
)

// startSlowSlice returns once a slice of run has its claim. finish lets it upload, and returns its number of writes after its commit.
func (c *testCluster) startSlowSlice(nodeIndex int, source catalog.Source, run model.Run) (finish func() (writeCount int)) {
	claimed, resumed, result, writeCount := make(chan struct{}), make(chan struct{}), make(chan error, 1), 0
	go func() {
		result <- c.publishSource(nodeIndex, source, run, func([3]int) {
			if writeCount++; writeCount == 1 {
				close(claimed)
				<-resumed
			}
		})
	}()
	<-claimed
	return func() int {
		close(resumed)
		require.NoError(c.t, <-result)
		return writeCount
	}
}

func (c *testCluster) waitUntil(isReached func() bool) {
	c.t.Helper()
	for start := time.Now(); !isReached(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			c.t.Fatal("the condition was not reached within a minute")
		}
	}
}

func (c *testCluster) countCheckedEntries() (count int64) {
	for _, object := range c.listObjects() {
		if object.IsChecked {
			count += object.Section.EntryCount
		}
	}
	return count
}

func (c *testCluster) countClaims(nodeIndex int, digests Range) int {
	served := require.Value(c.nodes[nodeIndex].ensureTable(tableKey{Tenant: testTenant, Range: digests}))
	served.mutex.RLock()
	defer served.mutex.RUnlock()
	return len(served.claims)
}

func TestSlowFlusherDelaysOnlyTheSlicesWithCopiesOfItsOwnEntries(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	finishFirst := c.startSlowSlice(1, c.newSource(), newRun(0, 100))
	finishSecond := c.startSlowSlice(2, c.newSource(), newRun(50, 200))
	var second sync.WaitGroup
	second.Go(func() { require.Equal(t, 1, finishSecond()) })
	require.Equal(t, [3]int{KindNew: 100, KindCopy: 50}, c.publishRun(newRun(150, 300)))
	require.Equal(t, 200, c.countCheckedEntries())
	require.Equal(t, 1, finishFirst())
	second.Wait()
	require.Equal(t, [2]int64{300, 5}, [2]int64{c.countCheckedEntries(), int64(len(c.listObjects()))})
}

func TestRecordOfTwoSlicesIsEncodedOnce(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, func(config *Config, _ *catalog.Config) { config.ReservationTimeout = time.Hour })
	first, other := c.newSource(), model.NewIDSet(model.ID{Sequence: 100})
	finishFirst := c.startSlowSlice(1, first, newRun(0, 100))
	for _, ownIDs := range []model.IDSet{nil, other} {
		writeCount := 0
		source := catalog.Source{Partition: first.Partition, IDs: first.IDs.Union(ownIDs)}
		partial, _ := errors.AsType[*replica.PublishedRecordsError](c.publishSource(2, source, newRun(100, 200), func([3]int) { writeCount++ }))
		require.Equal(t, [2]any{&replica.PublishedRecordsError{IDs: ownIDs}, len(ownIDs)}, [2]any{partial, writeCount})
	}
	require.Equal(t, other, c.readManifest().GetSourceIDs(first.Partition))
	require.Equal(t, 1, finishFirst())
}

func TestClaimOutlastsTheReplacementOfItsTable(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	finishFirst := c.startSlowSlice(4, c.newSource(), newRun(0, 100))
	c.setTableNodes(1, 3)
	c.waitUntil(func() bool { return c.countClaims(3, Range{Index: 1, Count: 2}) == 1 })
	finishSecond := c.startSlowSlice(0, c.newSource(), newRun(0, 200))
	require.Equal(t, [2]int{1, 1}, [2]int{finishFirst(), finishSecond()})
}

func TestHandoverEndsOnlyOnceTheNextNodesHaveAllRows(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.publishRun(newRun(0, 500))
	c.usesHandovers.Store(true)
	c.setTableNodes(3)
	finish := c.startSlowSlice(4, c.newSource(), newRun(500, 600))
	c.waitUntil(func() bool { return c.countClaims(3, Range{Count: 1}) == 1 })
	c.waitUntil(func() bool { return slices.Equal(c.nodes[0].getKnownLayout(testTenant).Nodes, []model.NodeID{"3"}) })
	require.Equal(t, 500, testutil.ToFloat64(c.nodes[3].metrics.loadedRows))
	require.Equal(t, 1, finish())
	require.Equal(t, [3]int{KindCopy: 600}, c.publishRun(newRun(0, 600)))
	require.Equal(t, 500, testutil.ToFloat64(c.nodes[3].metrics.loadedRows))
}

func TestNewOwnerKeepsTheTablesOfItsCallers(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, nil)
	c.usesHandovers.Store(true)
	known := layout{Version: 7, Nodes: []model.NodeID{"2", "1"}}
	c.nodes[1].mergeLayout(testTenant, known)
	require.Equal(t, known.Nodes, require.Value(c.nodes[1].listTableNodes(t.Context(), testTenant)))
	require.Equal(t, known.Nodes, require.Value(c.nodes[2].listTableNodes(t.Context(), testTenant)))
}

func TestStandbyReplacesATableWithoutALoadOrASecondWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 5, nil)
	c.standbyNodes.Store(&[]model.NodeID{"3", "4"})
	c.publishRun(newRun(0, 500))
	standby := require.Value(c.nodes[4].ensureTable(tableKey{Tenant: testTenant, Range: Range{Index: 1, Count: 2}}))
	waitForStandby := func(isReached func() bool) {
		c.waitUntil(func() bool {
			standby.mutex.RLock()
			defer standby.mutex.RUnlock()
			return isReached()
		})
	}
	waitForStandby(func() bool {
		return standby.current != nil && len(standby.current.objects) == 1 && standby.current.objects[0].isIndexed.Load()
	})
	source := c.newSource()
	finishFirst := c.startSlowSlice(1, source, newRun(400, 600))
	waitForStandby(func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(standby.claims)), func(open *claim) bool { return shareRecord(open.source, source) })
	})
	loadedCount := testutil.ToFloat64(c.nodes[4].metrics.loadedRows)
	c.nodes[2].server.Close()
	c.setTableNodes(1, 4)
	finishSecond := c.startSlowSlice(0, c.newSource(), newRun(0, 700))
	require.Equal(t, [2]int{1, 1}, [2]int{finishFirst(), finishSecond()})
	require.Equal(t, [2]float64{700, loadedCount}, [2]float64{float64(c.countCheckedEntries()), testutil.ToFloat64(c.nodes[4].metrics.loadedRows)})
}

func TestLoadEndsWithItsService(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 4, nil)
	c.publishRun(newRun(0, 500))
	missing := missingObject{newObject(&c.listObjects()[0]), useIndex}
	c.nodes[0].config.DiskCache.Remove(missing.getRowsKey())
	loader := c.nodes[3]
	c.bucket.SetHook(func(ctx context.Context, operation bucket.Operation, _ string, apply func() error) error {
		if operation != bucket.OperationReadRange {
			return apply()
		}
		loader.endLifetime()
		<-ctx.Done()
		return ctx.Err()
	})
	served := require.Value(loader.ensureTable(tableKey{Tenant: testTenant, Range: Range{Count: 1}}))
	require.ErrorIs(t, loader.loadRows(t.Context(), served, []missingObject{missing}), context.Canceled)
}
