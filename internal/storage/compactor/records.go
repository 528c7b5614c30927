package compactor

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/replica"
)

// Replicas lets the parts of a round read records.
type Replicas interface {
	// ListReplicas returns the nodes of a partition, nearest first.
	ListReplicas(partition model.PartitionID) []model.NodeID
	// FetchRecords returns some of the records ids, from the first of nodes or, if that is late, from a later one.
	FetchRecords(ctx context.Context, nodes []model.NodeID, partition model.PartitionID, ids []model.ID) (replica.Fetched, error)
}

// readRecords is a merge.ReadRecordsFunc. A replica may lack any record, so it asks each for those that are still missing.
func (c *Compactor) readRecords(ctx context.Context, partition model.PartitionID, ids []model.ID) ([][]byte, error) {
	payloadsByID, missing := make(map[model.ID][]byte, len(ids)), slices.Clone(ids)
	var failures error
	hasReply := false
	for nodes := c.config.Replicas.ListReplicas(partition); len(missing) > 0 && len(nodes) > 0; {
		fetched, err := c.config.Replicas.FetchRecords(ctx, nodes, partition, missing)
		hasReply = hasReply || err == nil
		if len(fetched.Records) == 0 {
			nodes, failures = nodes[1:], errors.Join(failures, err)
		}
		for _, record := range fetched.Records {
			payloadsByID[record.Header.ID] = record.Payload
		}
		missing = slices.DeleteFunc(missing, func(id model.ID) bool {
			_, isFetched := payloadsByID[id]
			return isFetched
		})
	}
	if !hasReply {
		return nil, errors.Join(fmt.Errorf("no replica of partition %d has replied", partition), failures)
	}
	payloads := make([][]byte, len(ids))
	for index, id := range ids {
		payloads[index] = payloadsByID[id]
	}
	return payloads, ctx.Err()
}
