// Package tabletest lets tests publish slices without a cluster.
package tabletest

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/table"
	"ringlog/internal/transport"
)

const nodeID = "0"

// singleNode implements table.Cluster.
type singleNode struct{ tables *table.Service }

// NewService returns a flusher that is also the owner and the only table node. horizon is table.Config.Horizon.
func NewService(store *catalog.Store, horizon time.Duration,
	commitChange func(context.Context, *catalog.Transaction, catalog.Change) error,
) *table.Service {
	node := &singleNode{}
	node.tables = table.New(table.Config{
		NodeID: nodeID, Store: store, Cluster: node, CommitChange: commitChange, MaxBytes: 1 << 30, Horizon: horizon,
		ReservationTimeout: time.Nanosecond, Logger: slog.New(slog.DiscardHandler),
	})
	return node.tables
}

func (*singleNode) GetOwner(string) model.NodeID  { return nodeID }
func (*singleNode) IsReachable(model.NodeID) bool { return true }

func (*singleNode) ChooseTableNodes(string, []model.NodeID, []model.NodeID, []bool) (nodes, next []model.NodeID) {
	return []model.NodeID{nodeID}, nil
}

func (*singleNode) ListWorkers(_ string, placementKeys []uint64) []model.NodeID {
	return slices.Repeat([]model.NodeID{nodeID}, len(placementKeys))
}

func (n *singleNode) Call(ctx context.Context, _ model.NodeID, method transport.Method, request []byte) ([]byte, error) {
	return n.tables.ListHandlers()[method](ctx, request)
}
