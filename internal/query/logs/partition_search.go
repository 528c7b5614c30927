package logs

import (
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/transport"
)

const (
	partitionProcedure wire.Procedure[scanParameters, collection] = transport.ProcedureSearchPartition
	// partitionQuotaGrowth exceeds quotaGrowth, since a further task of a partition repeats the first.
	partitionQuotaGrowth = 4
)

// RegisterPartitionTasks makes server run the partition tasks of log queries.
func (s *Service) RegisterPartitionTasks(server *transport.Server) {
	plan.HandlePartitionTasks(s.coordinator, server, partitionProcedure,
		func(ctx context.Context, query *plan.Query, tracker *snapshot.Tracker, parameters scanParameters,
		) (collection, error) {
			records := &logQuery{service: s, query: query, tracker: tracker}
			collected, err := records.newSearch(parameters).collectFirst(ctx)
			if err != nil {
				return collection{}, err
			}
			return collected.collection, nil
		})
}

// findInFirstWindow is findFirst by partition tasks, for the first window of objects. It also returns the rest of
// bounds, which is all of it if the query needs a listing.
//
// It serves a backward search with a filter. The records have the newest entries, so their result bounds the objects to
// list. Ties and resent levels need the records again, and a query without a filter surveys them first.
func (l *logQuery) findInFirstWindow(ctx context.Context, bounds wire.Cell, limit int, maxBytes int64,
) ([]*candidate, wire.Cell, error) {
	isFirstSearch := !l.hasSearched && l.tracker == nil && !bounds.TimeRange.IsEmpty()
	l.hasSearched = true
	if !isFirstSearch || l.direction != Backward || l.keepsAllEntries || l.unfiltered != nil || l.arrivals != nil {
		return nil, bounds, nil
	}
	scan := l.query.NewPartitionScan(bounds.TimeRange)
	if scan == nil {
		return nil, bounds, nil
	}
	defer func() { l.tracker = nil }()
	discardScans := l.query.BeginAttempt()
	records := l.newSearch(l.newScanParameters(bounds, limit))
	var err error
	if l.tracker, err = scan.TrackRemainingSources(ctx, bounds, l.takeWindowLimit(), func(ctx context.Context) error {
		return records.collectFromPartitions(ctx, scan)
	}, func(object *catalog.Object) bool {
		return records.collector.cutoff == nil || object.Section.TimeRange.Max >= records.collector.cutoff.Timestamp
	}); err != nil {
		return nil, bounds, err
	}

	window := wire.Cell{Keys: bounds.Keys, TimeRange: bounds.TimeRange.Intersect(l.tracker.GetSnapshot().TimeRange)}
	found := records.collector.collection
	isOutside := func(entry *candidate) bool { return !window.TimeRange.Contains(entry.Entry.Timestamp) }
	found.Candidates = slices.DeleteFunc(found.Candidates, isOutside)
	if found.FirstDiscarded != nil && isOutside(found.FirstDiscarded) {
		found.FirstDiscarded = nil
	}
	s := l.newSearch(l.newScanParameters(window, limit))
	s.collector.maxBytes = maxBytes
	s.collector.merge(found)
	s.collector.compact()
	collected, err := s.collectFirst(ctx)
	if err != nil {
		return nil, bounds, err
	}
	if collected.FirstDiscarded != nil || collected.Limit < limit {
		return nil, bounds, discardScans(ctx)
	}
	return collected.Candidates[:min(limit, len(collected.Candidates))], l.advance(bounds, window.TimeRange.Min, 1), nil
}

// collectFromPartitions collects the first entries of all records. After an error, the collector has some of them.
func (s *search) collectFromPartitions(ctx context.Context, scan *plan.PartitionScan) error {
	pending := make([]int, scan.CountPartitions())
	for index := range pending {
		pending[index] = index
	}
	for quota := 0; len(pending) > 0; {
		share := quotaMargin*float64(s.collector.Limit)/float64(len(pending)) + minQuota/s.service.PhaseDivisor
		quota = min(max(int(share), partitionQuotaGrowth*quota, 1), s.collector.Limit)
		parameters := s.parameters
		parameters.Limit, parameters.Cutoff = quota, s.collector.cutoff
		// ends holds the last position of each partition that has filled its quota.
		ends := map[int]position{}
		err := plan.ScatterToPartitions(ctx, scan, partitionProcedure, pending, parameters,
			func(index int, result *collection) error {
				if len(result.Candidates) >= quota && quota < s.collector.Limit {
					ends[index], result.FirstDiscarded = result.Candidates[quota-1].getPosition(), nil
				}
				s.collector.merge(*result)
				return s.reserveResult()
			})
		if s.collector.compact(); err != nil {
			return err
		}
		pending = slices.DeleteFunc(pending, func(index int) bool {
			end, isUnfinished := ends[index]
			return !isUnfinished || !s.collector.admits(end)
		})
	}
	return nil
}
