package tail

import (
	"context"
	"fmt"
	"sync"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond
	// maxClientWait is how long a full queue waits for the client before entries are dropped.
	maxClientWait = 2 * time.Second
	// failureTimeout is how long a tail may go without a complete read of the source or a page of a replay, because reads fail or fall behind.
	failureTimeout = time.Minute
)

var errTooSlow = status.Errorf(status.Timeout, "the tail cannot keep up; narrow the query")

// source is implemented by *Follower.
type source interface {
	ReadRecords(ctx context.Context, visit Visitor) error
	ReadObjects(ctx context.Context, visit Visitor) error
	GetPosition() int64
	GetCursor(position int64) Cursor
}

// Tail is one live tail.
type Tail struct {
	// Disconnect, which the caller of Run may set, makes the send in progress fail, and ends the tail.
	Disconnect func()

	service *Service
	tenant  string
	query   *logql.Query
	source  source
	backlog []logs.StoredEntry
	// backlogDeletions were known before backlog was read.
	backlogDeletions model.Deletions
	queue            *queue
	isResumable      bool
	scope            cursorScope
	// reservation holds queryBytes, and the backlog until it is sent.
	reservation *memory.Reservation
	queryBytes  int64
	// objectReservation is the source's Limits.ObjectReservation.
	objectReservation *memory.Reservation

	// mutex guards the remaining fields, and serializes the writers of queue.
	mutex sync.Mutex
	// backpressureEnd is when polls begin to drop entries again.
	backpressureEnd time.Time
	// isResuming is set from a reconnection until the tail has caught up.
	isResuming bool
	// recordLag and replayLag cover the current period of backpressure. Records can be current while a replay is behind.
	recordLag, replayLag lagMeter
	processor            *logql.Processor
}

func (s *Service) newTail(request Request, backlog []logs.StoredEntry, entries source) *Tail {
	return &Tail{
		service: s, tenant: request.Tenant, source: entries, backlog: backlog,
		queue: newQueue(request.Delay, request.IsResumable, int(s.tailBytes)),
		query: request.Query, processor: request.Query.Log.NewProcessor(), isResumable: request.IsResumable,
		isResuming:  request.ResumeFrom != "",
		reservation: s.memory.NewReservation(memory.Tail, request.Tenant),
	}
}

// GetStartCursor returns the Message.Cursor of a client that has received no message of this tail.
func (t *Tail) GetStartCursor() string { return t.scope.formatCursor(t.source.GetCursor(0)) }

// Close frees the tail's share of the limits.
func (t *Tail) Close() {
	t.reservation.Release()
	t.queue.releaseMemory()
	t.objectReservation.Release()
	t.service.releaseSlot(t.tenant)
}

// Run calls send with each message, until ctx ends, send fails, or the tail cannot keep its guarantee. It returns the
// cause. It may be called once.
func (t *Tail) Run(ctx context.Context, send func(Message) error) error {
	group, ctx := recovery.NewGroup(ctx)
	readOutcome := make(chan error, 1)
	group.Go(func() error { return t.sendMessages(ctx, readOutcome, send) })
	readOutcome <- t.readSource(ctx)
	return group.Wait()
}

// readSource fills the queue until it fails or ctx ends.
func (t *Tail) readSource(ctx context.Context) error {
	group, ctx := recovery.NewGroup(ctx)
	group.Go(func() error {
		// The backlog is already in memory, so dropping it would save nothing.
		if err := (&poll{tail: t, neverDrops: true, deletions: t.backlogDeletions}).enqueueEntries(ctx, t.backlog); err != nil {
			return err
		}
		t.backlog = nil
		t.reservation.Shrink(t.queryBytes)
		t.finishRead()
		group.Go(func() error { return t.pollSource(ctx, t.source.ReadObjects) })
		return t.pollSource(ctx, t.source.ReadRecords)
	})
	return group.Wait()
}

// finishRead records the position of the source, and wakes the sender of messages.
func (t *Tail) finishRead() {
	if t.isResumable {
		t.queue.advancePosition(t.source.GetPosition())
	}
	t.queue.readSignal.Notify()
}

// pollSource calls read once in each pollInterval, and enqueues what it visits. It retries after temporary errors.
func (t *Tail) pollSource(ctx context.Context, read func(context.Context, Visitor) error) error {
	for lastProgress := time.Now(); ; {
		if !wait.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		current := &poll{tail: t, progressTime: lastProgress, deletions: t.service.getDeletions(t.tenant)}
		err := read(ctx, func(batch Batch) error { return current.visitBatch(ctx, batch) })
		if status.GetCode(err) == status.InvalidArgument || isFinalError(err) {
			return err
		}
		if err != nil {
			t.queue.postponeHeartbeat()
		}
		t.finishRead()
		if lastProgress = current.progressTime; err == nil {
			lastProgress = time.Now()
		} else if time.Since(lastProgress) >= failureTimeout {
			return fmt.Errorf("entries of the last minutes are missing: %w", err)
		}
	}
}

// sendMessages sends what is due. After readOutcome has delivered an error, it sends the rest and returns that error.
func (t *Tail) sendMessages(ctx context.Context, readOutcome <-chan error, send func(Message) error) error {
	var readError error
	var reservation *entryMemory
	defer func() { reservation.Release() }()
	for {
		message, isEmpty := t.queue.takeMessage(readError != nil)
		reservation = message.reservation
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case !isEmpty:
			message.Cursor = t.scope.formatCursor(t.source.GetCursor(message.Position))
			if err := t.sendMessage(ctx, message, send); err != nil {
				return err
			}
			t.queue.finishSend(message)
			t.service.sentEntries.Add(float64(len(message.Entries)))
		case readError != nil:
			return readError
		}
		// One message may not hold all the reports of drops.
		if readError == nil && len(message.Dropped) == 0 {
			select {
			case <-t.queue.readSignal:
			case readError = <-readOutcome:
			case <-ctx.Done():
			}
		}
	}
}
