package catalog

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// Level0Info describes a level-0 object in the bucket.
type Level0Info struct {
	bucket.ObjectInfo
	Partition model.PartitionID
	ID        model.ID
}

// ListLevel0 calls visit with the stored level-0 objects of each partition that has any.
func (s *Store) ListLevel0(ctx context.Context, visit func([]Level0Info) error) error {
	return s.listLevel0(ctx, level0Prefix, visit)
}

// ListPartitionLevel0 returns the stored level-0 objects of one partition.
func (s *Store) ListPartitionLevel0(ctx context.Context, partition model.PartitionID) (stored []Level0Info, err error) {
	err = s.listLevel0(ctx, formatLevel0Prefix(partition), func(objects []Level0Info) error {
		stored = objects
		return nil
	})
	return stored, err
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
