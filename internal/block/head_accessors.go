package block

import "ringlog/internal/block/frame"

// ListMetadataNames returns the sorted metadata names of the block. They are incomplete if the head does not list them.
func (r *Rows) ListMetadataNames() (names *frame.Strings, isComplete bool) {
	return &r.metadataNames.list, !r.metadataNames.isUnlisted
}

// GetIdentity returns the Origin and the Occurrence of row. It requires PartIdentity.
func (r *Rows) GetIdentity(row uint32) (origin uint64, occurrence uint32) {
	return r.getPush(row).origin, uint32(r.occurrences[row])
}
