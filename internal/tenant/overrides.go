package tenant

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/model"
	"ringlog/internal/status"
)

// OverridesFile holds overrides for many tenants, in the form of the configuration file's tenants section.
type OverridesFile struct {
	Tenants Sections `yaml:"tenants" json:"tenants"`
}

// ParseOverridesFile parses YAML or JSON. An error names its line.
func ParseOverridesFile(content []byte) (OverridesFile, error) {
	var file OverridesFile
	err := decodeStrictYAML(content, &file)
	return file, err
}

// MergeOverrides sets the values of file in one transaction, and keeps all other overrides. A shorter retention needs isConfirmed.
func (r *Registry) MergeOverrides(ctx context.Context, file OverridesFile, isConfirmed bool) error {
	var tenants []string
	for _, id := range slices.Sorted(maps.Keys(file.Tenants)) {
		tenants = append(tenants, string(id))
	}
	return r.updateTenants(ctx, tenants, isConfirmed, func(tenant string, current Overrides) (Overrides, error) {
		return current.Merge(file.Tenants[ID(tenant)]), nil
	})
}

// UpdateOverrides replaces the overrides of tenant, which take precedence over the configuration file, with the result
// of modify. modify may be called several times, and must be idempotent. A shorter retention needs isConfirmed.
func (r *Registry) UpdateOverrides(ctx context.Context, tenant string, isConfirmed bool, modify func(Overrides) (Overrides, error)) error {
	return r.updateTenants(ctx, []string{tenant}, isConfirmed, func(_ string, current Overrides) (Overrides, error) { return modify(current) })
}

// updateTenants is UpdateOverrides for all of tenants, or for none.
func (r *Registry) updateTenants(ctx context.Context, tenants []string, isConfirmed bool, modify func(string, Overrides) (Overrides, error)) error {
	for _, tenant := range tenants {
		if err := model.ValidateTenantID(tenant); err != nil {
			return status.Errorf(status.InvalidArgument, "%w", err)
		}
	}
	return r.update(ctx, func(t *transaction) error {
		before := t.registryContent
		for _, tenant := range tenants {
			previous := before.getOverrides(tenant)
			next, err := modify(tenant, previous)
			switch {
			case err != nil:
				return err
			case next == previous:
			case !isConfirmed && !next.StreamRetention.Equal(previous.StreamRetention):
				return NewUnconfirmedError("this changes retention_stream of tenant %q, which deletes the lines that are older than the new period of their stream", tenant)
			case next == Overrides{}:
				delete(t.editPage(getPageIndex(tenant)).Overrides, tenant)
			default:
				t.editPage(getPageIndex(tenant)).Overrides[tenant] = next
			}
		}
		if isConfirmed {
			return nil
		}
		return checkNotShortened(&before, &t.registryContent, tenants)
	})
}
