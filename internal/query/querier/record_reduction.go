package querier

import (
	"bytes"
	"context"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/model"
)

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
	Pipeline  pipelineName `cbor:"1,keyasint"`
	Cell      cell         `cbor:"2,keyasint"`
	Records   *recordBatch `cbor:"3,keyasint"`
	Reduction reduction    `cbor:"4,keyasint"`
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
	err = t.visitRecords(ctx, records, size, parameters.Reduction != reduceToEntries, func(record []byte) error {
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
