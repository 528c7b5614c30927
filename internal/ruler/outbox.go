package ruler

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/wait"
)

const (
	// outboxTimeout bounds one request for the document of a group.
	outboxTimeout = 5 * time.Second
	// maxParallelOutboxRequests bounds the requests of one tenant.
	maxParallelOutboxRequests = 16
	// maxConfirmationAge is how long after its response a confirmation permits a request with notifications.
	maxConfirmationAge = time.Second

	// An owner sends without a commit only once a candidate that has the bucket would have taken over: nodeOutageDelay
	// after its node has noticed the loss of the bucket, or after minOutageFailureCount failures in groupOutageDelay.
	nodeOutageDelay       = bucketLossDelay + assignmentInterval + time.Second
	groupOutageDelay      = 25 * time.Second
	minOutageFailureCount = 4
	outagePollInterval    = 500 * time.Millisecond
)

var errLateResponse = errors.New("the bucket has answered after the timeout, as if this node had been paused")

// outbox is the document of one group during one epoch, from its load until another writer replaces it. It is safe for
// concurrent use. The package comment has the protocol.
type outbox struct {
	// writerID identifies the objects of this outbox, such as the result of a PUT whose response was lost.
	writerID uint64
	loadTime time.Time
	// etag belongs to the worker that calls commitOutbox.
	etag bucket.ETag

	mutex sync.Mutex
	outboxStatus
}

// outboxStatus is the part of an outbox that its mutex protects.
type outboxStatus struct {
	state groupDocument
	// storedRevision is the Revision of the stored document, or -1 if that is unknown.
	storedRevision int64
	// isLost is set once another node has taken over.
	isLost bool
	// replacement is the other node's document that has ended the epoch, until the next load.
	replacement *storedDocument
	// needsConfirmation makes commitOutbox send a request although state is stored.
	needsConfirmation bool
	// attemptCount counts the calls of commitOutbox that have sent a request.
	attemptCount int
	// confirmed describes the last successful attempt. Its attempt is 0 before the first commit of this epoch.
	confirmed confirmation
	// failureCount counts the attempts since the last answer of the bucket, of which the first one began at failureTime.
	failureCount int
	failureTime  time.Time
	// attemptDone is closed at the end of the next attempt.
	attemptDone chan struct{}
}

// confirmation is the bucket's evidence that state was committed, and that no other node had committed since.
type confirmation struct {
	state        groupDocument
	attempt      int
	responseTime time.Time
}

func (o *outbox) getStatus() outboxStatus {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.outboxStatus
}

// updateStatus returns the result of modify.
func (o *outbox) updateStatus(modify func(*outboxStatus)) outboxStatus {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	modify(&o.outboxStatus)
	return o.outboxStatus
}

func (s *outboxStatus) needsAttempt() bool {
	return !s.isLost && (s.needsConfirmation || s.state.Revision != s.storedRevision)
}

// sendOutboxRequest calls send within the tenant's limit on parallel requests. A response after outboxTimeout
// confirms nothing.
func (g *groupRunner) sendOutboxRequest(ctx context.Context, send func(context.Context) error) error {
	deadline := time.Now().Add(outboxTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := g.requestSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.requestSlots.Release(1)
	err := send(ctx)
	isAnswered := err == nil || errors.Is(err, bucket.ErrNotModified) || errors.Is(err, bucket.ErrConditionFailed)
	if isAnswered && time.Now().After(deadline) {
		return errLateResponse
	}
	return err
}

// storedDocument is a result of readDocumentChange. writerID is 0 for a missing or corrupt object.
type storedDocument struct {
	state    groupDocument
	writerID uint64
	etag     bucket.ETag
}

// readDocumentChange fails with bucket.ErrNotModified if the group's object has knownETag. The object has no version
// marker, since evaluation must continue if it is lost.
func (g *groupRunner) readDocumentChange(ctx context.Context, knownETag bucket.ETag,
) (stored storedDocument, err error) {
	err = g.sendOutboxRequest(ctx, func(ctx context.Context) error {
		data, etag, err := g.config.Bucket.Get(ctx, g.key, knownETag)
		if stored.etag = etag; err == nil {
			stored.state, stored.writerID, err = decodeGroupDocument(data)
		}
		return err
	})
	switch {
	case errors.Is(err, bucket.ErrNotFound):
		return storedDocument{}, nil
	case errors.Is(err, document.ErrCorrupt):
		g.workers.logger.Warn("the stored alerts are corrupt, and will be replaced", "key", g.key, "error", err)
		return storedDocument{etag: stored.etag}, nil
	}
	return stored, err
}

// newOutbox begins an epoch with stored. It writes nothing: the first commit is the takeover, so a group that has
// nothing to send costs no PUT. Two nodes may load one document, so the epoch also grows with the clock.
func newOutbox(stored storedDocument, now time.Time) *outbox {
	state := stored.state
	state.Epoch, state.summary = max(state.Epoch+1, now.UnixMilli()), state.Rules.summarize()
	state.revisionTime, state.revisionSize = state.Time, state.summary.size
	return &outbox{
		writerID: rand.Uint64() | 1, loadTime: now, etag: stored.etag,
		outboxStatus: outboxStatus{state: state, storedRevision: state.Revision, attemptDone: make(chan struct{})},
	}
}

func (g *groupRunner) wakeCommitter(ctx context.Context) {
	g.workers.wakeWorker(ctx, workerID{operation: operationCommit}, g.commitOutbox)
}

// commitOutbox is a stepFunction. It commits the state of the outbox or, if that is stored, confirms the ownership.
func (g *groupRunner) commitOutbox(ctx context.Context) (time.Duration, error) {
	o := g.outbox.Load()
	if status := o.getStatus(); !status.needsAttempt() || !g.isPublished.Load() {
		return noRepetition, nil
	}
	startTime, attempt := time.Now(), o.updateStatus(func(s *outboxStatus) { s.attemptCount++ }).attemptCount
	state, err := g.synchronizeOutbox(ctx, o)
	if ctx.Err() != nil {
		return 0, ctx.Err()
	}
	g.countOutcome(operationCommit, err)
	if err != nil && !o.getStatus().isLost {
		g.detectSuccessor(ctx, o)
	}
	o.updateStatus(func(s *outboxStatus) {
		if err == nil {
			s.confirmed = confirmation{state, attempt, time.Now()}
			s.storedRevision, s.needsConfirmation, s.failureCount = state.Revision, false, 0
		} else if errors.Is(err, errLateResponse) || errors.Is(err, bucket.ErrConditionFailed) {
			// The bucket answers, so this is no outage.
			s.failureCount = 0
		} else if s.failureCount++; s.failureCount == 1 {
			s.failureTime = startTime
		}
		close(s.attemptDone)
		s.attemptDone = make(chan struct{})
	})
	return 0, err
}

// synchronizeOutbox returns a state of o that was the stored document during the call.
func (g *groupRunner) synchronizeOutbox(ctx context.Context, o *outbox) (groupDocument, error) {
	if status := o.getStatus(); status.confirmed.attempt > 0 && status.state.Revision == status.storedRevision {
		if isUnchanged, err := g.checkOwnership(ctx, o); isUnchanged || err != nil {
			return status.state, err
		}
	}
	state, err := g.putOutbox(ctx, o)
	if errors.Is(err, bucket.ErrConditionFailed) {
		if _, err = g.checkOwnership(ctx, o); err == nil {
			state, err = g.putOutbox(ctx, o)
		}
	}
	return state, err
}

// checkOwnership ends the epoch of o, and returns errNotEvaluating, if another writer has stored a document.
func (g *groupRunner) checkOwnership(ctx context.Context, o *outbox) (isUnchanged bool, _ error) {
	stored, err := g.readDocumentChange(ctx, o.etag)
	switch {
	case errors.Is(err, bucket.ErrNotModified):
		return true, nil
	case err != nil:
		return false, err
	case stored.writerID == 0:
		// The group may be deleted. Otherwise this node has the best remaining state.
		g.invalidateRules()
	case stored.writerID != o.writerID:
		// The other groups compare their resolutions with these alerts until run has loaded them.
		o.updateStatus(func(s *outboxStatus) {
			s.isLost, s.state.Rules, s.replacement = true, stored.state.Rules, &stored
		})
		g.endEpoch(o)
		return false, errNotEvaluating
	}
	o.etag = stored.etag
	return false, nil
}

func (g *groupRunner) putOutbox(ctx context.Context, o *outbox) (state groupDocument, _ error) {
	if err := g.checkCurrent(ctx); err != nil {
		return state, err
	}
	err := g.sendOutboxRequest(ctx, func(ctx context.Context) error {
		state = o.updateStatus(func(s *outboxStatus) { s.storedRevision = -1 }).state
		data, err := g.encodeGroupDocument(state, o.writerID)
		if err != nil {
			return err
		}
		etag, err := g.config.Bucket.PutIf(ctx, g.key, data, o.etag)
		if err == nil {
			o.etag = etag
		}
		return err
	})
	return state, err
}

// endEpoch discards what o has not committed, and makes run load the document again.
func (g *groupRunner) endEpoch(o *outbox) {
	o.updateStatus(func(s *outboxStatus) { s.isLost = true })
	g.lossSignal.Notify()
}

// detectSuccessor replaces checkOwnership while the bucket fails. It finds only a successor that it can reach.
func (g *groupRunner) detectSuccessor(ctx context.Context, o *outbox) (isLost bool) {
	if isLost = g.fetchOtherEpoch(ctx) > o.getStatus().state.Epoch; isLost {
		g.endEpoch(o)
	}
	return isLost
}

func (g *groupRunner) fetchOtherEpoch(ctx context.Context) int64 {
	return g.fetchLatestEpoch(ctx, epochRequest{g.tenant, g.id.namespace, g.id.name, g.appliedVersion.Load()})
}

func (g *groupRunner) isInOutage(status outboxStatus) bool {
	return status.failureCount > 0 && g.hasBucketAccessFor(false, nodeOutageDelay) ||
		status.failureCount >= minOutageFailureCount && time.Since(status.failureTime) >= groupOutageDelay
}

// waitForConfirmation returns a state that a sender may send: that of a confirmation which satisfies isSufficient or,
// in an outage of the bucket, the state in memory.
func (g *groupRunner) waitForConfirmation(ctx context.Context, o *outbox, isSufficient func(confirmation) bool,
) (groupDocument, error) {
	err := g.checkMayDeliver(ctx)
	for isFirstCheck := true; err == nil; isFirstCheck = false {
		wasRequested := false
		status := o.updateStatus(func(s *outboxStatus) {
			wasRequested, s.needsConfirmation = s.needsConfirmation, s.needsConfirmation || !isSufficient(s.confirmed)
		})
		switch {
		case status.isLost || !g.isPublished.Load():
			return groupDocument{}, errNotEvaluating
		case isSufficient(status.confirmed) && status.confirmed.state.Revision == status.state.Revision:
			return status.state, nil
		case isSufficient(status.confirmed):
			return status.confirmed.state, nil
		case g.isInOutage(status):
			if !isFirstCheck {
				err = g.checkMayDeliver(ctx)
			}
			if err == nil && g.detectSuccessor(ctx, o) {
				err = errNotEvaluating
			}
			return o.getStatus().state, err
		case isFirstCheck || !wasRequested:
			g.wakeCommitter(ctx)
		}
		wait.SleepInterruptibly(ctx, outagePollInterval, status.attemptDone)
		err = ctx.Err()
	}
	return groupDocument{}, err
}
