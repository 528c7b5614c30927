package merge

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// A round may read records from their replicas instead of level-0 sections; record_plan.go divides them among its parts.
//
// Such parts overlap, so two of them may have copies of one entry. Each part therefore returns a hash of every entry that another
// part could have, and a part that repeats a hash is left unchecked (I13).

// ReadRecordsFunc returns the payloads of records of one partition, in the order of ids. That of a record which has left its replicas is nil.
type ReadRecordsFunc func(ctx context.Context, partition model.PartitionID, ids []model.ID) ([][]byte, error)

const (
	// A part makes parallelRecordReads requests of about recordReadBytes at once.
	recordReadBytes     = 2 << 20
	parallelRecordReads = 4
	// A part fails at maxEstimateError times its estimated memory, which follows from samples. Its records are then flushed.
	maxEstimateError = 3
)

// readsRecords reports whether the inputs of job are from DivideRecords.
func (job *Job) readsRecords() bool { return job.Inputs[0][0].Records != nil }

// writeRecordRound is writeRound for inputs from DivideRecords.
func (m *Merger) writeRecordRound(ctx context.Context, job Job) (Output, error) {
	parts := make([]Part, len(job.Inputs))
	for index, input := range job.Inputs {
		single, own := job, &input[0]
		single.Inputs, single.probed = []Input{input}, selectObjects(job.probed, own.keyRange, own.Summary.TimeRange)
		parts[index] = newParts(single, []mergeCell{{own.keyRange, model.AllTime}})[0]
		for otherIndex, other := range job.Inputs {
			shared := own.Summary.TimeRange.Intersect(other[0].Summary.TimeRange)
			if otherIndex != index && !shared.IsEmpty() && !precedesRange(own.keyRange, other[0].keyRange) && !precedesRange(other[0].keyRange, own.keyRange) {
				parts[index].SharedRanges = append(parts[index].SharedRanges, shared)
			}
		}
	}
	builders := m.newBuilderSet(ctx, job.Inputs[0][0].Summary.Tenant, min(len(parts), maxParts))
	return builders.runParts(ctx, job.Transaction, parts)
}

// precedesRange reports whether all keys of a are less than those of b.
func precedesRange(a, b block.KeyRange) bool {
	return len(a.To) > 0 && bytes.Compare(a.To, b.From) <= 0
}

// countLeadingRecords returns how many records of the partition of the first one reach maxBytes, or else precede another partition.
func countLeadingRecords(records []Record, maxBytes int64) (count int) {
	for ; count < len(records) && maxBytes > 0 && records[count].Partition == records[0].Partition; count++ {
		maxBytes -= int64(records[count].Size) + InputOverheadBytes
	}
	return count
}

// readPayloads reads records of one partition.
func (m *Merger) readPayloads(ctx context.Context, records []Record) ([][]byte, error) {
	ids := make([]model.ID, len(records))
	for index := range records {
		ids[index] = records[index].GetID()
	}
	return m.config.ReadRecords(ctx, records[0].Partition, ids)
}

// sortRecords returns the entries of the part's records in timeRange. The caller closes the result.
func (m *localMerge) sortRecords(ctx context.Context, timeRange model.TimeRange) (*recordSorter, error) {
	input := &m.Inputs[0][0]
	var requests [][]Record
	records := slices.SortedStableFunc(slices.Values(input.Records), func(a, b Record) int { return cmp.Compare(a.Partition, b.Partition) })
	for len(records) > 0 {
		count := countLeadingRecords(records, min(recordReadBytes, m.budget.MergeBytes/(8*parallelRecordReads)))
		requests, records = append(requests, records[:count]), records[count:]
	}
	maxBytes := maxEstimateError*estimateSorterMemory(input.Summary.RawBytes, input.Summary.EntryCount) + m.budget.MergeBytes/4
	sorter := newRecordSorter(input.Summary.EntryCount + input.Summary.EntryCount/8)
	scanner := block.NewScanner(m.getScanOptions(timeRange))
	defer scanner.Close()
	for batch := range slices.Chunk(requests, parallelRecordReads) {
		payloads := make([][][]byte, len(batch))
		if err := m.slot.RunBlocking(ctx, func() error {
			return m.environment.RunUntilError(ctx, len(batch), len(batch), func(ctx context.Context, index int) (err error) {
				payloads[index], err = m.readPayloads(ctx, batch[index])
				return err
			})
		}); err != nil {
			return nil, err
		}
		batchRecords := slices.Concat(batch...)
		for index, payload := range slices.Concat(payloads...) {
			if payload == nil {
				m.output.MissingRecords = append(m.output.MissingRecords, batchRecords[index])
				continue
			}
			if err := cmp.Or(scanner.ScanRecord(payload, sorter.addRows), m.slot.Checkpoint(ctx)); err != nil {
				return nil, err
			}
			if sorter.memoryBytes > maxBytes {
				return nil, fmt.Errorf("the entries of a part take over %d bytes, and the limit is %d", sorter.memoryBytes, maxBytes)
			}
		}
	}
	sorter.sortStreams()
	return sorter, nil
}

// entryHashBytes is the size of an element of Output.SharedHashes.
const entryHashBytes = 8

// appendSharedHashes appends a hash of the identity of each entry of run that lies in one of sharedRanges.
func appendSharedHashes(dst []byte, run model.Run, sharedRanges []model.TimeRange) []byte {
	for index := range run.Entries {
		entry := &run.Entries[index]
		if slices.ContainsFunc(sharedRanges, func(shared model.TimeRange) bool { return shared.Contains(entry.Timestamp) }) {
			seed := xxh3.HashSeed(run.Key, uint64(entry.Timestamp)) + entry.Origin + uint64(entry.Occurrence)
			dst = binary.LittleEndian.AppendUint64(dst, seed^xxh3.Hash(entry.Line)+xxh3.Hash(entry.Metadata))
		}
	}
	return dst
}

// uncheckRepeatingParts clears IsChecked in each output that has a hash of an earlier checked one, and returns those objects.
func uncheckRepeatingParts(outputs []Output) (uncheckedIDs []catalog.ObjectID) {
	hashCount := 0
	for _, output := range outputs {
		hashCount += len(output.SharedHashes) / entryHashBytes
	}
	isChecked := make(map[[entryHashBytes]byte]bool, hashCount)
	for _, output := range outputs {
		hasCopy := false
		for hash := range slices.Chunk(output.SharedHashes, entryHashBytes) {
			hasCopy = hasCopy || isChecked[[entryHashBytes]byte(hash)]
		}
		if !hasCopy {
			for hash := range slices.Chunk(output.SharedHashes, entryHashBytes) {
				isChecked[[entryHashBytes]byte(hash)] = true
			}
			continue
		}
		for index := range output.Objects {
			if object := &output.Objects[index]; object.IsChecked {
				object.IsChecked, uncheckedIDs = false, append(uncheckedIDs, object.ID)
			}
		}
	}
	return uncheckedIDs
}
