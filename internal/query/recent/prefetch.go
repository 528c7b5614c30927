package recent

import (
	"cmp"
	"context"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/placement"
	"ringlog/internal/recovery"
	"ringlog/internal/transport"
)

const (
	// prefetchTimeout is how long a commit waits until its objects are cached.
	prefetchTimeout = 5 * time.Second
	// prefetchChunkBytes is the size of one bucket request. Each takes at least minBufferBytes, which bounds their number.
	prefetchChunkBytes = 2 << 20
	minBufferBytes     = 128 << 10
)

// prefetchRequest maps the keys of objects to their sizes.
type prefetchRequest map[string]int64

// PrefetchObjects implements catalog.Peers.
func (s *Service) PrefetchObjects(ctx context.Context, objects []catalog.Object) {
	workers := placement.GetWorkers(s.config.Rings.Current(), objects[0].Section.Tenant)
	isHealthy := func(index int) bool {
		return s.config.Peers.GetCondition(workers.Nodes[index].GetPeer()) != peer.Unreachable
	}
	requests := map[model.Peer]prefetchRequest{}
	for _, object := range objects {
		if index := workers.FindFirst(object.GetPlacementKey(), isHealthy); index >= 0 {
			target := workers.Nodes[index].GetPeer()
			if requests[target] == nil {
				requests[target] = prefetchRequest{}
			}
			requests[target][object.Key()] = object.Size
		}
	}
	callNodes[struct{}](ctx, s, transport.MethodPrefetchObjects, requests, prefetchTimeout)
}

func (s *Service) handlePrefetch(ctx context.Context, request prefetchRequest) (struct{}, error) {
	if s.config.DiskCache == nil {
		return struct{}{}, nil
	}
	group, ctx := recovery.NewGroup(ctx)
	for key, size := range request {
		for offset := int64(0); offset < size; offset += prefetchChunkBytes {
			length := min(size-offset, prefetchChunkBytes)
			bufferBytes := max(length, minBufferBytes)
			if err := s.buffers.Acquire(ctx, bufferBytes); err != nil {
				return struct{}{}, cmp.Or(group.Wait(), err)
			}
			group.Go(func() error {
				defer s.buffers.Release(bufferBytes)
				return s.cacheRange(ctx, key, offset, length)
			})
		}
	}
	return struct{}{}, group.Wait()
}

func (s *Service) cacheRange(ctx context.Context, key string, offset, length int64) error {
	if s.config.DiskCache.FindPresent(key, 1, func(int) (int64, int64) { return offset, length }) != 0 {
		return nil // This node has built the object.
	}
	data := bufferpool.Get(int(length))[:length]
	defer bufferpool.Put(data)
	if err := s.config.Bucket.ReadRange(ctx, key, offset, data); err != nil {
		return err
	}
	// The cache keeps only one of the concurrent first writes of an object.
	lock := s.getKeyLock(key)
	lock.Lock()
	defer lock.Unlock()
	s.config.DiskCache.Write(key, []diskcache.Range{{Offset: offset, Data: data}}, model.RecentWindow)
	return nil
}
