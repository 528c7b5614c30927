package catalog

import "context"

// RequireRebuild raises the marker of tenant, also a corrupt one, above every version of its root. No restored root or page then
// makes the manifest readable, so neither a query nor garbage collection uses it before RebuildManifest.
func (s *Store) RequireRebuild(ctx context.Context, tenant string) error {
	rootDocument := s.getRootDocument(tenant)
	state, err := rootDocument.ReadStoredState(ctx)
	if err != nil {
		return err
	}
	if state.IsMarkerCorrupt {
		state.Marker.Value.Payload.DeferralCount = 1 // It may have named a deferred section.
	}
	required := rootSnapshot{Value: state.Document.Value, Version: rootDocument.GetReplacementVersion(state, s.environment.Now())}
	_, err = rootDocument.RaiseMarker(ctx, state.Marker, required)
	return err
}
