package compactor

import (
	"context"
	"fmt"

	"ringlog/internal/catalog"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// FindHarmlessCutoff returns a timestamp, at most the end of deletion, up to which deletion selects no entry in the manifest of tenant.
func (c *Compactor) FindHarmlessCutoff(ctx context.Context, tenant string, deletion model.Deletion) (cutoff int64, _ error) {
	exclusions, err := logql.CompileDeletions(model.Deletions{deletion})
	if err != nil {
		return 0, err
	}
	cutoff = deletion.TimeRange.Max
	err = catalog.RetryConflicts(func() error {
		manifest, err := c.store.ReadManifest(ctx, tenant)
		if err != nil {
			return err
		}
		for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: deletion.TimeRange}) {
			var count int64
			if err == nil && object.Section.TimeRange.Min <= cutoff {
				count, err = c.merger.CountExcludedEntries(ctx, merge.Section{Key: object.Key(), Summary: object.Section, IsDense: object.IsDense}, exclusions)
			}
			if err != nil {
				return err
			}
			if count > 0 {
				cutoff = object.Section.TimeRange.Min - 1
			}
		}
		return nil
	})
	if err != nil {
		return 0, fmt.Errorf("search the objects of tenant %q: %w", tenant, err)
	}
	return cutoff, nil
}
