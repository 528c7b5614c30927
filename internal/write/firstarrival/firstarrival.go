// Package firstarrival stores when a push with an idempotency key first arrived, if it has entries without a timestamp.
//
// Such an entry gets the arrival time, which is part of its identity, so every attempt must use the same one (I1). Attempts may
// be concurrent, and reach different nodes and partitions. A conditional PUT decides between them before any entry is stored.
package firstarrival

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
	"ringlog/internal/wait"
)

// KeyPrefix is followed by the tenant, a slash and the content hash of the push.
const KeyPrefix = "arrivals/"

const (
	// resolveTimeout is short, since a waiting push holds the memory of its body.
	resolveTimeout       = 2 * time.Second
	maxParallelDeletions = 16
	collectionInterval   = 6 * time.Hour
	deletionBatchSize    = 1000
)

// codec stores Unix microseconds.
var codec = document.NewCBORCodec[int64](envelope.Format{Magic: "RLT", Version: 1})

// Config configures a Store.
type Config struct {
	Bucket bucket.Bucket
	// ReadRetention is that of tenant.Store.
	ReadRetention func(ctx context.Context, tenantID string) (time.Duration, error)
	// ConfirmTime is that of clock.Clock.
	ConfirmTime func(ctx context.Context) (time.Time, error)
	// IsCollector reports whether this node should delete the expired objects. Several nodes may.
	IsCollector func(ctx context.Context) bool
	Logger      *slog.Logger
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	// successCount counts the resolved arrivals. hasTimedOut is set by a timeout during which that has not changed, until the next success.
	successCount atomic.Uint64
	hasTimedOut  atomic.Bool
	// probeMutex is held by the only request that is sent while hasTimedOut is set.
	probeMutex sync.Mutex
}

var errBucketTimeout = fmt.Errorf("the bucket has answered no such request within %s", resolveTimeout)

// New returns a Store.
func New(config Config) *Store { return &Store{config: config} }

func formatTenantPrefix(tenantID string) string {
	return catalog.FormatTenantKey(KeyPrefix, tenantID) + "/"
}

// ResolveArrival returns the arrival that is stored for the push with contentHash. It stores arrival if there is none.
// While the bucket does not answer, all concurrent calls but one fail at once.
func (s *Store) ResolveArrival(ctx context.Context, tenantID string, contentHash uint64, arrival int64) (int64, error) {
	if s.hasTimedOut.Load() {
		if !s.probeMutex.TryLock() {
			return 0, errBucketTimeout
		}
		defer s.probeMutex.Unlock()
	}
	previousSuccessCount := s.successCount.Load()
	ctx, cancel := context.WithTimeoutCause(bucket.WithPushConnections(ctx), resolveTimeout, errBucketTimeout)
	defer cancel()
	object := document.Document[int64]{Bucket: s.config.Bucket, Key: fmt.Sprintf("%s%016x", formatTenantPrefix(tenantID), contentHash), Codec: codec}
	// Most pushes are first attempts, so the PUT precedes any read.
	stored, err := object.Update(ctx, document.Snapshot[int64]{}, func(current document.Snapshot[int64], _ bool) (next *int64, _ error) {
		if current.Version == 0 {
			next = &arrival
		}
		return next, nil
	})
	if err == nil {
		s.successCount.Add(1)
		s.hasTimedOut.Store(false)
	} else if errors.Is(context.Cause(ctx), errBucketTimeout) && s.successCount.Load() == previousSuccessCount {
		s.hasTimedOut.Store(true)
	}
	return stored.Value, err
}

// Run deletes expired objects until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	for wait.Sleep(ctx, collectionInterval) {
		if !s.config.IsCollector(ctx) {
			continue
		}
		if err := s.deleteExpiredObjects(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot delete the expired arrival times of pushes; the next collection includes them", "error", err)
		}
	}
	return nil
}

// deleteExpiredObjects deletes the objects that are older than their tenant's longest retention, as the entries of their pushes are.
func (s *Store) deleteExpiredObjects(ctx context.Context) error {
	now, err := s.config.ConfirmTime(ctx)
	if err != nil {
		return err
	}
	var failures parallel.ErrorSummary
	var previousID string
	var retention time.Duration
	failures.Add(deleteObjects(ctx, s.config.Bucket, KeyPrefix, func(info bucket.ObjectInfo) bool {
		tenantID, isValid := catalog.ParseTenantKey(KeyPrefix, info.Key[:strings.LastIndexByte(info.Key, '/')])
		if isValid && tenantID != previousID {
			previousID = tenantID
			retention, err = s.config.ReadRetention(ctx, tenantID)
			failures.Add(err)
		}
		return isValid && err == nil && now.Sub(info.Modified) > retention
	}))
	return failures.Err()
}

// DeleteTenant implements layout.Area.DeleteTenant, so that the keys of a deleted tenant do not apply to its next owner.
func DeleteTenant(ctx context.Context, store bucket.Bucket, tenantID string) error {
	return deleteObjects(ctx, store, formatTenantPrefix(tenantID), func(bucket.ObjectInfo) bool { return true })
}

func deleteObjects(ctx context.Context, store bucket.Bucket, prefix string, isSelected func(bucket.ObjectInfo) bool) error {
	var keys []string
	deleteBatch := func() error {
		defer func() { keys = keys[:0] }()
		return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelDeletions, func(ctx context.Context, index int) error {
			return store.Delete(ctx, keys[index])
		})
	}
	if err := store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if isSelected(info) {
			keys = append(keys, info.Key)
		}
		if len(keys) < deletionBatchSize {
			return nil
		}
		return deleteBatch()
	}); err != nil {
		return err
	}
	return deleteBatch()
}
