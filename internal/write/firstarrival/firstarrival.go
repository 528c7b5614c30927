// Package firstarrival stores when a push with an idempotency key first arrived, if it has entries without a timestamp.
//
// Such an entry gets the arrival time, which is part of its identity, so every attempt must use the same one (I1). Attempts may
// be concurrent, and reach different nodes and partitions. A conditional PUT decides between them before any entry is stored.
package firstarrival

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/parallel"
)

// KeyPrefix is followed by the tenant, a slash and the content hash of the push.
const KeyPrefix = "arrivals/"

const (
	// resolveTimeout is short, since a waiting push holds the memory of its body.
	resolveTimeout       = 2 * time.Second
	maxParallelDeletions = 16
	// A tenant with 1,000 keyed pushes a second has 2.6 billion objects after 30 days. With 100 ms for a request,
	// maxParallelPrefixes listings take 2.3 hours, and stay below the rate of deletions that one prefix of S3 allows.
	maxParallelPrefixes = 32
	maxUndividedKeys    = 20_000
	deletionBatchSize   = 1000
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

// DeleteExpiredObjects deletes the objects of a tenant that are older than its longest retention, as the entries of
// their pushes are. The garbage collection of the tenant calls it, so each node has a share of that work.
func (s *Store) DeleteExpiredObjects(ctx context.Context, tenantID string) error {
	// Most tenants have no object, and then cost only the listing.
	readCutoff := sync.OnceValues(func() (time.Time, error) {
		now, timeError := s.config.ConfirmTime(ctx)
		retention, err := s.config.ReadRetention(ctx, tenantID)
		return now.Add(-retention), errors.Join(timeError, err)
	})
	return deleteTenantObjects(ctx, s.config.Bucket, tenantID, readCutoff)
}

// DeleteTenant implements layout.Area.DeleteTenant, so that the keys of a deleted tenant do not apply to its next owner.
func DeleteTenant(ctx context.Context, store bucket.Bucket, tenantID string) error {
	return deleteTenantObjects(ctx, store, tenantID, nil)
}

var errTooManyKeys = errors.New("the prefix has too many keys for one listing")

// deleteTenantObjects deletes those that were modified before the result of readCutoff, or all if that is nil. The
// requests of one listing are sequential, so a tenant with many objects gets a listing for each first byte of their
// hashes.
func deleteTenantObjects(ctx context.Context, store bucket.Bucket, tenantID string,
	readCutoff func() (time.Time, error),
) error {
	prefix := formatTenantPrefix(tenantID)
	if err := deleteObjects(ctx, store, prefix, readCutoff, maxUndividedKeys); !errors.Is(err, errTooManyKeys) {
		return err
	}
	return parallel.Runner{}.RunUntilError(ctx, math.MaxUint8+1, maxParallelPrefixes,
		func(ctx context.Context, firstByte int) error {
			return deleteObjects(ctx, store, fmt.Sprintf("%s%02x", prefix, firstByte), readCutoff, math.MaxInt)
		})
}

// deleteObjects returns errTooManyKeys once it has listed maxKeys.
func deleteObjects(ctx context.Context, store bucket.Bucket, prefix string, readCutoff func() (time.Time, error),
	maxKeys int,
) error {
	var keys []string
	deleteBatch := func() error {
		defer func() { keys = keys[:0] }()
		return parallel.Runner{}.RunUntilError(ctx, len(keys), maxParallelDeletions, func(ctx context.Context, index int) error {
			return store.Delete(ctx, keys[index])
		})
	}
	if err := store.List(ctx, prefix, func(info bucket.ObjectInfo) error {
		if maxKeys--; maxKeys < 0 {
			return errTooManyKeys
		}
		if readCutoff != nil {
			if cutoff, err := readCutoff(); err != nil || !info.Modified.Before(cutoff) {
				return err
			}
		}
		if keys = append(keys, info.Key); len(keys) < deletionBatchSize {
			return nil
		}
		return deleteBatch()
	}); err != nil {
		return err
	}
	return deleteBatch()
}
