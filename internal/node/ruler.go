package node

import (
	"context"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/syntax"
	"ringlog/internal/memory"
	"ringlog/internal/query/admission"
	"ringlog/internal/query/metrics"
	"ringlog/internal/ruler"
	"ringlog/internal/sched"
)

func (n *node) newRuler(s *services) *ruler.Ruler {
	return ruler.New(ruler.Config{
		Destinations: n.config.RuleDestinations, Bucket: s.bucket, Rings: s.rings, Server: s.server, Client: s.client, Clock: s.clock,
		Scheduler: s.scheduler, CheckReadiness: s.CheckReadiness, Query: s.runRuleQuery, Logger: s.logger, Registerer: n.registry,
	})
}

// runRuleQuery charges the tenant as the HTTP API does for an instant query. ctx has a response scope.
func (s *services) runRuleQuery(ctx context.Context, tenant, expression string, instant time.Time) (logql.Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ctx, err := s.admission.Admit(ctx, tenant)
	if err != nil {
		return logql.Result{}, err
	}
	defer admission.MarkFinished(ctx)
	var result metrics.Result
	err = s.queries.Run(ctx, tenant, "ruler", "query="+expression, func(ctx context.Context) (err error) {
		result, err = s.runAdmittedQuery(ctx, tenant, expression, instant.UnixNano())
		return err
	})
	return result.Result, err
}

func (s *services) runAdmittedQuery(ctx context.Context, tenant, expression string, instant int64) (metrics.Result, error) {
	size := min(syntax.EstimateMemory(expression), s.memory.GetMaxBytes(memory.Query))
	reservation, err := s.memory.Reserve(ctx, memory.Request{Class: memory.Query, Tenant: tenant, Bytes: size})
	if err != nil {
		return metrics.Result{}, err
	}
	defer reservation.Release()
	var query *logql.Query
	if err := s.scheduler.Run(ctx, sched.Request{Class: sched.Search, Tenant: tenant}, func(func() error) (err error) {
		query, err = logql.Parse(expression)
		return err
	}); err != nil {
		return metrics.Result{}, err
	}
	if query.Metric.ReadsLines() {
		admission.MarkHeavy(ctx)
	}
	return s.querier.Metrics.QueryMetric(ctx, metrics.Request{Tenant: tenant, Query: query, Steps: logql.Steps{Start: instant, End: instant}})
}
