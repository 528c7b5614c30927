package node

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"sync"

	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/erasure"
	"ringlog/internal/write/ingester"
)

func (n *node) newErasure(s *services) *erasure.Service {
	config := erasure.Config{
		NodeID: s.identity.ID, Settings: s.tenants, ConfirmSettings: s.propagation.ConfirmChanges, Bucket: s.bucket, Storage: s.compactor,
		Rings: s.rings, Client: s.client, Clock: s.clock, DrainPushes: s.drainPushes, EraseCache: s.diskCache.EraseObjects,
		SweepInterval: cmp.Or(n.config.CompactionInterval, compactor.DefaultCompactionInterval), DeletionDelay: n.config.DeletionDelay,
		DeleteTenant: s.deleteTenantInModules, Logger: s.logger, Registerer: n.registry,
	}
	if s.diskCache == nil {
		config.EraseCache = func(func(string) bool) error { return diskcache.ClearDirectory(n.getCacheDirectory()) }
	}
	if s.ingester != nil {
		config.FlushRecords, config.EraseRecords = s.ingester.FlushQueuedRecords, s.ingester.EraseRecords
		config.HasRecoveredRecords = s.ingester.HasRecoveredRecords()
		return erasure.New(config)
	}
	// The calls must not overlap, because one would take the other's lock of the directory for that of another process.
	var mutex sync.Mutex
	config.FlushRecords = func(context.Context) error { return nil }
	config.EraseRecords = func(ctx context.Context) error {
		mutex.Lock()
		defer mutex.Unlock()
		return ingester.EraseUnusedWAL(ctx, n.config.DataDirectory, s.cluster.ID, s.logger)
	}
	return erasure.New(config)
}

func (n *node) getCacheDirectory() string {
	return filepath.Join(n.config.DataDirectory, "object-cache")
}

func (s *services) drainPushes(ctx context.Context) error {
	if err := s.propagation.CatchUp(ctx); err != nil {
		return err
	}
	return s.distributor.WaitForRunningPushes(ctx)
}

func (s *services) deleteTenantInModules(ctx context.Context, tenantID string) (err error) {
	for _, feature := range s.listModules() {
		if feature.DeleteTenant != nil {
			err = errors.Join(err, feature.DeleteTenant(ctx, tenantID))
		}
	}
	return err
}

func (s *services) getDeletions(tenantID string) model.Deletions {
	return s.tenants.GetDeletions(tenantID, s.clock.GetEarliestTime)
}
