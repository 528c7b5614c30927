package ingester

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"ringlog/internal/model"
	"ringlog/internal/vfs"
	"ringlog/internal/wal"
)

// FlushQueuedRecords is Flush, and includes the records that wait for a sync of the WAL.
func (i *Ingester) FlushQueuedRecords(ctx context.Context) error {
	if err := i.log.WaitForCommit(ctx); err != nil {
		return err
	}
	return i.Flush(ctx)
}

// EraseRecords flushes the records that the node holds, and returns when no file of the WAL has one of them, or an earlier one.
func (i *Ingester) EraseRecords(ctx context.Context) error {
	if err := i.removeQuarantine(ctx); err != nil {
		return err
	}
	return i.log.Erase(ctx, i.Flush)
}

// HasRecoveredRecords reports whether the start has found records in the WAL that the previous process may not have flushed.
func (i *Ingester) HasRecoveredRecords() bool { return i.hasRecoveredRecords }

// EraseUnusedWAL is EraseRecords for a node of clusterID without the ingester role. It keeps the WAL valid for a later start with
// that role, and fails if the WAL may have unflushed records. It ignores a directory that is unreachable, is locked or belongs to another cluster.
func EraseUnusedWAL(ctx context.Context, directory, clusterID string, logger *slog.Logger) (err error) {
	walDirectory := (&Disk{directory: directory}).getWALDirectory()
	if _, err := os.Lstat(walDirectory); vfs.IsUnreachable(err) || !wal.MayHaveEntries(walDirectory) && !wal.MayHaveReleasedEntries(walDirectory) {
		return nil
	}
	disk, err := OpenDisk(directory)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if isOwn := disk.identity.CheckOwner(clusterID, "") == nil; !isOwn {
		return nil
	}
	config := newWALConfig(disk, logger)
	// Free files have only released records, so this needs no FlushedStartToken.
	if err := wal.TruncateFreeFiles(config.FS, walDirectory); err != nil || !wal.MayHaveEntries(walDirectory) {
		return err
	}
	remedy := fmt.Sprintf("start the node with the ingester role, or delete %s to give up its records", disk.getWALDirectory())
	if disk.identity.FlushedStartToken == "" {
		return fmt.Errorf("the WAL may have unflushed records: %s", remedy)
	}
	config.ReportDamage = func() error { return fmt.Errorf("the WAL is damaged: %s", remedy) }
	var locations []model.WALLocation
	log, _, err := wal.Open(config, func(_ []byte, location wal.Location) error {
		locations = append(locations, location)
		return nil
	})
	if err != nil {
		return err
	}
	return errors.Join(log.Erase(ctx, func(context.Context) error {
		for _, location := range locations {
			log.Release(location)
		}
		return nil
	}), log.Close())
}
