// Package metrics answers metric queries.
package metrics

import (
	"context"

	"ringlog/internal/logql"
	"ringlog/internal/query/querier"
	"ringlog/internal/query/wire"
)

// DefaultMaxSeries is the default limit on the series of a query.
const DefaultMaxSeries = querier.DefaultMaxSeries

// Request asks for a range or instant evaluation.
type Request struct {
	Tenant string
	// Query must be a metric query.
	Query *logql.Query
	Steps logql.Steps
}

// Result is the answer to a Request.
type Result struct {
	logql.Result
	Statistics wire.Statistics
}

// Service coordinates metric queries. It is safe for concurrent use.
type Service struct{ querier *querier.Querier }

// NewService returns a service, and registers its methods on config.Server.
func NewService(config querier.Config) *Service { return &Service{querier.New(config)} }

// QueryMetric evaluates a metric query at each step of the request.
func (s *Service) QueryMetric(ctx context.Context, request Request) (Result, error) {
	result, err := s.querier.QueryMetric(ctx, querier.MetricRequest(request))
	counted := result.Statistics
	return Result{result.Result, wire.Statistics{
		ProcessedBytes: counted.ProcessedBytes, ProcessedLines: counted.ProcessedLines, BucketRequests: counted.BucketRequests,
		BucketBytes: counted.BucketBytes, QueueTime: counted.QueueTime, ExecutionTime: counted.ExecutionTime,
	}}, err
}
