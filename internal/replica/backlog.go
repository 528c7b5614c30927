package replica

// After an outage of the bucket, flushing could take every core for minutes, and would make searches several times slower. A
// flush of a backlog therefore yields to them, but only while that backlog is smaller than ever before. Otherwise it has its usual
// share, so no number of searches can make the backlog grow and pushes be refused.

// A backlog begins at backlogFlushes times what one replica flushes at once, and ends below drainedFlushes times that.
const (
	backlogFlushes = 8
	drainedFlushes = 2
)

// backlog is the state of flushing a backlog.
type backlog struct {
	// backlogCursor is the storeNumber at which the last batch of selectBacklogBatch started, or 0.
	backlogCursor uint64
	// minBacklogBytes is the least holdings.flushBytes at the start of a flush of this backlog, or 0.
	minBacklogBytes int64
	canFlushYield   bool
}

func (r *Replica) hasBacklog(flushCount int) bool {
	policy := &r.config.Policy
	return r.flushBytes/int64(flushCount*max(policy.FlushConcurrency, 1)) >= policy.FlushBytes
}

// updateBacklog is called before each flush. isRequested says whether a caller or a nearly full disk waits for one.
func (r *Replica) updateBacklog(isRequested bool) {
	r.canFlushYield = false
	if !r.hasBacklog(drainedFlushes) || r.flusher.hasFailed() {
		r.minBacklogBytes = 0
	} else if r.minBacklogBytes == 0 && r.hasBacklog(backlogFlushes) || r.flushBytes < r.minBacklogBytes {
		r.minBacklogBytes = r.flushBytes
		r.canFlushYield = !isRequested
	}
}

// CanFlushYield reports whether the flush that is starting may yield to searches. Environment.Flush may call it.
func (r *Replica) CanFlushYield() bool { return r.canFlushYield }
