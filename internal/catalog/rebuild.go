package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// RebuildLedger replaces a partition's ledger by the IDs that it or its marker still lists. The other level-0 objects
// that are stored are published again, which only adds copies that compaction removes.
func (s *Store) RebuildLedger(ctx context.Context, partition model.PartitionID) error {
	state, err := s.getLedgerDocument(partition).ReadStoredState(ctx)
	if err != nil {
		return err
	}
	return s.replaceLedger(ctx, partition, state)
}

type ledgerState = document.StoredState[model.IDSet, markerPayload]

func (s *Store) replaceLedger(ctx context.Context, partition model.PartitionID, state ledgerState) error {
	ledger := s.getLedgerDocument(partition)
	published := state.Document.Value.Union(state.Marker.Value.Payload.Published)
	return ledger.ReplaceValue(ctx, state, ledger.GetReplacementVersion(state, s.environment.Now()), published)
}

// IsLedgerBehindMarker reports whether the stored ledger of partition is corrupt, missing or outdated beside an intact marker.
func (s *Store) IsLedgerBehindMarker(ctx context.Context, partition model.PartitionID) (bool, error) {
	state, err := s.getLedgerDocument(partition).ReadStoredState(ctx)
	return err == nil && isLedgerBehindMarker(state), err
}

func isLedgerBehindMarker(state ledgerState) bool {
	return state.Document.Version < state.Marker.Value.Version
}

// RepairLedger is RebuildLedger for a damaged ledger whose marker has an intact copy of it, and otherwise does nothing. That needs
// no operator: an object is deleted only after the marker lists it, so each one that the copy lacks is still stored.
// isConfirmed gets the key of a ledger for which IsLedgerBehindMarker holds in this node's reads, and can prevent the repair.
func (s *Store) RepairLedger(ctx context.Context, partition model.PartitionID, isConfirmed func(key string) bool) (isRepaired bool, _ error) {
	if _, err := s.ReadLedger(ctx, partition); !IsDamage(err) {
		return false, err
	}
	state, err := s.getLedgerDocument(partition).ReadStoredState(ctx)
	if err != nil || len(state.Marker.Value.Payload.Published) == 0 {
		return false, err
	}
	if isLedgerBehindMarker(state) && !isConfirmed(formatLedgerKey(partition)) {
		return false, nil
	}
	// A second read of the marker could be corrupt, and the ledger would then be empty.
	return true, s.replaceLedger(ctx, partition, state)
}

// CreateMissingLedgers gives an empty ledger to each partition that has level-0 objects but never had one, so that listPartitions
// finds it without the ring. It skips damaged ledgers.
func (s *Store) CreateMissingLedgers(ctx context.Context) error {
	return s.VisitStoredLevel0(ctx, func(stored []Level0Info) error {
		ledger := s.getLedgerDocument(stored[0].Partition)
		previous, _, err := ledger.ReadVerified(ctx, ledgerSnapshot{})
		if IsDamage(err) {
			return nil
		}
		if err != nil || previous.Exists() {
			return err
		}
		_, err = ledger.UpdateAndMark(ctx, previous, func(current ledgerSnapshot, _ bool) (*model.IDSet, error) {
			if current.Exists() {
				return nil, nil
			}
			return &model.IDSet{}, nil
		})
		return err
	})
}

// UnmarkPublished rebuilds a partition's ledger without ids, and removes them from its marker. No node may use the bucket,
// since nodes rely on a ledger that only grows. If it is interrupted, it must be repeated.
func (s *Store) UnmarkPublished(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	ledger := s.getLedgerDocument(partition)
	state, err := ledger.ReadStoredState(ctx)
	if err != nil {
		return err
	}
	published := state.Document.Value.Union(state.Marker.Value.Payload.Published).Subtract(ids)
	if err := ledger.ReplaceValue(ctx, state, ledger.GetReplacementVersion(state, s.environment.Now()), published); err != nil {
		return err
	}
	return ledger.ChangePayload(ctx, func(marker *markerPayload) bool {
		marker.Published = marker.Published.Subtract(ids)
		marker.SectionUpdateCount++
		return true
	})
}

// ListDocuments returns, in order, the tenants and partitions that have or have had a root or a ledger. Unlike
// ListTenants, it lists every object of the catalog.
func (s *Store) ListDocuments(ctx context.Context) ([]string, []model.PartitionID, error) {
	tenants := map[string]bool{}
	partitions := map[model.PartitionID]bool{}
	for _, prefix := range []string{manifestPrefix, ledgerPrefix, markerPrefix, tenantPrefix} {
		err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			key := strings.TrimPrefix(info.Key, markerPrefix)
			if tenant, isRoot := ParseManifestKey(key); isRoot {
				tenants[tenant] = true
			} else if tenant, isTenantObject := ParseKeyTenant(key); isTenantObject {
				tenants[tenant] = true
			} else if partition, isLedger := ParseLedgerKey(key); isLedger {
				partitions[partition] = true
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return slices.Sorted(maps.Keys(tenants)), slices.Sorted(maps.Keys(partitions)), nil
}

// AcceptOutdatedRoot makes the root of tenant the current version if it is older than its marker, and creates an empty one if it is
// missing. A corrupt root stays. No node may use the bucket, and AdoptUnlistedObjects must follow. Unlike RebuildManifest, it keeps
// the missing objects listed. lacksDocuments is set for a tenant of ListTenantsWithoutDocuments.
func (s *Store) AcceptOutdatedRoot(ctx context.Context, tenant string, lacksDocuments bool) (isAccepted bool, _ error) {
	rootDocument, now := s.getRootDocument(tenant), s.environment.Now()
	state, err := rootDocument.ReadStoredState(ctx)
	isCorrupt := state.Document.Exists() && state.Document.Version == 0
	if err != nil || isCorrupt || state.Document.Version >= state.Marker.Value.Version && !lacksDocuments {
		return false, err
	}
	version, accepted := rootDocument.GetReplacementVersion(state, now), state.Document.Value
	// The lost versions may have counted ingestion, and recorded expiries.
	accepted.Ingestion = IngestionCounter{ResetVersion: version}
	accepted.Expiries = []model.Expiry{model.NewUnknownExpiry(getUnknownEnd(now))}
	if outdated := accepted.Removals; outdated != nil {
		accepted.Removals = new(accepted.deriveRemovalRecord(now))
		accepted.Removals.Deletions = outdated.Deletions
	}
	return true, rootDocument.ReplaceValue(ctx, state, version, accepted)
}

// ListTenantsWithoutDocuments returns the tenants that have objects, but neither a root nor a version marker.
func (s *Store) ListTenantsWithoutDocuments(ctx context.Context) (tenants []string, err error) {
	isSeen := map[string]bool{}
	for _, prefix := range []string{manifestPrefix, markerPrefix + manifestPrefix, tenantPrefix} {
		err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			if tenant, isRoot := ParseManifestKey(strings.TrimPrefix(info.Key, markerPrefix)); isRoot {
				isSeen[tenant] = true
			} else if tenant, isTenantObject := ParseKeyTenant(info.Key); isTenantObject && !isSeen[tenant] {
				if _, isSeen[tenant] = parseObjectKey(tenant, info.Key); isSeen[tenant] {
					tenants = append(tenants, tenant)
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return tenants, nil
}
