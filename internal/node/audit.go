package node

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/audit"
	"ringlog/internal/model"
	"ringlog/internal/ring/broadcast"
	"ringlog/internal/transport"
)

func (s *services) newAuditLog() *audit.Log {
	return audit.New(audit.Config{NodeID: s.identity.ID, Bucket: s.bucket, Now: s.clock.Now, Logger: s.logger, SaveOnAllNodes: s.saveAuditEntries})
}

func (s *services) registerAuditMethod(server *transport.Server) {
	server.Handle(transport.MethodSaveAuditEntries, func(ctx context.Context, _ []byte) ([]byte, error) { return nil, s.audit.SaveEntries(ctx) })
}

func (s *services) saveAuditEntries(ctx context.Context) (failedNodes []model.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, broadcast.CollectionTimeout)
	defer cancel()
	_, failures := broadcast.CallNodes(ctx, s.client, s.listRequestNodes(), transport.MethodSaveAuditEntries)
	return slices.Sorted(maps.Keys(failures))
}
