package ingester

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/wal"
)

// Ingester runs the replicas of one node.
type Ingester struct {
	config      Config
	incarnation model.Incarnation
	log         *wal.Log
	// startPosition is the WAL position at the start.
	startPosition       uint64
	hasRecoveredRecords bool
	capacity            *capacity
	metrics             metrics
	quorumServer        quorum.Server

	// background is the context of tasks, the goroutines that perform the replicas' I/O. stop cancels it.
	background context.Context
	stop       context.CancelCauseFunc
	tasks      sync.WaitGroup
	taskMutex  sync.Mutex

	// viewMutex serializes changes of view, and guards stored: what the disk held, until the first ring arrives.
	viewMutex sync.Mutex
	view      atomic.Pointer[view]
	stored    map[model.PartitionID]*storedReplica
	// isSealed keeps a later ring from starting a replica that the recorded stop omits. viewMutex guards it.
	isSealed bool
	wasReady atomic.Bool
}

// New opens the WAL and registers the RPC handlers. The replicas start when config.Rings supplies a ring, which must
// have been read from the bucket after config.Registration was made (T5). The caller must call Run.
func New(config Config) (*Ingester, error) {
	config.applyDefaults()
	i := &Ingester{
		config: config, incarnation: model.NewIncarnation(), capacity: newCapacity(config.MemoryBytes/4, config.IndexBytes, config.Memory),
		stored: map[model.PartitionID]*storedReplica{},
	}
	if err := i.loadDisk(); err != nil {
		return nil, err
	}
	i.background, i.stop = context.WithCancelCause(context.Background())
	i.metrics = newMetrics(i)
	i.checkDiskSpace()
	i.registerHandlers()
	config.Rings.Subscribe(i.applyRing)
	return i, nil
}

// Run drives the replicas until ctx ends, and then closes the WAL. FlushAndSeal precedes a graceful end.
func (i *Ingester) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { i.stop(nil) })()
	i.startTask(i.watchDisk)
	i.startTask(i.watchStalls)
	i.startTask(i.publishPositions)
	i.startTask(i.runQuarantineRemoval)
	ticker := time.NewTicker(replica.TickInterval)
	defer ticker.Stop()
	for i.background.Err() == nil {
		select {
		case <-ticker.C:
			i.checkDiskSpace()
			i.tickPartitions()
			if i.capacity.getUsage() >= nearlyFullUsage || i.config.Disk.GetFault() != nil {
				for _, p := range i.getPartitions() {
					p.requestEarlyFlush()
				}
			}
		case <-i.background.Done():
		}
	}
	// The lock orders the last call of tasks.Go in startTask before Wait.
	i.taskMutex.Lock()
	cause := context.Cause(i.background)
	i.taskMutex.Unlock()
	i.tasks.Wait()
	if errors.Is(cause, context.Canceled) {
		cause = nil
	}
	return errors.Join(cause, i.log.Close())
}

// GetError returns nil until the ingester has stopped or failed, as it does if its first ring cannot be tied to the disk.
func (i *Ingester) GetError() error { return context.Cause(i.background) }

// startTask runs task on a goroutine that Run waits for, unless the ingester is stopping.
func (i *Ingester) startTask(task func()) {
	i.taskMutex.Lock()
	defer i.taskMutex.Unlock()
	if i.background.Err() == nil {
		i.tasks.Go(task)
	}
}

func (i *Ingester) checkDiskSpace() {
	i.capacity.addUnreservedBytes()
	if i.config.Disk.GetFault() != nil {
		return
	}
	freeBytes, err := i.config.Disk.getFreeBytes()
	if err == nil {
		// Without the reusable space, an empty WAL could keep its own disk full forever.
		stats := i.log.GetStats()
		if i.config.GetCacheBytes != nil {
			stats.ReusableBytes += i.config.GetCacheBytes()
		}
		i.capacity.setDiskUsage(stats.Bytes, freeBytes+stats.ReusableBytes, i.config.DiskBytes)
		err = i.config.Disk.createReserves(freeBytes)
	}
	if err != nil {
		i.config.Logger.Warn("cannot check the free disk space", "error", err)
	}
}

// Flush returns once every record that the node holds now is in the bucket. It fails if records stay unreadable.
func (i *Ingester) Flush(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(i.waitForLastingDamage(ctx)) }()
	return i.waitForReplicas(ctx, "flush", (*replica.Replica).RequestFlush)
}

// Publish returns once every level-0 object for which the node holds a notice now is published.
func (i *Ingester) Publish(ctx context.Context) error {
	return i.waitForReplicas(ctx, "publish", (*replica.Replica).RequestPublish)
}

func (i *Ingester) waitForReplicas(ctx context.Context, jobName string,
	request func(*replica.Replica, func()) (cancel func()),
) error {
	if i.view.Load() == nil {
		return quorum.ErrNoRing
	}
	partitions := i.getPartitions()
	completions := make(chan struct{}, len(partitions))
	for _, p := range partitions {
		var cancel func()
		p.withLock(func() { cancel = request(p.replica, func() { completions <- struct{}{} }) })
		defer p.withLock(cancel)
	}
	for range partitions {
		select {
		case <-completions:
		case <-ctx.Done():
			return status.Errorf(status.GetCode(context.Cause(ctx)), "%s on node %s did not finish: %w", jobName, i.config.NodeID, context.Cause(ctx))
		case <-i.background.Done():
			return status.Errorf(status.Unavailable, "node %s stopped before its %s finished", i.config.NodeID, jobName)
		}
	}
	return nil
}

// ReadRecord appends the payload of a record to dst. The error has code status.NotFound if the node does not hold
// the record, as from a few seconds after a flush.
func (i *Ingester) ReadRecord(partitionID model.PartitionID, id model.ID, dst []byte) ([]byte, error) {
	if p, _ := i.findPartition(partitionID); p != nil {
		var record *replica.Record
		p.withLock(func() { record = cmp.Or(p.replica.GetRecord(id), p.released.get(id)) })
		if record != nil {
			if extended, err := p.readPayload(record, dst); !errors.Is(err, wal.ErrReleased) {
				return extended, err
			}
		}
	}
	return dst, status.Errorf(status.NotFound, "node %s does not hold record %s of partition %d", i.config.NodeID, id, partitionID)
}
