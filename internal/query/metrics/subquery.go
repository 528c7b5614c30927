package metrics

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"ringlog/internal/logql"
	"ringlog/internal/logql/metric"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/wire"
	"ringlog/internal/transport"
)

// A comparison passes each entry through its coordinator, at a few million a second. A backfill or a failure can leave a
// billion in unchecked objects. All copies of an entry have one timestamp, so other nodes then each aggregate a part of
// the time range, and the coordinator adds their results.

// subqueryProcedure aggregates a leaf in a time range. Its result has only Partial or LimitMessage.
const subqueryProcedure wire.Procedure[subqueryParameters, scanResult] = transport.ProcedureAggregateTimeRange

const (
	// defaultSubqueryEntries is the default of Service.SubqueryEntries.
	defaultSubqueryEntries = 8 << 20
	// maxSubqueriesPerSource bounds the mean number of subqueries that scan one source.
	maxSubqueriesPerSource = 8
	// samplesPerSource is the number of evenly spaced timestamps that stand for the entries of a source.
	samplesPerSource = 8
)

type subqueryParameters struct {
	Leaf      leafName        `cbor:"1,keyasint"`
	TimeRange model.TimeRange `cbor:"2,keyasint"`
}

// RegisterSubqueries makes server run the subqueries of other nodes.
func (s *Service) RegisterSubqueries(server *transport.Server) {
	plan.HandleSubqueries(s.coordinator, server, subqueryProcedure, s.runSubquery)
}

func (s *Service) runSubquery(ctx context.Context, query *plan.Query, parameters subqueryParameters) (result scanResult, err error) {
	request := Request{Steps: parameters.Leaf.Steps, retainedRange: parameters.TimeRange}
	if _, err = parameters.Leaf.parseLeaf(); err == nil {
		request.Query, err = logql.ParseCanonical(parameters.Leaf.Query)
	}
	if err != nil {
		return result, err
	}
	partial, err := s.aggregateLeaf(ctx, query, &request, parameters.Leaf, 0)
	if metric.IsLimitError(err) {
		return scanResult{LimitMessage: err.Error()}, nil
	}
	if err == nil {
		result.Partial, err = partial.MarshalBinary()
	}
	return result, err
}

// aggregateInSubqueries adds the base and the overlay in the cell of whole to l.total, if that is worth subqueries.
func (l *leafQuery) aggregateInSubqueries(ctx context.Context, whole overlay) (isAggregated bool, _ error) {
	compared := whole
	// The tables have the entries from their horizon on.
	if manifest := whole.listed.GetManifest(); !l.dependsOnOrder && manifest != nil && l.usesTables() {
		horizon := max(l.config.Tables.GetMaxTimeRange(manifest).Min, math.MinInt64+1)
		compared.cell.TimeRange.Max = min(compared.cell.TimeRange.Max, horizon-1)
	}
	compared = compared.restrictTo(compared.cell, compared.shard)
	if l.sumParameters != nil || plan.CountEntries(compared.sources) < 2*l.SubqueryEntries {
		return false, nil
	}
	nodes := l.query.ListSubqueryNodes(ctx)
	cuts := compared.listCuts(l.SubqueryEntries, len(nodes))
	if len(cuts) == 0 {
		return false, nil
	}
	defer l.metrics.observePhase("subqueries", time.Now())
	parameters := []subqueryParameters{{l.name, whole.cell.TimeRange}}
	for index, cut := range cuts {
		parameters = append(parameters, parameters[index])
		parameters[index].TimeRange.Max, parameters[index+1].TimeRange.Min = cut, cut+1
	}
	return true, plan.RunSubqueries(ctx, l.query, nodes, subqueryProcedure, parameters, func(result *scanResult) error {
		if result.LimitMessage != "" {
			return metric.NewLimitError("%s", result.LimitMessage)
		}
		return l.mergePartial(ctx, l.total, result.Partial)
	})
}

// listCuts divides the cell into up to maxPartCount parts with equal numbers of entries, each at least about partEntries.
// It returns the ascending last timestamps of all parts but the last.
func (o overlay) listCuts(partEntries int64, maxPartCount int) (cuts []int64) {
	type sample struct{ timestamp, entryCount int64 }
	var samples []sample
	// spanSum is the sum over all entries of the fraction of the occupied time that their source spans.
	var entryCount, spanSum float64
	occupied := o.getOccupiedCell().TimeRange
	for _, source := range o.sources {
		timeRange := source.GetTimeRange().Intersect(occupied)
		duration := uint64(timeRange.Max - timeRange.Min)
		for index := range uint64(samplesPerSource) {
			samples = append(samples, sample{timeRange.Min + int64(duration/samplesPerSource*index), source.GetEntryCount()})
		}
		entryCount += float64(source.GetEntryCount())
		spanSum += float64(source.GetEntryCount()) * (float64(duration) + 1) / (float64(uint64(occupied.Max-occupied.Min)) + 1)
	}
	partCount := math.Floor(min(entryCount/float64(partEntries), float64(maxPartCount), maxSubqueriesPerSource*entryCount/max(spanSum, 1)))
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.timestamp, b.timestamp) })
	var precedingCount float64
	for _, next := range samples {
		precedingCount += float64(next.entryCount) / samplesPerSource
		isNew := next.timestamp < occupied.Max && (len(cuts) == 0 || cuts[len(cuts)-1] < next.timestamp)
		if partIndex := float64(len(cuts) + 1); isNew && partIndex < partCount && precedingCount >= partIndex*entryCount/partCount {
			cuts = append(cuts, next.timestamp)
		}
	}
	return cuts
}
