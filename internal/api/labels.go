package api

import (
	"net/http"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/model"
	"ringlog/internal/query/labels"
)

const defaultLabelRange = 6 * time.Hour

// getStreamRequest reads the time range, and unites the selectors in all values of the parameters selectorNames.
func (p *parameters) getStreamRequest(tenantID string, defaultSince time.Duration, selectorNames ...string) labels.Request {
	start, end := p.getRange(defaultSince)
	request := labels.Request{Tenant: tenantID, TimeRange: model.TimeRange{Min: start, Max: end}}
	request.Restriction = p.getRestriction()
	for _, name := range selectorNames {
		for _, text := range p.values[name] {
			if text != "" {
				p.runInSlot(func() error {
					selector, err := logql.ParseSelector(text)
					request.Selectors = append(request.Selectors, selector.Simplify())
					return err
				})
			}
		}
	}
	return request
}

// serveLabels lists the values of the label in the path, or the label names if the path has none.
func (s *server) serveLabels(writer http.ResponseWriter, request *http.Request, tenantID string) (err error) {
	parameters := s.parseParameters(writer, request)
	streamRequest := parameters.getStreamRequest(tenantID, defaultLabelRange, "query")
	if parameters.err != nil {
		return parameters.err
	}
	var list []string
	if name := request.PathValue("name"); name != "" {
		list, err = s.Querier.Labels.GetLabelValues(request.Context(), streamRequest, name)
	} else {
		list, err = s.Querier.Labels.GetLabelNames(request.Context(), streamRequest)
	}
	if err != nil {
		return err
	}
	writeList(writer, request, list, (*jsonStream).writeString)
	return nil
}

func (s *server) serveSeries(writer http.ResponseWriter, request *http.Request, tenantID string) error {
	parameters := s.parseParameters(writer, request)
	streamRequest := parameters.getStreamRequest(tenantID, defaultQueryRange, "match[]", "match")
	if parameters.err != nil {
		return parameters.err
	}
	series, err := s.Querier.Labels.GetSeries(request.Context(), streamRequest)
	if err != nil {
		return err
	}
	writeList(writer, request, series, (*jsonStream).writeLabels)
	return nil
}
