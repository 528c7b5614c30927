package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/control"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/ruler"
	"ringlog/internal/sched"
)

func (n *node) newRuler(s *services) *ruler.Ruler {
	return ruler.New(ruler.Config{
		Destinations: n.config.RuleDestinations, GetLimits: s.tenants.GetLimits, NodeID: s.identity.ID, Bucket: s.bucket,
		Rings: s.rings, Client: s.client, Clock: s.clock, Memory: s.memory, Scheduler: s.scheduler, CanReadBucket: s.tenants.CanReadBucket,
		GetLifecycle: s.tenants.GetLifecycle, RefreshSettings: s.tenants.Refresh, EnsureCurrent: s.propagation.CatchUp,
		// Rules on unflushed lines work without the bucket, and the ruler has its own handover.
		CheckReadiness: s.checkBaseReadiness, CheckOutlier: s.loadMonitor.CheckOutlier,
		Query: s.runRuleQuery, RecordRulesVersion: s.tenants.RecordRulesVersion,
		QueryTimeout: cmp.Or(n.config.QueryTimeout, plan.DefaultTimeout), Logger: s.logger, Registerer: n.registry,
		Versions: s.versions,
	})
}

// runRuleQuery charges the tenant as the HTTP API does for an instant query. ctx has a response scope.
// One node evaluates all rules of a tenant, so its own gate sees all of them.
func (s *services) runRuleQuery(ctx context.Context, tenantID, expression string, instant time.Time) (logql.Result, error) {
	ticket := s.gate.Enqueue(tenantID, admission.ClassRule, "")
	defer ticket.Release()
	if err := ticket.Wait(ctx); err != nil {
		return logql.Result{}, err
	}
	if err := s.propagation.CatchUp(ctx); err != nil {
		return logql.Result{}, err
	}
	var result metrics.Result
	description := control.Description{Tenant: tenantID, Actor: "ruler", FormatRequest: func() string { return expression }}
	err := s.queries.RunQuery(plan.WithQueryStart(ctx, time.Now()), description, func(ctx context.Context) (err error) {
		result, err = s.runAdmittedQuery(ctx, tenantID, expression, instant.UnixNano())
		return err
	})
	return result.Result, err
}

func (s *services) runAdmittedQuery(ctx context.Context, tenantID, expression string, instant int64) (metrics.Result, error) {
	size := min(syntax.EstimateMemory(expression), s.memory.GetMaxBytes(memory.Query))
	reservation, err := s.memory.Reserve(ctx, memory.Request{Class: memory.Query, Tenant: tenantID, Bytes: size})
	if err != nil {
		return metrics.Result{}, err
	}
	defer reservation.Release()
	var query *logql.Query
	if err := s.scheduler.Run(ctx, sched.Request{Class: sched.Search, Tenant: tenantID}, func(func() error) (err error) {
		query, err = logql.Parse(expression)
		return err
	}); err != nil {
		return metrics.Result{}, err
	}
	if slices.ContainsFunc(query.Metric.Leaves(), (*logql.Leaf).ReadsLines) {
		control.SetPriority(ctx, control.PriorityHeavy)
	}
	return s.querier.Metrics.QueryMetric(ctx, metrics.Request{Tenant: tenantID, Query: query, Steps: logql.Steps{Start: instant, End: instant}})
}
