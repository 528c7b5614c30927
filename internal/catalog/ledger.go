package catalog

import (
	"context"

	"ringlog/internal/model"
)

// ReadLedger returns the IDs of the partition's published level-0 objects. The set only grows.
func (s *Store) ReadLedger(ctx context.Context, partition model.PartitionID) (model.IDSet, error) {
	ledger, err := readDocument[model.IDSet](ctx, s, formatLedgerKey(partition), nil)
	if err != nil {
		return nil, err
	}
	return ledger.value, nil
}

// IsPublished reports whether the level-0 object is in its partition's ledger. If it is, every manifest that is read
// from the bucket afterwards covers the object's entries, and the object may be deleted.
func (s *Store) IsPublished(ctx context.Context, partition model.PartitionID, id model.ID) (bool, error) {
	published, err := s.ReadLedger(ctx, partition)
	return published.Contains(id), err
}

// MarkPublished adds ids to the partition's ledger. The caller must first commit every section of those objects.
func (s *Store) MarkPublished(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	key := formatLedgerKey(partition)
	ledger, err := readDocument[model.IDSet](ctx, s, key, nil)
	if err != nil {
		return err
	}
	_, err = updateDocument(ctx, s, key, ledger, func(current *document[model.IDSet], _ bool) (*model.IDSet, error) {
		if len(ids.Subtract(current.value)) == 0 {
			return nil, nil
		}
		return new(current.value.Union(ids)), nil
	})
	return err
}
