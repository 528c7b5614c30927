package control

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"ringlog/internal/model"
)

// maxLoggedPhases bounds a line of the slow-query log.
const maxLoggedPhases = 24

// Phase is a step of a query that waits for other nodes.
type Phase struct {
	Name     string
	Start    time.Time
	Duration time.Duration
	// TaskCount counts the tasks that have ended, and LastNode is the node of the last one.
	TaskCount int
	LastNode  model.NodeID
	// BucketRequests counts the reads of the query's tasks that have ended during the phase.
	BucketRequests int64
}

// phaseLog holds the first phases of a query, in the order of their ends.
type phaseLog struct {
	mutex        sync.Mutex
	phases       []Phase
	omittedCount int
}

// AddPhase adds phase to the slow-query log of the query of ctx, if there is one.
func AddPhase(ctx context.Context, phase Phase) {
	running := getRunningQuery(ctx)
	if running == nil {
		return
	}
	log := &running.phases
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(log.phases) < maxLoggedPhases {
		log.phases = append(log.phases, phase)
	} else {
		log.omittedCount++
	}
}

// format gives each phase as its name and its interval in milliseconds after queryStart.
func (l *phaseLog) format(queryStart time.Time) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var texts []string
	for _, phase := range l.phases {
		offset := phase.Start.Sub(queryStart)
		text := fmt.Sprintf("%s %d-%d ms", phase.Name, offset.Milliseconds(), (offset + phase.Duration).Milliseconds())
		if phase.TaskCount > 0 {
			text += fmt.Sprintf(" (%d tasks, last on %s)", phase.TaskCount, phase.LastNode)
		}
		if phase.BucketRequests > 0 {
			text += fmt.Sprintf(" with %d GETs", phase.BucketRequests)
		}
		texts = append(texts, text)
	}
	if l.omittedCount > 0 {
		texts = append(texts, fmt.Sprintf("%d more", l.omittedCount))
	}
	return strings.Join(texts, ", ")
}
