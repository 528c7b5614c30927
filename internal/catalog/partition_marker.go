package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"ringlog/internal/model"
)

// PartitionMarkerPrefix precedes the ID of each partition that has flushed, in the key of an empty object. The listing of that one
// directory is complete even where a listing of level0Prefix is not, and it needs neither the ring nor a ledger.
const PartitionMarkerPrefix = "partitions/"

// MarkPartition precedes the upload of a level-0 object. It makes no request after its first success for partition.
func (s *Store) MarkPartition(ctx context.Context, partition model.PartitionID) error {
	if _, isMarked := s.markedPartitions.Load(partition); isMarked {
		return nil
	}
	err := s.bucket.Put(ctx, fmt.Sprint(PartitionMarkerPrefix, partition), nil)
	if err == nil {
		s.markedPartitions.Store(partition, true)
	}
	return err
}

func parsePartitionMarkerKey(key string) (model.PartitionID, bool) {
	text, hasPrefix := strings.CutPrefix(key, PartitionMarkerPrefix)
	partition, err := strconv.ParseUint(text, 10, 32)
	return model.PartitionID(partition), hasPrefix && err == nil
}
