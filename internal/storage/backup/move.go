package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/identity"
	"ringlog/internal/ring"
	"ringlog/internal/ruler"
)

// errPrepared ends the identity.Restore of PrepareMove, and leaves it unfinished.
var errPrepared = errors.New("the move is prepared")

var errNoRingToMove = errors.New("the bucket has no ring, so a move could not stop nodes that are creating one; start the nodes until " +
	"they are ready, or use 'ringlog admin backup' and 'ringlog admin restore'")

// move is a backup whose snapshots go straight to the target of a restore.
//
// At most one of the two buckets accepts nodes at any time: the source is marked before the target is bound, and
// identity.CommitMove excludes a rebind that would lift the mark. Every step that damage or a wrong URL can fail is first done
// before that mark, while the cluster can still start on the source.
type move struct {
	source, target *bucket.Client
	targetLocation bucket.Location
	cluster        identity.Status
	reporter       *Reporter
}

// PrepareMove copies the data objects of a cluster, which may be running, so that a later Move to target takes less time.
func PrepareMove(ctx context.Context, source, target *bucket.Client, reporter *Reporter) error {
	m := move{source: source, target: target, reporter: reporter}
	_, err := m.runRestore(ctx, func(writer *bucketWriter, _ string) error {
		if err := m.copyDataObjects(ctx, writer); err != nil {
			return err
		}
		return errPrepared
	})
	if err == nil {
		return errors.New("the move has already finished")
	}
	if errors.Is(err, errPrepared) {
		return nil
	}
	return err
}

// Move copies a stopped cluster to the empty bucket target, makes nodes refuse source, and returns the new cluster ID. A call
// after a failure continues the copy.
func Move(ctx context.Context, source, target *bucket.Client, reporter *Reporter) (clusterID string, _ error) {
	m := move{source: source, target: target, reporter: reporter}
	return m.runRestore(ctx, func(writer *bucketWriter, clusterID string) error {
		if m.cluster.MoveTarget == "" {
			if err := m.retireSource(ctx, writer); err != nil {
				return err
			}
		}
		// A controller reads the mark before it adds a partition. A new version fails the writes of those that saw none.
		if _, err := ring.AdvanceVersion(ctx, source, ring.Stored{}); err != nil {
			return err
		}
		// A node registers before its last read of the mark. So a replica that restarts either exits, or shows in this check.
		if err := m.publishSource(ctx); err != nil {
			return err
		}
		entries, err := newCopier(source, writer).copyAreas(ctx)
		if err == nil {
			err = writer.deleteOtherDataObjects(ctx, entries)
		}
		if err != nil {
			return err
		}
		clusterVersion, err := ring.ReadClusterVersion(ctx, source)
		if err != nil {
			return err
		}
		if err := finishTarget(ctx, writer.store, clusterID, clusterVersion, entries, reporter); err != nil {
			return err
		}
		if err := identity.RecordFirstID(ctx, m.target, clusterID, m.cluster); err != nil {
			return err
		}
		if err := ruler.CopyDeliveryHold(ctx, source, writer.store); err != nil {
			return err
		}
		return identity.CommitMove(ctx, source, m.cluster.Binding)
	})
}

// runRestore checks both buckets, and calls copyObjects within an identity.Restore of the target, unless that has finished.
func (m *move) runRestore(ctx context.Context, copyObjects func(writer *bucketWriter, clusterID string) error) (clusterID string, err error) {
	if m.cluster, err = readSourceStatus(ctx, m.source, m.target); err != nil {
		return "", err
	}
	if m.targetLocation, err = m.target.ReadLocation(ctx); err != nil {
		return "", err
	}
	if m.cluster.MoveTarget != "" && m.cluster.MoveTarget != m.targetLocation.String() {
		return "", fmt.Errorf("the cluster has already moved to %q; to abandon that move, run 'ringlog admin rebind' on the "+
			"former bucket", m.cluster.MoveTarget)
	}
	// The binding is part of the name, because the roots that an abandoned move has copied are outdated after the rebind.
	sourceName := fmt.Sprintf("the move of cluster %s with binding %s", m.cluster.ID, m.cluster.Binding)
	stored, err := identity.ReadStatus(ctx, m.target)
	if err != nil {
		return "", err
	}
	if !stored.IsRestoring && stored.RestoreSource == sourceName {
		return stored.ID, checkNoNodeHasRun(ctx, m.target, stored.ID)
	}
	if err := identity.CheckNoRebind(ctx, m.source, m.cluster.Binding); err != nil {
		return "", err
	}
	// Only a new version of the ring fails the write of a paused controller, so nothing would fence the first one.
	if current, err := ring.Read(ctx, m.source, ring.Stored{}); err != nil || current.Ring == nil {
		return "", cmp.Or(err, errNoRingToMove)
	}
	checkUnused := func(bool) error { return checkEmpty(ctx, m.target) }
	return identity.Restore(ctx, m.target, sourceName, checkUnused, func(store bucket.Bucket, clusterID string) error {
		writer, err := openBucketWriter(ctx, store, m.reporter)
		if err != nil {
			return err
		}
		return copyObjects(writer, clusterID)
	})
}

func (m *move) copyDataObjects(ctx context.Context, writer *bucketWriter) error {
	dataCopier := newCopier(m.source, writer)
	dataCopier.skipsDocuments = true
	_, err := dataCopier.copyAreas(ctx)
	return err
}

// retireSource copies all data objects, and then marks the source as moved.
func (m *move) retireSource(ctx context.Context, writer *bucketWriter) error {
	if err := m.publishSource(ctx); err != nil {
		return err
	}
	if err := m.copyDataObjects(ctx, writer); err != nil {
		return err
	}
	// The copy may have taken hours.
	if _, err := readStoppedCluster(ctx, m.source); err != nil {
		return err
	}
	if err := identity.CheckNoRebind(ctx, m.source, m.cluster.Binding); err != nil {
		return err
	}
	// After PrepareMove, this call may not have written to the target yet.
	if err := m.target.WithProbe(ctx, func(string) {}); err != nil {
		return fmt.Errorf("a test write to %s failed, so nodes can still start on the former bucket: %w", m.targetLocation, err)
	}
	return identity.MarkMoved(ctx, m.source, m.cluster.Binding, m.targetLocation)
}

// publishSource checks that no node runs on the source, and publishes its level-0 objects.
func (m *move) publishSource(ctx context.Context) error {
	stopped, err := readStoppedCluster(ctx, m.source)
	if errors.Is(err, ErrUnflushedNode) {
		return fmt.Errorf("%w; stop all nodes with SIGTERM while all are ready, after 'ringlog admin remove-node' for any that is gone", err)
	}
	if err == nil && stopped.mayHaveRunningNode {
		err = CheckLeaseUnchanged(ctx, m.source, LeaseTakeoverTimeout, m.reporter)
	}
	if err != nil {
		return err
	}
	return PublishStopped(ctx, m.source)
}

// deleteOtherDataObjects deletes the data objects that were copied before compaction or retention replaced them.
func (w *bucketWriter) deleteOtherDataObjects(ctx context.Context, entries []Entry) error {
	isListed := make(map[string]bool, len(entries))
	for _, entry := range entries {
		isListed[entry.Key] = true
	}
	var keys []string
	for key := range w.sizes.Range {
		if key := key.(string); !isListed[key] && isDataKey(key) {
			keys = append(keys, key)
		}
	}
	return runInParallel(ctx, len(keys), func(ctx context.Context, index int) error { return w.store.Delete(ctx, keys[index]) })
}
