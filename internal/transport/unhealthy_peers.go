package transport

import (
	"slices"

	"ringlog/internal/model"
)

// ListUnhealthyPeers returns the sorted IDs of the peers for which IsHealthy is false.
func (c *Client) ListUnhealthyPeers() (ids []model.NodeID) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	for key, l := range c.links {
		if l.isUnhealthy.Load() {
			ids = append(ids, key.peer.ID)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
