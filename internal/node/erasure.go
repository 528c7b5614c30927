package node

import (
	"cmp"
	"context"
	"errors"

	"ringlog/internal/model"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/storage/erasure"
)

func (n *node) newErasure(s *services) *erasure.Service {
	config := erasure.Config{
		NodeID: s.identity.ID, Settings: s.tenants, ConfirmSettings: s.propagation.ConfirmChanges, Bucket: s.bucket, Storage: s.compactor,
		Rings: s.rings, Client: s.client, Clock: s.clock, DiskCache: s.diskCache, DeleteTenant: s.deleteTenantInModules,
		SweepInterval: cmp.Or(n.config.CompactionInterval, compactor.DefaultCompactionInterval), DeletionDelay: n.config.DeletionDelay,
		Logger: s.logger, Registerer: n.registry,
	}
	if s.ingester != nil {
		config.FlushRecords, config.EraseRecords = s.ingester.Flush, s.ingester.EraseRecords
	}
	return erasure.New(config)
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
