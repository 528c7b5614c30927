package node

import (
	"path/filepath"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/query"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/query/plan"
	"ringlog/internal/vfs"
)

// An object that this node has built leaves its disk cache when no search has read it for this long. A round replaces a
// level-0 object within seconds, and a file that is deleted so soon usually never reaches the disk.
const (
	level0IdleTimeout = 20 * time.Second
	partIdleTimeout   = 3 * time.Hour
)

func (s *services) cacheObject(key string, data []byte) {
	idleTimeout := partIdleTimeout
	if catalog.IsLevel0Key(key) {
		idleTimeout = level0IdleTimeout
	}
	s.diskCache.Write(key, []diskcache.Range{{Data: data}}, idleTimeout)
}

// openDiskCache returns nil if the data directory is not writable, which a node without the ingester role does not require.
func (n *node) openDiskCache() *diskcache.Cache {
	cache, err := diskcache.Open(diskcache.Config{
		Directory: filepath.Join(n.config.DataDirectory, "object-cache"), GetFreeBytes: vfs.GetFreeBytes, Registerer: n.registry,
	})
	if err != nil {
		n.config.Logger.Warn("cannot open the disk cache; searches read the bucket instead", "error", err)
	}
	return cache
}

func (n *node) newQuerier(s *services, lister plan.Lister) *query.Services {
	config := query.Config{
		Config: plan.Config{
			Self: s.server.GetPeer(), Client: s.client, Peers: s.peers, Rings: s.rings, Lister: lister, Catalog: s.catalog, Clock: s.clock,
			GetDeletions: s.getDeletions,
			GetRetention: s.getRetention, Settings: s.propagation, Scheduler: s.scheduler, Memory: s.memory, Timeout: n.config.QueryTimeout,
			CountScannedBytes: s.usage.CountScannedBytes, Logger: s.logger, Registerer: n.registry,
		},
		Server: s.server, Bucket: s.bucket.Sharded, DiskCache: s.diskCache, MaxSeries: n.config.MaxQuerySeries,
	}
	if s.ingester != nil {
		config.Records = s.ingester
	}
	config.GetUnrecordedTimeCorrection = s.rings.GetUnrecordedTimeCorrection
	return query.New(config)
}
