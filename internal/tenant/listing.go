package tenant

import (
	"maps"
	"slices"
)

// ListNamedTenants returns the tenants that the file or the bucket gives limits, a token or a lifecycle. It may repeat some.
func (s *Store) ListNamedTenants() []string {
	tenants := slices.Collect(maps.Keys(s.ListBaselines()))
	for _, current := range s.content.Load().pages {
		tenants = slices.AppendSeq(tenants, maps.Keys(current.Lifecycles))
		for _, token := range current.Tokens {
			if token.Tenant != "" {
				tenants = append(tenants, token.Tenant)
			}
		}
	}
	return tenants
}

// FindChanges returns the tenants of sections that have no overrides, and the others whose overrides would change, in order.
func (r *Registry) FindChanges(sections Sections) (newIDs, changedIDs []ID) {
	content := r.content.Load()
	for _, id := range slices.Sorted(maps.Keys(sections)) {
		if previous, exists := content.pages[getPageIndex(string(id))].Overrides[string(id)]; !exists {
			newIDs = append(newIDs, id)
		} else if previous.Merge(sections[id]) != previous {
			changedIDs = append(changedIDs, id)
		}
	}
	return newIDs, changedIDs
}
