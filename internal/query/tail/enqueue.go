package tail

import (
	"cmp"
	"context"
	"errors"
	"time"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/plan"
	"ringlog/internal/sched"
	"ringlog/internal/status"
)

// backpressurePeriod is how long after a delay a tail's waits for its client do not count as a lack of progress. A poll that then
// waits for long extends it, so that the tail can catch up.
const backpressurePeriod = 2 * maxClientWait

// entryMemoryTimeout bounds the waits of a poll for the memory of oversized entries. Other tails hold it until their
// clients have read such entries.
const entryMemoryTimeout = 10 * time.Second

// spaceError makes a poll wait until the queue has space for unreservedBytes.
type spaceError struct{ unreservedBytes int }

func (spaceError) Error() string { return "the tail must wait until its client has read a message" }

// finalError closes a tail, because a further read would leave entries neither sent nor reported.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

func isFinalError(err error) bool {
	_, isFinalError := errors.AsType[finalError](err)
	return isFinalError
}

// poll is one read of the source.
type poll struct {
	tail *Tail
	// deletions were known before the read.
	deletions model.Deletions
	// progressTime is when a read last succeeded or passed on a page of a replay, plus the waits with backpressure since.
	progressTime                time.Time
	hasVisited, hasBackpressure bool
	// neverDrops makes backpressure wait for a client that has stalled too. isStalled is the outcome of the last wait.
	neverDrops, isStalled bool
	// lacksMemory is true if the last wait for the memory of an entry timed out.
	lacksMemory bool
	// clientWait is how long the poll has waited for space in the queue, and memoryWait for the memory of entries.
	clientWait, memoryWait time.Duration
}

// visitBatch queues the entries of batch. It drops those that do not fit after a wait of maxClientWait, unless the tail resumes.
func (p *poll) visitBatch(ctx context.Context, batch Batch) error {
	t := p.tail
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A pause or failed reads leave more entries than the client can take at once.
	isDelayed := batch.IsReplay || !p.hasVisited && time.Since(p.progressTime) > backpressurePeriod
	p.hasVisited = true
	p.hasBackpressure = p.hasBackpressure || isDelayed || time.Now().Before(t.backpressureEnd)
	if !p.hasBackpressure && time.Since(p.progressTime) > failureTimeout {
		return finalError{errTooSlow}
	}
	t.isResuming = t.isResuming && (p.hasBackpressure || t.backpressureEnd.IsZero())
	if p.isFallingBehind(batch) {
		return finalError{errTooSlow}
	}
	p.neverDrops = t.isResuming
	t.finishRead()
	previousWait := p.clientWait
	if err := cmp.Or(p.enqueueEntries(ctx, batch.Entries), p.reportEntries(ctx, batch.Undecided)); err != nil {
		return finalError{err}
	}
	if batch.IsReplay {
		p.progressTime = time.Now()
	} else if p.hasBackpressure {
		p.progressTime = p.progressTime.Add(p.clientWait - previousWait)
	}
	if isDelayed || p.hasBackpressure && p.clientWait > maxClientWait/2 {
		t.backpressureEnd = time.Now().Add(backpressurePeriod)
	}
	return nil
}

// isFallingBehind reports whether backpressure has added failureTimeout to the lag of a tail that does not resume.
func (p *poll) isFallingBehind(batch Batch) bool {
	t := p.tail
	if !p.hasBackpressure || t.isResuming || time.Since(t.backpressureEnd) > failureTimeout {
		t.recordLag, t.replayLag = lagMeter{}, lagMeter{}
		return false
	}
	if batch.IsReplay {
		return t.replayLag.measureGrowth(batch) > failureTimeout
	}
	return t.recordLag.measureGrowth(batch) > failureTimeout
}

// waitForClient reports whether isReady, which is a condition of the queue, held before ctx ended.
func (p *poll) waitForClient(ctx context.Context, isReady func() bool) bool {
	start := time.Now()
	defer func() { p.clientWait += time.Since(start) }()
	return p.tail.queue.waitUntil(ctx, isReady)
}

// waitForSpace reports whether the queue had space for unreservedBytes in time. After a timeout, the poll does not wait until
// the client has read a message.
func (p *poll) waitForSpace(ctx context.Context, unreservedBytes int) bool {
	if !p.neverDrops {
		timeout := maxClientWait
		if p.isStalled {
			timeout = 0
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	p.isStalled = !p.waitForClient(ctx, func() bool { return p.tail.queue.hasSpace(unreservedBytes) })
	return !p.isStalled
}

// waitForEntryMemory reports whether next got its memory in time. A poll that never drops fails instead.
func (p *poll) waitForEntryMemory(ctx context.Context, next *entryMemory) (isGranted bool, _ error) {
	start := time.Now()
	defer func() { p.memoryWait += time.Since(start) }()
	timeout := entryMemoryTimeout - p.memoryWait
	if p.neverDrops {
		timeout = failureTimeout
	} else if p.hasBackpressure && !p.lacksMemory {
		// A tail catches up in one long poll, in which each entry can wait for a frame of this or another tail.
		timeout = max(timeout, backpressurePeriod)
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// The tail's previous entry may hold the memory.
	p.tail.queue.readSignal.Notify()
	// Tails that hold a backlog or a list of objects would otherwise wait for each other.
	canOvercommit := p.neverDrops || p.tail.objectReservation.GetBytes() > 0
	isGranted = next.waitForGrant(waitContext, p.tail.tenant, canOvercommit)
	p.lacksMemory = !isGranted
	if !isGranted && p.neverDrops {
		return false, cmp.Or(context.Cause(ctx), status.Errorf(status.Unavailable, "this node's tails have no memory for an entry of %d bytes", next.requiredBytes))
	}
	return isGranted, nil
}

// enqueueEntries requires p.tail.mutex. It runs the pipeline in a CPU slot, which it releases while it waits for the client or
// for memory.
func (p *poll) enqueueEntries(ctx context.Context, entries []logs.StoredEntry) error {
	t := p.tail
	if t.query.CallsNow() {
		// A tail has no end, so now advances with each batch of entries.
		t.processor = t.query.WithCurrentTime(t.service.querier.Clock.Now().UnixNano()).Log.NewProcessor()
	}
	next := &entryMemory{}
	defer next.Release()
	for unreservedBytes := 0; len(entries) > 0 && p.waitForSpace(ctx, unreservedBytes); {
		request := sched.Request{Class: sched.Search, Tenant: t.tenant, Priority: time.Now().UnixNano()}
		err := plan.RunWithLabelMemory(ctx, t.service.memory, t.tenant, func(labels *plan.LabelMemory) error {
			return t.service.scheduler.Run(ctx, request, func(checkpoint func() error) error {
				t.processor.SetCheckpoint(labels.WrapCheckpoint(t.processor.GetLabelBytes, checkpoint))
				for ; len(entries) > 0 && t.queue.hasSpace(0); entries = entries[1:] {
					if err := t.enqueueEntry(entries[0], p.deletions, next); err != nil {
						return err
					}
					labels.Release()
					if err := checkpoint(); err != nil {
						return err
					}
				}
				return nil
			})
		})
		missing, needsSpace := errors.AsType[spaceError](err)
		if unreservedBytes = missing.unreservedBytes; needsSpace {
			continue
		}
		// This is not RunWithRestart, because the wait may also end with an overflow or a dropped entry.
		if next.reservation.IsRestartError(err) {
			var isGranted bool
			if isGranted, err = p.waitForEntryMemory(ctx, next); err == nil && !isGranted {
				entries, err = entries[1:], p.reportEntries(ctx, entries[:1])
			}
		}
		if err != nil {
			return err
		}
	}
	return p.reportEntries(ctx, entries)
}

// enqueueEntry requires t.mutex and a CPU slot. After a restart error, the caller grows next and calls it again.
// After a spaceError, it waits for the client and calls it again.
func (t *Tail) enqueueEntry(stored logs.StoredEntry, appliedDeletions model.Deletions, next *entryMemory) error {
	t.processor.SetStream(stored.Key)
	entry := t.processor.Materialize(stored.Entry)
	if err := t.processor.Err(); err != nil {
		return err
	}
	var reservation *entryMemory
	// Open has reserved the lines of the backlog. A second reservation would take the memory of tails that open meanwhile.
	var backlogBytes int64
	if t.backlog != nil {
		backlogBytes = int64(min(len(stored.Line), t.queue.maxEntryBytes))
	}
	// A larger entry is oversized: it does not fit beside a queue that is nearly full.
	maxUnreservedEntryBytes := int64(t.queue.maxUnreservedBytes - t.queue.maxEntryBytes)
	if size := int64(estimateEntryBytes(&entry)); size > maxUnreservedEntryBytes+backlogBytes {
		if next.reservation == nil {
			next.reservation = t.service.memory.NewReservation(memory.Tail, t.tenant)
		}
		// The limit leaves room for the tail's own first entries and for the queries of other tails, so that every entry can fit.
		next.requiredBytes = min(size, t.service.memory.GetIsolatedBytes(memory.Tail)*2/3-t.reservation.GetBytes())
		if !next.tryAcquire() {
			next.Release()
			return next.reservation.NewRestartError(next.requiredBytes, 0)
		}
		reservation = &entryMemory{}
		*reservation, *next = *next, *reservation
	} else if unreservedBytes := int(size - backlogBytes); !t.queue.hasSpace(unreservedBytes) {
		return spaceError{unreservedBytes}
	}
	t.queue.addEntry(entry, Copy{stored.GetLastArrival(), stored.HashIdentity(), appliedDeletions}, reservation)
	return nil
}

// reportEntries reports entries as dropped.
func (p *poll) reportEntries(ctx context.Context, entries []logs.StoredEntry) error {
	t := p.tail
	for _, entry := range entries {
		if p.hasBackpressure {
			p.waitForClient(ctx, t.queue.hasSpaceForDropped)
		}
		if err := cmp.Or(context.Cause(ctx), t.queue.addDropped(entry)); err != nil {
			return err
		}
		t.service.droppedEntries.Inc()
	}
	return nil
}
