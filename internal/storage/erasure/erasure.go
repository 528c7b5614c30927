// Package erasure processes delete requests, and applies stream retentions. docs/deletion.md describes what users see.
//
// Queries have omitted the entries since the request, so nothing here is urgent, and every step may fail and be repeated. One node
// follows the direction in which entries move, so that none can pass it: WALs, level-0 objects, tenant objects, disk caches. It
// keeps no state but the flags of the requests. A request is processed when one pass has succeeded in every step for its tenant.
//
// Entries can arrive later: from a writer that was paused throughout, or the disk of a node that was replaced. The request
// still hides those, and a periodic sweep removes them. A distributor rejects those that a client sends.
package erasure

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/bucket"
	"ringlog/internal/clock"
	"ringlog/internal/model"
	"ringlog/internal/query/diskcache"
	"ringlog/internal/ring"
	"ringlog/internal/storage/compactor"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	pollInterval = time.Second
	// A pass flushes all nodes, and may publish the level-0 objects of all tenants. So that one tenant's requests cannot keep the
	// cluster busy (I9), that costs minIdleTime plus idleFactor times its duration. Up to maxIdleCredit of that may precede it.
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
	// FlushRecords and EraseRecords are those of ingester.Ingester. They are nil without that role.
	FlushRecords, EraseRecords func(context.Context) error
	DiskCache                  *diskcache.Cache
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
	erasedVersion            atomic.Uint64
	removedEntries, failures prometheus.Counter
}

// New returns a service. The caller must call RegisterMethods and Run.
func New(config Config) *Service {
	factory := promauto.With(config.Registerer)
	s := &Service{
		config: config,
		removedEntries: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_erasure_removed_entries_total", Help: "Entries that delete requests and stream retentions removed from the bucket.",
		}),
		failures: factory.NewCounter(prometheus.CounterOpts{
			Name: "ringlog_erasure_failures_total", Help: "Failed attempts to remove deleted lines from the bucket and the disks.",
		}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "ringlog_erasure_due_requests", Help: "Delete requests that are past their cancel period and not processed.",
	}, func() float64 { return float64(s.countDueRequests()) })
	return s
}

func (s *Service) countDueRequests() int {
	return s.config.Settings.CountDueRequests(s.config.Clock.Now())
}

// Run processes requests and sweeps tenants until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.catchUpWithErasures(ctx) })
	loops.Go(func() {
		for wait.Sleep(ctx, s.config.SweepInterval) {
			if len(s.config.Settings.ListSweptTenants()) > 0 && s.config.Storage.IsErasureOwner(ctx) {
				s.reportFailure(ctx, s.sweepTenants(ctx, tenantTask{DeletionDelay: s.config.DeletionDelay}))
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

// processRequests delays the repetition of a failed pass, unless a further request is due or a missing node has returned.
func (s *Service) processRequests(ctx context.Context) {
	backoff := wait.Backoff{Min: pollInterval, Max: maxRetryDelay}
	var idleUntil, retryTime time.Time
	var failedCount int
	var awaitsNodes bool
	for wait.Sleep(ctx, max(pollInterval, time.Until(idleUntil))) {
		dueCount := s.countDueRequests()
		if dueCount == 0 {
			backoff.Reset()
			failedCount = 0
			continue
		}
		isDelayed := dueCount <= failedCount && time.Now().Before(retryTime)
		if isDelayed && !awaitsNodes || !s.config.Storage.IsErasureOwner(ctx) {
			continue
		}
		nodeError := s.callAllNodes(ctx, diskTask{Step: stepCheck})
		if awaitsNodes = nodeError != nil; isDelayed && awaitsNodes {
			continue
		}
		started, err := s.startErasure(ctx)
		if len(started.Tenants) > 0 {
			var sharedDuration time.Duration
			sharedDuration, err = s.runPass(ctx, started, nodeError)
			idleTime := max(time.Until(idleUntil), -maxIdleCredit) + minIdleTime + idleFactor*sharedDuration
			idleUntil = time.Now().Add(min(idleTime, s.config.SweepInterval))
		}
		s.reportFailure(ctx, err)
		if failedCount = 0; err != nil {
			failedCount, retryTime = min(dueCount, s.countDueRequests()), time.Now().Add(backoff.Next())
		}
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

// runPass also returns the duration of the steps that affect all tenants. With a nodeError, which says that a node is missing, it
// erases all that it can reach, but finishes no request.
func (s *Service) runPass(ctx context.Context, started tenant.Erasure, nodeError error) (sharedDuration time.Duration, _ error) {
	deletions := map[string]model.Deletions{}
	for tenantID, lifecycle := range started.Tenants {
		deletions[tenantID] = lifecycle.ListIrrevocableDeletions()
	}
	// Until all nodes have flushed, a repair can copy an old record to a WAL that is already erased.
	nodeError = errors.Join(nodeError, s.callAllNodes(ctx, diskTask{Step: stepFlush}), s.callAllNodes(ctx, diskTask{Step: stepEraseRecords}))
	startTime := time.Now()
	failures, err := s.config.Storage.EraseLevel0(ctx, deletions)
	sharedDuration = time.Since(startTime)

	tenantIDs := slices.Sorted(maps.Keys(deletions))
	finished := tenant.Erasure{Version: started.Version, Tenants: map[string]tenant.Lifecycle{}}
	var mutex sync.Mutex
	tenantError := s.visitTenants(tenantIDs, func(tenantID string) error {
		if err := errors.Join(failures[tenantID], s.callOwner(ctx, tenantTask{Tenant: tenantID, IsErasure: true})); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		finished.Tenants[tenantID] = started.Tenants[tenantID]
		return nil
	})
	lastStep := diskTask{Step: stepEraseCache, Tenants: tenantIDs}
	if nodeError == nil {
		lastStep.Version = started.Version
	}
	if err = errors.Join(err, nodeError, s.callAllNodes(ctx, lastStep)); err == nil && len(finished.Tenants) > 0 {
		if err = s.config.Settings.FinishErasure(ctx, finished); err == nil {
			s.config.Logger.Info("processed delete requests", "tenants", slices.Sorted(maps.Keys(finished.Tenants)))
		}
	}
	return sharedDuration, errors.Join(err, tenantError)
}
