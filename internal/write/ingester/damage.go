package ingester

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
	"ringlog/internal/wait"
	"ringlog/internal/wal"
)

var errPlaceholder = fmt.Errorf("the record was lost with this node's disk, and no peer can read it: %w", envelope.ErrCorrupt)

func (p *partition) readEntry(record *replica.Record, buffer []byte) ([]byte, error) {
	if record.IsPlaceholder() {
		return nil, errPlaceholder
	}
	defer p.ingester.config.Disk.readProgress.startRead().Add(-1)
	return p.ingester.log.Read(record.Location, buffer)
}

// readPayload appends the payload of record to dst. If the read fails, the replica starts a repair.
func (p *partition) readPayload(record *replica.Record, dst []byte) ([]byte, error) {
	dst = slices.Grow(dst, int(record.Location.Length))
	payload, err := p.readEntry(record, dst[len(dst):])
	if err != nil && !errors.Is(err, wal.ErrReleased) && p.ingester.background.Err() == nil {
		p.ingester.config.Logger.Error("cannot read a record", "partition", p.members.ID, "record", record.ID, "error", err)
		p.ingester.metrics.failures.WithLabelValues("read_record").Inc()
		p.withLock(func() { p.replica.MarkDamaged(record) })
	}
	return append(dst, payload...), err
}

func (p *partition) verifyRecord(record *replica.Record) error {
	_, err := p.readEntry(record, nil)
	return err
}

func (p *partition) VerifyRecords(records []*replica.Record, done func([]error)) {
	runOperation(p, "verify_records", diskTimeout, func(context.Context) ([]error, error) {
		results := make([]error, len(records))
		for index, record := range records {
			results[index] = p.verifyRecord(record)
		}
		return results, nil
	}, func(results []error, _ error) { done(results) })
}

// repairTimeout is how long a flush waits for the repair of a damaged record.
const repairTimeout = 10 * time.Second

// waitForLastingDamage returns an error once one record has been damaged for repairTimeout, or nil when ctx ends.
func (i *Ingester) waitForLastingDamage(ctx context.Context) error {
	previousIDs := map[model.PartitionID]model.IDSet{}
	for {
		for _, p := range i.getPartitions() {
			var ids model.IDSet
			p.withLock(func() { ids = p.replica.GetDamagedIDs() })
			if count := ids.Intersect(previousIDs[p.members.ID]).Len(); count > 0 {
				return status.Errorf(status.Unavailable, "%d records of partition %d cannot be read, and no peer has supplied them within %s",
					count, p.members.ID, repairTimeout)
			}
			previousIDs[p.members.ID] = ids
		}
		if !wait.Sleep(ctx, repairTimeout) {
			return nil
		}
	}
}

// AbandonDamagedRecords calls replica.Replica.AbandonDamagedRecords, if the node has a replica of partition id.
func (i *Ingester) AbandonDamagedRecords(id model.PartitionID) (count int) {
	if p, _ := i.findPartition(id); p != nil {
		p.withLock(func() { count = p.replica.AbandonDamagedRecords() })
	}
	return count
}
