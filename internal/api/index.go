package api

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"ringlog/internal/labelpolicy"
	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
	"ringlog/internal/query/metrics"
)

// This file holds the endpoints that summarize streams without reading their lines.

const (
	defaultVolumeLimit = 100
	maxTargetLabels    = 64
)

// getSelector parses the optional parameter query: a selector, or a log query whose stages are ignored. The caller
// applies the label policies.
func (p *parameters) getSelector() model.Selector {
	var selector model.Selector
	var selectorError error
	p.runInSlot(func() error {
		selector, selectorError = logql.ParseSelector(cmp.Or(p.values.Get("query"), "{}"))
		return nil
	})
	if selectorError == nil {
		return selector
	}
	if query := p.parseQuery(p.values.Get("query"), labelpolicy.Restriction{}); query != nil && query.Log != nil {
		return query.GetWrittenSelector()
	}
	p.fail("the parameter query must be a selector or a log query, not a metric query")
	return nil
}

// getSelectorRequest reads the time range and getSelector.
func (p *parameters) getSelectorRequest(tenantID string) labels.Request {
	request := p.getStreamRequest(tenantID, defaultQueryRange)
	request.Selectors = []model.Selector{p.getSelector()}
	return request
}

func (s *server) serveIndexStats(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	streamRequest := parameters.getSelectorRequest(tenantID)
	if parameters.err != nil {
		return parameters.err
	}
	stats, err := s.Querier.Labels.GetIndexStats(request.Context(), streamRequest)
	if err != nil {
		return err
	}
	return writeJSON(writer, request, map[string]int64{
		"streams": stats.StreamCount, "chunks": stats.BlockCount, "entries": stats.EntryCount, "bytes": stats.RawBytes,
	})
}

func (s *server) serveDetectedLabels(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	streamRequest := parameters.getSelectorRequest(tenantID)
	if parameters.err != nil {
		return parameters.err
	}
	cardinalities, err := s.Querier.Labels.GetLabelCardinalities(request.Context(), streamRequest)
	if err != nil {
		return err
	}
	type detectedLabel struct {
		Label       string `json:"label"`
		Cardinality int64  `json:"cardinality"`
	}
	labels := []detectedLabel{}
	for _, name := range slices.Sorted(maps.Keys(cardinalities)) {
		labels = append(labels, detectedLabel{name, cardinalities[name]})
	}
	return writeJSON(writer, request, map[string]any{"detectedLabels": labels})
}

func parseLabelNames(text string) ([]string, error) {
	if count := strings.Count(text, ",") + 1; count > maxTargetLabels {
		return nil, fmt.Errorf("it has %d names; the limit is %d", count, maxTargetLabels)
	}
	var names []string
	for name := range strings.SplitSeq(text, ",") {
		if name = strings.TrimSpace(name); !model.IsValidLabelName(name) {
			return nil, fmt.Errorf("%.100q is not a label name", name)
		}
		names = append(names, name)
	}
	return names, nil
}

// parseAggregateBy reports whether text asks for one series for each label name.
func parseAggregateBy(text string) (bool, error) {
	if text != "series" && text != "labels" {
		return false, errors.New("it must be series or labels")
	}
	return text == "labels", nil
}

func (p *parameters) getVolumeGrouping(selector model.Selector) labels.VolumeGrouping {
	grouping := labels.VolumeGrouping{
		LabelNames:    getParameter(p, "targetLabels", nil, parseLabelNames),
		IgnoresValues: getParameter(p, "aggregateBy", false, parseAggregateBy),
	}
	grouping.RequiresLabels = len(grouping.LabelNames) > 0
	if !grouping.RequiresLabels {
		for _, matcher := range selector {
			grouping.LabelNames = append(grouping.LabelNames, matcher.Name)
		}
	}
	return grouping
}

// newVolumeHandler returns the handler of index/volume for a vector, and of index/volume_range for a matrix.
func (s *server) newVolumeHandler(resultType logql.ResultType) tenantHandler {
	return func(writer http.ResponseWriter, request *http.Request, tenantID string) error {
		parameters := s.parseParameters(writer, request)
		selector := parameters.getSelector()
		start, end := parameters.getRange(defaultQueryRange)
		volumeRequest := labels.VolumeRequest{
			Tenant: tenantID, Selector: selector, Steps: logql.Steps{Start: start, End: end},
			Grouping: parameters.getVolumeGrouping(selector), Limit: parameters.getInteger("limit", defaultVolumeLimit, 1),
			Restriction: parameters.getRestriction(),
		}
		if resultType == logql.ResultMatrix {
			volumeRequest.Steps = parameters.getSteps(start, end)
		}
		if parameters.err != nil {
			return parameters.err
		}
		series, statistics, err := s.Querier.Labels.GetVolume(request.Context(), volumeRequest)
		if err != nil {
			return err
		}
		result := metrics.Result{Result: logql.Result{Type: resultType, Series: series}, Statistics: statistics}
		streamJSON(writer, request, func(stream *jsonStream) { stream.writeMetricResult(result) })
		return nil
	}
}
