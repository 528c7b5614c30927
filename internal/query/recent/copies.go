package recent

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/zeebo/xxh3"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/transport"
)

const (
	// copyCount is the number of a tenant's workers that keep copies of its manifest.
	copyCount = 2
	// A read of a copy is hedged after readHedgeDelay, and left to the bucket after readTimeout.
	readHedgeDelay = 50 * time.Millisecond
	readTimeout    = 2 * time.Second
	// newCopyLifetime is how long a copy stays in Service.newCopies.
	newCopyLifetime = 5 * time.Second
)

func (s *Service) listCopyHolders(tenant string) (holders []model.Peer) {
	if s.config.ListFurtherHolders != nil {
		holders = s.config.ListFurtherHolders(tenant)
	}
	if current := s.config.Rings.Current(); current != nil {
		for _, node := range current.GetWorkers(tenant, copyCount) {
			if !slices.Contains(holders, node.GetPeer()) {
				holders = append(holders, node.GetPeer())
			}
		}
	}
	return holders
}

// GetManifestEpoch implements catalog.Peers.
func (s *Service) GetManifestEpoch() uint64 {
	if current := s.config.Rings.Current(); current != nil {
		return current.ManifestEpoch
	}
	return 0
}

// StoreCopy implements catalog.Peers.
func (s *Service) StoreCopy(ctx context.Context, stored catalog.Copy) (hasConflict bool) {
	return s.sendCopy(ctx, stored, replyTimeout)
}

// StartCopy implements catalog.Peers.
func (s *Service) StartCopy(ctx context.Context, stored catalog.Copy) { s.sendCopy(ctx, stored, 0) }

func (s *Service) sendCopy(ctx context.Context, stored catalog.Copy, timeout time.Duration) (hasConflict bool) {
	requests := map[model.Peer]catalog.Copy{}
	for _, holder := range s.listCopyHolders(stored.Tenant) {
		requests[holder] = stored
	}
	return slices.Contains(callNodes[bool](ctx, s, transport.MethodStoreCopy, requests, timeout), true)
}

// ReadCopy implements catalog.Peers.
func (s *Service) ReadCopy(ctx context.Context, tenant, key string, accept func(data []byte) error) error {
	holders := s.listCopyHolders(tenant)
	if len(holders) == 0 {
		return peer.ErrUnreachable
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var mutex sync.Mutex
	isAccepted := false
	isLate := func(elapsed time.Duration) bool { return elapsed >= readHedgeDelay }
	_, err := peer.Call(ctx, s.holders, peer.Request[model.Peer]{
		Targets: holders, Acceptable: peer.Slow, SkipsUnreachable: true, IsRetryable: func(error) bool { return true },
		// A node reads each version once, so a budget would allow few hedges, and they add little load.
		IsLate: isLate, IsStraggler: isLate,
	}, func(ctx context.Context, index int) (struct{}, error) {
		data, err := transport.CallTyped[string, []byte](ctx, s.config.Client, holders[index], transport.MethodReadCopy, key)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !isAccepted {
			err = accept(data)
			isAccepted = err == nil
		}
		return struct{}{}, err
	})
	if err != nil {
		// The caller must recognize its timeout, whichever attempt has ended last.
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

func (s *Service) getKeyLock(key string) *sync.RWMutex {
	return &s.keyLocks[xxh3.HashString(key)%uint64(len(s.keyLocks))]
}

func (s *Service) handleStoreCopy(_ context.Context, stored catalog.Copy) (hasConflict bool, _ error) {
	if s.config.ListFurtherHolders != nil && len(s.config.ListFurtherHolders(stored.Tenant)) > 0 {
		s.newCopies.Compute(stored.Key, func(held []byte, _ bool) ([]byte, otter.ComputeOp) {
			var isNewer bool
			if isNewer, hasConflict = stored.CompareRoots(held); isNewer {
				return stored.Data, otter.WriteOp
			}
			return nil, otter.CancelOp
		})
	}
	if hasConflict = s.writeCopy(stored) || hasConflict; hasConflict {
		s.newCopies.Invalidate(stored.Key)
	}
	return hasConflict, nil
}

func (s *Service) writeCopy(stored catalog.Copy) (hasConflict bool) {
	cache, lock := s.config.DiskCache, s.getKeyLock(stored.Key)
	lock.Lock()
	defer lock.Unlock()
	isNewer, hasConflict := stored.CompareRoots(cache.ReadAll(stored.Key))
	if isNewer || hasConflict {
		cache.Remove(stored.Key)
	}
	if isNewer {
		cache.Write(stored.Key, []diskcache.Range{{Data: stored.Data}}, model.RecentWindow)
	}
	return hasConflict
}

func (s *Service) handleReadCopy(_ context.Context, key string) ([]byte, error) {
	if data, isNew := s.newCopies.GetIfPresent(key); isNew {
		return data, nil
	}
	lock := s.getKeyLock(key)
	lock.RLock()
	defer lock.RUnlock()
	return s.config.DiskCache.ReadAll(key), nil
}
