package bucket

import (
	"context"
	"errors"
	"iter"

	"github.com/zeebo/xxh3"

	"ringlog/internal/parallel"
)

// Sharded spreads objects over one or more buckets by the hash of the key. The number and order of the shards must
// never change; Verify detects a change.
type Sharded struct {
	shards []Bucket
}

// NewSharded returns a bucket over at least one shard.
func NewSharded(shards ...Bucket) *Sharded { return &Sharded{shards: shards} }

// GetShardCount returns the number of shards.
func (s *Sharded) GetShardCount() int { return len(s.shards) }

// GetShardIndex returns the index of the shard that stores key.
func (s *Sharded) GetShardIndex(key string) int {
	return int(xxh3.HashString(key) % uint64(len(s.shards)))
}

func (s *Sharded) getShard(key string) Bucket { return s.shards[s.GetShardIndex(key)] }

// Get implements Bucket.
func (s *Sharded) Get(ctx context.Context, key string, cached ETag) ([]byte, ETag, error) {
	return s.getShard(key).Get(ctx, key, cached)
}

// ReadRange implements Bucket.
func (s *Sharded) ReadRange(ctx context.Context, key string, offset int64, dst []byte) error {
	return s.getShard(key).ReadRange(ctx, key, offset, dst)
}

// Put implements Bucket.
func (s *Sharded) Put(ctx context.Context, key string, data []byte) error {
	return s.getShard(key).Put(ctx, key, data)
}

// PutIf implements Bucket.
func (s *Sharded) PutIf(ctx context.Context, key string, data []byte, expected ETag) (ETag, error) {
	return s.getShard(key).PutIf(ctx, key, data, expected)
}

// Delete implements Bucket.
func (s *Sharded) Delete(ctx context.Context, key string) error {
	return s.getShard(key).Delete(ctx, key)
}

// List implements Bucket by merging the listings of the shards.
func (s *Sharded) List(ctx context.Context, prefix string, visit func(ObjectInfo) error) error {
	type cursor struct {
		next    func() (ObjectInfo, error, bool)
		info    ObjectInfo
		err     error
		isValid bool
	}
	cursors := make([]cursor, len(s.shards))
	for i, shard := range s.shards {
		next, stop := iter.Pull2(s.iterateShard(ctx, shard, prefix))
		defer stop()
		cursors[i].next = next
	}
	// Most listings have one page on each shard, and so take one round trip.
	if err := (parallel.Runner{}).RunTasks(len(cursors), len(cursors), func(i int) error {
		cursors[i].info, cursors[i].err, cursors[i].isValid = cursors[i].next()
		return nil
	}); err != nil {
		return err
	}
	for {
		var smallest *cursor
		for i := range cursors {
			if cursors[i].err != nil {
				return cursors[i].err
			}
			if cursors[i].isValid && (smallest == nil || cursors[i].info.Key < smallest.info.Key) {
				smallest = &cursors[i]
			}
		}
		if smallest == nil {
			return nil
		}
		if err := visit(smallest.info); err != nil {
			return err
		}
		smallest.info, smallest.err, smallest.isValid = smallest.next()
	}
}

var errIterationStopped = errors.New("iteration stopped")

// iterateShard yields the objects of shard under prefix, except those that Verify writes to every shard.
func (s *Sharded) iterateShard(ctx context.Context, shard Bucket, prefix string) iter.Seq2[ObjectInfo, error] {
	return func(yield func(ObjectInfo, error) bool) {
		err := shard.List(ctx, prefix, func(info ObjectInfo) error {
			if !isVerificationKey(info.Key) && !yield(info, nil) {
				return errIterationStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(ObjectInfo{}, err)
		}
	}
}
