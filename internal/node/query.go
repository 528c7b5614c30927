package node

import (
	"errors"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/forward"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/recent"
	"ringlog/internal/quorum"
	"ringlog/internal/vfs"
)

// An object that this node has built leaves its disk cache when no search has read it for this long, but a flush
// stays until it is published. A slice does that within seconds, and a file that is deleted so soon usually never reaches the disk.
const (
	level0IdleTimeout = 20 * time.Second
	partIdleTimeout   = 3 * time.Hour
)

func (s *services) cacheObject(key string, data []byte, prefix block.SearchPrefix) {
	idleTimeout := partIdleTimeout
	if _, id, isLevel0 := catalog.ParseLevel0Key(key); isLevel0 && !id.IsPack() {
		idleTimeout = level0IdleTimeout
	} else if len(prefix.Extents) == 0 {
		idleTimeout = model.RecentWindow // Packs and the fast encoding have no search prefix.
	}
	s.diskCache.WriteObject(key, data, prefix, idleTimeout)
}

// openDiskCache returns nil if the data directory is not writable, which a node without the ingester role does not require.
func (n *node) openDiskCache() *diskcache.Cache {
	cache, err := diskcache.Open(diskcache.Config{
		Directory: n.getCacheDirectory(), GetFreeBytes: vfs.GetFreeBytes, Registerer: n.registry,
	})
	if err != nil {
		n.config.Logger.Warn("cannot open the disk cache; searches read the bucket instead", "error", err)
	}
	return cache
}

func (s *services) newRecentService() *recent.Service {
	const bufferDivisor = 128
	return recent.New(recent.Config{
		Client: s.client, Peers: s.peers, Rings: s.rings, Bucket: s.bucket, DiskCache: s.diskCache, BufferBytes: s.memoryLimit / bufferDivisor,
		Logger: s.logger,
		// The other owners need each commit of the first, which has it before any worker, and is not a slow machine.
		ListFurtherHolders: func(tenantID string) []model.Peer {
			if s.divideQueryLimit(tenantID).OwnerCount == 1 {
				return nil
			}
			return s.selector.ListOwners(tenantID, 1)
		},
	})
}

func (n *node) newQuerier(s *services, lister *quorum.Client) *query.Services {
	config := query.Config{
		Config: plan.Config{
			Versions: s.versions,
			Self:     s.server.GetPeer(), Client: s.client, Peers: s.peers, Rings: s.rings, Lister: lister, Catalog: s.catalog, Clock: s.clock,
			GetDeletions: s.getDeletions,
			GetRetention: s.getRetention, Settings: s.propagation, Scheduler: s.scheduler, Memory: s.memory, Timeout: n.config.QueryTimeout,
			CountScannedBytes: s.usage.CountScannedBytes, Logger: s.logger, Registerer: n.registry,
		},
		Server: s.server, Bucket: s.bucket.Sharded, DiskCache: s.diskCache, MaxSeries: n.config.MaxQuerySeries,
	}
	config.PartitionLister = lister
	config.UsesPartitionTasks = func() bool { return s.versions.IsActive(plan.PartitionTasksFeature) }
	config.Tables, config.UsesTables = s.tables, s.usesSlices
	if s.ingester != nil {
		config.Records = s.ingester
	}
	config.GetUnrecordedTimeCorrection = s.rings.GetUnrecordedTimeCorrection
	return query.New(config)
}

var errStopping = errors.New("the node is stopping")

func (n *node) newForwarding(s *services) *forward.Service {
	return forward.New(forward.Config{
		Gate: s.gate, Registerer: n.registry, ListOwners: s.listQueryOwners,
		CountOwners: func(tenantID string) int { return s.divideQueryLimit(tenantID).OwnerCount },
		Self:        s.server.GetPeer(), Client: s.client, Peers: s.peers,
		CheckReadiness: func() error {
			if n.lifetime.Err() != nil {
				return errStopping
			}
			return s.CheckReadiness()
		},
	})
}

// listQueryOwners is forward.Config.ListOwners.
func (s *services) listQueryOwners(tenantID string, count int) (owners []model.Peer) {
	if s.versions.IsActive(forward.Feature) {
		owners = s.selector.ListOwners(tenantID, count)
	}
	return owners
}

func (s *services) divideQueryLimit(tenantID string) forward.Division {
	partitionCount := 0
	if current := s.rings.Current(); current != nil && s.versions.IsActive(forward.Feature) {
		partitionCount = len(current.GetReadSet(tenantID))
	}
	return forward.DivideLimit(s.tenants.GetLimits(tenantID).Query.MaxConcurrentCount, partitionCount)
}
