package purge

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/model"
	"ringlog/internal/tenant"
	"ringlog/internal/wait"
)

const (
	pollInterval = time.Second
	// A pass publishes the level-0 objects of all tenants. So that one tenant's requests cannot keep the cluster busy, that
	// costs idleFactor times its duration in idle time. Up to maxIdleCredit of that time may precede the pass, since requests
	// that were sent together often need two.
	idleFactor         = 10
	maxIdleCredit      = 10 * time.Minute
	maxRetryDelay      = 5 * time.Minute
	maxParallelTenants = 8
)

// Cluster is what a Service needs of all nodes.
type Cluster interface {
	// IsRequestOwner reports whether this node processes the delete requests, and IsTenantOwner whether it sweeps a tenant.
	IsRequestOwner() bool
	IsTenantOwner(tenantID string) bool
	// EraseRecords returns nil when every node has flushed the records that it held at the call, and erased them from its WAL.
	EraseRecords(ctx context.Context) error
	// PublishLevel0 publishes and deletes the level-0 objects.
	PublishLevel0(ctx context.Context) error
	// EraseCaches returns nil when every node has removed level-0 objects and those of tenantIDs from its disk cache.
	EraseCaches(ctx context.Context, tenantIDs []string) error
}

// Service runs the purges of one node. All fields are required.
type Service struct {
	*Purger
	Cluster  Cluster
	Settings *tenant.Store
	// Now only selects the work. ReadConfirmedTime, which is as in compact.Config, decides it.
	Now               func() time.Time
	ReadConfirmedTime func(ctx context.Context) (time.Time, error)
	// Interval is the time between sweeps.
	Interval       time.Duration
	Logger         *slog.Logger
	FailureCounter prometheus.Counter
}

// Run processes requests and sweeps tenants until ctx ends. Without deletions it performs no I/O.
func (s *Service) Run(ctx context.Context) error {
	var sweeps sync.WaitGroup
	defer sweeps.Wait()
	sweeps.Go(func() {
		for wait.Sleep(ctx, s.Interval) {
			s.reportFailure(ctx, s.SweepTenants(ctx, s.Cluster.IsTenantOwner, s.DeletionDelay))
		}
	})
	backoff := wait.Backoff{Min: pollInterval, Max: maxRetryDelay}
	var nextPassTime time.Time
	for delay := pollInterval; wait.Sleep(ctx, min(delay, s.Interval)); {
		var publishDuration time.Duration
		var err error
		if s.Settings.HasDueDeleteRequests(s.Now()) && s.Cluster.IsRequestOwner() {
			publishDuration, err = s.processRequests(ctx)
			s.reportFailure(ctx, err)
		}
		if err == nil {
			backoff.Reset()
		}
		idleTime := max(time.Until(nextPassTime), -maxIdleCredit) + idleFactor*publishDuration
		nextPassTime = time.Now().Add(min(idleTime, s.Interval))
		delay = max(backoff.Next(), idleTime)
	}
	return nil
}

func (s *Service) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		s.FailureCounter.Inc()
		s.Logger.Warn("deleted lines are hidden, but their removal is incomplete and will be repeated", "error", err)
	}
}

// processRequests follows the direction in which entries move: records, level-0 objects, tenant objects, caches. A node that
// is down delays only the status of the requests.
func (s *Service) processRequests(ctx context.Context) (publishDuration time.Duration, err error) {
	now, err := s.ReadConfirmedTime(ctx)
	if err != nil {
		return 0, err
	}
	pending, err := s.Settings.StartDueDeleteRequests(ctx, now)
	if err != nil || len(pending) == 0 {
		return 0, err
	}
	recordError := s.Cluster.EraseRecords(ctx)
	startTime := time.Now()
	// CheckLevel0 decides whose requests a failure affects.
	s.reportFailure(ctx, s.Cluster.PublishLevel0(ctx))
	publishDuration = time.Since(startTime)
	s.Logger.Info("processing delete requests", "tenant_count", len(pending), "publish_duration", publishDuration)
	return publishDuration, errors.Join(recordError, s.finishRequests(ctx, pending, recordError == nil))
}

// finishRequests erases objects and caches. With areRecordsErased, it marks the requests as processed where that succeeds.
func (s *Service) finishRequests(ctx context.Context, pending map[string][]model.Deletion, areRecordsErased bool) error {
	erased, bucketError := s.eraseObjects(ctx, pending)
	tenantIDs := slices.Sorted(maps.Keys(erased))
	if len(erased) == 0 {
		return bucketError
	}
	if err := s.Cluster.EraseCaches(ctx, tenantIDs); err != nil || !areRecordsErased {
		return errors.Join(err, bucketError)
	}
	err := s.Settings.FinishDeleteRequests(ctx, erased)
	if err == nil {
		s.Logger.Info("processed delete requests", "tenants", tenantIDs)
	}
	return errors.Join(err, bucketError)
}

// eraseObjects returns the part of pending of which the bucket has no entry any more.
func (s *Service) eraseObjects(ctx context.Context, pending map[string][]model.Deletion) (map[string][]model.Deletion, error) {
	failures, err := s.CheckLevel0(ctx, pending)
	if err != nil {
		return nil, err
	}
	erased := map[string][]model.Deletion{}
	var mutex sync.Mutex
	tenantIDs := slices.Collect(maps.Keys(pending))
	err = s.Store.Environment().RunTasks(len(tenantIDs), maxParallelTenants, func(index int) error {
		tenantID := tenantIDs[index]
		if err := errors.Join(failures[tenantID], s.EraseTenant(ctx, tenantID, pending[tenantID])); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		erased[tenantID] = pending[tenantID]
		return nil
	})
	return erased, err
}

// SweepTenants applies the stream retentions of the selected tenants, and their delete requests to the objects that are newer
// than those. It then forgets the requests whose entries have all expired.
func (s *Service) SweepTenants(ctx context.Context, isSelected func(tenantID string) bool, deletionDelay time.Duration) error {
	tenantIDs := slices.DeleteFunc(s.Settings.ListSweptTenants(), func(tenantID string) bool { return !isSelected(tenantID) })
	if len(tenantIDs) == 0 {
		return nil
	}
	now, err := s.ReadConfirmedTime(ctx)
	if err != nil {
		return err
	}
	purger := *s.Purger
	purger.DeletionDelay = deletionDelay
	return s.Store.Environment().RunTasks(len(tenantIDs), maxParallelTenants, func(index int) error {
		tenantID := tenantIDs[index]
		policy := s.Settings.GetRetentionPolicy(tenantID)
		deletions := append(s.Settings.ListIrrevocableDeletions(tenantID), policy.ListDeletions(now)...)
		if _, err := purger.PurgeTenant(ctx, tenantID, deletions, func(ctx context.Context) error { return s.confirmPolicy(ctx, tenantID, policy) }); err != nil {
			return err
		}
		return s.Settings.RemoveExpiredDeleteRequests(ctx, tenantID, now)
	})
}

// confirmPolicy fails unless the bucket has policy, which is this node's copy from the start of a sweep.
func (s *Service) confirmPolicy(ctx context.Context, tenantID string, policy tenant.RetentionPolicy) error {
	if _, err := s.Settings.ReadRetention(ctx, tenantID); err != nil {
		return err
	}
	if s.Settings.GetRetentionPolicy(tenantID) != policy {
		return errors.New("the retention changed during the sweep")
	}
	return nil
}
