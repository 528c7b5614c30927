package verify

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// CheckObject decodes the whole data object stored. listed is its entry in a manifest, or nil if it has none.
func CheckObject(ctx context.Context, store *catalog.Store, stored bucket.ObjectInfo, listed *catalog.Object) error {
	if _, _, isLevel0 := catalog.ParseLevel0Key(stored.Key); isLevel0 {
		if _, err := readFooterCopies(ctx, store, stored); err != nil {
			return err
		}
	}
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

// readFooterCopies returns the sections of a level-0 object, unless its footer or the copy in its header is corrupt.
func readFooterCopies(ctx context.Context, store *catalog.Store, stored bucket.ObjectInfo) ([]model.Section, error) {
	read := merge.NewBucketReader(ctx, store.Bucket(), stored.Key)
	sections, err := block.ReadSections(stored.Size, read)
	if err == nil {
		err = block.VerifyHeader(stored.Size, read, sections)
	}
	if err == nil {
		return sections, nil
	}
	if errors.Is(err, block.ErrCorrupt) {
		if _, recoveryError := block.RecoverSections(stored.Size, read); recoveryError == nil {
			err = fmt.Errorf("%w; one copy of its footer is intact, from which 'ringlog admin compact' publishes it", err)
		}
	}
	return nil, fmt.Errorf("object %s: %w", stored.Key, err)
}
