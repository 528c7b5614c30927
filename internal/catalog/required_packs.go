package catalog

import (
	"context"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// ListRequiredPacks returns model.ListRequiredPacks of each intact ledger. Unlike ListMissingLevel0, it includes a version that is
// not marked yet, by which the caller may have skipped the objects that those packs replace.
func (s *Store) ListRequiredPacks(ctx context.Context) (Level0Set, error) {
	var sources []Source
	if err := s.bucket.List(bucket.WithRepeatedReads(ctx), ledgerPrefix, func(info bucket.ObjectInfo) error {
		if partition, isLedger := ParseLedgerKey(info.Key); isLedger {
			sources = append(sources, Source{Partition: partition})
		}
		return nil
	}); err != nil {
		return nil, err
	}
	err := s.environment.RunTasks(len(sources), maxParallelPageReads, func(index int) (err error) {
		if sources[index].IDs, err = s.ReadRequiredPacks(ctx, sources[index].Partition); IsDamage(err) {
			return nil // VisitLevel0 fails for it if the partition has any object.
		}
		return err
	})
	return newLevel0Set(slices.DeleteFunc(sources, func(source Source) bool { return len(source.IDs) == 0 })), err
}

// ReadRequiredPacks returns model.ListRequiredPacks of the ledger of partition.
func (s *Store) ReadRequiredPacks(ctx context.Context, partition model.PartitionID) (model.IDSet, error) {
	ledger, err := s.ReadLedger(ctx, partition)
	return model.ListRequiredPacks(ledger), err
}
