package compactor

import "ringlog/internal/model"

// ListOwnerCandidates returns at least one node that may run job, in order of preference.
func (c *Compactor) ListOwnerCandidates(job string) []model.NodeID {
	return c.listReachableOwners(job, maxOwnerCandidates)
}
