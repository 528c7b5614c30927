package layout

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/tenant"
)

// newCatalog returns a catalog with empty caches, so that it reads each page from store.
func newCatalog(store bucket.Bucket) *catalog.Store {
	return catalog.NewStore(catalog.Config{Bucket: store})
}

func listManifests(ctx context.Context, store bucket.Bucket) (keys []string, _ error) {
	tenantIDs, _, err := newCatalog(store).ListDocuments(ctx)
	for _, tenantID := range tenantIDs {
		keys = append(keys, catalog.ManifestKey(tenantID))
	}
	return keys, err
}

// loadManifest fails for a manifest that lacks deferred sections, whose lines are only under level0/.
func loadManifest(ctx context.Context, store bucket.Bucket, rootKey string) ([]catalog.Object, error) {
	tenantID, _ := catalog.ParseManifestKey(rootKey)
	manifest, err := newCatalog(store).ReadManifest(ctx, tenantID)
	if err != nil {
		return nil, err
	}
	if err := manifest.CheckCompleteness(); err != nil {
		return nil, err
	}
	return manifest.ListObjects(ctx, model.AllTime)
}

// createManifestMarkers also covers the deferrals that a root records, since loadManifest has found them covered.
func createManifestMarkers(ctx context.Context, store bucket.Bucket) error {
	const maxParallelTenants = 32
	manifests := newCatalog(store)
	if err := manifests.CreateMissingMarkers(ctx); err != nil {
		return err
	}
	tenantIDs, err := manifests.ListTenants(ctx)
	if err != nil {
		return err
	}
	return manifests.Environment().RunUntilError(ctx, len(tenantIDs), maxParallelTenants, func(ctx context.Context, index int) error {
		manifest, err := manifests.ReadManifest(ctx, tenantIDs[index])
		if err != nil || manifest.CheckCompleteness() == nil {
			return err
		}
		return manifest.CoverDeferrals(ctx, func(stored []catalog.Level0Info) (bool, error) { return len(stored) == 0, nil })
	})
}

func listSettings(context.Context, bucket.Bucket) ([]string, error) {
	return []string{"settings/root.json"}, nil
}

func loadSettings(ctx context.Context, store bucket.Bucket, _ string) ([]catalog.Object, error) {
	return nil, tenant.NewRegistry(store).Verify(ctx)
}
