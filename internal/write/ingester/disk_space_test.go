package ingester

import (
	"errors"
	"os"
	"sync"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/slowtest"
	"ringlog/internal/wal"
)

func TestStalledWriteIsAFaultUntilItEnds(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	disk := c.nodes[0].ingester.config.Disk
	c.appendRecords(1)
	// The callback blocks the WAL's writer, as a hung sync does.
	resume := make(chan struct{})
	resumeOnce := sync.OnceFunc(func() { close(resume) })
	defer resumeOnce()
	isBlocked := make(chan struct{})
	c.check(c.nodes[0].ingester.log.Append(nil, nil, func(wal.Location, error) {
		close(isBlocked)
		<-resume
	}))
	<-isBlocked
	c.appendRecords(1)
	c.waitUntil("the stall is a fault", func() bool { return errors.Is(disk.GetFault(), errStalled) })
	resumeOnce()
	c.waitUntil("the fault ends", func() bool { return disk.GetFault() == nil })
}

func TestSegmentsThatAFutureRecordKeepsCountTowardTheDiskLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
	const diskBytes = 4*segmentBytes - 1
	c := newTestCluster(t, diskBytes)
	future := time.Now().Add(9 * time.Minute).UnixNano()
	for range 10 {
		c.waitUntil("a record is acknowledged", func() bool {
			return c.client.Append(t.Context(), c.rings.Current(), c.partition, quorum.Record{
				Tenant: "ahead", Placement: 1, TimeRange: model.TimeRange{Min: future, Max: future}, EntryCount: 1, Payload: []byte("future"),
			}) == nil
		})
		c.waitUntil("a record is acknowledged", func() bool { return c.appendRecord(testTenant, make([]byte, segmentBytes)) == nil })
		for _, node := range c.nodes {
			c.waitUntil("the large record is flushed", func() bool { return node.ingester.GetStatuses()[0].BacklogBytes < segmentBytes })
		}
	}
	c.waitUntil("the WAL shrinks", func() bool { return c.nodes[0].ingester.log.GetStats().Bytes <= diskBytes+2*segmentBytes })
}

func TestFullDiskKeepsAReserveForTheNextStart(t *testing.T) {
	disk := &Disk{directory: t.TempDir()}
	for _, freeBytes := range []int64{2 * minFreeDiskBytes, reserveFileBytes} {
		if err := errors.Join(disk.createReserves(freeBytes), removeIfPresent(disk.getReservePath())); err != nil {
			t.Fatal(err)
		}
		if size := requireInfo(t, disk.getStartReservePath()).Size(); size < reserveFileBytes/2 {
			t.Errorf("with %d free bytes, the reserve has %d", freeBytes, size)
		}
		err := disk.prepareStart()
		if _, statErr := os.Stat(disk.getStartReservePath()); err != nil || statErr == nil {
			t.Fatalf("prepareStart returned %v, expected it to remove the reserve", err)
		}
	}
}
