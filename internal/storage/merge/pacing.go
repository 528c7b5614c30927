package merge

import (
	"time"

	"ringlog/internal/sched/cpuload"
)

const (
	// A publication is paced while the node takes writes and its load exceeds maxUnpacedLoad.
	maxUnpacedLoad = 0.6
	// A node takes writes until writeIdleTimeout after the last one.
	writeIdleTimeout = time.Second
	// maxPacedDuration ends the pacing of a publication before other replicas repeat it.
	maxPacedDuration = 4 * time.Minute
)

// PublishPacer decides when a merge of a publication leaves its processor to searches and writes. It belongs to one
// goroutine. The zero value never pauses.
type PublishPacer struct {
	deadline time.Time
	// lastWriteTime is when writeCount was last seen to change.
	writeCount    int64
	lastWriteTime time.Time
}

// NewPublishPacer paces a publication for no longer than the node has been without one. Publishing therefore keeps up on
// a node that is always busy: the less time it has to spare, the less it is paced.
func NewPublishPacer(start, previousEnd time.Time) PublishPacer {
	return PublishPacer{deadline: start.Add(min(start.Sub(previousEnd), maxPacedDuration)), writeCount: cpuload.GetWriteCount()}
}

// shouldPause takes the current values of cpuload.GetWriteCount and of the node's load.
func (p *PublishPacer) shouldPause(now time.Time, writeCount int64, load float64) bool {
	if writeCount != p.writeCount {
		p.writeCount, p.lastWriteTime = writeCount, now
	}
	return now.Before(p.deadline) && now.Sub(p.lastWriteTime) < writeIdleTimeout && load > maxUnpacedLoad
}
