package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// storedState is what the bucket holds of a document in any state.
type storedState[Value any] struct {
	// document has only its ETag if the object is corrupt, and so has marker.
	document        document.Snapshot[Value]
	marker          markerSnapshot
	isMarkerCorrupt bool
}

// readLeniently returns the snapshot of d, or only its ETag if the object is corrupt.
func readLeniently[Value any](ctx context.Context, d document.Document[Value]) (snapshot document.Snapshot[Value], isCorrupt bool, err error) {
	data, etag, err := d.Bucket.Get(ctx, d.Key, "")
	if errors.Is(err, bucket.ErrNotFound) {
		return snapshot, false, nil
	}
	if err != nil {
		return snapshot, false, err
	}
	value, version, err := d.Codec.Decode(data)
	if err == nil {
		snapshot = document.Snapshot[Value]{Value: value, Version: version}
	}
	snapshot.ETag = etag
	return snapshot, err != nil, nil
}

func (d markedDocument[Value]) readStoredState(ctx context.Context) (state storedState[Value], err error) {
	if state.document, _, err = readLeniently(ctx, d.Document); err == nil {
		state.marker, state.isMarkerCorrupt, err = readLeniently(ctx, d.marker)
	}
	return state, err
}

// getRebuiltVersion is at least the time in microseconds, so that it exceeds every earlier version even if no record of
// those remains.
func (d markedDocument[Value]) getRebuiltVersion(state storedState[Value]) uint64 {
	return 1 + max(state.document.Version, state.marker.Value.Version, d.store.versions.getKnown(d.Key).version,
		uint64(max(0, d.store.environment.Now().UnixMicro())))
}

// replaceValue overwrites the document of state by value at version, and marks that. It returns ErrSuperseded if the
// document has changed, also if that change was rolled back. With hasDeferral, the same write of the marker records a deferral.
func (d markedDocument[Value]) replaceValue(ctx context.Context, state storedState[Value], version uint64, value Value, hasDeferral bool) error {
	previous := document.Snapshot[Value]{ETag: state.document.ETag, Version: version - 1}
	written, err := d.Update(ctx, previous, func(current document.Snapshot[Value], _ bool) (*Value, error) {
		if current.ETag != previous.ETag {
			return nil, ErrSuperseded
		}
		return &value, nil
	})
	if errors.Is(err, document.ErrDamaged) {
		// The PUT has not applied, so the read after it found a version below previous.Version.
		return errors.Join(ErrSuperseded, err)
	}
	if err != nil {
		return err
	}
	marker, _, err := readLeniently(ctx, d.marker)
	if err != nil {
		return err
	}
	hasMissedCommit := false
	marker, err = d.marker.Update(ctx, marker, func(current markerSnapshot, _ bool) (*versionMarker, error) {
		if current.Value.Version >= written.Version {
			return nil, nil
		}
		hasMissedCommit = current.Value.Version > max(state.document.Version, state.marker.Value.Version)
		next := advanceMarker(&current.Value, written)
		if hasDeferral {
			next.DeferralCount++
		}
		return next, nil
	})
	if err != nil {
		return err
	}
	d.store.versions.observeVersion(d.Key, written.Version, marker)
	if hasMissedCommit {
		return ErrSuperseded
	}
	return d.checkMarkedHash(marker, written)
}

// RebuildLedger replaces a partition's ledger by the IDs that it or its marker still lists. The other level-0 objects
// that are stored are published again, which only adds copies that compaction removes.
func (s *Store) RebuildLedger(ctx context.Context, partition model.PartitionID) error {
	ledger := s.getLedgerDocument(partition)
	state, err := ledger.readStoredState(ctx)
	if err != nil {
		return err
	}
	published := state.document.Value.Union(state.marker.Value.Published)
	return ledger.replaceValue(ctx, state, ledger.getRebuiltVersion(state), published, false)
}

// UnmarkPublished rebuilds a partition's ledger without ids, and removes them from its marker. No node may use the bucket,
// since nodes rely on a ledger that only grows. If it is interrupted, it must be repeated.
func (s *Store) UnmarkPublished(ctx context.Context, partition model.PartitionID, ids model.IDSet) error {
	ledger := s.getLedgerDocument(partition)
	state, err := ledger.readStoredState(ctx)
	if err != nil {
		return err
	}
	published := state.document.Value.Union(state.marker.Value.Published).Subtract(ids)
	if err := ledger.replaceValue(ctx, state, ledger.getRebuiltVersion(state), published, false); err != nil {
		return err
	}
	_, err = ledger.marker.ReadAndUpdate(ctx, markerSnapshot{}, func(current markerSnapshot, _ bool) (*versionMarker, error) {
		current.Value.Published = current.Value.Published.Subtract(ids)
		current.Value.SectionUpdateCount++
		return &current.Value, nil
	})
	return err
}

// VisitStoredLevel0 calls visit with the stored level-0 objects of each partition that has any. It reads no ledger.
func (s *Store) VisitStoredLevel0(ctx context.Context, visit func([]Level0Info) error) error {
	var partitions [][]Level0Info
	err := s.listLevel0(ctx, level0Prefix, func(stored []Level0Info) error {
		partitions = append(partitions, stored)
		return nil
	})
	for index := 0; err == nil && index < len(partitions); index++ {
		err = visit(partitions[index])
	}
	return err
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
