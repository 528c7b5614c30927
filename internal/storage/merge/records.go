package merge

import (
	"cmp"
	"context"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/status"
)

// ReadRecordsFunc returns some of the records ids from this node's replica of partition, and at least one if that has any.
type ReadRecordsFunc func(ctx context.Context, partition model.PartitionID, ids []model.ID) (replica.Fetched, error)

const (
	// recordReadBytes is the size of the records that a slice reads at once.
	recordReadBytes = 2 << 20
	// A slice fails at maxEstimateError times the memory that the headers of its records predict. They are then flushed.
	maxEstimateError = 3
)

// readRecordBatch reads the first of records, up to about maxBytes, and returns the payloads and the other records.
func (m *localMerge) readRecordBatch(ctx context.Context, records []*replica.Record, maxBytes int64,
) (payloads [][]byte, remaining []*replica.Record, _ error) {
	var ids []model.ID
	for ; len(ids) < len(records) && maxBytes > 0; ids = append(ids, records[len(ids)].ID) {
		maxBytes -= int64(records[len(ids)].Size) + InputOverheadBytes
	}
	partition := m.slice.Source.Partition
	var fetched replica.Fetched
	if err := m.slot.RunBlocking(ctx, func() (err error) {
		fetched, err = m.config.ReadRecords(ctx, partition, ids)
		return err
	}); err != nil {
		return nil, nil, err
	}
	for index := 0; index < len(fetched.Records) && fetched.Records[index].Header.ID == ids[index]; index++ {
		payloads = append(payloads, fetched.Records[index].Payload)
	}
	if len(payloads) == 0 {
		return nil, nil, status.Errorf(status.Unavailable, "record %s of partition %d is published or damaged", ids[0], partition)
	}
	return payloads, records[len(payloads):], nil
}

// sortRecords returns the entries of the slice's records. The caller closes the result.
func (m *localMerge) sortRecords(ctx context.Context) (*recordSorter, error) {
	input := &m.Inputs[0][0]
	maxBytes := maxEstimateError*estimateSorterMemory(input.Summary.RawBytes, input.Summary.EntryCount) + m.budget.MergeBytes/4
	sorter := newRecordSorter(input.Summary.EntryCount)
	scanner := block.NewScanner(m.getScanOptions(model.AllTime))
	defer scanner.Close()
	for records := input.records; len(records) > 0; {
		payloads, remaining, err := m.readRecordBatch(ctx, records, min(recordReadBytes, m.budget.MergeBytes/8))
		if err != nil {
			return nil, err
		}
		for _, payload := range payloads {
			if err := cmp.Or(scanner.ScanRecord(payload, sorter.addRows), m.slot.Checkpoint(ctx)); err != nil {
				return nil, err
			}
			if sorter.memoryBytes > maxBytes {
				return nil, fmt.Errorf("the entries of a slice take over %d bytes, and the limit is %d", sorter.memoryBytes, maxBytes)
			}
		}
		records = remaining
	}
	sorter.sortStreams()
	return sorter, nil
}
