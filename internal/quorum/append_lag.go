package quorum

import (
	"container/list"
	"sync"
	"time"

	"ringlog/internal/model"
)

const (
	// A replica lags if its oldest unanswered append is older than lagFactor times that of each other replica, plus lagMargin.
	lagFactor = 2
	lagMargin = 100 * time.Millisecond
	// laggingReplicaDelay is how long the other two replicas may be silent before the lagging one gets the record too.
	laggingReplicaDelay = 500 * time.Millisecond
)

// appendLags tracks the unanswered appends to each node. A push ends at its quorum, so no push window bounds the copies for the third
// replica. Without this bound they fill its link and its WAL queue, which all tenants share. The zero value is ready for concurrent use.
type appendLags struct {
	mutex sync.Mutex
	// startTimes holds a time.Time for each unanswered append, oldest first. It has no empty lists.
	startTimes map[model.NodeID]*list.List
}

// trackAppend registers an append that starts at now, and returns the callback that replaces done.
func (a *appendLags) trackAppend(node model.NodeID, now time.Time, done func([]byte, error)) func([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.startTimes == nil {
		a.startTimes = map[model.NodeID]*list.List{}
	}
	if a.startTimes[node] == nil {
		a.startTimes[node] = list.New()
	}
	times := a.startTimes[node]
	element := times.PushBack(now)
	return func(response []byte, err error) {
		a.mutex.Lock()
		if times.Remove(element); times.Len() == 0 {
			delete(a.startTimes, node)
		}
		a.mutex.Unlock()
		done(response, err)
	}
}

// findLaggingRank returns the rank of the one replica that lags, or noRank.
func (a *appendLags) findLaggingRank(replicas [model.ReplicaCount]model.NodeID, now time.Time) int {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	var longest, secondLongest time.Duration
	laggingRank := noRank
	for rank, node := range replicas {
		if times := a.startTimes[node]; times != nil {
			lag := now.Sub(times.Front().Value.(time.Time))
			if secondLongest = max(secondLongest, min(lag, longest)); lag > longest {
				longest, laggingRank = lag, rank
			}
		}
	}
	if longest <= lagFactor*secondLongest+lagMargin {
		return noRank
	}
	return laggingRank
}
