package verify

import (
	"context"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/storage/merge"
)

// CheckObject decodes the whole data object stored. listed is its entry in a manifest, or nil if it has none.
func CheckObject(ctx context.Context, store *catalog.Store, stored bucket.ObjectInfo, listed *catalog.Object) error {
	footer, err := merge.ReadTenantFooter(ctx, store.Bucket(), stored.Key, stored.Size)
	if err != nil {
		return err
	}
	if listed != nil {
		if err := compareWithManifest(*listed, stored.Size, footer); err != nil {
			return err
		}
	}
	for _, summary := range footer.Sections {
		section := merge.Section{Key: stored.Key, Summary: summary, IsJoined: footer.IsJoined}
		if err := CheckSection(ctx, store, nil, section); err != nil {
			return err
		}
	}
	return nil
}
