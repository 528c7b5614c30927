package usage

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// A node saves its counters once in saveIntervalPerNode times the number of nodes, up to maxSaveInterval. A crash loses
	// on average half of one interval of one node, which is 2 s of the cluster's counts if requests are spread evenly.
	saveIntervalPerNode = 4 * time.Second
	// maxSaveInterval is below 0.1% of a day, which bounds the loss of a steady tenant that uses only one node.
	maxSaveInterval = 80 * time.Second
	// lastSaveTimeout bounds how long an outage of the bucket delays a stop.
	lastSaveTimeout = 3 * time.Second
	// finalizationPollInterval bounds the delay of the sample after midnight.
	finalizationPollInterval = 10 * time.Second
	maxFinalizationDelay     = 5 * time.Minute
)

// Cluster connects a Service to those of the other nodes.
type Cluster interface {
	// IsUsageOwner reports whether this node should take the sample after midnight. Several nodes may do so safely.
	IsUsageOwner(ctx context.Context) bool
	CountNodes() int
	// PublishCluster returns once the manifests have every line that was acknowledged before the call. It also makes the
	// reachable nodes call SaveCounters.
	PublishCluster(ctx context.Context) error
	// MeasureBatch calls MeasureTenants on any node.
	MeasureBatch(ctx context.Context, tenants []string) (BatchResult, error)
}

// Config configures a Service.
type Config struct {
	Store   *catalog.Store
	Cluster Cluster
	// ListLevel0, if not nil, returns the tenant's unpublished level-0 objects.
	ListLevel0 func(ctx context.Context, tenant string) ([]quorum.ListedObject, error)
	GetLimits  func(tenant string) tenant.Overrides
	// GetLastRemovedTimestamp, if not nil, returns the last timestamp that a retention or a deletion of tenant selects, or a negative one.
	GetLastRemovedTimestamp func(tenant string) int64
	// HasIrrevocableDeletions, if not nil, reports whether a deletion may have removed an entry of tenant.
	HasIrrevocableDeletions func(tenant string) bool
	// CounterDirectory, unless it is empty, keeps the scanned and refused bytes of a process for the next one. Its parent must exist.
	CounterDirectory string
	Now              func() time.Time
	// ReadConfirmedTime decides that a day has ended, so that one fast clock cannot end it early.
	ReadConfirmedTime func(context.Context) (time.Time, error)
	Scheduler         *sched.Scheduler
	Memory            *memory.Manager
	Logger            *slog.Logger

	// maxObjectCount bounds the unchecked objects of a measurement, and the checked ones of each group. New sets it.
	maxObjectCount int
}

// Service is one node's part in recording usage. It is safe for concurrent use.
type Service struct {
	config Config
	// sampleLock and saveLock serialize the samples, and the calls of SaveCounters. recentLock guards recent.
	sampleLock, saveLock, recentLock *semaphore.Weighted
	recent                           recentSums
	// firstOmissionTime is when the last sample of a day was first incomplete. sampleLock guards it.
	firstOmissionTime time.Time

	// countersMutex guards countersByDay and its values.
	countersMutex sync.Mutex
	countersByDay map[time.Time]*dailyCounters
}

// New returns a Service. It starts no goroutine.
func New(config Config) *Service {
	config.maxObjectCount = defaultMaxObjectCount
	return &Service{
		config: config, countersByDay: map[time.Time]*dailyCounters{},
		sampleLock: semaphore.NewWeighted(1), saveLock: semaphore.NewWeighted(1), recentLock: semaphore.NewWeighted(1),
	}
}

// RegisterMethods registers the RPC methods.
func (s *Service) RegisterMethods(server *transport.Server) {
	transport.HandleTyped(server, transport.MethodMeasureTenants, s.MeasureTenants)
	server.Handle(transport.MethodSaveUsageCounters, func(ctx context.Context, _ []byte) ([]byte, error) { return nil, s.SaveCounters(ctx) })
}

// Run saves the counters and finalizes past days, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var saver sync.WaitGroup
	defer saver.Wait()
	saver.Go(func() { s.saveCountersPeriodically(ctx) })
	if s.config.CounterDirectory != "" {
		stopped := make(chan struct{})
		go func() {
			defer close(stopped)
			s.runLocalCounters(ctx)
		}()
		defer func() {
			// A stalled disk must not prevent the stop.
			select {
			case <-stopped:
			case <-time.After(lastSaveTimeout):
			}
		}()
	}
	var openDay time.Time
	backoff := wait.Backoff{Min: finalizationPollInterval, Max: maxFinalizationDelay}
	for wait.Sleep(ctx, backoff.Next()) {
		var err error
		if s.config.Now().Sub(openDay) >= dayDuration && s.config.Cluster.IsUsageOwner(ctx) {
			openDay, err = s.finalizePastDays(ctx)
		}
		if err == nil {
			backoff.Reset()
		} else if ctx.Err() == nil {
			s.config.Logger.Warn("cannot finalize the usage of a past day; retrying", "error", err)
		}
	}
	return nil
}

func (s *Service) getSaveInterval() time.Duration {
	return min(time.Duration(max(s.config.Cluster.CountNodes(), model.ReplicaCount))*saveIntervalPerNode, maxSaveInterval)
}

func (s *Service) saveCountersPeriodically(ctx context.Context) {
	for wait.Sleep(ctx, s.getSaveInterval()) {
		if err := s.SaveCounters(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot save the scanned and refused bytes; the next attempt includes them", "error", err)
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSaveTimeout)
	defer cancel()
	if err := s.SaveCounters(ctx); err != nil {
		s.config.Logger.Warn("the usage omits the latest scanned and refused bytes of this process until the node starts again", "error", err)
	}
}
