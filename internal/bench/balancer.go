package bench

import (
	"context"
	"math/rand/v2"
	"time"

	"ringlog/internal/wait"
)

// readinessInterval is the time between two requests for /ready of one node, and their timeout.
const readinessInterval = time.Second

// followReadiness keeps r.isUnready[nodeIndex] current until ctx ends, as the health check of a load balancer does.
func (r *run) followReadiness(ctx context.Context, nodeIndex int) {
	defer r.isUnready[nodeIndex].Store(false)
	// A thousand simultaneous checks would delay the generator's other requests.
	offset := readinessInterval * time.Duration(nodeIndex) / time.Duration(len(r.nodes))
	for next := time.Now().Add(offset); r.Load.FollowsReadiness && wait.SleepUntil(ctx, next); {
		next = time.Now().Add(readinessInterval)
		checkContext, cancel := context.WithDeadline(ctx, next)
		_, err := fetchStatus(checkContext, r.nodes[nodeIndex], "/ready")
		cancel()
		if isUnready := err != nil; ctx.Err() == nil && r.isUnready[nodeIndex].Swap(isUnready) != isUnready {
			r.Logger.Info("readiness changed", "node", nodeIndex, "elapsed", time.Since(r.startTime).Round(time.Second), "error", err)
		}
	}
}

// drawNode returns a random ready node other than excludedIndex, or else any node.
func (r *run) drawNode(excludedIndex int) int {
	drawnIndex, eligibleCount := rand.IntN(len(r.nodes)), 0
	if drawnIndex != excludedIndex && !r.isUnready[drawnIndex].Load() {
		return drawnIndex
	}
	for index := range r.nodes {
		if index != excludedIndex && !r.isUnready[index].Load() {
			if eligibleCount++; rand.IntN(eligibleCount) == 0 {
				drawnIndex = index
			}
		}
	}
	return drawnIndex
}

// findNextNode returns the first ready node after previousIndex in cyclic order, or else the one that follows it.
func (r *run) findNextNode(previousIndex int) int {
	for offset := 1; offset < len(r.nodes); offset++ {
		if index := (previousIndex + offset) % len(r.nodes); !r.isUnready[index].Load() {
			return index
		}
	}
	return (previousIndex + 1) % len(r.nodes)
}
