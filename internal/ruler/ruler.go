package ruler

import (
	"context"
	"log/slog"
	"maps"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/tenant"
	"ringlog/internal/transport"
	"ringlog/internal/version"
	"ringlog/internal/wait"
)

const (
	// assignmentInterval is how often a candidate asks the earlier ones whether they run.
	assignmentInterval = 3 * time.Second
	// takeoverTimeout bounds the time from a node's failure to its successor's first evaluation.
	takeoverTimeout = 15 * time.Second
	// minAssignmentInterval lets one assignment cover many new tenants.
	minAssignmentInterval = 250 * time.Millisecond
)

// Config configures a Ruler.
type Config struct {
	// Destinations apply to the tenants for which GetLimits has none.
	Destinations
	GetLimits func(tenant string) tenant.Limits
	NodeID    model.NodeID
	Bucket    bucket.Bucket
	Rings     ring.Provider
	Memory    *memory.Manager
	Client    *transport.Client
	Clock     clock.Source
	Scheduler *sched.Scheduler
	Versions  *version.Gate
	// CheckReadiness returns an error while the node cannot answer queries.
	CheckReadiness func() error
	// CheckOutlier, if not nil, returns an error while the node is slow. It then hands its tenants over.
	CheckOutlier func() error
	// CanReadBucket is that of tenant.Store.
	CanReadBucket func() bool
	// GetLifecycle and RefreshSettings are those of tenant.Registry, and EnsureCurrent is that of propagation.Service.
	GetLifecycle                   func(tenant string) tenant.Lifecycle
	RefreshSettings, EnsureCurrent func(context.Context) error
	// RecordRulesVersion, unless it is nil, is that of tenant.Registry.
	RecordRulesVersion func(ctx context.Context, tenant, deletionID string, rulesVersion uint64) error
	// Query runs an instant query as a request of tenant.
	Query func(ctx context.Context, tenant, expression string, instant time.Time) (logql.Result, error)
	// QueryTimeout also bounds the templates of one evaluation of a rule.
	QueryTimeout time.Duration
	Logger       *slog.Logger
	Registerer   prometheus.Registerer
}

// Ruler is the part of the ruler on one node. It is safe for concurrent use.
type Ruler struct {
	config     Config
	shared     sharedListing
	tracker    document.Tracker[struct{}]
	httpClient *http.Client
	// askCandidate and notifyCandidate call serveCanEvaluate and serveReload on another node.
	notifyCandidate func(ctx context.Context, peer model.Peer, tenant string) error
	askCandidate    func(ctx context.Context, peer model.Peer, canReadBucket bool) (bool, error)
	// requestEpoch calls serveEpoch on another node.
	requestEpoch func(ctx context.Context, peer model.Peer, request epochRequest) (int64, error)
	operations   *prometheus.CounterVec
	tenants      tenantList
	// failedAnnouncements holds the *time.Time of the failure of each announcement.
	failedAnnouncements sync.Map
	// hasListing is set once tenants has all tenants of a listing.
	hasListing       atomic.Bool
	assignmentSignal wait.Signal
	// hasAssignments is set while runners reflects the ring and tenants.
	hasAssignments atomic.Bool
	// handoverTime is when this node last left its tenants to a candidate that can read the bucket.
	handoverTime atomic.Pointer[time.Time]
	// loadFailureTime is when the last load of an outbox has failed, or zero if it has succeeded.
	loadFailureTime atomic.Pointer[time.Time]
	bucketAccess    atomic.Pointer[bucketAccess]
	// isDeliveryAllowed is set once this node has found no delivery hold.
	isDeliveryAllowed                                   atomic.Bool
	ruleQuota, alertQuota, resolutionQuota, sampleQuota quota
	// The following fields are explained in rule_text.go.
	documents                        *memory.Cache[documentKey, Namespaces]
	documentBytes, borrowedTextBytes *semaphore.Weighted
	latestListing                    atomic.Pointer[listing]
	// candidacy belongs to the goroutine of Run.
	candidacy candidacy
	// runners points to an immutable map of the tenants that this node evaluates.
	runners atomic.Pointer[map[string]*tenantRunner]
}

// New returns a Ruler. It starts no goroutine.
func New(config Config) *Ruler {
	factory := promauto.With(config.Registerer)
	r := &Ruler{
		config: config, shared: sharedListing{lock: semaphore.NewWeighted(1)}, httpClient: newHTTPClient(), assignmentSignal: wait.NewSignal(),
		tenants: tenantList{isListed: map[string]bool{}},
	}
	r.requestEpoch = func(ctx context.Context, peer model.Peer, request epochRequest) (int64, error) {
		return transport.CallTypedIfHealthy[int64](ctx, r.config.Client, peer, transport.MethodGetRuleEpoch, request)
	}
	r.askCandidate = func(ctx context.Context, peer model.Peer, canReadBucket bool) (bool, error) {
		return callPeer[bool](ctx, r, peer, transport.MethodCanEvaluateRules, canReadBucket)
	}
	r.notifyCandidate = func(ctx context.Context, peer model.Peer, tenant string) error {
		_, err := callPeer[struct{}](ctx, r, peer, transport.MethodReloadRules, tenant)
		return err
	}
	r.documents = memory.NewCache[documentKey, Namespaces](config.Memory)
	r.documentBytes, r.borrowedTextBytes = semaphore.NewWeighted(maxParallelDocumentBytes), semaphore.NewWeighted(maxBorrowedTextBytes)
	r.loadFailureTime.Store(&time.Time{})
	r.latestListing.Store(&listing{})
	r.ruleQuota = quota{ruler: r, divisor: ruleQuotaDivisor}
	r.alertQuota = quota{ruler: r, divisor: alertQuotaDivisor}
	r.resolutionQuota = quota{ruler: r, divisor: resolutionQuotaDivisor}
	r.sampleQuota = quota{ruler: r, divisor: sampleQuotaDivisor}
	r.bucketAccess.Store(&bucketAccess{since: time.Now()})
	r.runners.Store(&map[string]*tenantRunner{})
	r.operations = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "ringlog_ruler_operations_total", Help: "Evaluations of rules, requests with alerts or samples, and loads and commits of outboxes.",
	}, []string{"operation", "outcome"})
	r.operations.WithLabelValues("evaluate", "failed")
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_ruler_tenants", Help: "Tenants whose rules this node evaluates."},
		func() float64 { return float64(len(*r.runners.Load())) })
	return r
}

// Run evaluates this node's share of the rules until ctx ends.
func (r *Ruler) Run(ctx context.Context) error {
	defer startTask(ctx, r.followListing)()
	defer startTask(ctx, r.followDeliveryHold)()
	defer startTask(ctx, r.repeatAnnouncements)()
	defer r.httpClient.CloseIdleConnections()
	var lastAssignmentTime time.Time
	for wait.SleepInterruptibly(ctx, assignmentInterval, r.assignmentSignal) {
		r.updateBucketAccess()
		isAssigned := r.findAssignments(ctx)
		hasAssignments := isAssigned != nil
		if hasAssignments {
			lastAssignmentTime = time.Now()
		} else {
			isAssigned = r.findKeptTenants(lastAssignmentTime)
		}
		r.setRunners(ctx, isAssigned)
		r.hasAssignments.Store(hasAssignments)
		wait.Sleep(ctx, minAssignmentInterval)
	}
	r.setRunners(ctx, nil)
	return nil
}

// isActive is false for a suspended or deleted tenant, whose rules do not run.
func (r *Ruler) isActive(tenantID string) bool {
	return r.config.GetLifecycle(tenantID).State == tenant.StateActive
}

func (r *Ruler) canEvaluate() bool {
	return r.hasListing.Load() && r.config.CheckReadiness() == nil && !r.isOutlier()
}

func (r *Ruler) isOutlier() bool {
	return r.config.CheckOutlier != nil && r.config.CheckOutlier() != nil
}

// noteChange makes this node read the rules of tenant, if it is or becomes their evaluator.
func (r *Ruler) noteChange(tenant string) {
	if runner := (*r.runners.Load())[tenant]; runner != nil {
		runner.reloadSignal.Notify()
	} else if r.tenants.addTenant(tenant) {
		r.assignmentSignal.Notify()
	}
}

// setRunners takes a result of findAssignments.
func (r *Ruler) setRunners(ctx context.Context, isAssigned map[string]bool) {
	removed := maps.Clone(*r.runners.Load())
	runners := map[string]*tenantRunner{}
	for tenant := range isAssigned {
		if !isAssigned[tenant] {
			continue
		}
		runner := removed[tenant]
		if runner == nil || runner.hasOtherOwner() {
			runner = newTenantRunner(r, tenant)
		} else {
			delete(removed, tenant)
		}
		runners[tenant] = runner
	}
	// A runner must be visible to noteChange before its first read, or it could miss a change permanently.
	r.runners.Store(&runners)
	for _, runner := range runners {
		if runner.stop == nil {
			runner.stop = startTask(ctx, runner.run)
		}
	}
	for _, runner := range removed {
		runner.stop()
	}
}

func (r *Ruler) countMissed(operation string, count int) {
	if count > 0 {
		r.operations.WithLabelValues(operation, "missed").Add(float64(count))
	}
}

func (r *Ruler) countOutcome(operation string, err error) {
	outcome := "ok"
	if err != nil {
		outcome = "failed"
	}
	r.operations.WithLabelValues(operation, outcome).Inc()
}
