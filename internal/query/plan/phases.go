package plan

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/query/control"
)

// The names of the phases of a query. A snapshot includes its listing, and the reading of the manifest.
const (
	phaseListing        = "listing"
	phaseSnapshot       = "snapshot"
	phasePartitionTasks = "partition_tasks"
	phaseTasks          = "tasks"
)

// partitionTaskKind stands for Request.Kind within a partition task.
const partitionTaskKind = "partition"

// phaseTimer measures one phase for the metrics and for the log of slow queries.
type phaseTimer struct {
	query                 *Query
	initialBucketRequests int64
	// mutex guards phase.
	mutex sync.Mutex
	phase control.Phase
}

func (q *Query) startPhase(name string) *phaseTimer {
	return &phaseTimer{
		query: q, initialBucketRequests: q.getStatistics().BucketRequests,
		phase: control.Phase{Name: name, Start: time.Now()},
	}
}

// addTask counts a task that has just ended.
func (t *phaseTimer) addTask(node model.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.phase.TaskCount++
	t.phase.LastNode = node
}

func (t *phaseTimer) endPhase(ctx context.Context) {
	t.phase.Duration = time.Since(t.phase.Start)
	t.phase.BucketRequests = t.query.getStatistics().BucketRequests - t.initialBucketRequests
	label := t.query.kind + "_" + t.phase.Name
	if t.query.priority == control.PriorityUrgent {
		label = "narrow_" + label
	}
	t.query.coordinator.phaseDuration.WithLabelValues(label).Observe(t.phase.Duration.Seconds())
	control.AddPhase(ctx, t.phase)
}
