package catalog

import (
	"context"
)

// FenceCommits closes every epoch of each of tenants. A conditional PUT that is in flight then fails, and its commit evaluates
// Change.CheckPrecondition again. The uploads of a paused writer or of an unfinished rebuild, which may have deleted entries,
// become garbage. It skips damaged manifests, and continues after the error of a tenant.
func (s *Store) FenceCommits(ctx context.Context, tenants []string) error {
	return s.environment.RunTasks(len(tenants), maxParallelPageReads, func(index int) error {
		manifest, err := s.ReadManifest(ctx, tenants[index])
		if err == nil {
			// The epoch of a rebuild is the time of its start.
			epoch := 1 + max(manifest.snapshot.Value.Epoch+maxEpochLead, uint64(max(0, s.environment.Now().UnixMicro())))
			_, err = manifest.raiseEpochs(ctx, epoch, epoch)
		}
		if IsDamage(err) {
			return nil
		}
		return err
	})
}

// advanceVersion gives the root a new version with the same content, unless it is already newer than m.
func (m *Manifest) advanceVersion(ctx context.Context) (*Manifest, error) {
	return m.update(ctx, func(current *Manifest, _ bool) (*root, error) {
		if current.Version() > m.Version() {
			return nil, nil
		}
		return &current.snapshot.Value, nil
	})
}
