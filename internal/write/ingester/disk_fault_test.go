package ingester

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"ringlog/internal/slowtest"
	"ringlog/internal/vfs"
)

// newClusterWithAllFiles returns a cluster whose first rank has records, a notice and states.
func newClusterWithAllFiles(t *testing.T) *testCluster {
	c := newTestCluster(t, 0)
	c.appendRecords(3)
	c.waitForAllRecords(0)
	c.check(c.nodes[0].ingester.Flush(t.Context()))
	c.appendRecords(3)
	disk := c.nodes[0].ingester.config.Disk
	c.waitUntil("the states and the notice are saved", func() bool {
		disk.identityMutex.Lock()
		defer disk.identityMutex.Unlock()
		return len(disk.identity.ReplicaFiles) > len(c.rings.Current().Partitions)
	})
	return c
}

// restartFirstRank reports whether the disk is provably the same after changeDisk.
func (c *testCluster) restartFirstRank(changeDisk func(*Disk)) (isSame bool) {
	node := c.nodes[0]
	node.stop()
	previous := node.ingester.config.Disk
	changeDisk(previous)
	c.start(0)
	return node.ingester.config.Disk.GetIdentity().Proof.Epoch == previous.GetIdentity().Proof.Epoch
}

func TestEveryMissingFileIsNoticed(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, pattern := range []string{"identity", "replicas/*.state", "replicas/*.notice", "wal/*.segment", "wal/marker", "wal/inventory"} {
		t.Run(pattern, func(t *testing.T) {
			c := newClusterWithAllFiles(t)
			disk := c.nodes[0].ingester.config.Disk
			paths, _ := filepath.Glob(filepath.Join(disk.directory, pattern))
			c.check(os.Remove(paths[0]))
			// A replica may save its state at any time, which replaces the whole file and so ends the loss.
			removeSavedState := func(*Disk) {
				if filepath.Ext(pattern) == stateSuffix {
					c.check(removeIfPresent(paths[0]))
				}
			}
			c.waitUntil("the loss is noticed", func() bool {
				removeSavedState(disk)
				return errors.Is(disk.GetFault(), vfs.ErrFileLost)
			})
			c.nodes[1].stop()
			if c.appendRecord("other", []byte("refused")) == nil {
				t.Error("the faulty replica acknowledged a record")
			}
			if c.restartFirstRank(removeSavedState) {
				t.Error("the disk counts as the same")
			}
		})
	}
}

func TestDirectoryOfTheFirstReleaseIsTheSameDisk(t *testing.T) {
	c := newClusterWithAllFiles(t)
	isSame := c.restartFirstRank(func(disk *Disk) {
		identity := disk.GetIdentity()
		identity.NodeID = ""
		var err error
		identity.WALIdentity, err = vfs.GetFileIdentity(disk.getWALDirectory())
		c.check(err)
		c.check(disk.writeFile(disk.getIdentityPath(), identity))
		for _, name := range []string{"marker", "inventory", "position"} {
			c.check(os.Remove(filepath.Join(disk.getWALDirectory(), name)))
		}
	})
	if !isSame || !c.restartFirstRank(func(*Disk) {}) {
		t.Errorf("the disk does not stay the same; at the first start, isSame is %t", isSame)
	}
}

func TestFaultyDiskDefersItsChangesUntilItWorks(t *testing.T) {
	disk := &Disk{}
	var applied []string
	var writeErr error
	apply := func(name string) error {
		return disk.applyChange(func() error {
			if writeErr == nil {
				applied = append(applied, name)
			}
			return writeErr
		})
	}
	for _, writeErr = range []error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE} {
		if err := apply("refused"); !errors.Is(err, writeErr) || disk.GetFault() != nil {
			t.Errorf("expected %v and no fault, actual %v and the fault %v", writeErr, err, disk.GetFault())
		}
	}
	writeErr = unix.EIO
	err := errors.Join(apply("notice"), apply("release"))
	disk.fault.applyDeferredChanges()
	if err != nil || !errors.Is(disk.GetFault(), unix.EIO) {
		t.Fatalf("expected deferred changes and a fault, actual %v and the fault %v", err, disk.GetFault())
	}
	// The release must wait for its notice on a full disk too (I5).
	writeErr = unix.ENOSPC
	disk.fault.applyDeferredChanges()
	if len(disk.fault.deferredChanges) != 2 || disk.GetFault() == nil {
		t.Fatalf("on a full disk, expected 2 deferred changes and a fault, actual %d and %v", len(disk.fault.deferredChanges), disk.GetFault())
	}
	writeErr = nil
	disk.fault.applyDeferredChanges()
	if expected := []string{"notice", "release"}; !slices.Equal(applied, expected) || disk.GetFault() != nil {
		t.Errorf("expected %q and no fault, actual %q and the fault %v", expected, applied, disk.GetFault())
	}
	disk.reportError(vfs.ErrFileLost)
	disk.fault.applyDeferredChanges()
	if disk.GetFault() == nil {
		t.Error("the fault of a lost file has ended")
	}
}
