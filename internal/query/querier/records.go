package querier

import (
	"context"
	"fmt"
	"slices"

	"ringlog/internal/memory"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// recordBatch is records of one partition that the same nodes hold.
type recordBatch struct {
	Partition model.PartitionID `cbor:"1,keyasint"`
	IDs       []model.ID        `cbor:"2,keyasint"`
	// Holders is in the order in which to try them. Only their IDs and RPC addresses are set.
	Holders []ring.Node `cbor:"3,keyasint"`
	// UnlistedHolders are those of Holders that did not list the records. They usually have them too.
	UnlistedHolders []model.NodeID `cbor:"4,keyasint"`
	// StoredBytes and RawBytes are sums over the records, and MaxStoredBytes is the size of the largest.
	StoredBytes    int64 `cbor:"5,keyasint"`
	RawBytes       int64 `cbor:"6,keyasint"`
	MaxStoredBytes int64 `cbor:"7,keyasint"`

	records []*quorum.ListedRecord
}

// batchRecords groups records for their holders, keeping their order.
func (q *query) batchRecords(taken *snapshot.Snapshot, records []*quorum.ListedRecord) []*recordBatch {
	return q.batchRecordsBySize(taken.Ring, records, q.sizes.recordBatchBytes)
}

func (q *Querier) batchRecordsBySize(listedRing *ring.Ring, records []*quorum.ListedRecord, maxBytes int64) []*recordBatch {
	type holderSet struct {
		partition model.PartitionID
		holders   [model.ReplicaCount]model.NodeID
	}
	var batches []*recordBatch
	describe := func(record *quorum.ListedRecord) (holderSet, int64) {
		set := holderSet{partition: record.Partition}
		copy(set.holders[:], record.Holders)
		return set, getScanWeight(record.EntryCount, record.RawBytes, true)
	}
	batchCounts := map[holderSet]int{}
	for _, grouped := range makeBatches(records, maxBytes, describe) {
		created := &recordBatch{Partition: grouped.group.partition, records: grouped.items}
		for _, record := range grouped.items {
			created.IDs = append(created.IDs, record.ID)
			created.StoredBytes += record.Size
			created.RawBytes += record.RawBytes
			created.MaxStoredBytes = max(created.MaxStoredBytes, record.Size)
		}
		created.setHolders(listedRing, q.config.NodeID, batchCounts[grouped.group])
		batches, batchCounts[grouped.group] = append(batches, created), batchCounts[grouped.group]+1
	}
	return batches
}

// setHolders sets Holders and UnlistedHolders of the batch with the given sequence among those of its listed holders.
//
// The first batch goes to selfID if it is a listed holder, and else to the last-ranked one, because the first-ranked
// replica also flushes and publishes. Later batches rotate, to spread a large scan.
func (b *recordBatch) setHolders(listedRing *ring.Ring, selfID model.NodeID, sequence int) {
	listed := b.records[0].Holders
	first := slices.Index(listed, selfID)
	if first < 0 {
		first = len(listed) - 1
	}
	first = (first + sequence) % len(listed)
	if partition, exists := listedRing.GetPartition(b.Partition); exists {
		b.UnlistedHolders = slices.DeleteFunc(partition.Replicas[:], func(id model.NodeID) bool { return slices.Contains(listed, id) })
	}
	for _, id := range slices.Concat(listed[first:], listed[:first], b.UnlistedHolders) {
		if node, exists := listedRing.GetNode(id); exists {
			b.Holders = append(b.Holders, ring.Node{ID: node.ID, RPCAddress: node.RPCAddress})
		}
	}
}

// visitRecords reserves memory for one of the local records plus extraBytes, takes a CPU slot, and calls visit with
// each record, which is valid only during the call. With isSearch, the slot is of class sched.Search.
func (t *task) visitRecords(
	ctx context.Context, records *recordBatch, extraBytes int64, isSearch bool, visit func(record []byte) error,
) error {
	if t.config.Records == nil {
		return t.newMissingRecordError(records, records.IDs[0])
	}
	if err := t.reserveMemory(ctx, memory.LocalScan, records.MaxStoredBytes+extraBytes); err != nil {
		return err
	}
	request := t.header.getSlotRequest()
	if isSearch {
		request.Class = sched.Search
	}
	var err error
	if t.slot, err = t.config.Scheduler.Acquire(ctx, request); err != nil {
		return err
	}
	buffer := bufferpool.Get(int(records.MaxStoredBytes))
	defer func() { bufferpool.Put(buffer) }()
	for index, id := range records.IDs {
		record, err := t.config.Records.ReadRecord(records.Partition, id, buffer[:0])
		if err != nil && status.GetCode(err) == status.NotFound {
			return t.newMissingRecordError(records, id)
		}
		if err != nil {
			return t.handleUnreadableRecord(records, index, err)
		}
		buffer = record
		err = visit(record)
		if err != nil && status.GetCode(err) == status.Internal {
			return fmt.Errorf("record %s of partition %d on node %s: %w", id, records.Partition, t.config.NodeID, err)
		}
		if err == nil {
			err = t.slot.Checkpoint(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newMissingRecordError returns an error that makes the coordinator replan, since the record was flushed. An unlisted
// holder may never have had it, so its error leaves the other holders' attempts running.
func (t *task) newMissingRecordError(records *recordBatch, id model.ID) error {
	message := fmt.Sprintf("node %s does not hold record %s of partition %d", t.config.NodeID, id, records.Partition)
	if slices.Contains(records.UnlistedHolders, t.config.NodeID) {
		return &unreachableError{status.Errorf(status.Unavailable, "%s", message)}
	}
	return &snapshot.StaleError{Message: message}
}

// selectRecords returns a batch with the holders of b, and those of its records whose IDs are in ids. StoredBytes and
// RawBytes are upper bounds.
func (b *recordBatch) selectRecords(ids []model.ID) *recordBatch {
	selected := *b
	selected.IDs, selected.records = ids, nil
	selected.StoredBytes = min(int64(len(ids))*b.MaxStoredBytes, b.StoredBytes)
	return &selected
}

// handleUnreadableRecord returns an error that makes the coordinator try the other holders, and then replan while
// this replica repairs the record. A replica finds damage only by reading, so the rest of the batch is read too.
func (t *task) handleUnreadableRecord(records *recordBatch, index int, cause error) error {
	var buffer []byte
	for _, id := range records.IDs[index+1:] {
		buffer, _ = t.config.Records.ReadRecord(records.Partition, id, buffer[:0])
	}
	return &unreachableError{status.Errorf(status.Unavailable, "record %s of partition %d on node %s: %w",
		records.IDs[index], records.Partition, t.config.NodeID, cause)}
}
