package catalog

import (
	"context"
	"errors"
	"path"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/parallel"
)

// Level0Info describes a level-0 object in the bucket.
type Level0Info struct {
	bucket.ObjectInfo
	Partition model.PartitionID
	ID        model.ID
}

// VisitLevel0 calls visit with the stored level-0 objects of each partition, divided by the partition's ledger. An
// error does not stop the other partitions.
func (s *Store) VisitLevel0(ctx context.Context,
	visit func(published, unpublished []Level0Info) error,
) error {
	var failures parallel.ErrorSummary
	failures.Add(s.VisitStoredLevel0(ctx, func(stored []Level0Info) error {
		published, unpublished, err := s.divideByLedger(ctx, stored)
		if err == nil {
			err = visit(published, unpublished)
		}
		failures.Add(err)
		return ctx.Err()
	}))
	return failures.Err()
}

// divideByLedger divides level-0 objects of one partition by whether its ledger lists them.
func (s *Store) divideByLedger(ctx context.Context, stored []Level0Info,
) (published, unpublished []Level0Info, err error) {
	if len(stored) == 0 {
		return nil, nil, nil
	}
	ledger, err := s.ReadLedger(ctx, stored[0].Partition)
	if err != nil {
		return nil, nil, err
	}
	for _, info := range stored {
		if ledger.Contains(info.ID) {
			published = append(published, info)
		} else {
			unpublished = append(unpublished, info)
		}
	}
	return published, unpublished, nil
}

// ListUnpublished returns the stored level-0 objects of one partition that its ledger does not list.
func (s *Store) ListUnpublished(ctx context.Context, partition model.PartitionID) (unpublished []Level0Info, err error) {
	stored, err := s.ListPartitionLevel0(ctx, partition)
	if err != nil {
		return nil, err
	}
	_, unpublished, err = s.divideByLedger(ctx, stored)
	return unpublished, err
}

// VisitStoredLevel0 calls visit with the stored level-0 objects of each partition that has any. It reads no ledger. Callers act
// on an absence, so it lists each partition by itself. A failed listing does not stop the other partitions.
func (s *Store) VisitStoredLevel0(ctx context.Context, visit func([]Level0Info) error) error {
	partitions, err := s.listPartitions(ctx)
	if err != nil {
		return err
	}
	stored := make([][]Level0Info, len(partitions))
	listError := s.environment.RunTasks(len(partitions), maxParallelPageReads, func(index int) error {
		objects, err := s.ListPartitionLevel0(ctx, partitions[index])
		if err == nil {
			stored[index] = objects
		}
		return err
	})
	for index := 0; err == nil && index < len(stored); index++ {
		if len(stored[index]) > 0 {
			err = visit(stored[index])
		}
	}
	return errors.Join(listError, err)
}

// listPartitions returns, in order, the partitions that may have level-0 objects. The listing of level0Prefix spans directories, so it
// may omit some. A partition leaves the ring only after its ledger lists its objects, so the ring is read first.
func (s *Store) listPartitions(ctx context.Context) (partitions []model.PartitionID, err error) {
	if s.listRingPartitions != nil {
		if partitions, err = s.listRingPartitions(ctx); err != nil {
			return nil, err
		}
	}
	ctx = bucket.WithSparseListing(ctx, path.Clean(level0Prefix))
	for _, prefix := range []string{level0Prefix, ledgerPrefix, PartitionMarkerPrefix} {
		if err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			if partition, _, isLevel0 := ParseLevel0Key(info.Key); isLevel0 {
				partitions = append(partitions, partition)
			} else if partition, isLedger := ParseLedgerKey(info.Key); isLedger {
				partitions = append(partitions, partition)
			} else if partition, isMarker := parsePartitionMarkerKey(info.Key); isMarker {
				partitions = append(partitions, partition)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), nil
}

// ListPartitionLevel0 returns the stored level-0 objects of one partition.
func (s *Store) ListPartitionLevel0(ctx context.Context, partition model.PartitionID) (stored []Level0Info, err error) {
	err = s.bucket.List(bucket.WithRepeatedReads(ctx), formatLevel0Prefix(partition), func(info bucket.ObjectInfo) error {
		if _, id, isValid := ParseLevel0Key(info.Key); isValid {
			stored = append(stored, Level0Info{info, partition, id})
		}
		return nil
	})
	return stored, err
}
