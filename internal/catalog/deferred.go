package catalog

import (
	"context"
	"errors"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// A level-0 object holds sections of many tenants, and its partition cannot retire before the ledger lists it. If one
// tenant's manifest is damaged, its section is therefore deferred: it is copied to an object of its own, the tenant's
// version marker names it, and the ledger lists the level-0 object. The tenant's queries then fail until its manifest
// covers every deferred section, whichever way it is repaired. A section is deleted only after the marker has stopped naming
// it, so a named one that is not stored is lost.
//
// The damage may exist only in this node's reads, while other nodes answer queries. Every function here therefore fails unless
// the bucket has stored its change, and the replicas keep the notice of a level-0 object until then.

// maxCoveredRanges bounds markerPayload.Covered, apart from its last addition. A writer whose RecordSections is delayed
// beyond that reports a section as lost that is not.
const maxCoveredRanges = 128

// deferredPrefix is below level0Prefix, so that a copy of that prefix has both kinds of objects.
const deferredPrefix = level0Prefix + "deferred/"

func formatDeferredPrefix(tenant string) string { return deferredPrefix + encodeTenant(tenant) + "/" }

// DeferredKey returns the bucket key of the copy of the tenant's section of a level-0 object.
func DeferredKey(tenant string, partition model.PartitionID, id model.ID) string {
	return formatDeferredPrefix(tenant) + strings.TrimPrefix(Level0Key(partition, id), level0Prefix)
}

// ParseDeferredKey inverts DeferredKey. It returns false for any other key.
func ParseDeferredKey(key string) (tenant string, partition model.PartitionID, id model.ID, isValid bool) {
	component, name, _ := strings.Cut(strings.TrimPrefix(key, deferredPrefix), "/")
	tenant, isValid = decodeTenant(component)
	partition, id, _ = ParseLevel0Key(level0Prefix + name)
	return tenant, partition, id, isValid && DeferredKey(tenant, partition, id) == key
}

// ListDeferred returns the stored deferred sections of tenant. It may omit some, since its listing spans directories.
func (s *Store) ListDeferred(ctx context.Context, tenant string) (stored []Level0Info, err error) {
	err = s.bucket.List(ctx, formatDeferredPrefix(tenant), func(info bucket.ObjectInfo) error {
		if _, partition, id, isValid := ParseDeferredKey(info.Key); isValid {
			stored = append(stored, Level0Info{info, partition, id})
		}
		return nil
	})
	return stored, err
}

// ListDeferredTenants returns the tenants that have a stored deferred section.
func (s *Store) ListDeferredTenants(ctx context.Context) (tenants []string, err error) {
	err = s.bucket.List(ctx, deferredPrefix, func(info bucket.ObjectInfo) error {
		if tenant, _, _, isValid := ParseDeferredKey(info.Key); isValid && (tenants == nil || tenants[len(tenants)-1] != tenant) {
			tenants = append(tenants, tenant)
		}
		return nil
	})
	return tenants, err
}

// ListTenantsWithDeferrals is ListDeferredTenants, and adds the tenants whose deferred sections may all be missing. It reads
// the version marker of every tenant.
func (s *Store) ListTenantsWithDeferrals(ctx context.Context) ([]string, error) {
	var marked []string
	err := s.bucket.List(ctx, markerPrefix+manifestPrefix, func(info bucket.ObjectInfo) error {
		if tenant, isRoot := ParseManifestKey(strings.TrimPrefix(info.Key, markerPrefix)); isRoot {
			marked = append(marked, tenant)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	named := make([][]string, len(marked))
	err = s.environment.RunUntilError(ctx, len(marked), maxParallelPageReads, func(ctx context.Context, index int) error {
		marker, err := s.getRootDocument(marked[index]).Marker.Read(ctx, document.MarkerSnapshot[markerPayload]{})
		if IsUnreadable(err) || len(marker.Value.Payload.Deferred) > 0 {
			named[index] = []string{marked[index]}
			return nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	tenants, err := s.ListDeferredTenants(ctx)
	tenants = append(tenants, slices.Concat(named...)...)
	slices.Sort(tenants)
	return slices.Compact(tenants), err
}

// recoverDeferrals returns what stands for a missing version marker. That may have named any stored section.
func (s *Store) recoverDeferrals(ctx context.Context, tenant string) (marker markerPayload, _ error) {
	if wasTenantNew(ctx, tenant) && !s.HasSeenManifest(tenant) {
		return marker, nil
	}
	stored, err := s.ListDeferred(ctx, tenant)
	if len(stored) > 0 {
		marker.DeferralCount = 1
	}
	return marker, err
}

// recordInMarker applies modify, which records a deferral, to the tenant's version marker. If that is corrupt, the root
// records the deferral instead, so that it also holds if an earlier marker is restored.
func (s *Store) recordInMarker(ctx context.Context, tenant string, modify func(*markerPayload)) error {
	err := s.getRootDocument(tenant).ChangePayload(ctx, func(marker *markerPayload) bool {
		modify(marker)
		return true
	})
	if !errors.Is(err, document.ErrCorrupt) {
		return err
	}
	// The replaced version cannot be marked. The root therefore advances by one version at most: one that was rolled back
	// cannot overtake its marker.
	_, err = s.getRootDocument(tenant).ReadAndUpdate(ctx, rootSnapshot{Version: emptyRootVersion}, func(current rootSnapshot, _ bool) (*root, error) {
		if current.Value.DeferralVersion == current.Version {
			return nil, nil
		}
		current.Value.DeferralVersion = current.Version + 1
		return &current.Value, nil
	})
	return err
}

// RecordDeferral makes GetManifest fail for tenant until a later CoverDeferrals.
func (s *Store) RecordDeferral(ctx context.Context, tenant string) error {
	return s.recordInMarker(ctx, tenant, func(marker *markerPayload) { marker.DeferralCount++ })
}

// RecordSections makes GetManifest fail for tenant until CoverSections has been called for sections, which the caller has
// uploaded. That call may precede this one.
func (s *Store) RecordSections(ctx context.Context, tenant string, sections Level0Set) error {
	if err := s.ensureTenantObject(ctx, tenant); err != nil {
		return err
	}
	return s.recordInMarker(ctx, tenant, func(marker *markerPayload) {
		marker.Deferred = newLevel0Set(marker.Deferred).addAll(sections).removeAll(newLevel0Set(marker.Covered)).ListSources()
		marker.SectionUpdateCount++
	})
}

// ensureTenantObject uploads an unreferenced page unless tenant has an object. After the loss of its root and its marker, the
// tenant would otherwise count as new, and its queries would not look for deferred sections.
func (s *Store) ensureTenantObject(ctx context.Context, tenant string) error {
	err := s.listTenantObjects(ctx, tenant, func(ObjectID, bucket.ObjectInfo) error { return errObjectFound })
	if errors.Is(err, errObjectFound) {
		return nil
	}
	if err != nil {
		return err
	}
	state, err := s.getRootDocument(tenant).ReadStoredState(ctx)
	if err == nil && !state.Document.Exists() && state.Marker.Value.Version == 0 {
		// An object must not precede the first root.
		_, err = s.Begin(ctx, tenant)
	}
	if err == nil {
		_, err = s.putPage(ctx, tenant, 0, &page{})
	}
	return err
}

// CoverSections records that the deferred sections of tenant are committed or abandoned. They may then be deleted.
func (s *Store) CoverSections(ctx context.Context, tenant string, sections Level0Set) error {
	if len(sections) == 0 {
		return nil
	}
	err := s.getRootDocument(tenant).ChangePayload(ctx, func(marker *markerPayload) bool {
		covered := newLevel0Set(marker.Covered).addAll(sections)
		if covered.countRanges() > maxCoveredRanges {
			covered = sections
		}
		marker.Deferred, marker.Covered = newLevel0Set(marker.Deferred).removeAll(sections).ListSources(), covered.ListSources()
		marker.SectionUpdateCount++
		return true
	})
	if err != nil {
		return err
	}
	return s.InvalidateOnAllNodes(ctx, tenant)
}

// ListMissingSections returns the deferred sections that the marker of tenant names, but that are not stored.
func (s *Store) ListMissingSections(ctx context.Context, tenant string) (Level0Set, error) {
	before, err := s.getRootDocument(tenant).ReadMarker(ctx)
	if err != nil || len(before.Value.Payload.Deferred) == 0 {
		return nil, err
	}
	stored, err := s.ListDeferred(ctx, tenant)
	if err != nil {
		return nil, err
	}
	missing, listed := newLevel0Set(before.Value.Payload.Deferred), Level0Set{}
	for _, info := range stored {
		listed.AddID(info.Partition, info.ID)
	}
	for _, source := range missing.removeAll(listed).ListSources() {
		for id := range source.IDs.All() {
			if _, isStored, err := bucket.FindObject(ctx, s.bucket, DeferredKey(tenant, source.Partition, id)); err != nil {
				return nil, err
			} else if isStored {
				listed.AddID(source.Partition, id)
			}
		}
	}
	after, err := s.getRootDocument(tenant).ReadMarker(ctx)
	if err != nil {
		return nil, err
	}
	// A section that was covered during the listing may have been deleted.
	covered := newLevel0Set(before.Value.Payload.Deferred).removeAll(newLevel0Set(after.Value.Payload.Deferred))
	return missing.removeAll(listed).removeAll(covered), nil
}

// CheckCompleteness returns document.ErrDamaged if m may lack deferred sections.
func (m *Manifest) CheckCompleteness() error {
	if m.deferralCount == 0 && len(m.deferred) == 0 {
		return nil
	}
	key, lines := ManifestKey(m.tenant), "that were flushed while it was damaged"
	for _, source := range m.deferred {
		for id := range source.IDs.All() {
			lines = "of object " + DeferredKey(m.tenant, source.Partition, id)
			break
		}
	}
	return document.NewDamageError(key,
		"lacks the lines %s; if that lasts, 'ringlog admin verify' names the cause, or run 'ringlog admin rebuild %s'", lines, key)
}

// CoverDeferrals calls commitSections with the stored deferred sections. If that reports that none remains uncommitted, it records
// that the manifest covers the deferrals that preceded the read of m.
func (m *Manifest) CoverDeferrals(ctx context.Context, commitSections func([]Level0Info) (isComplete bool, err error)) error {
	if m.Version() > 0 && m.snapshot.Value.DeferralVersion == m.Version() {
		// Until the root changes, its deferral also stands for sections that are uploaded later. The listing must follow that.
		if _, err := m.advanceVersion(ctx); err != nil {
			return err
		}
	}
	stored, err := m.store.ListDeferred(bucket.WithRepeatedReads(ctx), m.tenant)
	if err != nil {
		return err
	}
	if isComplete, err := commitSections(stored); err != nil || !isComplete || m.deferralCount == 0 {
		return err
	}
	return m.store.getRootDocument(m.tenant).ChangePayload(ctx, func(marker *markerPayload) bool {
		isUncovered := marker.CoveredDeferralCount < m.deferralCount && marker.DeferralCount >= m.deferralCount
		marker.CoveredDeferralCount = m.deferralCount
		return isUncovered
	})
}
