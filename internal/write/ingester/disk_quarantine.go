package ingester

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"ringlog/internal/vfs"
	"ringlog/internal/wait"
)

// quarantineCheckInterval is the time between two checks of whether the replicas have caught up.
const quarantineCheckInterval = 100 * time.Millisecond

func (d *Disk) getQuarantineDirectory() string { return filepath.Join(d.directory, "quarantine") }

// quarantineFiles moves the records and the replicas' files of an unknown owner to a new subdirectory of the quarantine directory, so that
// the node starts as with an empty disk.
func (d *Disk) quarantineFiles() error {
	if err := (vfs.OS{}).MakeDirectory(d.getQuarantineDirectory()); err != nil {
		return err
	}
	target, err := os.MkdirTemp(d.getQuarantineDirectory(), "")
	if err != nil {
		return err
	}
	// The WAL moves last: after a crash, a state file must not describe records that the directory lacks.
	for _, source := range []string{d.getReplicaDirectory(), d.getWALDirectory()} {
		if err := os.Rename(source, filepath.Join(target, filepath.Base(source))); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err := errors.Join((vfs.OS{}).SyncDirectory(target), (vfs.OS{}).SyncDirectory(d.directory)); err != nil {
			return err
		}
	}
	return nil
}

// OpenDiskWithQuarantine is OpenDisk for a caller that has found no proof of the owner after ErrUnknownOwner. It keeps the files until the
// node has caught up, since they may hold the last copy of a record if a peer has failed too.
func OpenDiskWithQuarantine(directory string) (*Disk, error) {
	return openDisk(directory, func(disk *Disk) error {
		if errors.Is(disk.checkOrigin(), ErrUnknownOwner) {
			return disk.quarantineFiles()
		}
		return nil
	})
}

// removeQuarantine waits until the replicas have caught up, if there are quarantined files, and then deletes those.
func (i *Ingester) removeQuarantine(ctx context.Context) error {
	directory := i.config.Disk.getQuarantineDirectory()
	if _, err := os.Lstat(directory); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for !i.IsReady() {
		if !wait.Sleep(ctx, quarantineCheckInterval) {
			return ctx.Err()
		}
	}
	return errors.Join(os.RemoveAll(directory), (vfs.OS{}).SyncDirectory(filepath.Dir(directory)))
}

func (i *Ingester) runQuarantineRemoval() {
	if err := i.removeQuarantine(i.background); err != nil && i.background.Err() == nil {
		i.config.Logger.Error("cannot delete the quarantined files", "error", err)
	}
}
