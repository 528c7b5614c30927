package usage

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/quorum"
	"ringlog/internal/sched"
	"ringlog/internal/wait"
)

const (
	// A node saves its scanned bytes once in saveIntervalPerNode times the number of nodes, so a cluster of any size sends at most
	// 900 PUTs an hour. A crash loses on average half of one interval of one node.
	saveIntervalPerNode = 4 * time.Second
	minSaveInterval     = time.Minute
	// finalizationPollInterval bounds the delay of the sample after midnight, and of its repetition after a failure.
	finalizationPollInterval = 10 * time.Second
)

// Cluster connects a Service to those of the other nodes.
type Cluster interface {
	// IsUsageOwner reports whether this node should take the sample after midnight. Several nodes may do so safely.
	IsUsageOwner() bool
	CountNodes() int
	// PrepareSample makes the nodes flush and call SaveScans, and returns the tenants that have unpublished objects. With
	// an error, either may be incomplete.
	PrepareSample(ctx context.Context) (hasUnpublishedData map[string]bool, err error)
	// MeasureBatch calls MeasureTenants on any node.
	MeasureBatch(ctx context.Context, tenants []string) (BatchResult, error)
}

// Config configures a Service. Scheduler may be nil.
type Config struct {
	Store   *catalog.Store
	Cluster Cluster
	// ListLevel0 returns, in a new slice, the tenant's sections that a quorum of each partition lists.
	ListLevel0 func(ctx context.Context, tenant string) ([]quorum.ListedObject, error)
	Now        func() time.Time
	// ReadConfirmedTime decides that a day has ended, so that one fast clock cannot end it early.
	ReadConfirmedTime func(context.Context) (time.Time, error)
	Scheduler         *sched.Scheduler
	Memory            *memory.Manager
	Logger            *slog.Logger
}

// Service is one node's part in recording usage. It is safe for concurrent use.
type Service struct {
	config Config
	// sampleLock and saveLock serialize the calls of TakeSample and of SaveScans.
	sampleLock, saveLock *semaphore.Weighted

	// scansMutex guards scansByDay and its values.
	scansMutex sync.Mutex
	scansByDay map[string]*dailyScans
}

// New returns a Service. It starts no goroutine.
func New(config Config) *Service {
	return &Service{config: config, sampleLock: semaphore.NewWeighted(1), saveLock: semaphore.NewWeighted(1), scansByDay: map[string]*dailyScans{}}
}

// Run saves the scanned bytes and finalizes past days, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		for wait.Sleep(ctx, max(minSaveInterval, time.Duration(s.config.Cluster.CountNodes())*saveIntervalPerNode)) {
			if err := s.SaveScans(ctx); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("cannot save the scanned bytes; the next attempt includes them", "error", err)
			}
		}
	})
	var openDay time.Time
	for wait.Sleep(ctx, finalizationPollInterval) {
		if s.config.Now().Sub(openDay) < dayDuration || !s.config.Cluster.IsUsageOwner() {
			continue
		}
		var err error
		if openDay, err = s.finalizePastDays(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("cannot finalize the usage of a past day; retrying", "error", err)
		}
	}
	return nil
}
