package ingester

import (
	"log/slog"
	"testing"

	"ringlog/internal/wal"
)

func TestEraseUnusedWALKeepsUnflushedRecordsAndTheProof(t *testing.T) {
	for name, isFlushed := range map[string]bool{"flushed": true, "unflushed": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 0)
			c.appendRecords(3)
			c.waitForAllRecords(0)
			if isFlushed {
				_, err := c.nodes[0].ingester.FlushAndSeal(t.Context(), false)
				c.check(err)
			}
			if !c.restartFirstRank(func(disk *Disk) {
				logger := slog.New(slog.DiscardHandler)
				c.check(EraseUnusedWAL(t.Context(), disk.directory, "another cluster", logger))
				if !wal.MayHaveEntries(disk.getWALDirectory()) {
					t.Error("a node of another cluster has erased the WAL")
				}
				err := EraseUnusedWAL(t.Context(), disk.directory, disk.GetIdentity().ClusterID, logger)
				if hasEntries := wal.MayHaveEntries(disk.getWALDirectory()); (err == nil) != isFlushed || hasEntries == isFlushed {
					t.Errorf("error = %v and hasEntries = %t, expected an error and entries only if isFlushed is false", err, hasEntries)
				}
			}) {
				t.Error("the disk does not count as the same")
			}
		})
	}
}
