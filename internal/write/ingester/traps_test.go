package ingester

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"testing"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
	"ringlog/internal/slowtest"
	"ringlog/internal/transport"
	"ringlog/internal/transport/transporttest"
)

// The simulation checks the rules of docs/guarantees.md. These tests check that the ingester gives them their inputs.

// staleProvider has an old ring until it is asked for a newer one.
type staleProvider struct {
	ring.Provider
	stale *ring.Ring
}

func (p staleProvider) Current() *ring.Ring { return p.stale }

func TestT5ListingRevealsTheNodesRingVersion(t *testing.T) {
	c := newTestCluster(t, 0)
	stale := c.rings.Current()
	c.rings.Set(ringtest.Modify(t, stale, func(*ring.State) {}))
	transportClient := transport.NewClient(transport.ClientConfig{ClusterID: transporttest.GetClusterID(t)})
	defer transportClient.Close()
	listing, err := quorum.NewClient(transportClient, staleProvider{c.rings, stale}).List(t.Context(), testTenant, model.AllTime, math.MaxInt, nil)
	c.check(err)
	if expected := c.rings.Current().Version; listing.Ring.Version != expected {
		t.Errorf("the listing is of ring version %d, expected %d", listing.Ring.Version, expected)
	}
}

// restoreDirectory replaces the files of disk by those in the directory image. With keepsInode, the metadata that
// identifies the WAL stays, as after a rollback of the block device.
func (c *testCluster) restoreDirectory(disk *Disk, image string, keepsInode bool) {
	if keepsInode {
		relativePath, err := filepath.Rel(disk.directory, disk.getMarkerPath())
		c.check(err)
		content, err := os.ReadFile(filepath.Join(image, relativePath))
		c.check(err)
		c.check(os.WriteFile(disk.getMarkerPath(), content, 0o600))
		c.check(os.Rename(disk.getMarkerPath(), filepath.Join(image, relativePath)))
	}
	c.check(os.RemoveAll(disk.directory))
	c.check(os.Rename(image, disk.directory))
	restored := &Disk{directory: disk.directory}
	c.check(restored.readIdentity())
	var err error
	restored.identity.WALFingerprint, err = restored.readWALFingerprint()
	c.check(errors.Join(err, restored.writeFile(restored.getIdentityPath(), restored.identity)))
}

// readState returns the state that rank has saved for the first partition, or the zero value if there is none.
func (c *testCluster) readState(rank int) replica.State {
	var file stateFile
	disk := c.nodes[rank].ingester.config.Disk
	if err := disk.readFile(disk.getStatePath(c.partition.ID), &file); !errors.Is(err, fs.ErrNotExist) {
		c.check(err)
	}
	return file.State
}

// Rank 0 restarts on an older state of its disk while rank 2 is stopped. Each case leaves one kind of evidence.
func TestT6RolledBackDiskIsNotComplete(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, evidence := range []string{"inode", "start token", "position"} {
		t.Run(evidence, func(t *testing.T) {
			c := newTestCluster(t, 0)
			node, image := c.nodes[0], filepath.Join(t.TempDir(), "image")
			hasCompleteDisk := func() bool {
				return c.readState(0).CaughtUpEpoch == node.ingester.config.Disk.GetIdentity().Proof.Epoch
			}
			c.waitUntil("the disk is complete", hasCompleteDisk)
			var imageToken string
			c.restartFirstRank(func(disk *Disk) {
				imageToken = disk.StartToken()
				c.check(os.CopyFS(image, os.DirFS(disk.directory)))
			})
			if evidence == "position" {
				c.waitUntilReady(0)
				c.appendRecords(3)
				c.waitForAllRecords(0)
				c.check(node.ingester.Flush(t.Context()))
				c.waitUntil("rank 1 has seen a position after that of the image", func() bool {
					return c.readState(1).PeerPositions[0].Position > node.ingester.startPosition
				})
			}
			c.nodes[2].stop()
			isSame := c.restartFirstRank(func(disk *Disk) {
				c.restoreDirectory(disk, image, evidence != "inode")
				node.position.Store(nil) // A position in the bucket would be a second kind of evidence.
				if evidence != "start token" {
					node.registration.PreviousStartToken = imageToken // As if the image had been taken during the last run.
				}
			})
			if isExpected := evidence == "position"; isSame != isExpected {
				t.Fatalf("at the start, the disk counts as the same = %v, expected %v", isSame, isExpected)
			}
			c.waitUntil("the disk counts as incomplete", func() bool { return !hasCompleteDisk() })
		})
	}
}
