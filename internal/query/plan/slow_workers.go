package plan

import (
	"maps"
	"sync"
	"time"

	"ringlog/internal/model"
)

const (
	// A worker is avoided for minAvoidanceTime. That doubles, up to maxAvoidanceTime, each time that it is still slow afterwards.
	minAvoidanceTime = 5 * time.Second
	maxAvoidanceTime = 20 * time.Second
	// suspicionTime follows the avoidance.
	suspicionTime = 30 * time.Second
	// nodesPerSlowWorker bounds the slow workers, of which there may always be one. When more are slow, the cause is overload,
	// and moving their tasks away from their caches would add to it.
	nodesPerSlowWorker = 8
)

// slowWorkers remembers, across queries, the nodes whose tasks have lost to their hedges. Queries avoid such a node for a while.
// It then gets tasks again, but is a suspect: each of them that is late is hedged. The zero value is ready for concurrent use.
type slowWorkers struct {
	mutex      sync.Mutex
	avoidances map[model.NodeID]avoidance
}

type avoidance struct {
	end      time.Time
	duration time.Duration
}

func (a avoidance) isExpired(now time.Time) bool { return now.Sub(a.end) >= suspicionTime }

// markSlow records that a hedge has finished before a task of the node id, in a ring of nodeCount nodes.
func (w *slowWorkers) markSlow(id model.NodeID, nodeCount int) {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.avoidances, func(_ model.NodeID, listed avoidance) bool { return listed.isExpired(now) })
	previous, isListed := w.avoidances[id]
	if now.Before(previous.end) || !isListed && len(w.avoidances) >= max(nodeCount/nodesPerSlowWorker, 1) {
		return
	}
	if w.avoidances == nil {
		w.avoidances = map[model.NodeID]avoidance{}
	}
	duration := min(max(2*previous.duration, minAvoidanceTime), maxAvoidanceTime)
	w.avoidances[id] = avoidance{now.Add(duration), duration}
}

// isSuspect is also true while the node is avoided.
func (w *slowWorkers) isSuspect(id model.NodeID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	listed, isListed := w.avoidances[id]
	return isListed && !listed.isExpired(time.Now())
}

func (w *slowWorkers) listAvoided() map[model.NodeID]bool {
	now, avoided := time.Now(), map[model.NodeID]bool{}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, listed := range w.avoidances {
		if now.Before(listed.end) {
			avoided[id] = true
		}
	}
	return avoided
}
