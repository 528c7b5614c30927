package catalog

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// PeekManifest is ReadUnverifiedManifest without the listing that confirms a missing root.
func (s *Store) PeekManifest(ctx context.Context, tenant string) (*Manifest, error) {
	return s.ReadUnverifiedManifest(bucket.WithUnverifiedAbsence(ctx, ManifestKey(tenant)), tenant)
}

// SelectCommittedRecords returns those of the records ids that the tenant's root lists, because a slice has published them.
func (s *Store) SelectCommittedRecords(ctx context.Context, tenant string, partition model.PartitionID, ids model.IDSet) (model.IDSet, error) {
	manifest, err := s.PeekManifest(ctx, tenant)
	if err != nil || len(ids.Intersect(manifest.GetSourceIDs(partition))) == 0 {
		return nil, err
	}
	// The caller releases the records, so the version must be marked.
	transaction, err := s.Begin(ctx, tenant)
	if err != nil {
		return nil, err
	}
	return ids.Intersect(transaction.GetSourceIDs(partition)), nil
}
