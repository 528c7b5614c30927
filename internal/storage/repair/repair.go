package repair

import (
	"context"
	"log/slog"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/garbage"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/publish"
)

// maxParallelTenants bounds the tenants that are repaired at once.
const maxParallelTenants = 32

// Config configures a Repairer. Memory, ListNotices, ReportNotices and ConfirmDamage may be nil.
type Config struct {
	Store         *catalog.Store
	Memory        *memory.Manager
	Merger        *merge.Merger
	Publisher     *publish.Publisher
	Collector     *garbage.Collector
	DeletionDelay time.Duration
	// CompactTenant rewrites tenant to its final form.
	CompactTenant func(ctx context.Context, tenant string) error
	// ListNotices returns the level-0 objects for which reachable replicas have notices.
	ListNotices func(ctx context.Context) (map[model.PartitionID]model.IDSet, error)
	// ReportNotices returns one report for each replica of partition that is reachable and has caught up.
	ReportNotices func(ctx context.Context, partition model.PartitionID) []replica.NoticeReport
	// ConfirmDamage is called before a recovery overwrites a ledger or a version marker.
	ConfirmDamage DamageConfirmer
	Logger        *slog.Logger
}

// Repairer repairs the catalog of one bucket. It is safe for concurrent use.
type Repairer struct {
	config      Config
	store       *catalog.Store
	environment catalog.Environment
}

// New returns a Repairer.
func New(config Config) *Repairer {
	return &Repairer{config: config, store: config.Store, environment: config.Store.Environment()}
}
