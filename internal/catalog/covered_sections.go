package catalog

import "context"

// ListCoveredSections returns the keys of the stored deferred sections of tenant that only await their deletion. It fails
// unless the manifest is intact and complete.
func (s *Store) ListCoveredSections(ctx context.Context, tenant string) (keys []string, _ error) {
	manifest, err := s.ReadManifest(ctx, tenant)
	if err == nil {
		err = manifest.CheckCompleteness()
	}
	if err != nil {
		return nil, err
	}
	stored, err := s.ListDeferred(ctx, tenant)
	if err != nil || len(stored) == 0 {
		return nil, err
	}
	marker, err := s.getRootDocument(tenant).ReadMarker(ctx)
	if err != nil {
		return nil, err
	}
	covered := newLevel0Set(marker.Value.Payload.Covered)
	for _, info := range stored {
		if covered[info.Partition].Contains(info.ID) {
			keys = append(keys, info.Key)
		}
	}
	return keys, nil
}
