package plan

import (
	"fmt"
	"slices"
	"testing"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/placement"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/quorum"
	"ringlog/internal/ring"
	"ringlog/internal/ring/ringtest"
)

// routeAll returns the indexes of sources by node, in a ring of healthy nodes.
func routeAll(t *testing.T, nodes []ring.Node, sources []Source) map[model.NodeID][]int {
	coordinator := NewCoordinator(Config{
		Rings: ring.NewStaticProvider(ringtest.NewRing(t, nodes)), Peers: peer.NewNodes(func(model.Peer) bool { return true }),
	})
	indexes := make([]int, len(sources))
	for index := range indexes {
		indexes[index] = index
	}
	return (&Query{coordinator: coordinator, tenant: "acme"}).newRouter().routeSources(sources, indexes, nil)
}

func TestReplacingANodeMovesOnlyItsParts(t *testing.T) {
	nodes := ringtest.NewNodes(31)
	builders := nodes[:30]
	sources := make([]Source, 100*len(builders))
	for index := range sources {
		object := &catalog.Object{PlacementKey: placement.GetNodeKey(builders[index%len(builders)].ID)}
		sources[index].Section = &snapshot.Section{Key: fmt.Sprint(index), Object: object}
	}
	successors := map[model.NodeID]bool{}
	for node, indexes := range routeAll(t, nodes[1:], sources) {
		for _, index := range indexes {
			if builder := builders[index%len(builders)].ID; builder == nodes[0].ID {
				successors[node] = true
			} else if node != builder {
				t.Fatalf("part %d: expected its builder %s, actual %s", index, builder, node)
			}
		}
	}
	if len(successors) < 8 || successors[nodes[0].ID] {
		t.Errorf("expected the parts of %s on all other workers, actual %v", nodes[0].ID, successors)
	}
}

func TestRecordsGoToTheFirstHolderUnlessTheyAreMany(t *testing.T) {
	nodes := ringtest.NewNodes(3)
	record := &quorum.ListedRecord{RawBytes: recordGroupWeight / 8, Holders: []model.NodeID{nodes[2].ID, nodes[0].ID}}
	for _, expected := range [][2]int{{8, 0}, {400, 400}} {
		routes := routeAll(t, nodes, slices.Repeat([]Source{{Record: record}}, expected[0]+expected[1]))
		if actual := [2]int{len(routes[record.Holders[0]]), len(routes[record.Holders[1]])}; actual != expected {
			t.Errorf("records of each holder: expected %v, actual %v", expected, actual)
		}
	}
}
