// Package labels answers the queries about streams: label names and values, series, statistics and volumes. It reads
// roll-ups, indexes and heads, and only the lines of entries that may be copies. Each result is a union or a sum over the sources, in
// any order.
package labels

import (
	"bytes"
	"context"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/labelpolicy"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/metrics"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/query/worker"
	"ringlog/internal/transport"
)

// Request selects the streams that match any of Selectors and have entries in or near TimeRange.
type Request struct {
	Tenant string
	// Selectors selects every stream if it is empty.
	Selectors []model.Selector
	TimeRange model.TimeRange
	// Restriction limits the streams further.
	Restriction labelpolicy.Restriction
}

// IndexStats describes the data that a Request selects.
type IndexStats struct {
	StreamCount int64 `cbor:"1,keyasint"`
	BlockCount  int64 `cbor:"2,keyasint"`
	EntryCount  int64 `cbor:"3,keyasint"`
	RawBytes    int64 `cbor:"4,keyasint"`
}

// Service coordinates the queries. It is safe for concurrent use.
type Service struct {
	coordinator *plan.Coordinator
	metrics     *metrics.Service
}

// NewService returns a service whose queries run on coordinator. The workers of metricService must have NewSum.
func NewService(coordinator *plan.Coordinator, metricService *metrics.Service) *Service {
	return &Service{coordinator, metricService}
}

// RegisterProcedures makes w run the tasks of the queries.
func RegisterProcedures(w *worker.Worker) { worker.Handle(w, collectProcedure, collectValues) }

// projection is what a stream query collects from each selected stream.
type projection uint8

const (
	projectLabelNames projection = iota
	projectLabelValue
	projectKey
	// projectKeyHash serves to count streams, and projectValueHashes to count the values of each label.
	projectKeyHash
	projectValueHashes
	projectVolume
)

// GetLabelNames returns the sorted names of the selected streams' labels.
func (s *Service) GetLabelNames(ctx context.Context, request Request) ([]string, error) {
	set, _, err := s.queryStreams(ctx, "labels", request, valueParameters{Projection: projectLabelNames})
	return set.getSortedValues(), err
}

// GetLabelValues returns the sorted values that the label name has in the selected streams.
func (s *Service) GetLabelValues(ctx context.Context, request Request, name string) ([]string, error) {
	set, _, err := s.queryStreams(ctx, "label_values", request, valueParameters{Projection: projectLabelValue, LabelName: name})
	return set.getSortedValues(), err
}

// GetSeries returns the sorted label sets of the selected streams.
func (s *Service) GetSeries(ctx context.Context, request Request) ([]model.Labels, error) {
	set, _, err := s.queryStreams(ctx, "series", request, valueParameters{Projection: projectKey})
	series := make([]model.Labels, 0, len(set.values))
	for key := range set.values {
		series = append(series, model.StreamKey(key).Labels())
	}
	slices.SortFunc(series, model.CompareLabels)
	return series, err
}

// GetIndexStats counts the selected data. Each entry counts once.
func (s *Service) GetIndexStats(ctx context.Context, request Request) (IndexStats, error) {
	set, _, err := s.queryStreams(ctx, "stats", request, valueParameters{Projection: projectKeyHash})
	if streams := set.sketches[streamsSketchName]; streams != nil {
		set.stats.StreamCount = streams.EstimateCount()
	}
	return set.stats, err
}

// GetLabelCardinalities returns, by label name, the number of values in the selected streams. A number above
// distinct.ExactCount is an estimate.
func (s *Service) GetLabelCardinalities(ctx context.Context, request Request) (map[string]int64, error) {
	set, _, err := s.queryStreams(ctx, "label_cardinalities", request, valueParameters{Projection: projectValueHashes})
	cardinalities := make(map[string]int64, len(set.sketches))
	for name, sketch := range set.sketches {
		cardinalities[name] = sketch.EstimateCount()
	}
	return cardinalities, err
}

const collectProcedure wire.Procedure[valueParameters, valueResult] = transport.ProcedureCollectLabels

// valueParameters asks for the projection of the streams in Cell that match any of Selectors.
type valueParameters struct {
	Projection projection       `cbor:"1,keyasint"`
	LabelName  string           `cbor:"2,keyasint"`
	Volume     volumeParameters `cbor:"3,keyasint"`
	Selectors  []string         `cbor:"4,keyasint"`
	Cell       wire.Cell        `cbor:"5,keyasint"`
}

func (p *valueParameters) hasSums() bool {
	return p.Projection == projectKeyHash || p.Projection == projectVolume
}

func (s *Service) queryStreams(
	ctx context.Context, kind string, request Request, parameters valueParameters,
) (result valueSet, statistics wire.Statistics, err error) {
	selectors, rewrite := slices.Clone(request.Selectors), request.Restriction.NewRewriter()
	if len(selectors) == 0 {
		selectors = []model.Selector{nil}
	}
	for index := range selectors {
		if selectors[index], err = rewrite(selectors[index]); err != nil {
			return result, statistics, err
		}
	}
	if parameters.Cell, err = s.coordinator.GetScope(ctx, request.Tenant, selectors[0], request.TimeRange); err != nil {
		return result, statistics, err
	}
	for _, selector := range selectors {
		parameters.Selectors = append(parameters.Selectors, formatSelector(selector))
		parameters.Cell.Keys = uniteKeyRanges(parameters.Cell.Keys, wire.NewCell(selector, request.TimeRange).Keys)
	}
	slices.Sort(parameters.Selectors)
	parameters.Selectors = slices.Compact(parameters.Selectors)
	description := plan.Request{Kind: kind, Tenant: request.Tenant, ResultClass: memory.Aggregate}
	description.Exclusions = request.Restriction.Exclusions
	statistics, err = s.coordinator.Run(ctx, description, func(ctx context.Context, query *plan.Query) error {
		set := newValueSet()
		var err error
		if parameters.hasSums() {
			err = s.sumDistinctEntries(ctx, query, &parameters, selectors[0], &set)
		} else {
			err = collectAllValues(ctx, query, &parameters, selectors, &set)
		}
		if err != nil {
			return err
		}
		result = set
		return nil
	})
	return result, statistics, err
}

// uniteKeyRanges returns the smallest range that contains a and b.
func uniteKeyRanges(a, b block.KeyRange) block.KeyRange {
	if bytes.Compare(b.From, a.From) < 0 {
		a.From = b.From
	}
	if len(b.To) == 0 || len(a.To) > 0 && bytes.Compare(b.To, a.To) > 0 {
		a.To = b.To
	}
	return a
}

// formatSelector returns the text that logql.ParseCanonicalSelector turns into selector.
func formatSelector(selector model.Selector) string {
	matchers := make([]string, len(selector))
	for index, matcher := range selector {
		matchers[index] = matcher.String()
	}
	return "{" + strings.Join(matchers, ",") + "}"
}

// collectAllValues adds the projection of every source of parameters.Cell to set.
func collectAllValues(ctx context.Context, query *plan.Query, parameters *valueParameters, selectors []model.Selector, set *valueSet) error {
	rollups := rollupScan{set, parameters, selectors, query.GetDeletions()}
	return query.VisitScope(ctx, parameters.Cell, plan.ScopeVisitor{
		Resolve: rollups.getResolver(),
		VisitPart: func(_ wire.Cell, tracker *snapshot.Tracker) error {
			return collectTrackedValues(ctx, query, tracker, parameters, set)
		},
	})
}

func collectTrackedValues(ctx context.Context, query *plan.Query, tracker *snapshot.Tracker, parameters *valueParameters, set *valueSet) error {
	if err := query.ReserveResult(set.size); err != nil {
		return err
	}
	isFinished := map[plan.SourceKey]bool{}
	return tracker.RunWithReplans(ctx, func(listed *snapshot.Snapshot) error {
		sources := slices.DeleteFunc(plan.ListSources(listed), func(source plan.Source) bool { return isFinished[source.GetKey()] })
		return scatterProjection(ctx, query, parameters, sources, func(indexes []int, result *valueResult) error {
			for _, index := range indexes {
				isFinished[sources[index].GetKey()] = true
			}
			set.merge(*result)
			return query.ReserveResult(set.size)
		})
	})
}

// projectionSpeedup is about the time of a scan of lines over that of a projection, which reads only indexes and keys.
const projectionSpeedup = 32

// scatterProjection calls collect with the projection of each batch of sources.
func scatterProjection(
	ctx context.Context, query *plan.Query, parameters *valueParameters, sources []plan.Source, collect func(indexes []int, result *valueResult) error,
) error {
	return plan.Scatter(ctx, query, plan.Job[valueParameters, valueResult]{
		Procedure: collectProcedure, Sources: sources, MinBatchWeight: plan.DefaultMinBatchWeight * projectionSpeedup,
		Prepare: func([]int, int) *valueParameters { return parameters },
		Collect: func(indexes []int, _ *valueParameters, result *valueResult) error { return collect(indexes, result) },
	})
}
