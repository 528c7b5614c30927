package catalog

import "context"

// RequireRebuild raises the marker of tenant, also a corrupt one, above every version of its root. No restored root or page then
// makes the manifest readable, so neither a query nor garbage collection uses it before RebuildManifest.
func (s *Store) RequireRebuild(ctx context.Context, tenant string) error {
	state, err := s.getRootDocument(tenant).ReadStoredState(ctx)
	if err != nil {
		return err
	}
	return s.raiseMarkerAboveRoot(ctx, tenant, state)
}

// NeedsMarkerReplacement reports whether the marker of tenant is corrupt and its root is corrupt or missing. In that state, no
// document can record a deferral.
func (s *Store) NeedsMarkerReplacement(ctx context.Context, tenant string) (bool, error) {
	state, err := s.getRootDocument(tenant).ReadStoredState(ctx)
	return err == nil && needsMarkerReplacement(state), err
}

func needsMarkerReplacement(state rootState) bool {
	return state.IsMarkerCorrupt && state.Document.Version == 0
}

// ReplaceCorruptMarker is RequireRebuild if NeedsMarkerReplacement and then isConfirmed report true, and otherwise does nothing.
func (s *Store) ReplaceCorruptMarker(ctx context.Context, tenant string, isConfirmed func() bool) (isReplaced bool, _ error) {
	state, err := s.getRootDocument(tenant).ReadStoredState(ctx)
	if err != nil || !needsMarkerReplacement(state) || !isConfirmed() {
		return false, err
	}
	return true, s.raiseMarkerAboveRoot(ctx, tenant, state)
}

func (s *Store) raiseMarkerAboveRoot(ctx context.Context, tenant string, state rootState) error {
	rootDocument := s.getRootDocument(tenant)
	if state.IsMarkerCorrupt {
		state.Marker.Value.Payload.DeferralCount = 1 // It may have named a deferred section.
	}
	required := rootSnapshot{Value: state.Document.Value, Version: rootDocument.GetReplacementVersion(state, s.environment.Now())}
	_, err := rootDocument.RaiseMarker(ctx, state.Marker, required)
	return err
}
