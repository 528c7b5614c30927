package catalog

import (
	"context"

	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

type ledgerSnapshot = document.Snapshot[model.IDSet]

// ReadLedger returns the IDs of the partition's published level-0 objects. The set only grows.
func (s *Store) ReadLedger(ctx context.Context, partition model.PartitionID) (model.IDSet, error) {
	ledger, _, err := s.getLedgerDocument(partition).ReadVerified(ctx, ledgerSnapshot{})
	if err != nil {
		return nil, err
	}
	return ledger.Value, nil
}

// FindMissingPublications returns the IDs in published that the partition's ledger lacks. An empty ledger with a replacement
// version was rebuilt after its loss, so it shows nothing about them, and the result is empty. CreateMissingLedgers writes version 1.
func (s *Store) FindMissingPublications(ctx context.Context, partition model.PartitionID, published model.IDSet) (model.IDSet, error) {
	ledger, _, err := s.getLedgerDocument(partition).ReadVerified(ctx, ledgerSnapshot{})
	if err != nil || ledger.Version > 1 && len(ledger.Value) == 0 {
		return nil, err
	}
	return published.Subtract(ledger.Value), nil
}

// IsPublished reports whether the level-0 object is in its partition's ledger. If it is, every manifest that is read
// from the bucket afterwards covers the object's entries, and the object may be deleted.
func (s *Store) IsPublished(ctx context.Context, partition model.PartitionID, id model.ID) (bool, error) {
	published, err := s.ReadLedger(ctx, partition)
	return published.Contains(id), err
}

// MarkPublished adds ids to the partition's ledger. The caller must first commit every section of those objects.
func (s *Store) MarkPublished(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	ledgerDocument := s.getLedgerDocument(partition)
	ledger, _, err := ledgerDocument.ReadVerified(ctx, ledgerSnapshot{})
	if err != nil {
		return err
	}
	_, err = ledgerDocument.UpdateAndMark(ctx, ledger, func(current ledgerSnapshot, _ bool) (*model.IDSet, error) {
		if len(ids.Subtract(current.Value)) == 0 {
			return nil, nil
		}
		return new(current.Value.Union(ids)), nil
	})
	return err
}
