// Package erasure processes delete requests, and applies stream retentions. docs/deletion.md describes what users see.
//
// Queries have omitted the entries since the request, so nothing here is urgent, and every step may fail and be repeated. One node
// follows the direction in which entries move, so that none can pass it: WALs, level-0 objects, tenant objects, disk caches. It
// keeps no state but the flags of the requests. A request is processed when one pass has succeeded in every step for its tenant.
//
// Entries can arrive later: from a writer that was paused throughout, or the disk of a node that was replaced. The request
// still hides those. A node that returns looks for them, and so does a periodic sweep. Either makes the requests due again
// before it removes an entry, so that no restart cancels the next pass. A distributor rejects those that a client sends.
package erasure

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	pollInterval = time.Second
	// A pass flushes all nodes, and may publish the level-0 objects of all tenants. So that one tenant's requests cannot keep the
	// cluster busy (I9), that costs minIdleTime plus idleFactor times the publication's duration.
	// Up to maxIdleCredit of that may precede it.
	minIdleTime   = time.Minute
	idleFactor    = 10
	maxIdleCredit = 30 * time.Minute

	maxRetryDelay      = 10 * time.Minute
	maxParallelTenants = 16
)

// Config configures a Service.
type Config struct {
	NodeID   model.NodeID
	Settings *tenant.Store
	// ConfirmSettings is propagation.Service.ConfirmChanges.
	ConfirmSettings func(context.Context) error
	Bucket          bucket.Bucket
	Storage         *compactor.Compactor
	Rings           ring.Provider
	Client          *transport.Client
	Clock           *clock.Clock
	// DrainPushes returns once the node's settings are current, and the pushes that have used earlier ones have ended.
	DrainPushes func(context.Context) error
	// FlushRecords and EraseRecords are FlushQueuedRecords and EraseRecords of ingester.Ingester, or equivalents without that role.
	FlushRecords, EraseRecords func(context.Context) error
	// HasRecoveredRecords is that of ingester.Ingester.
	HasRecoveredRecords bool
	// EraseCache is diskcache.Cache.EraseObjects.
	EraseCache func(isSelected func(key string) bool) error
	// DeleteTenant calls module.Module.DeleteTenant of each module.
	DeleteTenant func(ctx context.Context, tenantID string) error
	// SweepInterval is the time between sweeps, and DeletionDelay that for which their replaced objects stay.
	SweepInterval, DeletionDelay time.Duration
	Logger                       *slog.Logger
	Registerer                   prometheus.Registerer
}

// Service is the erasure of one node. Without deletions it performs no I/O.
type Service struct {
	config Config
	// erasedVersion is the last tenant.Erasure.Version for which this process has erased its disk.
	erasedVersion atomic.Uint64
	// sweptTenants holds the IDs of the tenants for which this node has started a background sweep that has not ended.
	sweptTenants            sync.Map
	level0Slots, purgeSlots *semaphore.Weighted
	// publications lets the tenants share the publication of the level-0 objects. publicationTime sums its durations until the
	// scheduler takes them.
	publications             wait.Coalescer
	publicationTime          atomic.Int64
	removedEntries, failures prometheus.Counter
}

// New returns a service. The caller must call RegisterMethods and Run.
func New(config Config) *Service {
	factory := promauto.With(config.Registerer)
	s := &Service{
		config: config, level0Slots: semaphore.NewWeighted(maxParallelTenants), purgeSlots: semaphore.NewWeighted(maxParallelTenants),
		removedEntries: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_erasure_removed_entries_total", Help: "Entries that delete requests and stream retentions removed from the bucket.",
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_erasure_failures_total", Help: "Failed attempts to remove deleted lines from the bucket and the disks.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_erasure_due_requests", Help: "Delete requests that are past their cancel period and not processed.",
	}, func() (total float64) {
		for _, count := range config.Settings.CountDueRequests(config.Clock.Now()) {
			total += float64(count)
		}
		return total
	})
	return s
}

// Run processes requests and sweeps tenants until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	s.publications.Run = func() error {
		defer func(startTime time.Time) { s.publicationTime.Add(int64(time.Since(startTime))) }(time.Now())
		return s.config.Storage.PublishAndDeleteLevel0(ctx)
	}
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.catchUpWithErasures(ctx) })
	loops.Go(func() {
		for wait.Sleep(ctx, s.config.SweepInterval) {
			if len(s.config.Settings.ListSweptTenants()) > 0 && s.config.Storage.IsErasureOwner(ctx) {
				loops.Go(func() { s.sweepIdleTenants(ctx) })
			}
		}
	})
	s.processRequests(ctx)
	return nil
}

func (s *Service) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		s.failures.Inc()
		s.config.Logger.Warn("deleted lines are hidden, but their removal is incomplete and will be repeated", "error", err)
	}
}

// startErasure ends cancel periods by the bucket's clock (I10). No query may see a part of a request's entries, so it also
// confirms a request whose client got 503.
func (s *Service) startErasure(ctx context.Context) (tenant.Erasure, error) {
	now, err := s.config.Clock.ConfirmTime(ctx)
	if err != nil {
		return tenant.Erasure{}, err
	}
	started, err := s.config.Settings.StartErasure(ctx, now)
	if err == nil && len(started.Tenants) > 0 {
		err = s.config.ConfirmSettings(ctx)
	}
	if err != nil {
		return tenant.Erasure{}, err
	}
	return started, nil
}
