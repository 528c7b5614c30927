package distributor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/wait"
)

const (
	// minAppendHedgeDelay is the least time that a partition gets before the record goes to a second one too. One slow or
	// dead replica never makes it pass.
	minAppendHedgeDelay = 300 * time.Millisecond
	// After all partitions have failed, the delay before the next pass doubles each time.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// maxRetryTime bounds those passes, so that the clients of a node that is cut off soon move to another one.
	maxRetryTime = 3 * time.Second
	// maxConcurrentAppends limits the outstanding records of one push.
	maxConcurrentAppends = 8
)

func (d *Distributor) getReachability(partition ring.Partition) peer.Condition {
	r, reachableCount, outlierCount, isSuspected := d.config.Rings.Current(), 0, 0, false
	for _, id := range partition.Replicas {
		if node, exists := r.GetNode(id); exists && d.config.Client.IsHealthy(node.GetPeer()) {
			reachableCount++
			// Otherwise a zone's outage would move each tenant to a partition whose replicas this node has merely not tried yet.
			isSuspected = isSuspected || d.config.Peers.IsInSuspectedZone(node.GetPeer())
			if d.config.Peers.IsOutlier(node.GetPeer()) {
				outlierCount++
			}
		}
	}
	switch {
	case reachableCount < model.QuorumSize:
		return peer.Unreachable
	case reachableCount-outlierCount < model.QuorumSize:
		return peer.Slow // Each acknowledgement needs a slow machine.
	case reachableCount < model.ReplicaCount || isSuspected:
		return peer.Degraded
	}
	return peer.Healthy
}

// appendRecords stores every record.
func (d *Distributor) appendRecords(ctx context.Context, records []record) error {
	if len(records) == 1 {
		return d.appendRecord(ctx, records[0])
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentAppends)
	for next := 0; next < len(records); {
		start, end := next, next+1
		for end < len(records) && records[end].followsPrevious {
			end++
		}
		group.Go(func() (err error) {
			for i := start; i < end && err == nil; i++ {
				err = d.appendRecord(ctx, records[i])
			}
			return err
		})
		next = end
	}
	return group.Wait()
}

var errNoQuorum = errors.New("no partition of the tenant's shard has two reachable replicas")

// appendRecord tries the partitions of the tenant's shard until one acknowledges the record, all are full, or ctx or
// maxRetryTime ends.
func (d *Distributor) appendRecord(ctx context.Context, encoded record) error {
	backoff := wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}
	for start := time.Now(); ; {
		r := d.config.Rings.Current()
		err := d.appendToShard(ctx, r, encoded)
		switch {
		case err == nil:
			return nil
		case ctx.Err() == nil && errors.Is(err, quorum.ErrFenced) && d.config.Rings.Current() != r:
		case errors.Is(err, quorum.ErrFull) || time.Since(start) > maxRetryTime || !wait.Sleep(ctx, backoff.Next()):
			if ctx.Err() != nil && !errors.Is(err, ctx.Err()) {
				err = fmt.Errorf("%w: %w", err, ctx.Err())
			}
			return newUnavailableError(fmt.Errorf("write not acknowledged: %w", err))
		}
	}
}

// appendToShard tries each partition that may have a quorum at most once, in cyclic order from the preferred one.
func (d *Distributor) appendToShard(ctx context.Context, r *ring.Ring, encoded record) error {
	placement, shard := r.GetWriteShard(encoded.Tenant)
	encoded.Placement = placement
	first := encoded.preferredIndex % len(shard)
	request := peer.Request[ring.Partition]{
		Targets: slices.Concat(shard[first:], shard[:first]), SkipsUnreachable: true, IsSheddable: encoded.isSheddable,
		Latency: &d.appendLatency, MinHedgeDelay: minAppendHedgeDelay, SizeTime: getSizeTime(int64(len(encoded.Payload))),
		IsRetryable: func(err error) bool { return !errors.Is(err, quorum.ErrFenced) },
	}
	if encoded.isSpread {
		// A spread tenant needs the capacity of degraded partitions. For another, three copies matter more.
		request.Acceptable = peer.Degraded
	}
	_, err := peer.Call(ctx, d.partitions, request, func(ctx context.Context, index int) (struct{}, error) {
		err := d.config.Appender.Append(ctx, r, request.Targets[index], encoded.Record)
		if err != nil {
			d.metrics.reroutedRecords.Inc()
		}
		return struct{}{}, err
	})
	if errors.Is(err, peer.ErrUnreachable) {
		return errNoQuorum
	}
	return err
}
