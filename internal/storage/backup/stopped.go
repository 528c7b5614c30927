package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/ring"
	"ringlog/internal/ring/controller"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/wait"
)

// This file lets a command work on the bucket of a cluster whose nodes are stopped.

const (
	// leaseRenewalTimeout is the time within which a running controller renews its lease.
	leaseRenewalTimeout = 2*controller.LeaseRenewalInterval + time.Second
	// LeaseTakeoverTimeout is the time within which another running node replaces a controller that has failed.
	LeaseTakeoverTimeout = controller.LeaseDuration + 2*controller.LeaseCheckInterval
)

var (
	// ErrClusterRunning means that a node has written the controller's lease.
	ErrClusterRunning = errors.New("a cluster runs on this bucket")
	// ErrUnflushedNode means that a replica may hold acknowledged lines that the bucket lacks.
	ErrUnflushedNode = errors.New("the bucket may lack acknowledged lines")
)

// CheckLeaseUnchanged returns ErrClusterRunning if a node writes the controller's lease within duration.
func CheckLeaseUnchanged(ctx context.Context, store bucket.Bucket, duration time.Duration, reporter *Reporter) error {
	const pollInterval = 500 * time.Millisecond
	reporter.Printf("Checking for %s that no node uses the bucket.", duration)
	var firstETag bucket.ETag
	for elapsed := time.Duration(0); ; elapsed += pollInterval {
		_, etag, err := store.Get(ctx, ring.LeaseKey, "")
		if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return err
		}
		if elapsed == 0 {
			firstETag = etag
		}
		if etag != firstETag {
			return fmt.Errorf("%w: object %s has just changed; stop all of its nodes", ErrClusterRunning, ring.LeaseKey)
		}
		if elapsed >= duration || !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

// stoppedCluster is what the registrations show of a cluster whose replicas have all flushed and stopped.
type stoppedCluster struct {
	// notices holds the level-0 objects that the stop markers name.
	notices catalog.Level0Set
	// mayHaveRunningNode is set if a node without replicas has recorded no stop.
	mayHaveRunningNode bool
}

// readStoppedCluster returns ErrUnflushedNode unless each replica that is not declared lost has a stop marker.
func readStoppedCluster(ctx context.Context, store bucket.Bucket) (stopped stoppedCluster, _ error) {
	state, err := ring.ReadRecoveryState(ctx, store, nil)
	if err != nil {
		return stopped, err
	}
	// An outdated registration may have the stop marker of an earlier run.
	if err := errors.Join(state.Problems...); err != nil || state.Ring == nil {
		return stoppedCluster{mayHaveRunningNode: true}, err
	}
	if err := state.Ring.CheckReadable(); err != nil {
		return stopped, fmt.Errorf("%w: %w", ErrUnflushedNode, err)
	}
	for _, node := range state.Ring.Nodes {
		holder, err := ring.ReadHolder(ctx, store, node.ID)
		if err != nil {
			return stopped, err
		}
		for _, partition := range state.Ring.GetNodePartitions(node.ID) {
			if !partition.Lost[partition.GetRank(node.ID)] && state.Ring.GetValidStopMarker(holder, partition) == nil {
				return stopped, fmt.Errorf("%w: node %s is running, or has stopped without flushing partition %d",
					ErrUnflushedNode, node.ID, partition.ID)
			}
		}
	}
	return stoppedCluster{notices: state.ListStoppedNotices(), mayHaveRunningNode: state.MayHaveRunningNode()}, nil
}

// PublishStopped publishes every acknowledged line of a stopped cluster in this process, or returns ErrUnflushedNode.
func PublishStopped(ctx context.Context, store bucket.Bucket) error {
	stopped, err := readStoppedCluster(ctx, store)
	if err != nil {
		return err
	}
	return runCompactor(store, func(storage *compactor.Compactor) error { return storage.PublishFlushed(ctx, stopped.notices) })
}

// runCompactor calls run with a compactor of store that needs no node.
func runCompactor(store bucket.Bucket, run func(*compactor.Compactor) error) error {
	return runCompactorWithConfig(store, compactor.Config{}, run)
}

// runCompactorWithConfig sets Store and Memory of config.
func runCompactorWithConfig(store bucket.Bucket, config compactor.Config, run func(*compactor.Compactor) error) error {
	manager := memory.NewManager(memory.DefaultLimitBytes)
	defer manager.Close()
	config.Store, config.Memory = openCatalog(store), manager
	return run(compactor.New(config))
}

func openCatalog(store bucket.Bucket) *catalog.Store {
	return catalog.NewStore(catalog.Config{Bucket: store, ListRingPartitions: ring.NewPartitionLister(store)})
}
