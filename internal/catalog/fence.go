package catalog

import (
	"context"
)

// FenceCommits gives the root of each of tenants a new version with the same content. A conditional PUT that is in
// flight then fails, and its commit evaluates Change.CheckPrecondition again. It skips damaged manifests, and continues
// after the error of a tenant.
func (s *Store) FenceCommits(ctx context.Context, tenants []string) error {
	return s.environment.RunTasks(len(tenants), maxParallelPageReads, func(index int) error {
		manifest, err := s.ReadManifest(ctx, tenants[index])
		if err == nil {
			err = manifest.advanceVersion(ctx)
		}
		if IsDamage(err) {
			return nil
		}
		return err
	})
}

// advanceVersion gives the root a new version with the same content, unless it is already newer than m.
func (m *Manifest) advanceVersion(ctx context.Context) error {
	_, err := m.update(ctx, func(current *Manifest, _ bool) (*root, error) {
		if current.Version() > m.Version() {
			return nil, nil
		}
		return &current.snapshot.Value, nil
	})
	return err
}
