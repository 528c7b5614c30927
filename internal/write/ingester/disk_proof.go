package ingester

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/vfs"
	"ringlog/internal/wait"
	"ringlog/internal/wal"
)

// A start must tell the node's last state from an earlier one (T6). The start token shows a state of an earlier start. For
// an earlier state of the last start, there is this evidence:
//
//	files copied to new inodes             the inodes of wal/marker and wal/position
//	files overwritten, with new times      the modification time of wal/marker
//	files overwritten, with the old times  the change time of wal/position is later than its modification time
//	a snapshot below the file system       a later WAL position at a peer or in the bucket

// positionWriteInterval is the least time between two writes of the WAL position to the bucket.
const positionWriteInterval = 3 * time.Second

// PrepareRegistration implements ring.Start.PrepareDisk.
func (d *Disk) PrepareRegistration(previousToken string) error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	next := d.identity
	if !next.PrepareStart(d.startToken, previousToken) {
		return nil
	}
	err := d.writeFile(d.getIdentityPath(), next)
	if err != nil && len(next.PendingStartTokens) == 0 {
		return err
	}
	// Without the pending tokens, only a crash during this start loses the proof.
	d.identity = next
	return nil
}

// discardProof precedes each change that would hide damage from a start after this one has crashed.
func (d *Disk) discardProof() error {
	if len(d.identity.PendingStartTokens) == 0 {
		return nil
	}
	d.identity.PendingStartTokens = nil
	return d.writeFile(d.getIdentityPath(), d.identity)
}

// readWALFingerprint returns metadata that no write of the node changes.
func (d *Disk) readWALFingerprint() (string, error) {
	marker, markerErr := vfs.GetMetadata(d.getMarkerPath())
	position, positionErr := vfs.GetMetadata(wal.GetPositionPath(d.getWALDirectory()))
	return fmt.Sprint(marker.ModificationTime.UnixNano(), "/", position.Inode), errors.Join(markerErr, positionErr)
}

// wasOverwritten reports whether another program may have written the WAL since the start that registration replaced. A change
// of owner or mode looks the same, so the change time is ignored if the last start that may have voted has flushed everything.
func (d *Disk) wasOverwritten(registration ring.Registration) (bool, error) {
	position, err := vfs.GetMetadata(wal.GetPositionPath(d.getWALDirectory()))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // wal.Open decides whether the directory needs the file.
	} else if err != nil {
		return false, err
	}
	flushedToken, stop := d.identity.FlushedStartToken, registration.PreviousStop
	isFlushed := flushedToken == registration.PreviousStartToken || flushedToken != "" && stop != nil && stop.StartToken == flushedToken
	if position.WasChangedAfterWrite() && !isFlushed {
		return true, nil
	}
	fingerprint, err := d.readWALFingerprint()
	return d.identity.WALFingerprint != "" && d.identity.WALFingerprint != fingerprint, err
}

// detectOverwrite is Disk.wasOverwritten, after loadReplicaFiles. A release that wrote no WALFingerprint recorded a complete
// flush only in its stop markers, which do not show whether the files are those of the stop. Such a directory counts as
// unchanged if every replica has a marker and all of its notices. The state files then take over the rest of the markers.
func (i *Ingester) detectOverwrite() (bool, error) {
	disk, stop := i.config.Disk, i.config.Registration.PreviousStop
	wasOverwritten, err := disk.wasOverwritten(i.config.Registration)
	if err != nil || !wasOverwritten || disk.identity.WALFingerprint != "" || stop == nil {
		return wasOverwritten, err
	}
	for id, stored := range i.stored {
		if !stop.HasMarker(id) {
			return true, nil
		}
		state, isComplete := stop.Markers[id].ApplyTo(stored.state, stored.notices)
		if !isComplete {
			return true, nil
		}
		stored.state = state
		if err := disk.writeFile(disk.getStatePath(id), stateFile{Partition: id, State: state}); err != nil {
			return true, err
		}
	}
	return false, nil
}

// publishPositions stores the WAL position in the bucket while a peer cannot see it.
func (i *Ingester) publishPositions() {
	written := replica.GenerationPosition{Generation: i.config.Registration.Generation, Position: i.startPosition}
	for wait.Sleep(i.background, positionWriteInterval) {
		next := replica.GenerationPosition{Generation: written.Generation, Position: i.log.GetStats().Position}
		if next == written || !slices.ContainsFunc(i.getPartitions(), func(p *partition) bool { return p.getStatus().HasDisconnectedPeer }) {
			continue
		}
		ctx, cancel := context.WithTimeout(i.background, fetchTimeout)
		if err := i.config.Membership.WritePosition(ctx, next); err == nil {
			written = next
		} else if i.background.Err() == nil {
			i.metrics.failures.WithLabelValues("write_position").Inc()
		}
		cancel()
	}
}
