package plan

import (
	"maps"
	"sync"
	"time"

	"ringlog/internal/model"
)

const (
	// A worker is avoided for minEjectionTime. That doubles, up to maxEjectionTime, each time that it is still slow afterwards.
	minEjectionTime = 5 * time.Second
	maxEjectionTime = 20 * time.Second
	// ejectionRetention is how long an ejection is kept after its end. Until then, each late task of the worker is hedged.
	ejectionRetention = 30 * time.Second
	// nodesPerSlowWorker bounds the slow workers, of which there may always be one. When more are slow, the cause is overload,
	// and moving their tasks away from their caches would add to it.
	nodesPerSlowWorker = 8
)

// slowWorkers remembers, across queries, the nodes whose tasks have lost to their hedges. Queries avoid such a node for a while.
// It then gets tasks again, but is a suspect: each of them that is late is hedged. The zero value is ready for concurrent use.
type slowWorkers struct {
	mutex     sync.Mutex
	ejections map[model.NodeID]ejection
}

type ejection struct {
	end      time.Time
	duration time.Duration
}

func (a ejection) isExpired(now time.Time) bool { return now.Sub(a.end) >= ejectionRetention }

// markSlow records that a hedge has finished before a task of the node id, in a ring of nodeCount nodes.
func (w *slowWorkers) markSlow(id model.NodeID, nodeCount int) {
	now := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	maps.DeleteFunc(w.ejections, func(_ model.NodeID, listed ejection) bool { return listed.isExpired(now) })
	previous, isListed := w.ejections[id]
	if now.Before(previous.end) || !isListed && len(w.ejections) >= max(nodeCount/nodesPerSlowWorker, 1) {
		return
	}
	if w.ejections == nil {
		w.ejections = map[model.NodeID]ejection{}
	}
	duration := min(max(2*previous.duration, minEjectionTime), maxEjectionTime)
	w.ejections[id] = ejection{now.Add(duration), duration}
}

// isSuspect is also true while the node is avoided.
func (w *slowWorkers) isSuspect(id model.NodeID) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	listed, isListed := w.ejections[id]
	return isListed && !listed.isExpired(time.Now())
}

func (w *slowWorkers) listAvoided() map[model.NodeID]bool {
	now, avoided := time.Now(), map[model.NodeID]bool{}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for id, listed := range w.ejections {
		if now.Before(listed.end) {
			avoided[id] = true
		}
	}
	return avoided
}
