package querier

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"

	"ringlog/internal/block"
	"ringlog/internal/ingester"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/status"
)

// recordBatch is records of one partition that the same nodes hold.
type recordBatch struct {
	Partition model.PartitionID
	IDs       []model.ID
	// Holders is in the order in which to try them. Only their IDs and RPC addresses are set.
	Holders []ring.Node
	// UnlistedHolders are those of Holders that did not list the records. They usually have them too.
	UnlistedHolders []model.NodeID
	// StoredBytes and RawBytes are sums over the records, and MaxStoredBytes is the size of the largest.
	StoredBytes, RawBytes, MaxStoredBytes int64

	records []*ingester.ListedRecord
}

// batchRecords groups records for their holders, keeping their order.
func (q *query) batchRecords(taken *snapshot, records []*ingester.ListedRecord) []*recordBatch {
	type holderSet struct {
		partition model.PartitionID
		holders   [model.ReplicaCount]model.NodeID
	}
	var batches []*recordBatch
	describe := func(record *ingester.ListedRecord) (holderSet, int64) {
		set := holderSet{partition: record.Partition}
		copy(set.holders[:], record.Holders)
		return set, getScanWeight(record.EntryCount, record.RawBytes, true)
	}
	batchCounts := map[holderSet]int{}
	for _, grouped := range makeBatches(records, q.sizes.recordBatchBytes, describe) {
		created := &recordBatch{Partition: grouped.group.partition, records: grouped.items}
		for _, record := range grouped.items {
			created.IDs = append(created.IDs, record.ID)
			created.StoredBytes += record.Size
			created.RawBytes += record.RawBytes
			created.MaxStoredBytes = max(created.MaxStoredBytes, record.Size)
		}
		created.setHolders(taken.ring, q.config.NodeID, batchCounts[grouped.group])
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

var recordBuffers = sync.Pool{New: func() any { return new([]byte) }}

// maxPooledRecordBytes keeps the rare large record out of recordBuffers.
const maxPooledRecordBytes = 1 << 20

// visitRecords reserves memory for one of the local records plus extraBytes, takes a CPU slot, and calls visit with
// each record, which is valid only during the call.
func (t *task) visitRecords(
	ctx context.Context, records *recordBatch, extraBytes int64, visit func(record []byte) error,
) error {
	if t.config.Records == nil {
		return t.newMissingRecordError(records, records.IDs[0])
	}
	if err := t.reserveMemory(ctx, t.recordMemory, records.MaxStoredBytes+extraBytes); err != nil {
		return err
	}
	if err := t.acquireCPU(ctx); err != nil {
		return err
	}
	buffer := recordBuffers.Get().(*[]byte)
	defer func() {
		if cap(*buffer) <= maxPooledRecordBytes {
			recordBuffers.Put(buffer)
		}
	}()
	for index, id := range records.IDs {
		record, err := t.config.Records.ReadRecord(records.Partition, id, (*buffer)[:0])
		if err != nil && status.GetCode(err) == status.NotFound {
			return t.newMissingRecordError(records, id)
		}
		if err != nil {
			return t.handleUnreadableRecord(records, index, err)
		}
		*buffer, err = record, visit(record)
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
	return &staleError{Message: message}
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

// reduction is how a holder reduces records.
type reduction uint8

const (
	// reduceToHeads keeps the heads of the blocks that have a selected entry.
	reduceToHeads reduction = iota
	// reduceToBlocks keeps those blocks whole.
	reduceToBlocks
	// reduceToEntries merges the selected entries that pass the line filter into one record.
	reduceToEntries
)

type reductionParameters struct {
	Pipeline  pipelineName
	Cell      cell
	Records   *recordBatch
	Reduction reduction
}

// reducedRecord is what remains of the record ID. With reduceToEntries it stands for the whole batch.
type reducedRecord struct {
	_    struct{} `cbor:",toarray"`
	ID   model.ID
	Data []byte
}

func (t *task) reduceRecords(ctx context.Context, parameters *reductionParameters) ([]reducedRecord, error) {
	pipeline, _, err := parameters.Pipeline.parse()
	if err != nil {
		return nil, err
	}
	records, options, size := parameters.Records, newScanOptions(pipeline, parameters.Cell), parameters.Records.StoredBytes
	switch parameters.Reduction {
	case reduceToHeads:
		options.LineFilter, options.SkipLines, options.SkipMetadata = nil, true, true
	case reduceToEntries:
		size += 2 * records.RawBytes
	}
	var reduced []reducedRecord
	nextIDs := records.IDs
	err = t.visitRecords(ctx, records, size, func(record []byte) error {
		data, err := block.ReduceRecord(nil, record, options)
		if len(data) > 0 {
			reduced = append(reduced, reducedRecord{ID: nextIDs[0], Data: data})
		}
		nextIDs = nextIDs[1:]
		return err
	})
	if err != nil || parameters.Reduction != reduceToEntries || len(reduced) == 0 {
		return reduced, err
	}
	return t.mergeRecords(ctx, reduced, options)
}

// mergeRecords returns at most one record, with the entries of records that options select.
func (t *task) mergeRecords(ctx context.Context, records []reducedRecord, options block.ScanOptions) ([]reducedRecord, error) {
	sources := make([]block.Source, len(records))
	for index, record := range records {
		sources[index] = block.NewRecordSource(record.Data)
	}
	var runs []model.Run
	var arena byteArena
	err := t.scanRuns(ctx, sources, options, func(run model.Run) error {
		if len(runs) == 0 || !bytes.Equal(runs[len(runs)-1].Key, run.Key) {
			runs = append(runs, model.Run{Key: arena.clone(run.Key)})
		}
		last := &runs[len(runs)-1]
		for _, entry := range run.Entries {
			entry.Line, entry.Metadata = arena.clone(entry.Line), arena.clone(entry.Metadata)
			last.Entries = append(last.Entries, entry)
		}
		return nil
	})
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	return []reducedRecord{{Data: block.AppendRecord(nil, runs)}}, nil
}

// byteArena copies many small slices with few allocations.
type byteArena struct{ chunk []byte }

func (a *byteArena) clone(data []byte) []byte {
	const chunkBytes = 32 << 10
	if len(data) > cap(a.chunk)-len(a.chunk) {
		a.chunk = make([]byte, 0, max(chunkBytes, len(data)))
	}
	a.chunk = append(a.chunk, data...)
	return slices.Clip(a.chunk[len(a.chunk)-len(data):])
}
