package node

import "ringlog/internal/model"

// isInOtherZone is false for a node that the ring does not list.
func (s *services) isInOtherZone(id model.NodeID) bool {
	current := s.rings.Current()
	if current == nil {
		return false
	}
	other, exists := current.GetNode(id)
	return exists && other.Zone != s.identity.Zone
}
