package bucket

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// ErrUnsafe means that storing data in the bucket could lose it.
var ErrUnsafe = errors.New("the bucket is unsafe to use")

const (
	verificationPrefix = "verify/"
	shardMarkerKey     = verificationPrefix + "shard"
	probeKeyPrefix     = verificationPrefix + "probe-"

	concurrentProbeCount = 3
	// concurrentProbeTimeout bounds the wait for a store that makes the losers wait for a lock, as SeaweedFS does for seconds.
	concurrentProbeTimeout = 500 * time.Millisecond
)

func isVerificationKey(key string) bool { return strings.HasPrefix(key, verificationPrefix) }

// Verify tests that each shard honors conditional PUT, and has the index and the shard count that it had when it was
// first used. It returns ErrUnsafe if not; after an error other than ErrUnsafe or ErrRejected, a retry may succeed.
func (s *Sharded) Verify(ctx context.Context) error {
	var group errgroup.Group
	for index, shard := range s.shards {
		group.Go(func() error {
			if err := probeConditionalPut(ctx, shard); err != nil {
				return err
			}
			return verifyShardMarker(ctx, shard, s.formatShardMarker(index))
		})
	}
	return group.Wait()
}

// CheckShardOrder is the part of Verify that needs no write. It accepts a shard that has never been used.
func (s *Sharded) CheckShardOrder(ctx context.Context) error {
	for index, shard := range s.shards {
		stored, _, err := shard.Get(ctx, shardMarkerKey, "")
		if err == nil {
			err = compareShardMarker(s.formatShardMarker(index), string(stored))
		}
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

func (s *Sharded) formatShardMarker(index int) string {
	return fmt.Sprintf("v1 endpoint %d of %d", index+1, len(s.shards))
}

// probeConditionalPut judges each PUT by the object's content afterwards, since the status of a failed one proves nothing.
func probeConditionalPut(ctx context.Context, bucket Bucket) (err error) {
	key := probeKeyPrefix + rand.Text()
	_, firstETag, err := putAndReadBack(ctx, bucket, key, "first", "")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, bucket.Delete(ctx, key)) }()
	for _, step := range []struct {
		content  string
		expected ETag
		defect   string
	}{
		{"second", firstETag, "it refused a PUT whose If-Match header held the current ETag"},
		{"third", "", "it ignores the If-None-Match header of a PUT"},
		{"fourth", firstETag, "it ignores the If-Match header of a PUT"},
	} {
		content, _, err := putAndReadBack(ctx, bucket, key, step.content, step.expected)
		if err != nil {
			return err
		}
		if content != "second" {
			return fmt.Errorf("%w: %s", ErrUnsafe, step.defect)
		}
	}
	return probeAtomicity(ctx, bucket, key)
}

// probeAtomicity replaces one version of key by concurrent PUTs, of which at most one may succeed. It ignores their errors,
// since a store may refuse or throttle concurrent writes. A store whose race is brief can pass it by chance.
func probeAtomicity(ctx context.Context, bucket Bucket, key string) error {
	_, etag, err := bucket.Get(ctx, key, "")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, concurrentProbeTimeout)
	defer cancel()
	var successCount atomic.Int64
	var puts sync.WaitGroup
	for index := range concurrentProbeCount {
		puts.Go(func() {
			if _, err := bucket.PutIf(ctx, key, fmt.Append(nil, "concurrent ", index), etag); err == nil {
				successCount.Add(1)
			}
		})
	}
	puts.Wait()
	if count := successCount.Load(); count > 1 {
		return fmt.Errorf("%w: its conditional PUT is not atomic: %d concurrent PUTs with one If-Match header succeeded", ErrUnsafe, count)
	}
	return nil
}

// putAndReadBack sends a conditional PUT, and returns the content and the ETag that the object has afterwards.
func putAndReadBack(ctx context.Context, bucket Bucket, key, content string, expected ETag) (string, ETag, error) {
	etag, err := bucket.PutIf(ctx, key, []byte(content), expected)
	if !errors.Is(err, ErrConditionFailed) {
		return content, etag, err
	}
	stored, etag, err := bucket.Get(ctx, key, "")
	return string(stored), etag, err
}

// verifyShardMarker reads first, so that the nodes of a cluster do not all write one key when they start.
func verifyShardMarker(ctx context.Context, shard Bucket, expected string) error {
	stored, _, err := shard.Get(ctx, shardMarkerKey, "")
	actual := string(stored)
	if errors.Is(err, ErrNotFound) {
		actual, _, err = putAndReadBack(ctx, shard, shardMarkerKey, expected, "")
	}
	if err != nil {
		return err
	}
	return compareShardMarker(expected, actual)
}

func compareShardMarker(expected, actual string) error {
	if actual != expected {
		return fmt.Errorf("%w: the bucket URL configures %q, but that endpoint was first used as %q; "+
			"the number and order of endpoints must not change", ErrUnsafe, expected, actual)
	}
	return nil
}
