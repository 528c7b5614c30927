package api

import (
	"context"
	"fmt"
	"math"
	"net/http"

	"ringlog/internal/ingestrules"
	"ringlog/internal/logql"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/push"
	"ringlog/internal/query/control"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/status"
	"ringlog/internal/tenant"
)

const defaultPreviewLimit = 1000

// serveIngestionPreview applies the rules of the request, or else the tenant's own, to stored lines. It changes nothing.
func (s *server) serveIngestionPreview(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	start, end := parameters.getRange(defaultQueryRange)
	// No line is outside these bounds, within which the length of the range cannot overflow.
	timeRange := model.TimeRange{Min: min(max(start, 0), math.MaxInt64/2), Max: min(max(end, 0), math.MaxInt64/2) - 1}
	logRequest := logs.Request{
		Tenant: tenantID, TimeRange: timeRange, Direction: logs.Backward, Limit: parameters.getInteger("limit", defaultPreviewLimit, 1),
	}
	var rules *ingestrules.Set
	parameters.runInSlot(func() (err error) {
		encoded := s.Tenants.GetLimits(tenantID).IngestionRules
		if text := parameters.values.Get("rules"); text != "" {
			encoded, err = tenant.ParseIngestionRules(text)
		}
		if err == nil && encoded != "" {
			rules, err = ingestrules.Compile([]byte(encoded))
		}
		if err != nil {
			return status.Errorf(status.InvalidArgument, "invalid parameter rules: %w", err)
		}
		if rules == nil {
			return status.Errorf(status.InvalidArgument, "the tenant has no ingestion_rules; pass the parameter rules")
		}
		return nil
	})
	if parameters.err != nil {
		return parameters.err
	}
	control.SetPriority(request.Context(), control.PriorityHeavy)
	previews := make([]ingestrules.Preview, len(rules.ListRules()))
	for index := range previews {
		logRequest.Query = rules.GetQuery(index)
		var err error
		if previews[index], err = s.previewRule(request.Context(), rules, index, logRequest); err != nil {
			return err
		}
		selected := &previews[index].Selected
		if selected.LineCount, err = s.sumOverRange(parameters, "count_over_time", logRequest); err != nil {
			return err
		}
		if selected.ByteCount, err = s.sumOverRange(parameters, "bytes_over_time", logRequest); err != nil {
			return err
		}
	}
	return writeJSON(writer, request, map[string]any{"status": "success", "data": previews})
}

func (s *server) previewRule(
	ctx context.Context, rules *ingestrules.Set, ruleIndex int, request logs.Request,
) (preview ingestrules.Preview, err error) {
	// The next query could wait for the memory of this result.
	ctx, releaseMemory := memory.WithResponseScope(ctx)
	defer releaseMemory()
	result, err := s.Querier.Logs.QueryLogs(ctx, request)
	if err != nil {
		return preview, err
	}
	limits := s.Tenants.GetLimits(request.Tenant)
	err = s.Scheduler.Run(ctx, getSlotRequest(ctx), func(checkpoint func() error) (err error) {
		preview, err = rules.PreviewRule(ruleIndex, result.Entries, push.Limits{
			MaxLineBytes: limits.MaxLineBytes, MaxMetadataBytes: limits.MaxMetadataBytes, Checkpoint: checkpoint,
		})
		return err
	})
	return preview, err
}

// sumOverRange returns the sum of a range aggregation over the lines of request.
func (s *server) sumOverRange(parameters *parameters, function string, request logs.Request) (sum int64, _ error) {
	length, end := request.TimeRange.Max-request.TimeRange.Min+1, request.TimeRange.Max
	text := fmt.Sprintf("sum(%s(%s | drop __error__ [%dns]))", function, request.Query, max(length, 1))
	query := parameters.parseQuery(text, parameters.getRestriction())
	if parameters.err != nil || length <= 0 {
		return 0, parameters.err
	}
	ctx, releaseMemory := memory.WithResponseScope(parameters.ctx)
	defer releaseMemory()
	result, err := s.Querier.Metrics.QueryMetric(ctx, metrics.Request{
		Tenant: request.Tenant, Query: query, Steps: logql.Steps{Start: end, End: end},
	})
	for _, series := range result.Series {
		for _, point := range series.Points {
			sum += int64(point.Value)
		}
	}
	return sum, err
}
