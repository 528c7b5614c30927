package catalog

import (
	"context"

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
	failures.Add(s.listLevel0(ctx, level0Prefix, func(stored []Level0Info) error {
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

func (s *Store) listLevel0(ctx context.Context, prefix string, visit func([]Level0Info) error) error {
	var pending []Level0Info
	err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		partition, id, ok := ParseLevel0Key(info.Key)
		if !ok {
			return nil
		}
		if len(pending) > 0 && pending[0].Partition != partition {
			if err := visit(pending); err != nil {
				return err
			}
			pending = nil
		}
		pending = append(pending, Level0Info{info, partition, id})
		return nil
	})
	if err != nil || len(pending) == 0 {
		return err
	}
	return visit(pending)
}

// ListPartitionLevel0 returns the stored level-0 objects of one partition.
func (s *Store) ListPartitionLevel0(ctx context.Context, partition model.PartitionID) (stored []Level0Info, err error) {
	err = s.listLevel0(ctx, formatLevel0Prefix(partition), func(objects []Level0Info) error {
		stored = objects
		return nil
	})
	return stored, err
}
