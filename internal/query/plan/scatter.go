package plan

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"ringlog/internal/model"
	"ringlog/internal/query/control"
	"ringlog/internal/query/snapshot"
	"ringlog/internal/query/wire"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/sched/stack"
)

const (
	// DefaultMinBatchWeight is the default of Job.MinBatchWeight.
	DefaultMinBatchWeight = 16 << 20
	// maxBatchWeight bounds what a hedge repeats, and maxBatchIndexBytes the stored indexes that a task holds.
	maxBatchWeight     = 4 << 30
	maxBatchIndexBytes = 4 << 20
	// A hedge divides its batch among the other nodes, so a batch may have maxBatchWeight for each nodesPerBatchWeight.
	nodesPerBatchWeight = 16
	lightWeightDivisor  = 32
	// maxRunningBatches bounds the unmerged results of one Scatter.
	maxRunningBatches = 256
)

// Job applies a procedure to sources.
type Job[Parameters, Result any] struct {
	Procedure wire.Procedure[Parameters, Result]
	// Sources is in the order in which to start them.
	Sources []Source
	// MinBatchWeight is the least weight of sources for which a further core of a node is worth a further request.
	MinBatchWeight int64
	// IsLight means that the tasks read few or no lines, which divides the weight of the sources by lightWeightDivisor.
	IsLight bool
	// IsAllOrNothing means that the caller discards all results after an error, so their scans do not count for the query.
	IsAllOrNothing bool
	// TimeRange, if not nil, contains the timestamps of all lines that the tasks read.
	TimeRange *model.TimeRange
	// Key, if not nil, keeps Sources, which must be sections, in one batch for the worker of that placement key.
	Key *uint64
	// PlacementKeys, if not nil, replaces the placement key of each of Sources, which must be objects of the manifest.
	PlacementKeys []uint64
	// InlineRange, if not nil, contains the timestamps of stored entries in the parameters, so that the task gets their deletions.
	InlineRange *model.TimeRange
	// Prepare returns the parameters of a batch, or nil if it is not needed any more. batchCount is the number of batches that
	// start at once. Task.Sections has the order of indexes, and so has Task.Records if that is the order of their partitions.
	Prepare func(indexes []int, batchCount int) *Parameters
	// Collect receives the result for the indexed sources, which are in the order of Task.Sections and then of Task.Records,
	// without the missing records. No source is in two calls.
	Collect func(indexes []int, parameters *Parameters, result *Result) error
}

// batch is the sources of one request, as indexes in Job.Sources.
type batch struct {
	node    model.NodeID
	indexes []int
}

// scatter is the state of one call of Scatter.
type scatter[Parameters, Result any] struct {
	job        Job[Parameters, Result]
	query      *Query
	router     *router
	batchCount int
	durations  durationEstimate
	// receivedBytes is the decoded size of all replies so far.
	receivedBytes atomic.Int64

	// mutex serializes the calls of job's functions, and guards the remaining fields.
	mutex sync.Mutex
	stale *snapshot.StaleError
	// collected holds the statistics of the replies that the query has been charged for.
	collected wire.Statistics
}

// Scatter sends each node one request with the sources that it has, or one for each of its cores if they are large. The
// sources of a node that fails or is late are divided among the nodes that follow it for each of them.
//
// Prepare and Collect are never called concurrently. If some sources have disappeared, Scatter collects all others, and
// then returns a *snapshot.StaleError.
func Scatter[Parameters, Result any](ctx context.Context, query *Query, job Job[Parameters, Result]) error {
	s := &scatter[Parameters, Result]{job: job, query: query, router: query.newRouter()}
	if job.MinBatchWeight == 0 {
		s.job.MinBatchWeight = DefaultMinBatchWeight
	}
	indexes := make([]int, len(job.Sources))
	for index := range indexes {
		indexes[index] = index
	}
	queues := s.planQueues(indexes)
	timer := query.startPhase(phaseTasks)
	defer timer.endPhase(ctx)
	s.batchCount = len(queues)
	s.durations.sampleCount = countSamples(queues)
	err := runQueues(ctx, queues, func(ctx context.Context, planned batch) error {
		outcomes, err := s.runHedged(ctx, planned)
		if err != nil {
			return err
		}
		timer.addTask(planned.node)
		return s.collectOutcomes(ctx, outcomes)
	})
	if err == nil && s.stale != nil {
		err = s.stale
	}
	if err != nil && job.IsAllOrNothing && ctx.Err() == nil {
		return cmp.Or(query.discardScans(ctx, s.collected), err)
	}
	return err
}

// runQueues calls run for the batches of each queue in order, and for the queues concurrently.
func runQueues(ctx context.Context, queues [][]batch, run func(context.Context, batch) error) error {
	runQueue := func(ctx context.Context, queue []batch) (err error) {
		defer recovery.RecoverTo(&err)
		for _, planned := range queue {
			if err := run(ctx, planned); err != nil {
				return err
			}
		}
		return nil
	}
	if len(queues) == 1 {
		// On a busy node, waking a goroutine takes longer than a small task.
		return runQueue(ctx, queues[0])
	}
	group, ctx := recovery.NewGroup(ctx)
	group.SetLimit(maxRunningBatches)
	for _, queue := range queues {
		group.Go(func() error {
			stack.Grow()
			return runQueue(ctx, queue)
		})
	}
	return group.Wait()
}

// planQueues returns a queue of batches for each core that the indexed sources use. A worker is assumed to have as many
// cores as this node.
func (s *scatter[Parameters, Result]) planQueues(indexes []int) (queues [][]batch) {
	routes := s.router.routeSources(s.job.Sources, indexes, s.job.Key, s.job.PlacementKeys)
	// Queues beyond maxRunningBatches would only add requests, and would leave most nodes idle while a few have them all.
	maxQueueCount := int64(max(maxRunningBatches/max(len(routes), 1), 1))
	batchWeight := maxBatchWeight * int64(max(len(routes)/nodesPerBatchWeight, 1))
	for node, routed := range routes {
		if s.job.Key != nil {
			return [][]batch{{{node, routed}}}
		}
		weight := s.sumWeights(routed)
		// A long scan has one more queue, which computes while another waits for the bucket.
		count := min(max(weight/s.job.MinBatchWeight, 1), int64(sched.GetCoreCount())+min(weight/maxBatchWeight, 1), int64(len(routed)), maxQueueCount)
		queues = append(queues, divideSources(s.job.Sources, batch{node, routed}, int(count), batchWeight)...)
	}
	return queues
}

func (s *scatter[Parameters, Result]) sumWeights(indexes []int) (weight int64) {
	for _, index := range indexes {
		weight += s.job.Sources[index].GetWeight()
	}
	if s.job.IsLight {
		return weight / lightWeightDivisor
	}
	return weight
}

// estimateCost is sumWeights, but takes the part of a section outside Job.TimeRange as light. Otherwise a read of a few new
// lines would lose its priority as soon as a burst's large sections span their timestamps.
func (s *scatter[Parameters, Result]) estimateCost(indexes []int) (weight int64) {
	if s.job.TimeRange == nil || s.job.IsLight {
		return s.sumWeights(indexes)
	}
	getDuration := func(r model.TimeRange) float64 { return max(float64(r.Max)-float64(r.Min), 0) + 1 }
	for _, index := range indexes {
		source, fraction := s.job.Sources[index], 1.0
		if whole := source.GetTimeRange(); source.Section != nil {
			fraction = max(getDuration(whole.Intersect(*s.job.TimeRange))/getDuration(whole), 1.0/lightWeightDivisor)
		}
		weight += int64(fraction * float64(source.GetWeight()))
	}
	return weight
}

// divideSources divides whole into count queues of about equal weight, each in the order of whole. A batch ends at batchWeight.
func divideSources(sources []Source, whole batch, count int, batchWeight int64) [][]batch {
	type queueSize struct{ totalWeight, batchWeight, batchIndexBytes int64 }
	queues, sizes := make([][]batch, count), make([]queueSize, count)
	for _, index := range whole.indexes {
		lightest := 0
		for other := range sizes {
			if sizes[other].totalWeight < sizes[lightest].totalWeight {
				lightest = other
			}
		}
		size := &sizes[lightest]
		if len(queues[lightest]) == 0 || size.batchWeight >= batchWeight || size.batchIndexBytes >= maxBatchIndexBytes {
			queues[lightest] = append(queues[lightest], batch{node: whole.node})
			*size = queueSize{totalWeight: size.totalWeight}
		}
		last := &queues[lightest][len(queues[lightest])-1]
		last.indexes = append(last.indexes, index)
		size.totalWeight += sources[index].GetWeight()
		size.batchWeight += sources[index].GetWeight()
		if section := sources[index].Section; section != nil {
			size.batchIndexBytes += section.Summary.IndexLength
		}
	}
	return queues
}

func (s *scatter[Parameters, Result]) prepareBatch(indexes []int) *Parameters {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.job.Prepare(indexes, s.batchCount)
}

func (s *scatter[Parameters, Result]) collectOutcomes(ctx context.Context, outcomes []*outcome[Parameters, Result]) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for position, finished := range outcomes {
		outcomes[position] = nil // Only one of the results stays in memory.
		if err := s.decodeReply(finished); err != nil {
			return err
		}
		s.collected.Add(finished.reply.Statistics)
		s.query.addStatistics(finished.reply.Statistics)
		if err := control.AddScannedBytes(ctx, finished.reply.Statistics.ProcessedBytes); err != nil {
			return err
		}
		if finished.reply.Stale != nil {
			s.stale = finished.reply.Stale
			continue
		}
		// A missing object takes precedence, because the next snapshot must know of it.
		if len(finished.reply.MissingRecords) > 0 && s.stale == nil {
			record := s.job.Sources[finished.missingIndex].Record
			// finished.node may be a healthy replica that was asked because the holders have failed.
			s.stale = &snapshot.StaleError{Message: fmt.Sprintf("record %s of partition %d cannot be read from the nodes that list it, %v",
				record.ID, record.Partition, record.Holders)}
		}
		if err := s.job.Collect(finished.indexes, finished.parameters, &finished.reply.Result); err != nil {
			return err
		}
	}
	return nil
}
