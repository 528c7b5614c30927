package logs

import (
	"context"
	"slices"

	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/query/plan"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/transport"
)

// With partition tasks, a search first finds the first entries of all records, with each partition as one source. Those
// bound the objects that it lists, and their number predicts how many objects it needs.

const (
	partitionProcedure wire.Procedure[scanParameters, collection] = transport.ProcedureSearchPartition
	// minPartitionBatchWeight keeps the scan of a backlog on few of its node's cores.
	minPartitionBatchWeight = 4 * minBatchWeight
	// Pushes use as few partitions as their load needs, so the quotas allow for a result in usedPartitionFraction of
	// them. A tenant with the smallest shard thus never needs a second round.
	usedPartitionFraction = 0.4
	// A search whose records have under a sparseDivisor-th of its limit would outlast the first window of objects.
	sparseDivisor = 32
)

// RegisterPartitionTasks makes server run the partition tasks of log queries.
func (s *Service) RegisterPartitionTasks(server *transport.Server) {
	plan.HandlePartitionTasks(s.coordinator, server, partitionProcedure, memory.LogResult,
		func(ctx context.Context, query *plan.Query, tracker *snapshot.Tracker, parameters scanParameters,
		) (collection, error) {
			task := &logQuery{service: s, query: query, tracker: tracker, isPartitionTask: true}
			records := task.newSearch(parameters)
			records.collector.maxBytes = query.GetMaxResultBytes() / tiePageDivisor
			_, err := records.collectFirst(ctx)
			return records.collector.collection, err
		})
}

// recordResult holds the first entries of all records, except those that moveWindowTo has taken.
type recordResult struct {
	collector
	scan *plan.PartitionScan
	// tracker has the objects of the current window.
	tracker *snapshot.Tracker
	// expectedWeight is as in search.
	expectedWeight float64
}

// searchRecords applies the parameters of s to the records alone. It returns nil if s must list the records.
func (s *search) searchRecords(ctx context.Context) (*recordResult, error) {
	timeRange, tracker := s.parameters.Cell.TimeRange, s.logQuery.tracker
	if !s.usesPartitionTasks || tracker != nil && tracker.GetSnapshot().TimeRange.ContainsRange(timeRange) {
		return nil, nil
	}
	// The search releases the memory of the tracker's lists.
	s.logQuery.tracker = nil
	var records *search
	scan, err := s.query.ScanPartitions(ctx, timeRange, func(scan *plan.PartitionScan) error {
		records = s.newSearch(s.parameters)
		records.collector.maxBytes = s.collector.maxBytes
		return records.collectFromPartitions(ctx, scan)
	})
	if scan == nil || err != nil {
		return nil, err
	}
	result := &recordResult{collector: records.collector, scan: scan}
	if weight, count := float64(scan.SumRecordWeights()), len(result.Candidates); result.cutoff == nil {
		result.expectedWeight = weight * min(float64(result.Limit)/float64(count), maxPhaseGrowth)
		if count*sparseDivisor < result.Limit && weight >= minPhaseWeight/s.service.PhaseDivisor {
			s.windowCount++
		}
	}
	return result, nil
}

// collectFromPartitions is collectFirst for the records of scan.
func (s *search) collectFromPartitions(ctx context.Context, scan *plan.PartitionScan) error {
	start := s.direction.getBestPosition(s.parameters.Cell.TimeRange, nil, nil)
	s.sources = slices.Repeat([]sourceProgress{{start: start}}, scan.CountPartitions())
	partitions, indexes := make([]*sourceProgress, len(s.sources)), map[*sourceProgress]int{}
	for index := range s.sources {
		partitions[index], indexes[&s.sources[index]] = &s.sources[index], index
	}
	for pending := s.listPending(); len(pending) > 0; pending = s.listPending() {
		missingCount := float64(s.collector.Limit - s.countFinalEntries(pending[0].start))
		expectedCount := missingCount / max(usedPartitionFraction*float64(len(pending)), 1) / s.service.PhaseDivisor
		job := plan.PartitionJob[scanParameters, collection]{
			Procedure: partitionProcedure,
			Prepare: func(index int) (*scanParameters, model.TimeRange) {
				parameters := s.prepareTask(partitions, []int{index}, expectedCount)
				return parameters, s.collector.narrow(parameters.Cell.TimeRange)
			},
			Collect: func(index int, parameters *scanParameters, result *collection) error {
				return s.collectTask(partitions, []int{index}, parameters, result)
			},
		}
		for _, partition := range pending {
			job.Indexes = append(job.Indexes, indexes[partition])
		}
		if err := plan.ScatterToPartitions(ctx, scan, job); err != nil {
			return err
		}
		s.collector.compact()
	}
	return nil
}

// trackObjects returns a tracker of the objects of the first window of bounds.
func (r *recordResult) trackObjects(ctx context.Context, l *logQuery, bounds wire.Cell,
) (_ *snapshot.Tracker, err error) {
	if r.tracker == nil || !r.tracker.GetSnapshot().TimeRange.Contains(l.direction.getFirstTimestamp(bounds.TimeRange)) {
		bounds.TimeRange = r.narrow(bounds.TimeRange)
		r.tracker, err = r.scan.TrackObjects(ctx, bounds, l.takeWindowLimit())
	}
	return r.tracker, err
}

// moveWindowTo adds the entries in the cell of s, which precedes all others of r, to its collector.
func (r *recordResult) moveWindowTo(s *search) {
	window, moved := s.parameters.Cell.TimeRange, r.collection
	count := slices.IndexFunc(r.Candidates, func(entry *candidate) bool { return !window.Contains(entry.Entry.Timestamp) })
	if count < 0 {
		count = len(r.Candidates)
	}
	if moved.Candidates = r.Candidates[:count]; r.cutoff != nil && window.Contains(r.cutoff.Timestamp) {
		// The records' entries past the cutoff are unknown, and large entries may have lowered their limit.
		s.collector.Limit = min(s.collector.Limit, r.Limit)
	} else {
		moved.FirstDiscarded = nil
	}
	s.collector.merge(moved)
	s.collector.compact()
	clear(moved.Candidates)
	r.Candidates, r.Limit = r.Candidates[count:], r.Limit-count
	s.retainedBytes += sumSizes(r.Candidates...)
	s.expectedWeight = r.expectedWeight
}
