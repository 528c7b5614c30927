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

func createManifestMarkers(ctx context.Context, store bucket.Bucket) error {
	return newCatalog(store).CreateMissingMarkers(ctx)
}

func listSettings(context.Context, bucket.Bucket) ([]string, error) {
	return []string{"settings/root.json"}, nil
}

func loadSettings(ctx context.Context, store bucket.Bucket, _ string) ([]catalog.Object, error) {
	return nil, tenant.NewRegistry(store).Verify(ctx)
}
