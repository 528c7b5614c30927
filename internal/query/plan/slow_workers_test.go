package plan

import (
	"testing"
	"testing/synctest"
	"time"

	"ringlog/internal/model"
)

func TestOnlyFewWorkersAreAvoidedAndOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers slowWorkers
		for _, expected := range []time.Duration{5 * time.Second, 10 * time.Second, 20 * time.Second, 20 * time.Second} {
			for _, id := range []model.NodeID{"first", "first", "second"} {
				workers.markSlow(id, 3)
			}
			time.Sleep(expected - time.Nanosecond)
			if actual := workers.listAvoided(); len(actual) != 1 || !actual["first"] {
				t.Fatalf("expected only the first node to be avoided for %v, actual %v", expected, actual)
			}
			time.Sleep(time.Nanosecond)
			if actual := workers.listAvoided(); len(actual) != 0 || !workers.isSuspect("first") {
				t.Fatalf("expected a suspect and no avoided node after %v, actual %v", expected, actual)
			}
		}
		time.Sleep(ejectionRetention)
		if workers.markSlow("second", 3); workers.isSuspect("first") || !workers.listAvoided()["second"] {
			t.Error("expected the second node to replace the first after its suspicion")
		}
	})
}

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
