package merge

import (
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// Searches scan an object on the worker that its placement key selects. A commit has that worker read each recent
// object from the bucket, unless it has built the object itself. Writers therefore look for a key that selects their
// own node.

// drawsPerWorker bounds the search for a placement key, which then fails for one object in about 3,000.
const drawsPerWorker = 8

// drawOwnPlacement calls drawKey until it returns a key that selects this node. It returns false if this node is no
// worker of tenant.
func (m *Merger) drawOwnPlacement(tenant string, drawKey func() uint64) bool {
	isWorker := map[model.NodeID]bool{}
	for drawCount := 0; drawCount < drawsPerWorker*(len(isWorker)+1); drawCount++ {
		node, _ := m.config.GetPlacementNode(tenant, drawKey())
		if isWorker[node] = true; node == m.config.NodeID {
			return true
		}
	}
	return false
}

// findOwnPlacementKey returns a catalog.Object.PlacementKey that selects this node, or 0.
func (m *Merger) findOwnPlacementKey(tenant string) (key uint64) {
	if m.drawOwnPlacement(tenant, func() uint64 {
		key = max(m.environment.Random(), 1)
		return key
	}) {
		return key
	}
	return 0
}

// findOwnObjectID replaces the ID of object, which has no PlacementKey, by a later one that selects this node. It
// reports whether there is one.
func (m *localMerge) findOwnObjectID(object *catalog.Object) bool {
	return m.drawOwnPlacement(object.Section.Tenant, func() uint64 {
		object.ID = m.newObject().ID
		return object.GetPlacementKey()
	})
}
