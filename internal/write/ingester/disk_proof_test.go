package ingester

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/slowtest"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// backUpFirstRank copies the directory of the running rank 0, and then appends records that rank 2 does not see.
func (c *testCluster) backUpFirstRank() (backup string) {
	c.appendRecords(1)
	c.waitForAllRecords(0)
	c.nodes[2].stop()
	backup = filepath.Join(c.t.TempDir(), "backup")
	c.waitUntil("no file is replaced during the copy", func() bool {
		return errors.Join(os.RemoveAll(backup), os.CopyFS(backup, os.DirFS(c.nodes[0].directory))) == nil
	})
	c.appendRecords(1)
	c.nodes[1].stop()
	return backup
}

func TestT6DirectoryRestoredOverItselfIsNotTheSame(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	overwrite := func(path string, content []byte) error { return os.WriteFile(path, content, 0o600) }
	replace := func(path string, content []byte) error {
		return errors.Join(overwrite(path+".new", content), os.Rename(path+".new", path))
	}
	for name, method := range map[string]struct {
		write                   func(path string, content []byte) error
		skipsMarker, keepsTimes bool
	}{
		"cp -r":              {overwrite, false, false},
		"rsync -a --inplace": {overwrite, true, true},
		"rsync -rc":          {replace, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 0)
			backup := c.backUpFirstRank()
			isSame := c.restartFirstRank(func(disk *Disk) {
				// The clock of a file system advances in steps.
				markerTime := requireInfo(t, disk.getMarkerPath()).ModTime()
				c.waitUntil("the marker's time has passed", func() bool { return time.Since(markerTime) > 50*time.Millisecond })
				c.check(fs.WalkDir(os.DirFS(backup), ".", func(name string, entry fs.DirEntry, err error) error {
					path := filepath.Join(disk.directory, name)
					if err != nil || entry.IsDir() || method.skipsMarker && path == disk.getMarkerPath() {
						return err
					}
					content, err := os.ReadFile(filepath.Join(backup, name))
					if err = errors.Join(err, method.write(path, content)); err == nil && method.keepsTimes {
						return os.Chtimes(path, markerTime, markerTime)
					}
					return err
				}))
			})
			if isSame {
				t.Error("the restored directory counts as the same disk")
			}
		})
	}
}

func requireInfo(t *testing.T, path string) fs.FileInfo {
	t.Helper()
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	return info
}

func TestT6SnapshotBehindThePositionInTheBucketIsNotTheSame(t *testing.T) {
	slowtest.SkipIfShort(t)
	c := newTestCluster(t, 0)
	snapshot, node := c.backUpFirstRank(), c.nodes[0]
	c.waitUntil("the bucket has the position", func() bool {
		position := node.position.Load()
		return position != nil && position.Position == node.ingester.log.GetStats().Position
	})
	if c.restartFirstRank(func(disk *Disk) { c.restoreDirectory(disk, snapshot, true) }) {
		t.Error("the snapshot counts as the same disk")
	}
}

// A limit of docs/guarantees.md: the disk, the peer and the bucket equal those of a run without the last pushes, in which a
// quorum must answer.
func TestSnapshotCountsAsTheSameDiskIfNothingShowsALaterState(t *testing.T) {
	c := newTestCluster(t, 0)
	snapshot := c.backUpFirstRank()
	if !c.restartFirstRank(func(disk *Disk) {
		c.restoreDirectory(disk, snapshot, true)
		c.nodes[0].position.Store(nil) // The crash precedes the next write of the position.
	}) {
		t.Error("the snapshot does not count as the same disk")
	}
}

func TestChangeOfModeAfterAGracefulStopKeepsTheProof(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(1)
	_, err := c.nodes[0].ingester.FlushAndSeal(t.Context(), false)
	c.check(err)
	if !c.restartFirstRank(func(disk *Disk) {
		path := wal.GetPositionPath(disk.getWALDirectory())
		c.check(os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
		c.check(errors.Join(os.Chmod(path, 0o660), os.Chmod(disk.getMarkerPath(), 0o660)))
	}) {
		t.Error("the disk does not count as the same")
	}
}

// A copy of the directory from during the second start looks the same. Only the stop shows that this start has not voted since.
func TestT6ChangeOfModeAfterALaterStartKeepsTheProofOnlyIfThatWasCanceled(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, scenario := range []string{"canceled", "stopped", "crashed"} {
		t.Run(scenario, func(t *testing.T) {
			c := newTestCluster(t, 0)
			c.appendRecords(1)
			stop, err := c.nodes[0].ingester.FlushAndSeal(t.Context(), false)
			c.check(err)
			registration := &c.nodes[0].registration
			isSame := c.restartFirstRank(func(previous *Disk) {
				disk, err := OpenDisk(previous.directory)
				c.check(err)
				c.check(errors.Join(disk.PrepareRegistration(registration.PreviousStartToken), disk.Close()))
				registration.PreviousStartToken, registration.PreviousStop = disk.StartToken(), &stop
				switch scenario {
				case "canceled":
					stop.StartToken = previous.StartToken()
				case "stopped":
					stop.StartToken = disk.StartToken()
				case "crashed":
					registration.PreviousStop = nil
				}
				c.check(os.Chtimes(wal.GetPositionPath(disk.getWALDirectory()), time.Time{}, time.Now().Add(-time.Hour)))
			})
			if expected := scenario == "canceled"; isSame != expected {
				t.Errorf("the disk counts as the same = %t, expected %t", isSame, expected)
			}
		})
	}
}

// A restore in place that is followed by the same change leaves the same files.
func TestT6ChangeOfModeAfterACrashDiscardsTheProof(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(1)
	isSame := c.restartFirstRank(func(disk *Disk) {
		path := wal.GetPositionPath(disk.getWALDirectory())
		c.waitUntil("the change time is later than the last write", func() bool {
			c.check(os.Chmod(path, 0o660))
			metadata, err := vfs.GetMetadata(path)
			return err == nil && metadata.WasChangedAfterWrite()
		})
	})
	if isSame {
		t.Error("the disk counts as the same, although it may have been restored")
	}
}

// Such a release wrote neither WALFingerprint nor FlushedStartToken, and its stop does not say whether it is complete.
func TestT6ChangeOfModeAfterAStopOfAnEarlierReleaseNeedsMatchingMarkers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, scenario := range []string{"complete stop", "crash", "partial stop", "copy without a notice", "current release"} {
		t.Run(scenario, func(t *testing.T) {
			c := newClusterWithAllFiles(t)
			stop, err := c.nodes[0].ingester.FlushAndSeal(t.Context(), false)
			c.check(err)
			marker := stop.Markers[c.partition.ID]
			marker.PublishedThrough = 1000
			c.nodes[0].registration.PreviousStop = &stop
			switch scenario {
			case "crash":
				c.nodes[0].registration.PreviousStop = nil
			case "partial stop":
				delete(stop.Markers, c.partition.ID)
			case "copy without a notice":
				marker.Notices.Add(model.ID{Sequence: 1})
			}
			isSame := c.restartFirstRank(func(disk *Disk) {
				identity := disk.identity
				identity.FlushedStartToken = ""
				if scenario != "current release" {
					identity.WALFingerprint = ""
				}
				c.check(disk.writeFile(disk.getIdentityPath(), identity))
				c.check(os.Chtimes(wal.GetPositionPath(disk.getWALDirectory()), time.Time{}, time.Now().Add(-time.Hour)))
			})
			if expected := scenario == "complete stop"; isSame != expected {
				t.Fatalf("the disk counts as the same = %v, expected %v", isSame, expected)
			}
			var file stateFile
			disk := c.nodes[0].ingester.config.Disk
			c.check(disk.readFile(disk.getStatePath(c.partition.ID), &file))
			if actual := file.State.Watermark.Base; isSame && actual != marker.PublishedThrough {
				t.Errorf("the stored watermark is %d, expected that of the marker, %d", actual, marker.PublishedThrough)
			}
		})
	}
}

func TestStartThatEndsAfterItsRegistrationKeepsTheProofOfAnIntactDisk(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, scenario := range []string{"intact", "another disk ran in between", "damaged"} {
		t.Run(scenario, func(t *testing.T) {
			c := newTestCluster(t, 0)
			c.appendRecords(1)
			c.waitForAllRecords(0)
			registration := &c.nodes[0].registration
			isSame := c.restartFirstRank(func(previous *Disk) {
				if scenario == "another disk ran in between" {
					registration.PreviousStartToken = "other"
				}
				for range 2 {
					disk, err := OpenDisk(previous.directory)
					c.check(err)
					c.check(disk.PrepareRegistration(registration.PreviousStartToken))
					registration.PreviousStartToken = disk.StartToken()
					if scenario == "damaged" {
						c.check(os.Truncate(filepath.Join(disk.getWALDirectory(), "0000000000000001.segment"), 0))
					}
					log, _, err := wal.Open(newWALConfig(disk, c.nodes[0].ingester.config.Logger), func([]byte, wal.Location) error { return nil })
					c.check(err)
					c.check(errors.Join(log.Close(), disk.Close()))
				}
			})
			if expected := scenario == "intact"; isSame != expected {
				t.Errorf("the disk counts as the same = %v, expected %v", isSame, expected)
			}
		})
	}
}

func TestDirectoryWithACorruptIdentityIsServedOnlyForItsOwner(t *testing.T) {
	c := newTestCluster(t, 0)
	c.appendRecords(1)
	c.waitForAllRecords(0)
	c.nodes[0].stop()
	previous := c.nodes[0].ingester.config.Disk
	c.check(os.Truncate(previous.getIdentityPath(), 10))
	identity, err := ReadDiskIdentity(previous.directory)
	c.check(err)
	if identity.CheckOwner("other-cluster", "") == nil || identity.CheckOwner("", "other-node") == nil {
		t.Errorf("the identity %+v accepts another owner", identity)
	}
	c.check(os.Remove(previous.getOwnerPath()))
	if _, err := OpenDisk(previous.directory); err == nil || !strings.Contains(err.Error(), "unknown cluster") {
		t.Errorf("OpenDisk returned %v, expected an error about an unknown cluster", err)
	}
}
