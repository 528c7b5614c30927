package audit

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// If the save of an operator's entry has failed, it is repeated after operatorSaveDelay, and that of a tenant's within saveInterval.
	operatorSaveDelay = time.Second
	saveInterval      = time.Minute
	// lastSaveTimeout bounds how long an outage of the bucket delays a stop.
	lastSaveTimeout = 3 * time.Second
	// detachedSaveTimeout bounds a save for which no caller waits.
	detachedSaveTimeout = 10 * time.Second
	// The unsaved entries of the operators have at most maxPendingBytes, and so have those that all tenants add between two saves
	// of Run. One tenant has at most maxTenantPendingBytes. Further entries are only logged.
	maxPendingBytes       = 8 << 20
	maxTenantPendingBytes = 256 << 10
)

// Config configures a Log.
type Config struct {
	NodeID model.NodeID
	Bucket bucket.Bucket
	Now    func() time.Time
	Logger *slog.Logger
	// SaveOnAllNodes calls SaveEntries on every node, and returns those on which that has failed.
	SaveOnAllNodes func(ctx context.Context) []model.NodeID
}

// Log is one node's part of the audit log. It is safe for concurrent use.
type Log struct {
	config       Config
	saveRequests wait.Signal
	// detachedSavesCanceled is closed during the stop, and ends the saves for which no caller waits.
	detachedSavesCanceled chan struct{}
	// saveLock guards unsaved, latest and takenCount.
	saveLock *semaphore.Weighted
	// unsaved holds the batches whose PUT has failed. It is repeated under the same key, so that no entry is stored twice.
	unsaved []batch
	// latest is the last saved batch, and takenCount the addedCount up to which entries have left pending.
	latest     batch
	takenCount int64
	addedCount atomic.Int64

	mutex   sync.Mutex
	pending []Entry
	// operatorBytes is the operators' part of pending. tenantBytes divides allTenantsBytes, which Run resets.
	operatorBytes, allTenantsBytes int
	tenantBytes                    map[string]int
}

// New returns a Log. It starts no goroutine.
func New(config Config) *Log {
	return &Log{
		config: config, saveRequests: wait.NewSignal(), detachedSavesCanceled: make(chan struct{}),
		saveLock: semaphore.NewWeighted(1), tenantBytes: map[string]int{},
	}
}

// AddEntry sets the Time and the Node of entry, and records it. It does not wait for the bucket.
func (l *Log) AddEntry(ctx context.Context, entry Entry, isOperator bool) (isQueued bool) {
	entry.Time, entry.Node = l.config.Now().UTC(), string(l.config.NodeID)
	entry.Tenant, entry.Action, entry.Details = truncateText(entry.Tenant), truncateText(entry.Action), truncateText(entry.Details)
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("actor", entry.Actor, "remote_address", entry.RemoteAddress, "tenant", entry.Tenant, "action", entry.Action,
		"details", entry.Details, "status", entry.Status)
	if isQueued = l.enqueueEntry(entry, isOperator); !isQueued {
		record.Add("omitted_from_bucket", true)
	}
	// Unlike the logger, the handler ignores --log-level. A failure of the log cannot be reported.
	_ = l.config.Logger.Handler().Handle(ctx, record)
	if isOperator {
		l.saveRequests.Notify()
	}
	return isQueued
}

// SaveEntry is AddEntry for an operator's change, and returns nil once the bucket has entry.
func (l *Log) SaveEntry(ctx context.Context, entry Entry) error {
	err := errors.New("too many entries are unsaved")
	if l.AddEntry(ctx, entry, true) {
		err = l.SaveEntries(ctx)
	}
	if err != nil {
		return status.Errorf(status.Unavailable, "the change is stored, but its audit entry is not: %w", err)
	}
	return nil
}

func (l *Log) enqueueEntry(entry Entry, isOperator bool) (hasRoom bool) {
	size := entry.measureBytes()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case isOperator && l.operatorBytes < maxPendingBytes:
		l.operatorBytes += size
	case !isOperator && l.allTenantsBytes < maxPendingBytes && l.tenantBytes[entry.Tenant] < maxTenantPendingBytes:
		l.allTenantsBytes += size
		l.tenantBytes[entry.Tenant] += size
	default:
		return false
	}
	l.pending = append(l.pending, entry)
	l.addedCount.Add(1)
	return true
}

func (l *Log) takePendingEntries() (entries []Entry, addedCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	entries, l.pending, l.operatorBytes = l.pending, nil, 0
	return entries, l.addedCount.Load()
}

func (l *Log) resetTenantQuotas() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.allTenantsBytes = 0
	clear(l.tenantBytes)
}

// SaveEntries returns nil once the bucket has each entry that was added before the call. Concurrent calls share their PUTs.
//
// The save continues for detachedSaveTimeout after ctx ends. The repetition of a canceled PUT takes more requests, and could
// exceed the timeout of every later caller.
func (l *Log) SaveEntries(ctx context.Context) error {
	saveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	result := make(chan error, 1)
	go func() {
		defer cancel()
		result <- l.writePendingEntries(saveContext)
	}()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		go func() {
			defer cancel()
			select {
			case <-result:
			case <-l.detachedSavesCanceled:
			case <-time.After(detachedSaveTimeout):
			}
		}()
		return ctx.Err()
	}
}

// writePendingEntries is SaveEntries, but ends with ctx.
func (l *Log) writePendingEntries(ctx context.Context) error {
	requiredCount := l.addedCount.Load()
	if err := l.saveLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.saveLock.Release(1)
	if err := l.writeUnsavedBatches(ctx); err != nil || l.takenCount >= requiredCount {
		return err
	}
	var entries []Entry
	entries, l.takenCount = l.takePendingEntries()
	l.unsaved = newBatches(entries, l.latest)
	return l.writeUnsavedBatches(ctx)
}

func (l *Log) writeUnsavedBatches(ctx context.Context) error {
	for ; len(l.unsaved) > 0; l.unsaved = slices.Delete(l.unsaved, 0, 1) {
		if err := l.unsaved[0].writeEntries(ctx, l.config.Bucket); err != nil {
			return err
		}
		l.latest = l.unsaved[0]
	}
	return nil
}

// Run saves the entries until ctx ends, and once more then. It must be called only once.
func (l *Log) Run(ctx context.Context) error {
	for wait.SleepInterruptibly(ctx, saveInterval, l.saveRequests) && wait.Sleep(ctx, operatorSaveDelay) {
		if err := l.writePendingEntries(ctx); err == nil {
			l.resetTenantQuotas()
		} else if ctx.Err() == nil {
			l.config.Logger.Warn("cannot save the audit log; the next attempt includes its entries", "error", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSaveTimeout)
	defer cancel()
	// A detached save with a stalled PUT would hold saveLock beyond lastSaveTimeout. One that is only slow can finish first.
	defer time.AfterFunc(lastSaveTimeout/2, func() { close(l.detachedSavesCanceled) }).Stop()
	if err := l.writePendingEntries(ctx); err != nil {
		l.config.Logger.Warn("the latest audit entries of this process are only in its log", "error", err)
	}
	return nil
}
