package replica

import "ringlog/internal/model"

// ListNoticeSections returns the sections of each unpublished level-0 object. The caller must not modify them.
func (r *Replica) ListNoticeSections() (sections [][]model.Section) {
	for _, notice := range r.notices {
		sections = append(sections, notice.Object.Sections)
	}
	return sections
}
