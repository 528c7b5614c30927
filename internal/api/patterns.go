package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/patterns"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/control"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/status"
)

const (
	defaultPatternStepCount = 60
	maxPatternCount         = 300
)

func (s *server) servePatterns(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.getQuery()
	start, end := parameters.getRange(defaultQueryRange)
	// No line is outside these bounds, within which the arithmetic below cannot overflow.
	start, end = min(max(start, 0), math.MaxInt64/2), min(max(end, 0), math.MaxInt64/2)
	stepDuration := parameters.getDuration("step", time.Duration(end-start)/defaultPatternStepCount).Truncate(time.Second)
	step := max(min(int64(stepDuration), end-start), int64(time.Second))
	if query != nil && query.Log == nil {
		parameters.fail("the parameter query must be a selector or a log query")
	}
	if parameters.err != nil {
		return parameters.err
	}

	countLevels := func(start, end, step int64, addCount patterns.AddCountFunc) error {
		fullStepsEnd := end - (end-start)%step
		countRequest := metrics.Request{Tenant: tenantID, Query: query}
		countRequest.Steps = logql.Steps{Start: start, End: fullStepsEnd, Step: step}
		if err := s.countLevels(parameters, countRequest, addCount); err != nil {
			return err
		}
		countRequest.Steps = logql.Steps{Start: fullStepsEnd, End: end, Step: end - fullStepsEnd}
		return s.countLevels(parameters, countRequest, addCount)
	}
	histogram, err := patterns.CountLines(start, end, step, countLevels)
	if err != nil {
		return err
	}
	ctx, planned := request.Context(), histogram.PlanSlices()
	estimator := patterns.NewEstimator(planned)
	reservation := s.Memory.NewReservation(memory.Query, tenantID)
	reservation.ReleaseAfterResponse(ctx)
	for _, slice := range planned {
		// A small node samples fewer lines if they are all different. The other half of the class is for other queries.
		maxBytes := estimator.GetMemoryBytes() + s.Memory.GetMaxBytes(memory.Query)/2/int64(len(planned))
		logRequest := logs.Request{Tenant: tenantID, Query: query, Direction: logs.Forward, Limit: slice.LineLimit}
		for index := 0; index < len(slice.TimeRanges) && logRequest.Limit > 0; index++ {
			logRequest.TimeRange = slice.TimeRanges[index]
			lineCount, err := s.samplePatterns(ctx, logRequest, estimator, reservation, maxBytes)
			if err != nil {
				return err
			}
			logRequest.Limit -= lineCount
		}
	}
	writeList(writer, request, estimator.ListEstimates(maxPatternCount), func(s *jsonStream, item patterns.Estimate) {
		s.writePattern(item, item.ListPoints(start, step))
	})
	return nil
}

// countLevels counts the lines of the log query of request in each step from Steps.Start to before Steps.End.
func (s *server) countLevels(parameters *parameters, request metrics.Request, addCount patterns.AddCountFunc) error {
	if request.Steps.Start == request.Steps.End {
		return nil
	}
	step := request.Steps.Step
	text := fmt.Sprintf("sum by (detected_level) (count_over_time(%s | drop __error__ [%dns]))", request.Query, step)
	request.Query = parameters.parseQuery(text, parameters.getRestriction())
	if parameters.err != nil {
		return parameters.err
	}
	if isHeavyPlan(request.Query.Metric) {
		control.SetPriority(parameters.ctx, control.PriorityHeavy)
	}
	// A window excludes its start and includes its end.
	request.Steps.Start, request.Steps.End = request.Steps.Start+step-1, request.Steps.End-1
	// The next query could wait for the memory of this result.
	ctx, releaseMemory := memory.WithResponseScope(parameters.ctx)
	defer releaseMemory()
	result, err := s.Querier.Metrics.QueryMetric(ctx, request)
	for _, series := range result.Series {
		for _, point := range series.Points {
			addCount(series.Labels.Get(model.DetectedLevelLabel), point.Timestamp+1-step, point.Timestamp+1, point.Value)
		}
	}
	return err
}

// samplePatterns adds the lines of request to estimator, until that has maxBytes, and returns the number of lines read.
// reservation covers the estimator. The function holds no result memory afterwards.
func (s *server) samplePatterns(
	ctx context.Context, request logs.Request, estimator *patterns.Estimator, reservation *memory.Reservation, maxBytes int64,
) (int, error) {
	ctx, releaseMemory := memory.WithResponseScope(ctx)
	defer releaseMemory()
	result, err := s.Querier.Logs.QueryLogs(ctx, request)
	if err != nil {
		return 0, err
	}
	slotRequest := getSlotRequest(ctx)
	slotRequest.Priority = 0
	return len(result.Entries), s.Scheduler.Run(ctx, slotRequest, func(checkpoint func() error) error {
		for index := 0; index < len(result.Entries) && estimator.GetMemoryBytes() < maxBytes; index++ {
			const name = model.DetectedLevelLabel
			entry := &result.Entries[index]
			estimator.AddLine(cmp.Or(entry.Parsed.Get(name), entry.Metadata.Get(name), entry.Stream.Get(name)), entry.Timestamp, entry.Line)
			if size := estimator.GetMemoryBytes(); !reservation.TryGrow(size - baseQueryBytes) {
				return status.Errorf(status.RateLimited, "no memory is free for %d bytes of patterns; retry, or narrow the query", size)
			}
			if err := checkpoint(); err != nil {
				return err
			}
		}
		return nil
	})
}

func (s *jsonStream) writePattern(estimate patterns.Estimate, points []logql.Point) {
	s.writeRaw(`{"pattern":`)
	s.writeString(estimate.Text)
	s.writeRaw(`,"level":`)
	s.writeString(estimate.Level)
	s.writeRaw(`,"samples":`)
	writeArray(s, points, func(point logql.Point) {
		s.buffer = fmt.Appendf(s.buffer, "[%d,%d]", point.Timestamp/int64(time.Second), int64(point.Value))
	})
	s.writeRaw(`,"regexp":`)
	s.writeString(estimate.FormatRegexp())
	s.writeRaw("}")
}
