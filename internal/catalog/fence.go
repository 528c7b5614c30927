package catalog

import (
	"context"
	"slices"
)

// FenceCommits gives the root of each selected tenant a new version with the same content. A conditional PUT that is in
// flight then fails, and its commit evaluates Change.CheckPrecondition again. It skips damaged manifests, and continues
// after the error of a tenant.
func (s *Store) FenceCommits(ctx context.Context, isSelected func(tenant string) bool) error {
	tenants, err := s.ListTenants(ctx)
	if err != nil {
		return err
	}
	tenants = slices.DeleteFunc(tenants, func(tenant string) bool { return !isSelected(tenant) })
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
