package ruler

import (
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxSampleAge is how long a request with samples is retried.
const maxSampleAge = 10 * time.Minute

// sampleRequest is the body of one remote-write request to one receiver.
type sampleRequest struct {
	body []byte
	// startTime identifies the evaluation.
	startTime time.Time
	// failureCount counts the requests of the rule's evaluation that have isFailed.
	failureCount *atomic.Int64
	// undeliveredCount counts the requests of the rule's evaluation that their receiver has not accepted.
	undeliveredCount *atomic.Int64
	isFailed         bool
}

func (r *sampleRequest) setFailed(isFailed bool) {
	if isFailed && !r.isFailed {
		r.failureCount.Add(1)
	} else if !isFailed && r.isFailed {
		r.failureCount.Add(-1)
	}
	r.isFailed = isFailed
}

// sampleQueue holds the requests of one group to one receiver, oldest first. It is safe for concurrent use.
type sampleQueue struct {
	endpoint  *url.URL
	account   *account
	countDrop func()
	mutex     sync.Mutex
	requests  []*sampleRequest
	// isFailing is set if the last attempt has failed.
	isFailing bool
}

// addRequest drops the oldest requests that exceed the account. While the receiver answers, one evaluation may exceed its share.
func (q *sampleQueue) addRequest(request *sampleRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request.setFailed(q.isFailing)
	q.requests = append(q.requests, request)
	q.account.addBytes(len(request.body) + alertOverheadBytes)
	q.dropWhile(func(oldest *sampleRequest) bool {
		isExempt := !q.isFailing && oldest.startTime.Equal(request.startTime) && q.account.usedBytes.Load() <= maxAccountBytes
		return !isExempt && q.account.getFreeBytes() < 0
	})
}

// dropWhile requires mutex.
func (q *sampleQueue) dropWhile(isDropped func(oldest *sampleRequest) bool) {
	for len(q.requests) > 0 && isDropped(q.requests[0]) {
		q.requests[0].setFailed(true)
		q.removeOldest()
		q.countDrop()
	}
}

func (q *sampleQueue) removeOldest() {
	q.account.addBytes(-len(q.requests[0].body) - alertOverheadBytes)
	q.requests[0], q.requests = nil, q.requests[1:]
}

// dropAfter drops the requests of the evaluations that began after instant.
func (q *sampleQueue) dropAfter(instant time.Time) (hasDropped bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.requests, func(request *sampleRequest) bool { return request.startTime.After(instant) })
	if index < 0 {
		return false
	}
	retained := slices.Clone(q.requests[:index])
	q.requests = q.requests[index:]
	q.dropWhile(func(*sampleRequest) bool { return true })
	q.requests = retained
	return true
}

// getOldest returns nil if no request is left within maxSampleAge.
func (q *sampleQueue) getOldest() *sampleRequest {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.dropWhile(func(oldest *sampleRequest) bool { return time.Since(oldest.startTime) > maxSampleAge }); len(q.requests) == 0 {
		return nil
	}
	return q.requests[0]
}

// finishAttempt removes a result of getOldest, unless isRetried.
func (q *sampleQueue) finishAttempt(request *sampleRequest, isFailed, isRetried bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request.setFailed(isFailed)
	if q.isFailing = isRetried; !isRetried && len(q.requests) > 0 && q.requests[0] == request {
		q.removeOldest()
	}
}
