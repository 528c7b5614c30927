package ingester

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
	"ringlog/internal/wal"
)

const stopPollInterval = 10 * time.Millisecond

// FlushAndSeal refuses further records, flushes until all replicas are empty or ctx ends, and ends their voting. With
// shouldPublish, it also publishes. The stop is valid also with an error, which says what remains. Run must be running.
func (i *Ingester) FlushAndSeal(ctx context.Context, shouldPublish bool) (ring.Stop, error) {
	for !i.stopReplicas() && i.background.Err() == nil {
		if !wait.Sleep(ctx, stopPollInterval) {
			break
		}
	}
	var publishErr error
	if shouldPublish {
		publishErr = i.Publish(ctx)
	}
	wasReady := i.IsReady()
	i.viewMutex.Lock()
	defer i.viewMutex.Unlock()
	i.isSealed = true
	current := i.view.Load()
	if current == nil {
		return ring.Stop{}, nil
	}
	markers := map[model.PartitionID]*replica.StopMarker{}
	recordCount := 0
	for id, p := range current.partitions {
		p.withLock(func() {
			markers[id] = p.replica.Seal()
			recordCount += p.replica.CountUnflushedRecords()
		})
	}
	stop := ring.NewStop(current.ring, markers)
	if recordCount > 0 {
		return stop, fmt.Errorf("%d records were not flushed in time, and remain in the WAL", recordCount)
	}
	if i.log.HasSkippedSegments() && !wasReady {
		return stop, errors.New("the WAL has an unreadable segment, and the node has not caught up with its peers")
	}
	i.startTask(func() {
		if err := i.config.Disk.recordFlush(); err != nil {
			i.config.Logger.Warn("cannot record in the data directory that every record is flushed", "error", err)
		}
	})
	return stop, publishErr
}

// recordFlush stores that the WAL has no unflushed record, and gets none before the next start.
func (d *Disk) recordFlush() error {
	d.identityMutex.Lock()
	defer d.identityMutex.Unlock()
	if d.GetFault() != nil {
		return nil
	}
	d.identity.FlushedStartToken = d.startToken
	return d.writeFile(d.getIdentityPath(), d.identity)
}

// MayHoldUnflushedRecords is false only if directory is known to hold no record that the bucket lacks. It takes no lock.
func MayHoldUnflushedRecords(directory string) bool {
	disk := &Disk{directory: directory}
	if disk.readIdentity() == nil && disk.identity.FlushedStartToken != "" {
		return false
	}
	return wal.MayHaveEntries(disk.getWALDirectory())
}

// stopReplicas stops every replica, including those of a ring that has arrived since the last call.
func (i *Ingester) stopReplicas() (isComplete bool) {
	isComplete = true
	for _, p := range i.getPartitions() {
		p.withLock(func() {
			p.replica.Stop()
			isComplete = isComplete && p.replica.IsStopComplete()
		})
	}
	return isComplete
}
