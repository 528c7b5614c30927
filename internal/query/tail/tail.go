package tail

import (
	"context"
	"sync"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/query/querier"
	"ringlog/internal/recovery"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	pollInterval = 200 * time.Millisecond
	// maxClientWait is how long one read of the source waits for a slow client before it drops entries.
	maxClientWait = 2 * time.Second
	// failureTimeout is how long the reads of the source may keep failing before the tail ends.
	failureTimeout = time.Minute
)

// source is implemented by *querier.Follower.
type source interface {
	ReadRecords(ctx context.Context, visit func([]querier.StoredEntry)) (querier.FollowProgress, error)
	ReadObjects(ctx context.Context, progress querier.FollowProgress, visit func([]querier.StoredEntry)) error
}

// Tail is one live tail.
type Tail struct {
	service *Service
	tenant  string
	source  source
	backlog []querier.StoredEntry
	queue   *queue

	// mutex guards the remaining fields, and serializes the writers of queue.
	mutex     sync.Mutex
	history   *history
	processor *logql.Processor
}

func (s *Service) newTail(request Request, backlog []querier.StoredEntry, entries source) *Tail {
	return &Tail{
		service: s, tenant: request.Tenant, source: entries, backlog: backlog, queue: newQueue(request.Delay),
		history: newHistory(), processor: request.Query.Log.NewProcessor(),
	}
}

// Close frees the tail's share of the limits.
func (t *Tail) Close() { t.service.releaseSlot(t.tenant) }

// Run calls send with each message, until ctx ends, send fails, or the tail cannot keep its guarantee. It returns the
// cause. It may be called once.
func (t *Tail) Run(ctx context.Context, send func(Message) error) error {
	group, ctx := recovery.NewGroup(ctx)
	latestProgress := make(chan querier.FollowProgress, 1)
	group.Go(func() error { return t.sendMessages(ctx, send) })
	group.Go(func() error {
		// The backlog is already in memory, so dropping it would save nothing.
		if err := t.enqueueEntries(ctx, t.backlog); err != nil {
			return err
		}
		t.backlog = nil
		t.queue.readSignal.Notify()
		return t.pollSource(ctx, func(visit func([]querier.StoredEntry)) error {
			progress, err := t.source.ReadRecords(ctx, visit)
			if err == nil {
				replaceValue(latestProgress, progress)
			}
			return err
		})
	})
	group.Go(func() error {
		return t.pollSource(ctx, func(visit func([]querier.StoredEntry)) error {
			select {
			case progress := <-latestProgress:
				return t.source.ReadObjects(ctx, progress, visit)
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	return group.Wait()
}

// replaceValue makes value the only element of channel, which has the capacity 1 and no other sender.
func replaceValue[Value any](channel chan Value, value Value) {
	select {
	case <-channel:
	default:
	}
	channel <- value
}

// pollSource calls read once in each pollInterval, and enqueues what it visits. It retries after temporary errors.
func (t *Tail) pollSource(ctx context.Context, read func(visit func([]querier.StoredEntry)) error) error {
	for lastSuccess := time.Now(); ; {
		if !wait.Sleep(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		var enqueueError error
		remainingWait := maxClientWait
		err := read(func(entries []querier.StoredEntry) {
			if enqueueError == nil {
				start := time.Now()
				waitContext, cancel := context.WithTimeout(ctx, remainingWait)
				defer cancel()
				enqueueError = t.enqueueEntries(waitContext, entries)
				remainingWait -= time.Since(start)
			}
		})
		t.queue.readSignal.Notify()
		switch {
		case enqueueError != nil:
			return enqueueError
		case err == nil:
			lastSuccess = time.Now()
		case status.GetCode(err) == status.InvalidArgument || time.Since(lastSuccess) > failureTimeout:
			return err
		}
	}
}

// enqueueEntries queues the entries that are new. Once waitContext has ended, it drops those that do not fit.
func (t *Tail) enqueueEntries(waitContext context.Context, entries []querier.StoredEntry) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range entries {
		switch known := t.history.add(entry); {
		case known == entryIsRepeated:
		case known == entryIsNew && t.queue.waitForSpace(waitContext):
			t.processor.SetStream(entry.Key)
			t.queue.addEntry(t.processor.Materialize(entry.Entry))
		default:
			if err := t.queue.addDropped(entry); err != nil {
				return err
			}
			t.service.droppedEntries.Inc()
		}
	}
	return nil
}

func (t *Tail) sendMessages(ctx context.Context, send func(Message) error) error {
	for {
		select {
		case <-t.queue.readSignal:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		message, isEmpty := t.queue.takeMessage()
		if isEmpty {
			continue
		}
		if err := send(message); err != nil {
			return err
		}
		t.service.sentEntries.Add(float64(len(message.Entries)))
		if len(message.Dropped) > 0 {
			// One message may not hold all the reports.
			t.queue.readSignal.Notify()
		}
	}
}
