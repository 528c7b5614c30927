package ruler

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/clock"
	"ringlog/internal/logql"
	"ringlog/internal/ring"
	"ringlog/internal/sched"
	"ringlog/internal/transport"
	"ringlog/internal/wait"
)

const (
	// assignmentInterval is how often a candidate asks the earlier ones whether they run.
	assignmentInterval = 5 * time.Second
	// reloadInterval is how long a node that has missed an announcement uses old rules.
	reloadInterval = time.Minute
)

// Config configures a Ruler.
type Config struct {
	Destinations
	Bucket    bucket.Bucket
	Rings     ring.Provider
	Server    *transport.Server
	Client    *transport.Client
	Clock     clock.Source
	Scheduler *sched.Scheduler
	// CheckReadiness returns an error while the node cannot answer queries.
	CheckReadiness func() error
	// Query runs an instant query as a request of tenant.
	Query      func(ctx context.Context, tenant, expression string, instant time.Time) (logql.Result, error)
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Ruler is the part of the ruler on one node. It is safe for concurrent use.
type Ruler struct {
	config     Config
	operations *prometheus.CounterVec
	// tenants is the content of the index, or nil until it has been read.
	tenants                       atomic.Pointer[[]string]
	indexSignal, assignmentSignal wait.Signal
	// candidacy belongs to the goroutine of Run.
	candidacy candidacy
	// runners points to an immutable map of the tenants that this node evaluates.
	runners atomic.Pointer[map[string]*tenantRunner]
}

// New registers the RPC methods. The caller must call Run.
func New(config Config) *Ruler {
	factory := promauto.With(config.Registerer)
	r := &Ruler{config: config, indexSignal: wait.NewSignal(), assignmentSignal: wait.NewSignal()}
	r.runners.Store(&map[string]*tenantRunner{})
	r.operations = factory.NewCounterVec(prometheus.CounterOpts{
		Name: "ringlog_ruler_operations_total", Help: "Evaluations of rules, and requests with alerts or samples.",
	}, []string{"operation", "outcome"})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "ringlog_ruler_tenants", Help: "Tenants whose rules this node evaluates."},
		func() float64 { return float64(len(*r.runners.Load())) })
	transport.HandleTyped(config.Server, pingMethod, func(context.Context, struct{}) (bool, error) { return r.canEvaluate(), nil })
	transport.HandleTyped(config.Server, reloadMethod, r.serveReload)
	transport.HandleTyped(config.Server, statusMethod, r.serveStatus)
	return r
}

// Run evaluates this node's share of the rules until ctx ends.
func (r *Ruler) Run(ctx context.Context) error {
	defer startTask(ctx, r.followIndex)()
	for wait.SleepInterruptibly(ctx, assignmentInterval, r.assignmentSignal) {
		r.setRunners(ctx, r.findAssignedTenants(ctx))
	}
	r.setRunners(ctx, nil)
	return nil
}

func (r *Ruler) canEvaluate() bool {
	return r.tenants.Load() != nil && r.config.CheckReadiness() == nil
}

func (r *Ruler) followIndex(ctx context.Context) {
	followDocument(ctx, r.config.Logger, getIndexDocument(r.config.Bucket), r.indexSignal, func(tenants []string) {
		r.tenants.Store(&tenants)
		r.assignmentSignal.Notify()
	})
}

// followDocument calls apply with the value of followed, after each signal and each reloadInterval, until ctx ends.
func followDocument[Value any](ctx context.Context, logger *slog.Logger, followed document.Document[Value], signal wait.Signal, apply func(Value)) {
	var known document.Snapshot[Value]
	for delay := time.Duration(0); wait.SleepInterruptibly(ctx, delay, signal); {
		current, err := followed.Read(ctx, known)
		if err == nil {
			known = current
			delay = reloadInterval
			apply(known.Value)
		} else if ctx.Err() == nil {
			logger.Warn("cannot read the rules", "key", followed.Key, "error", err)
			delay = assignmentInterval
		}
	}
}

func (r *Ruler) setRunners(ctx context.Context, tenants []string) {
	removed := maps.Clone(*r.runners.Load())
	runners := map[string]*tenantRunner{}
	for _, tenant := range tenants {
		runner := removed[tenant]
		if runner == nil {
			runner = newTenantRunner(r, tenant)
			runner.stop = startTask(ctx, runner.run)
		}
		runners[tenant] = runner
		delete(removed, tenant)
	}
	r.runners.Store(&runners)
	for _, runner := range removed {
		runner.stop()
	}
}

func (r *Ruler) countOutcome(operation string, err error) {
	outcome := "ok"
	if err != nil {
		outcome = "failed"
	}
	r.operations.WithLabelValues(operation, outcome).Inc()
}
