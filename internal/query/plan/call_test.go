package plan

import (
	"testing"

	"ringlog/internal/model"
)

func TestBatchesBecomeLateWhileMostAreOnAStalledNode(t *testing.T) {
	for expected, nodes := range [][]model.NodeID{{"a", "a"}, {"a", "a", "a", "b"}, {"a", "a", "b", "b", "c"}} {
		var queues [][]batch
		for _, node := range nodes {
			queues = append(queues, []batch{{node: node}})
		}
		if actual := countSamples(queues); actual != expected {
			t.Errorf("queues on %v: expected lateness after %d finished batches, actual %d", nodes, expected, actual)
		}
	}
}
