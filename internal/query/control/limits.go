package control

import (
	"context"
	"time"

	"github.com/dustin/go-humanize"

	"ringlog/internal/logql"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

// getRunningQuery returns nil if ctx does not belong to a running query, and then no limit applies.
func getRunningQuery(ctx context.Context) *query {
	if running, exists := ctx.Value(queryKey{}).(*query); exists && !running.isFinished.Load() {
		return running
	}
	return nil
}

// WithoutQuery returns a context for work whose caller adds it to the query of ctx, as it does with that of another
// node.
func WithoutQuery(ctx context.Context) context.Context {
	return context.WithValue(ctx, queryKey{}, nil)
}

// GetLimits returns the limits of the query of ctx.
func GetLimits(ctx context.Context) tenant.QueryLimits {
	if running := getRunningQuery(ctx); running != nil {
		return running.limits
	}
	return tenant.QueryLimits{}
}

// CheckRange returns an error if the query of ctx may not read from start to end, in Unix nanoseconds.
func CheckRange(ctx context.Context, start, end int64) error {
	if limit := GetLimits(ctx).MaxLength; limit > 0 && end > start && uint64(end-start) > uint64(limit) {
		return status.Errorf(status.InvalidArgument, "the query time range exceeds the limit (query length: %s, max_query_length: %s)",
			tenant.Duration(time.Unix(0, end).Sub(time.Unix(0, start))), tenant.Duration(limit))
	}
	return nil
}

// CheckWindows is CheckRange for the window of each range aggregation in plan, at instant.
func CheckWindows(ctx context.Context, plan *logql.MetricPlan, instant int64) error {
	for _, leaf := range plan.Leaves() {
		window := leaf.GetTimeRange(logql.Steps{Start: instant, End: instant})
		if err := CheckRange(ctx, window.Min, window.Max); err != nil {
			return err
		}
	}
	return nil
}

// AddScannedBytes returns an error, and cancels the query of ctx, once that has scanned more than its limit.
func AddScannedBytes(ctx context.Context, byteCount int64) error {
	running := getRunningQuery(ctx)
	if running == nil {
		return nil
	}
	limit := running.limits.MaxBytes
	if running.scannedBytes.Add(byteCount) <= limit || limit == 0 {
		return nil
	}
	err := status.Errorf(status.InvalidArgument, "the query scans more than %s, the tenant's max_query_bytes; "+
		"shorten the time range or narrow the selector", humanize.IBytes(uint64(limit)))
	running.cancel(err)
	return err
}

// Priority orders the tasks of one tenant's queries. Its values are sent between nodes.
type Priority uint32

// The priorities.
const (
	PriorityNormal Priority = iota
	// PriorityHeavy is for a query that may take far longer than a search. Its tasks yield to searches.
	PriorityHeavy
	// PriorityUrgent is for a search of some seconds of data. Its tasks overtake the queued ones of searches.
	PriorityUrgent
)

// SetPriority sets the priority of the query of ctx, if there is one.
func SetPriority(ctx context.Context, priority Priority) {
	if running := getRunningQuery(ctx); running != nil {
		running.priority.Store(uint32(priority))
	}
}

// GetPriority returns the priority of the running query of ctx.
func GetPriority(ctx context.Context) Priority {
	if running := getRunningQuery(ctx); running != nil {
		return Priority(running.priority.Load())
	}
	return PriorityNormal
}
