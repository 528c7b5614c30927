package ingester

import (
	"bytes"
	"context"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/status"
)

func TestFlushUploadsOnceAndPublishDropsNotices(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(20)
	before := c.checkContent()
	for rank := range c.nodes {
		c.check(c.nodes[2-rank].ingester.Flush(t.Context()))
	}
	if listing := c.checkContent(); len(listing.Records) != 0 || c.storage.uploadCount != 20 {
		t.Errorf("after the flush: %d records listed and %d uploaded, expected 0 and 20", len(listing.Records), c.storage.uploadCount)
	}
	for rank := range c.nodes {
		c.check(c.nodes[2-rank].ingester.Publish(t.Context()))
	}
	after := c.checkContent()
	if len(after.Objects) != 0 || before.PublishedThrough != 0 || after.PublishedThrough != 2 {
		t.Errorf("after publishing: %d objects, PublishedThrough %d then %d", len(after.Objects), before.PublishedThrough, after.PublishedThrough)
	}
}

func TestRecordsAndNoticesSurviveRestartOfAllNodes(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(5)
	c.waitForAllRecords(0)
	if actual, expected := c.nodes[0].ingester.GetStatuses()[0].BacklogBytes, int64(5*len(c.expected[0])); actual != expected {
		t.Errorf("BacklogBytes = %d, expected %d", actual, expected)
	}
	c.check(c.nodes[0].ingester.Flush(t.Context()))
	c.appendRecords(5)
	for _, node := range c.nodes {
		node.stop()
	}
	for rank := range c.nodes {
		c.start(rank)
	}
	c.waitUntilReady(0, 1, 2)
	if listing := c.checkContent(); len(listing.Records) != 5 || len(listing.Objects) != 1 {
		t.Errorf("listed %d records and %d objects, expected 5 and 1", len(listing.Records), len(listing.Objects))
	}
}

func TestEmptyDiskCatchesUpBeforeItCounts(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.nodes[2].stop()
	c.appendRecords(10)
	c.nodes[0].stop()
	c.check(os.RemoveAll(c.nodes[0].directory))
	c.start(0)

	_, err := c.client.List(t.Context(), testTenant, model.AllTime, math.MaxInt, nil)
	if err == nil || status.GetCode(err) != status.Unavailable || !strings.Contains(err.Error(), "catching up") {
		t.Fatalf("List with one complete replica: error = %v, expected Unavailable with the cause", err)
	}
	c.start(2)
	c.waitUntilReady(0, 2)
	c.nodes[1].stop()
	c.checkContent()
}

func TestSameDiskCatchesUpWithOnePeerAndCopiedDiskDoesNot(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.appendRecords(3)
	for _, node := range c.nodes {
		node.stop()
	}
	copied := filepath.Join(t.TempDir(), "copy")
	c.check(os.CopyFS(copied, os.DirFS(c.nodes[1].directory)))
	c.nodes[1].directory = copied
	c.start(1)
	c.start(0)
	c.waitUntilReady(0)
	if c.nodes[1].ingester.IsReady() {
		t.Fatal("the node on a copied disk became ready without its second peer")
	}

	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		for index, partition := range state.Partitions {
			state.Partitions[index].Lost[partition.GetRank(c.partition.Replicas[2])] = true
		}
	}))
	c.waitUntilReady(1)
	c.checkContent()
}

func TestFlushedDataSurvivesLossOfAllDisks(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(5)
	c.waitForAllRecords(1)
	c.check(c.nodes[1].ingester.Flush(t.Context()))
	for _, node := range c.nodes {
		node.stop()
		c.check(os.RemoveAll(node.directory))
	}
	for rank := range c.nodes {
		c.start(rank)
	}
	c.waitUntilReady(0, 1, 2)
	if listing := c.checkContent(); listing.PublishedThrough < time.Now().UnixNano() {
		t.Errorf("PublishedThrough = %d, expected a bound of everything that may have been published", listing.PublishedThrough)
	}
}

func TestCorruptRecordIsRepairedFromPeer(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(5)
	c.waitForAllRecords(0)
	record := c.checkContent().Records[2]
	paths, _ := filepath.Glob(filepath.Join(c.nodes[0].directory, "wal", "*.segment"))
	c.corruptPayloads(0)

	read := func() ([]byte, error) { return c.nodes[0].ingester.ReadRecord(record.Partition, record.ID, nil) }
	if _, err := read(); err == nil || !strings.Contains(err.Error(), paths[0]) {
		t.Fatalf("ReadRecord: error = %v, expected one that names %s", err, paths[0])
	}
	c.waitUntil("the record is repaired", func() bool {
		payload, err := read()
		return err == nil && bytes.Contains(payload, []byte("payload"))
	})
	c.check(c.nodes[0].ingester.Flush(t.Context()))
	c.checkContent()
}

func TestSecondReplicaTakesOverFlushAfterOutage(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.storage.setDown(true)
	c.appendRecords(10)
	c.waitForAllRecords(2)
	c.nodes[0].stop()
	flushed := make(chan error)
	go func() { flushed <- c.nodes[2].ingester.Flush(t.Context()) }()
	c.checkContent()
	c.storage.setDown(false)
	c.check(<-flushed)
	if listing := c.checkContent(); len(listing.Records) != 0 {
		t.Errorf("%d records are still listed", len(listing.Records))
	}
}

func TestFenceRefusesRecordsAndPromotesThoseThatStay(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(3)
	// A replica that receives them only after the fence would have nothing to promote.
	for index := range c.nodes {
		c.waitForAllRecords(index)
	}
	stale := c.rings.Current()
	c.rings.Set(ringtest.Modify(t, stale, func(state *ring.State) {
		state.AddPlacement(ring.Placement{Writable: true, DefaultShardSize: ring.MinShardSize}, state.Partitions)
		state.Fence, state.Placements[0].FencedAt = state.Version, state.Version
	}))
	if err := c.client.Append(t.Context(), stale, c.partition, quorum.Record{Tenant: testTenant, Placement: 1}); !errors.Is(err, quorum.ErrFenced) {
		t.Fatalf("Append under a fenced placement: error = %v, expected ErrFenced", err)
	}
	for _, node := range c.nodes {
		c.waitUntil("the placement is drained", func() bool { return node.ingester.GetStatuses()[0].OldestPlacement == c.rings.Current().Fence })
	}
	c.checkContent()
}

func TestFullDiskRefusesLargestTenantFirstAndRecovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 100_000)
	c.storage.setDown(true)
	var err error
	for count := 0; err == nil && count < 200; count++ {
		err = c.appendRecord("large", make([]byte, 1000))
	}
	if err == nil || status.GetCode(err) != status.Unavailable || !strings.Contains(err.Error(), "disk is full") {
		t.Fatalf("Append beyond the disk limit: error = %v, expected Unavailable with the cause", err)
	}
	c.check(c.appendRecord("small", make([]byte, 1000)))
	c.storage.setDown(false)
	for _, node := range c.nodes {
		c.check(node.ingester.Flush(t.Context()))
	}
	c.check(c.appendRecord("large", make([]byte, 1000)))
}

// restartWithDiskLimit restarts each of ranks with Config.DiskBytes set to diskBytes.
func (c *testCluster) restartWithDiskLimit(diskBytes int64, ranks ...int) {
	c.diskBytes = diskBytes
	for _, rank := range ranks {
		c.nodes[rank].stop()
		c.start(rank)
		c.waitUntilReady(rank)
	}
}

func TestRetriesLeaveNoCopiesOnTheOnlyReplicaWithSpace(t *testing.T) {
	c := newTestCluster(t, 0)
	c.storage.setDown(true)
	c.restartWithDiskLimit(1000, 0, 1)
	c.check(c.appendRecord(testTenant, make([]byte, 1000)))
	for _, rank := range []int{0, 1} {
		c.waitUntil("the disk is full", func() bool { return c.getRecordCount(rank) == 1 })
	}
	for range 20 {
		if err := c.appendRecord(testTenant, make([]byte, 1000)); !errors.Is(err, quorum.ErrFull) || status.GetCode(err) != status.Unavailable {
			t.Fatalf("expected ErrFull with the code Unavailable, actual %v", err)
		}
	}
	// Only the first refused record reached rank 2. The replica that gets space again makes a quorum with it.
	c.restartWithDiskLimit(0, 1)
	c.check(c.appendRecord(testTenant, make([]byte, 1000)))
	if actual := c.getRecordCount(2); actual != 3 {
		t.Errorf("expected 3 records on rank 2, actual %d", actual)
	}
}

func TestRecordsThatTheFirstRankRefusedAreFlushedOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.restartWithDiskLimit(1, 0)
	c.appendRecords(10)
	for _, node := range c.nodes {
		c.check(node.ingester.Flush(t.Context()))
	}
	if c.checkContent(); c.storage.uploadCount != 10 {
		t.Errorf("expected 10 uploaded records, actual %d", c.storage.uploadCount)
	}
}

func TestUnflushedBurstLeavesSpaceForALargeTenantWithinItsBaseline(t *testing.T) {
	c := newTestCluster(t, 100_000)
	c.storage.setDown(true)
	c.check(c.appendRecord("small", make([]byte, 10)))
	for range 40 {
		c.check(c.appendRecord("large", make([]byte, 1000)))
	}
	burst := quorum.Record{Tenant: "burst", Placement: 1, TimeRange: model.TimeRange{Min: 1, Max: 2}, EntryCount: 1, IsAboveBaseline: true, Payload: make([]byte, 1000)}
	var err error
	for count := 0; err == nil && count < 200; count++ {
		err = c.client.Append(t.Context(), c.rings.Current(), c.partition, burst)
	}
	if err == nil || !strings.Contains(err.Error(), "disk is full for tenants above their baselines") {
		t.Fatalf("Append of a burst near the disk limit: error = %v, expected one with the cause", err)
	}
	c.check(c.appendRecord("large", make([]byte, 1000)))
}

func TestFullReplicasMakeTheFirstRankFlushEarly(t *testing.T) {
	c := newTestCluster(t, 0)
	c.restartWithDiskLimit(1000, 1, 2)
	// The records exceed the limit of ranks 1 and 2, and rank 0 would flush them only after a minute.
	c.appendRecords(12)
	c.checkContent()
}

func TestFlushStartsBeforeASmallDiskLimitIsReached(t *testing.T) {
	c := newTestCluster(t, 100_000)
	for range 30 {
		c.check(c.appendRecord(testTenant, make([]byte, 1000)))
	}
	c.waitUntil("a flush has happened without a request", func() bool {
		c.storage.mutex.Lock()
		defer c.storage.mutex.Unlock()
		return c.storage.uploadCount > 0
	})
}

func TestDiskIsLockedAndBoundToOneCluster(t *testing.T) {
	directory := t.TempDir()
	disk, err := OpenDisk(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	if _, err := OpenDisk(directory); err == nil || !strings.Contains(err.Error(), "in use") {
		t.Errorf("second OpenDisk: error = %v, expected one about the lock", err)
	}
	if err := disk.bindCluster("first"); err != nil {
		t.Fatal(err)
	}
	if err := disk.bindCluster("second"); err == nil || !strings.Contains(err.Error(), "belongs to cluster first") {
		t.Errorf("bindCluster with another cluster: error = %v", err)
	}
}

func TestReplicaAtTheAddressOfAnotherCountsOnce(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.appendRecords(1)
	c.nodes[1].stop()
	c.nodes[2].stop()
	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		member, _ := state.FindNode(c.partition.Replicas[1])
		state.Nodes[member].RPCAddress = c.nodes[0].address
	}))
	if err := c.appendRecord(testTenant, []byte("one copy")); err == nil {
		t.Error("expected no write quorum from one replica")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	defer cancel()
	if _, err := c.client.List(ctx, testTenant, model.AllTime, math.MaxInt, nil); err == nil {
		t.Error("expected no read quorum from one replica")
	}
}

func TestCursorOmitsRecordsThatWereListed(t *testing.T) {
	c := newTestCluster(t, 0)
	c.waitUntilReady(0, 1, 2)
	cursor, listedIDs := quorum.Cursor{}, model.IDSet{}
	for _, expected := range []int{20, 0, 3} {
		for range expected {
			c.appendRecords(1)
			c.check(c.appendRecord("other", []byte("payload")))
		}
		listing, err := c.client.List(t.Context(), testTenant, model.AllTime, math.MaxInt, cursor)
		c.check(err)
		for _, record := range listing.Records {
			listedIDs.Add(record.ID)
		}
		if cursor = listing.Cursor; len(listing.Records) != expected || listedIDs.Len() != len(c.expected) {
			t.Fatalf("expected %d new records of %d, actual %d of %d", expected, len(c.expected), len(listing.Records), listedIDs.Len())
		}
	}
}

func TestRecordsThatAReplicaReceivesAfterTheFenceStillDrain(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	c.nodes[2].stop()
	c.appendRecords(3)
	c.rings.Set(ringtest.Modify(t, c.rings.Current(), func(state *ring.State) {
		state.AddPlacement(ring.Placement{Writable: true, DefaultShardSize: ring.MinShardSize}, state.Partitions)
		state.Fence, state.Placements[0].FencedAt = state.Version, state.Version
	}))
	// Without rank 1, rank 2 copies the records of the fenced placement.
	c.nodes[1].stop()
	c.start(2)
	c.waitForAllRecords(2)
	for _, rank := range []int{0, 2} {
		c.waitUntil("the placement is drained", func() bool {
			return c.nodes[rank].ingester.GetStatuses()[0].OldestPlacement >= c.rings.Current().Fence
		})
	}
	c.start(1)
	c.waitUntilReady(1, 2)
	c.checkContent()
}
