package distributor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched/fairqueue"
	"ringlog/internal/wait"
)

const (
	// minAppendTimeout is the least time that a partition gets before the record goes to another one. The timeout
	// doubles each time that it expires. One slow or dead replica never makes it expire.
	minAppendTimeout = 200 * time.Millisecond
	// The first failure is retried at once. After that, the delay between attempts doubles each time.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// maxConcurrentAppends limits the outstanding records of one push.
	maxConcurrentAppends = 8
)

// condition is how likely a partition is to acknowledge a record. Lower is better.
type condition int

const (
	conditionHealthy condition = iota
	// conditionDegraded means that one replica is unreachable.
	conditionDegraded
	// conditionFailing means that the last record sent to the partition failed.
	conditionFailing
	conditionNoQuorum
)

func (d *Distributor) getCondition(r *ring.Ring, partition ring.Partition, now time.Time) condition {
	reachableCount := 0
	for _, id := range partition.Replicas {
		if node, exists := r.GetNode(id); exists && d.config.Client.IsHealthy(node.GetPeer()) {
			reachableCount++
		}
	}
	switch {
	case reachableCount < model.QuorumSize:
		return conditionNoQuorum
	case d.partitions.get(partition.ID, now).isAvoided:
		return conditionFailing
	case reachableCount < model.ReplicaCount:
		return conditionDegraded
	}
	return conditionHealthy
}

// selectPartition returns the index of the first partition of shard, in cyclic order from firstIndex, that is in the
// best condition. With acceptsDegraded, a degraded partition counts as healthy.
func (d *Distributor) selectPartition(r *ring.Ring, shard []ring.Partition, firstIndex int, acceptsDegraded bool) (selected int, best condition) {
	now := time.Now()
	for offset := range shard {
		index := (firstIndex + offset) % len(shard)
		if current := d.getCondition(r, shard[index], now); offset == 0 || current < best {
			selected, best = index, current
		}
		if best == conditionHealthy || best == conditionDegraded && acceptsDegraded {
			break
		}
	}
	return selected, best
}

// appendStats describes how records were stored.
type appendStats struct {
	// load is the highest load that a replica reported.
	load float64
	// queueTime is the longest wait for the append window.
	queueTime time.Duration
}

// appendRecords stores every record.
func (d *Distributor) appendRecords(ctx context.Context, records []record) (total appendStats, err error) {
	if len(records) == 1 {
		return d.appendRecord(ctx, records[0])
	}
	stats := make([]appendStats, len(records))
	var group errgroup.Group
	group.SetLimit(maxConcurrentAppends)
	for next := 0; next < len(records); {
		start, end := next, next+1
		for end < len(records) && records[end].followsPrevious {
			end++
		}
		group.Go(func() (err error) {
			for i := start; i < end && err == nil; i++ {
				stats[i], err = d.appendRecord(ctx, records[i])
			}
			return err
		})
		next = end
	}
	err = group.Wait()
	for _, current := range stats {
		total = appendStats{load: max(total.load, current.load), queueTime: max(total.queueTime, current.queueTime)}
	}
	return total, err
}

var errNoQuorum = errors.New("no partition of the tenant's shard has two reachable replicas")

// appendRecord tries the partitions of the tenant's shard until one acknowledges the record, all are full, or ctx
// ends.
func (d *Distributor) appendRecord(ctx context.Context, encoded record) (stats appendStats, err error) {
	payloadBytes := int64(len(encoded.Payload))
	minTimeout, backoff, hasFailed := minAppendTimeout, wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}, false
	firstIndex, lastErr := encoded.preferredIndex, errNoQuorum
	for fullCount := 0; ; {
		waitStart := time.Now()
		permit, err := d.appendWindow.Acquire(ctx, fairqueue.Request{Tenant: encoded.Tenant, Weight: min(payloadBytes, d.maxAppendWeight)})
		if err != nil {
			return stats, newUnavailableError(fmt.Errorf("wait for earlier records to be acknowledged: %w", err))
		}
		stats.queueTime += time.Since(waitStart)
		r := d.config.Rings.Current()
		var shard []ring.Partition
		encoded.Placement, shard = r.GetWriteShard(encoded.Tenant)
		// A spread tenant needs the capacity of degraded partitions. For another, three copies matter more.
		index, best := d.selectPartition(r, shard, firstIndex, encoded.isSpread)
		timeout := d.appendLatency.getTimeout(time.Now(), minTimeout, payloadBytes)
		var isLate bool
		if best < conditionNoQuorum {
			stats.load, isLate, lastErr = d.appendToPartition(ctx, r, shard[index], encoded.Record, timeout)
		}
		permit.Release()

		switch {
		case lastErr == nil:
			return stats, nil
		case errors.Is(lastErr, quorum.ErrFull):
			firstIndex, fullCount = index+1, fullCount+1
			if fullCount >= len(shard) {
				return stats, newUnavailableError(fmt.Errorf("write not acknowledged: %w", lastErr))
			}
		case isLate:
			firstIndex, minTimeout = index+1, 2*timeout
		case errors.Is(lastErr, quorum.ErrFenced) && d.config.Rings.Current() != r:
			// The next attempt uses the new ring, at the same index.
		default:
			if hasFailed {
				wait.Sleep(ctx, backoff.Next())
			}
			firstIndex, hasFailed = index+1, true
		}
		if ctx.Err() != nil {
			if !errors.Is(lastErr, ctx.Err()) {
				lastErr = fmt.Errorf("%w: %w", lastErr, ctx.Err())
			}
			return stats, newUnavailableError(fmt.Errorf("write not acknowledged: %w", lastErr))
		}
	}
}

// appendToPartition makes one attempt, and records what it shows about the partition. isLate is set if it timed out.
func (d *Distributor) appendToPartition(ctx context.Context, r *ring.Ring, partition ring.Partition, encoded quorum.Record, timeout time.Duration) (load float64, isLate bool, err error) {
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	start := time.Now()
	ack, err := d.config.Appender.Append(attemptCtx, r, partition, encoded)
	if err == nil {
		d.appendLatency.observe(time.Now(), time.Since(start), int64(len(encoded.Payload)))
		d.partitions.recordLoad(partition.ID, ack.Load)
	} else if ctx.Err() == nil {
		d.metrics.reroutedRecords.Inc()
		if attemptCtx.Err() != nil {
			// Under overload no attempt may finish in time, and each that is repeated adds to it.
			d.appendLatency.observe(time.Now(), timeout, int64(len(encoded.Payload)))
		}
		if !errors.Is(err, quorum.ErrFenced) {
			d.partitions.recordFailure(partition.ID)
		}
	}
	return ack.Load, attemptCtx.Err() != nil, err
}
