package catalog

import (
	"context"
	"errors"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// A level-0 object holds sections of many tenants, and its partition cannot retire before the ledger lists it. If one
// tenant's manifest is damaged, its section is therefore deferred: it is copied to an object of its own, the tenant's
// version marker records that, and the ledger lists the level-0 object. The tenant's queries then fail until its manifest
// covers every deferred section, whichever way it is repaired.

// deferredPrefix is below level0Prefix, so that a backup copies both kinds of objects at the same points.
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

// ListDeferred returns the stored deferred sections of tenant.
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

// RecordDeferral makes GetManifest fail for tenant until a later CoverDeferrals. The caller has uploaded the sections.
func (s *Store) RecordDeferral(ctx context.Context, tenant string) error {
	_, err := s.getRootDocument(tenant).marker.ReadAndUpdate(ctx, markerSnapshot{}, func(current markerSnapshot, _ bool) (*versionMarker, error) {
		current.Value.DeferralCount++
		return &current.Value, nil
	})
	if errors.Is(err, errCorruptDocument) {
		// Every read fails until a rebuild replaces the marker, and that records a deferral.
		return nil
	}
	return err
}

// CheckCompleteness returns document.ErrDamaged if m may lack deferred sections.
func (m *Manifest) CheckCompleteness() error {
	if m.deferralCount == 0 {
		return nil
	}
	key := ManifestKey(m.tenant)
	return document.NewDamageError(key, "lacks the lines that were flushed while it was damaged; if that lasts, run 'ringlog admin rebuild %s'", key)
}

// CoverDeferrals records that the manifest covers the deferrals that preceded the read of m. The caller has since listed
// the deferred sections, and committed them.
func (m *Manifest) CoverDeferrals(ctx context.Context) error {
	if m.deferralCount == 0 {
		return nil
	}
	_, err := m.store.getRootDocument(m.tenant).marker.ReadAndUpdate(ctx, markerSnapshot{}, func(current markerSnapshot, _ bool) (*versionMarker, error) {
		if current.Value.CoveredDeferralCount >= m.deferralCount || current.Value.DeferralCount < m.deferralCount {
			return nil, nil
		}
		current.Value.CoveredDeferralCount = m.deferralCount
		return &current.Value, nil
	})
	return err
}
