package replica

import (
	"slices"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/wait"
)

const (
	minJobBackoff = 500 * time.Millisecond
	maxJobBackoff = 4 * time.Second
)

// JobSummary tells peers about a replica's flushing or publishing.
type JobSummary struct {
	// Running holds the IDs that the replica is working on.
	Running model.IDSet
	// Requested holds the IDs that a caller on this replica is waiting for.
	Requested model.IDSet
	// IsFailing tells peers not to leave the work to this replica.
	IsFailing bool
}

// job is the state of flushing or of publishing.
type job struct {
	// attempts holds the running attempts, oldest first. running is the union of their IDs.
	attempts []*attempt
	running  model.IDSet
	// backoff is 0 unless the last attempt that finished has failed.
	backoff   time.Duration
	retryTime time.Time
	requests  []*jobRequest
}

type attempt struct {
	ids model.IDSet
	// deadline is when the attempt starts to count as failing.
	deadline time.Time
	// isUploaded is set once a slice waits only for its commit.
	isUploaded bool
}

type jobRequest struct {
	ids  model.IDSet
	done func()
}

// canStart reports whether another attempt may start. After a failure, only one runs at a time.
func (j *job) canStart(now time.Time, maxAttempts int) bool {
	if now.Before(j.retryTime) {
		return false
	}
	return len(j.attempts) == 0 || len(j.attempts) < maxAttempts && !j.hasFailed()
}

func (j *job) hasFailed() bool { return j.backoff > 0 }

func (j *job) start(ids model.IDSet, deadline time.Time) *attempt {
	started := &attempt{ids: ids, deadline: deadline}
	j.attempts, j.running = append(j.attempts, started), j.running.Union(ids)
	return started
}

func (j *job) finish(finished *attempt, now time.Time, isSuccess bool) {
	j.attempts = slices.DeleteFunc(j.attempts, func(other *attempt) bool { return other == finished })
	j.running = j.running.Subtract(finished.ids)
	if isSuccess {
		j.backoff = 0
		return
	}
	j.backoff = wait.DoubleDelay(j.backoff, minJobBackoff, maxJobBackoff)
	j.retryTime = now.Add(j.backoff)
}

// addRequest queues a request for ids, and returns a function that removes it if it is still queued.
func (j *job) addRequest(ids model.IDSet, done func()) (cancel func()) {
	added := &jobRequest{ids, done}
	j.requests = append(j.requests, added)
	return func() {
		j.requests = slices.DeleteFunc(j.requests, func(request *jobRequest) bool { return request == added })
	}
}

// completeRequests calls back the requests that have no ID left in any of held.
func (j *job) completeRequests(held ...model.IDSet) {
	j.requests = slices.DeleteFunc(j.requests, func(request *jobRequest) bool {
		isComplete := !slices.ContainsFunc(held, func(ids model.IDSet) bool { return len(request.ids.Intersect(ids)) > 0 })
		if isComplete {
			request.done()
		}
		return isComplete
	})
}

func (j *job) summarize(now time.Time) JobSummary {
	isOverdue := slices.ContainsFunc(j.attempts, func(running *attempt) bool { return now.After(running.deadline) })
	summary := JobSummary{Running: j.running, IsFailing: j.hasFailed() || isOverdue}
	for _, request := range j.requests {
		summary.Requested = summary.Requested.Union(request.ids)
	}
	return summary
}
