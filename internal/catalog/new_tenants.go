package catalog

import (
	"context"
	"errors"
	"strings"

	"ringlog/internal/bucket"
)

// A tenant without a root is new only if it has no version marker, no object and no deferred section either (I10). That proof takes
// three listings, each billed like a PUT. The new tenants of one publication share them.

const (
	minSharedListingTenants = 8
	// A shared listing ends after listedKeysPerTenant keys, a quarter of a response, for each tenant that may still be new. Its
	// requests are sequential, so it also ends after maxSharedListingKeys. Each tenant then needs its own listings.
	listedKeysPerTenant = 250
	// Each listing of a tenant is a request to every endpoint, which takes the CPU time of listedKeysPerEndpoint keys.
	listedKeysPerEndpoint = 100
	maxSharedListingKeys  = 200_000
)

var errListingTooLong = errors.New("the shared listing costs more than those of each tenant")

type newTenantsKey struct{}

// WithNewTenants returns a context in which the first transaction of each new one of tenants needs no listing. It is
// for one publication.
func (s *Store) WithNewTenants(ctx context.Context, tenants []string) context.Context {
	isNew := map[string]bool{}
	for _, tenant := range tenants {
		if !s.HasSeenManifest(tenant) {
			isNew[encodeTenant(tenant)] = true
		}
	}
	if len(isNew) < minSharedListingTenants {
		return ctx
	}
	keysPerTenant := max(listedKeysPerTenant, s.endpointCount*listedKeysPerEndpoint)
	for _, prefix := range []string{markerPrefix + manifestPrefix, deferredPrefix, tenantPrefix} {
		keyCount := 0
		if err := s.bucket.List(ctx, prefix, func(info bucket.ObjectInfo) error {
			component, _, _ := strings.Cut(strings.TrimPrefix(info.Key, prefix), "/")
			delete(isNew, component)
			if keyCount++; keyCount > min(len(isNew)*keysPerTenant, maxSharedListingKeys) {
				return errListingTooLong
			}
			return nil
		}); err != nil {
			return ctx
		}
	}
	return context.WithValue(ctx, newTenantsKey{}, isNew)
}

// HasSeenManifest reports whether s knows without a request that tenant has a manifest.
func (s *Store) HasSeenManifest(tenant string) bool { return s.versions.HasSeen(ManifestKey(tenant)) }

// wasTenantNew reports whether the listings of WithNewTenants have found nothing of tenant.
func wasTenantNew(ctx context.Context, tenant string) bool {
	isNew, _ := ctx.Value(newTenantsKey{}).(map[string]bool)
	return isNew[encodeTenant(tenant)]
}

// readManifestUnlessNew is ReadManifest for a caller that creates a missing root. Its conditional PUT finds one that exists by now.
func (s *Store) readManifestUnlessNew(ctx context.Context, tenant string) (*Manifest, error) {
	if wasTenantNew(ctx, tenant) && !s.HasSeenManifest(tenant) {
		if manifest, err := s.PeekManifest(ctx, tenant); err == nil && manifest.Version() == 0 {
			return manifest, nil
		}
	}
	return s.readManifest(ctx, tenant, s.getCommittedRoot(tenant))
}

// CreateManifests gives each of tenants a root and a version marker, so that reading its manifest needs no listing. It skips
// damaged ones.
func (s *Store) CreateManifests(ctx context.Context, tenants []string) error {
	ctx = s.WithNewTenants(ctx, tenants)
	return s.environment.RunTasks(len(tenants), maxParallelPageReads, func(index int) error {
		transaction, err := s.Begin(ctx, tenants[index])
		if err == nil {
			err = s.getRootDocument(tenants[index]).MarkSnapshot(ctx, transaction.snapshot)
		}
		if IsDamage(err) {
			return nil
		}
		return err
	})
}
