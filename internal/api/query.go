package api

import (
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ringlog/internal/entrylist"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/logs"
	"ringlog/internal/query/metrics"
	"ringlog/internal/status"
)

const (
	defaultQueryRange = time.Hour
	defaultLogLimit   = 100
	// defaultStepCount is the approximate number of points of a metric query without the parameter step.
	defaultStepCount = 250
	// cursorHeader holds the cursor of a full page. It is not in the body, which thus has only the members that Loki's clients decode.
	cursorHeader = "X-Ringlog-Cursor"
)

// getQuery parses the required parameter query, and applies the label policies. It returns nil after an error.
func (p *parameters) getQuery() *logql.Query {
	return p.parseQuery(p.values.Get("query"), p.getRestriction())
}

func (p *parameters) parseQuery(text string, restriction labelpolicy.Restriction) (query *logql.Query) {
	if text == "" {
		p.fail("the parameter query is required")
	}
	p.runInSlot(func() (err error) {
		query, err = logql.ParseRestricted(text, restriction)
		return err
	})
	return query
}

// getSteps returns the evaluation times from start to end.
func (p *parameters) getSteps(start, end int64) logql.Steps {
	rangeSeconds := uint64(end-start) / uint64(time.Second)
	step := p.getDuration("step", time.Duration(max(1, rangeSeconds/defaultStepCount))*time.Second)
	if step == 0 {
		p.fail("the parameter step must be positive")
	}
	return logql.Steps{Start: start, End: end, Step: int64(step)}
}

// getCursor parses the parameter cursor of query. It makes the time of the first page that of the request, so that a default
// range is the same for all pages.
func (p *parameters) getCursor(query *logql.Query) *logs.Cursor {
	// A client that still pages by offset would otherwise get its first page again and again.
	if p.getInteger("skip", 0, 0) > 0 {
		p.fail("the parameter skip is not supported; pass the header %s of the previous page as the parameter cursor", cursorHeader)
	}
	cursor := getParameter(p, "cursor", nil, logs.ParseCursor)
	if cursor != nil && p.err == nil {
		p.now, p.isTimeFixed = cursor.CurrentTime, true
		if query.Log == nil {
			p.fail("the parameter cursor requires a log query, but this is a metric query")
		}
	}
	return cursor
}

func parseBoolean(text string) (bool, error) {
	value, err := strconv.ParseBool(text)
	if err != nil {
		return false, errors.New("it must be true or false")
	}
	return value, nil
}

func parseDirection(text string) (logs.Direction, error) {
	switch strings.ToLower(text) {
	case "backward":
		return logs.Backward, nil
	case "forward":
		return logs.Forward, nil
	}
	return 0, errors.New("it must be forward or backward")
}

func (s *server) serveQueryRange(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.getQuery()
	cursor := parameters.getCursor(query)
	start, end := parameters.getRange(defaultQueryRange)
	if parameters.err != nil {
		return parameters.err
	}
	if query.Metric != nil {
		steps := parameters.getSteps(start, end)
		if parameters.err != nil {
			return parameters.err
		}
		return s.serveMetricQuery(writer, request, metrics.Request{Tenant: tenantID, Query: query, Steps: steps})
	}
	logRequest := logs.Request{
		Tenant:      tenantID,
		Query:       query,
		TimeRange:   model.TimeRange{Min: start, Max: end - 1},
		Direction:   getParameter(parameters, "direction", logs.Backward, parseDirection),
		Limit:       parameters.getInteger("limit", defaultLogLimit, 1),
		Cursor:      cursor,
		Rewind:      getParameter(parameters, "rewind", false, parseBoolean),
		Interval:    parameters.getDuration("interval", 0),
		CurrentTime: parameters.now,

		ListsIdentities: getParameter(parameters, "identities", false, parseBoolean),
	}
	if parameters.err != nil {
		return parameters.err
	}
	if logRequest.ListsIdentities {
		var err error
		if logRequest.Expiries, err = logql.CompileDeletions(s.Tenants.GetExpiryDeletions(tenantID)); err != nil {
			return err
		}
	}
	result, err := s.Querier.Logs.QueryLogs(request.Context(), logRequest)
	if err != nil {
		return err
	}
	if result.Cursor != nil {
		writer.Header().Set(cursorHeader, result.Cursor.String())
	}
	if slices.Contains(splitHeaderValues(request.Header, "Accept"), entrylist.MediaType) {
		streamEntryList(writer, request, result.Entries)
		return nil
	}
	streamJSON(writer, request, func(stream *jsonStream) { stream.writeLogResult(result, requestsCategorizedLabels(request)) })
	return nil
}

func (s *server) serveInstantQuery(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	query := parameters.getQuery()
	instant := parameters.getEndTime("time")
	if parameters.err != nil {
		return parameters.err
	}
	if query.Metric == nil {
		return status.Errorf(status.InvalidArgument, "log queries are not supported as instant queries; use %s/query_range", lokiPrefix)
	}
	return s.serveMetricQuery(writer, request, metrics.Request{Tenant: tenantID, Query: query, Steps: logql.Steps{Start: instant, End: instant}})
}

func (s *server) serveMetricQuery(writer http.ResponseWriter, request *http.Request, metricRequest metrics.Request) error {
	metricRequest.SkipsCachedResults = request.Header.Get("Cache-Control") == "no-cache"
	result, err := s.Querier.Metrics.QueryMetric(request.Context(), metricRequest)
	if err != nil {
		return err
	}
	streamJSON(writer, request, func(stream *jsonStream) { stream.writeMetricResult(result) })
	return nil
}

// isHeavyPlan reports whether plan needs more of the lines than a search for literal text does.
func isHeavyPlan(plan *logql.MetricPlan) bool {
	return slices.ContainsFunc(plan.Leaves(), (*logql.Leaf).ReadsLines)
}
