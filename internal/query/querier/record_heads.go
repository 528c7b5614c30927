package querier

import (
	"context"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/quorum"
)

// recordHeadKey identifies the heads that a pipeline selects in a record, at any time.
type recordHeadKey struct {
	tenant   string
	pipeline pipelineName
	record   quorum.RecordKey
}

// loadRecordHeads reduces records to their heads, and asks the holders only for those that are not cached. Every flush
// makes the workers rebuild the timelines of all unflushed time, and the holders are the nodes that a burst saturates.
// The result ignores the time range of parameters.Cell, whose keys must be the whole scope of the pipeline.
func (t *task) loadRecordHeads(ctx context.Context, parameters reductionParameters) ([]reducedRecord, error) {
	records := parameters.Records
	getKey := func(id model.ID) recordHeadKey {
		return recordHeadKey{t.header.Tenant, parameters.Pipeline, quorum.RecordKey{Partition: records.Partition, ID: id}}
	}
	var reduced []reducedRecord
	var uncachedIDs []model.ID
	for _, id := range records.IDs {
		if heads, isCached := t.recordHeads.Get(getKey(id)); !isCached {
			uncachedIDs = append(uncachedIDs, id)
		} else if len(heads) > 0 {
			reduced = append(reduced, reducedRecord{ID: id, Data: heads})
		}
	}
	if len(uncachedIDs) == 0 {
		return reduced, nil
	}
	parameters.Cell.TimeRange, parameters.Records = model.AllTime, records.selectRecords(uncachedIDs)
	fetched, err := reduceRecordsProcedure.call(ctx, t, records.Holders, &parameters)
	if err != nil {
		return nil, err
	}
	// The reply omits the records that have no selected entry.
	headsByID := make(map[model.ID][]byte, len(fetched))
	for _, record := range fetched {
		headsByID[record.ID] = record.Data
	}
	for _, id := range uncachedIDs {
		t.recordHeads.Set(getKey(id), headsByID[id], int64(len(parameters.Pipeline.Query)+cap(headsByID[id])))
	}
	return slices.Concat(reduced, fetched), nil
}
