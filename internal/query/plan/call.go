package plan

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/wire"
	"ringlog/internal/quorum"
	"ringlog/internal/sched/stack"
	"ringlog/internal/status"
	"ringlog/internal/wait"
)

const (
	// maxAttempts lets each replica of a record have one.
	maxAttempts = model.ReplicaCount
	// A batch is late after a hedge delay plus lateFactor times its expected duration. That delay follows the tail of the durations
	// of recent batches, so on a busy cluster it covers the tasks that merely share a core with a flush or a slice.
	defaultMinHedgeDelay = 150 * time.Millisecond
	maxHedgeDelay        = 2 * time.Second
	lateFactor           = 3
	// A node is ejected if a hedge wins after minEjectionDelay. Its cache is worth more than a shorter wait.
	minEjectionDelay = 750 * time.Millisecond
	// minWeightPerSecond is the speed of a slow scan.
	minWeightPerSecond = 200 << 20
	// fetchTimePerByte is 10 MB/s, which a busy one-core node can spare.
	fetchTimePerByte = 100 * time.Nanosecond
	// lightFetchDivisor is the inverse of the part of an object that a light task reads: its index, summary or heads.
	lightFetchDivisor = 16
	// maxEagerReplyBytes is the size of the first replies of a Scatter, which are decoded concurrently.
	maxEagerReplyBytes = 4 << 20
)

// outcome is the reply for a batch, whose indexes omit the missing records.
type outcome[Parameters, Result any] struct {
	batch
	parameters *Parameters
	reply      wire.Reply[Result]
	// response is nil once it is decoded to reply. Until then, indexes has sectionCount sections, and then all records.
	response     []byte
	sectionCount int
	// missingIndex is the index in Job.Sources of one of reply.MissingRecords, if there are any.
	missingIndex int
}

func (o *outcome[Parameters, Result]) lacksRecords() bool { return len(o.reply.MissingRecords) > 0 }

// durationEstimate predicts the duration of a batch from the first sampleCount that finish. The cost of a byte varies a
// thousandfold between queries, so those of other queries would predict nothing.
type durationEstimate struct {
	mutex       sync.Mutex
	sampleCount int
	maxDuration time.Duration
	maxWeight   int64
}

// countSamples returns half of the queues, but no more than finish while any one node is stalled.
func countSamples(queues [][]batch) int {
	count, countsByNode := len(queues)/2, map[model.NodeID]int{}
	for _, queue := range queues {
		countsByNode[queue[0].node]++
		count = min(count, len(queues)-countsByNode[queue[0].node])
	}
	return count
}

func (e *durationEstimate) addSample(duration time.Duration, weight int64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.sampleCount > 0 {
		e.sampleCount--
		e.maxDuration = max(e.maxDuration, duration)
		e.maxWeight = max(e.maxWeight, weight)
	}
}

func (e *durationEstimate) isLate(elapsed time.Duration, weight int64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	expectedSeconds := float64(weight) / minWeightPerSecond
	if e.maxWeight > 0 {
		// A sample's duration may be mostly latency, which does not grow with the weight.
		expectedSeconds = max(e.maxDuration.Seconds(), min(expectedSeconds, e.maxDuration.Seconds()*float64(weight)/float64(e.maxWeight)))
	}
	return e.sampleCount == 0 && elapsed.Seconds() > lateFactor*expectedSeconds
}

// runHedged returns outcomes that together cover the sources of planned once.
func (s *scatter[Parameters, Result]) runHedged(ctx context.Context, planned batch) ([]*outcome[Parameters, Result], error) {
	start := time.Now()
	defer func() {
		s.durations.addSample(time.Since(start), s.sumWeights(planned.indexes))
		if !s.query.isHeavy() {
			s.query.coordinator.taskLatency.AddSample(time.Now(), min(time.Since(start), maxHedgeDelay))
		}
	}()
	return s.runAttempts(ctx, planned, maxAttempts)
}

// runAttempts calls the node of planned. If it fails or is late, and attemptCount allows, the sources are routed again.
// Finding a node unreachable costs no attempt: when a zone is cut off, some of many sources meet several such nodes in a row.
func (s *scatter[Parameters, Result]) runAttempts(ctx context.Context, planned batch, attemptCount int) ([]*outcome[Parameters, Result], error) {
	target, _ := s.router.getPeer(planned.node)
	weight := s.sumWeights(planned.indexes)
	fetchTime := s.estimateFetchTime(planned.indexes)
	wasExcluded := s.router.isExcluded(planned.node)
	// Each attempt that is not counted excludes a further node, so there are finitely many.
	isNewlyUnreachable := func() bool { return !wasExcluded && s.router.excludeIfUnreachable(planned.node) }
	targets := []model.Peer{target, {}} // The empty peer stands for all other nodes.
	if attemptCount <= 1 && wasExcluded {
		targets = targets[:1]
	}
	start := time.Now()
	hedgeDelay := min(s.query.coordinator.taskLatency.GetHedgeDelay(start, s.router.config.MinHedgeDelay), maxHedgeDelay)
	var hasFirstEnded atomic.Bool
	firstFailure := wait.NewSignal()
	return peer.Call(ctx, s.router.config.Peers, peer.Request[model.Peer]{
		Targets: targets, Acceptable: peer.Unreachable,
		IsLate: func(elapsed time.Duration) bool {
			// The coordinator of a partition task hedges it as a whole.
			isOwnPart := s.query.partition != nil && target == s.router.config.Self
			return attemptCount > 1 && !isOwnPart && s.durations.isLate(elapsed-hedgeDelay-fetchTime, weight)
		},
		IsRetryable: func(err error) bool {
			return status.GetCode(err) != status.InvalidArgument && !s.query.result.IsRestartError(err) && (attemptCount > 1 || isNewlyUnreachable())
		},
	}, func(ctx context.Context, attempt int) (outcomes []*outcome[Parameters, Result], err error) {
		if attempt == 0 {
			stack.Grow()
			defer hasFirstEnded.Store(true)
			if outcomes, err = s.callNode(ctx, planned); err != nil {
				firstFailure.Notify()
			}
			return outcomes, err
		}
		s.query.coordinator.redundantAttempts.WithLabelValues(s.describeHedge(planned, hasFirstEnded.Load())).Inc()
		s.router.addPenalty(planned.node, attemptCount == maxAttempts)
		remainingCount := attemptCount
		if !isNewlyUnreachable() {
			remainingCount--
		}
		var mutex sync.Mutex
		err = runQueues(ctx, s.planQueues(planned.indexes), func(ctx context.Context, part batch) error {
			finished, err := s.runAttempts(ctx, part, remainingCount)
			mutex.Lock()
			defer mutex.Unlock()
			outcomes = append(outcomes, finished...)
			return err
		})
		if err == nil && s.job.IsAllOrNothing &&
			slices.ContainsFunc(outcomes, (*outcome[Parameters, Result]).lacksRecords) {
			// A replica that lags lacks the newest records, and so answers quickly. Its win would repeat the whole job.
			wait.SleepInterruptibly(ctx, maxHedgeDelay, firstFailure)
			return outcomes, context.Cause(ctx)
		}
		if err == nil && !hasFirstEnded.Load() && time.Since(start) >= minEjectionDelay && !s.router.isExcluded(planned.node) {
			s.router.config.Peers.Eject(target, len(s.router.ring.Nodes))
		}
		return outcomes, err
	})
}

// describeHedge returns the label of the metric for a further attempt of planned.
func (s *scatter[Parameters, Result]) describeHedge(planned batch, hasFailed bool) string {
	cause, sources := "late", "records"
	if target, _ := s.router.getPeer(planned.node); hasFailed {
		cause = "failed"
	} else if s.router.config.Peers.GetCondition(target) >= peer.Avoided {
		cause = "avoided"
	}
	if slices.ContainsFunc(planned.indexes, func(index int) bool { return s.job.Sources[index].Section != nil }) {
		sources = "objects"
	}
	return cause + "_" + sources
}

// estimateFetchTime returns how long a hedge would take to fetch the indexed sections. That loads the cluster just when
// it is slow, so it waits at least as long. The objects of a manifest are divided among all other workers.
func (s *scatter[Parameters, Result]) estimateFetchTime(indexes []int) time.Duration {
	var level0Bytes, objectBytes, objectCount int64
	for _, index := range indexes {
		if section := s.job.Sources[index].Section; section != nil && section.Object == nil {
			level0Bytes += section.Summary.Length
		} else if section != nil {
			objectBytes, objectCount = objectBytes+section.Summary.Length, objectCount+1
		}
	}
	if objectCount > 1 && s.job.Key == nil && s.job.PlacementKeys == nil {
		objectBytes /= max(min(objectCount, int64(len(s.router.workers().Nodes)-1)), 1)
	}
	if s.job.IsLight {
		objectBytes /= lightFetchDivisor
	}
	return time.Duration(level0Bytes+objectBytes) * fetchTimePerByte
}

// callNode returns one outcome, or none if the job does not need the batch any more.
func (s *scatter[Parameters, Result]) callNode(ctx context.Context, planned batch) ([]*outcome[Parameters, Result], error) {
	finished := &outcome[Parameters, Result]{batch: planned, parameters: s.prepareBatch(planned.indexes)}
	if finished.parameters == nil {
		return nil, nil
	}
	sources, sentIndexes := encodeSources(s.job.Sources, planned.indexes)
	finished.indexes, finished.sectionCount = sentIndexes, len(sources.Sections)
	if s.router.config.Versions.IsActive(wire.SectionListFeature) {
		sources.Sections, sources.SectionList = nil, wire.EncodeSections(sources.Sections)
	}
	header := s.query.getHeader(s.estimateCost(planned.indexes))
	s.query.addDeletions(&header, s.job.Sources, sentIndexes, s.job.InlineRange)
	request, err := wire.Encode(wire.Request[*Parameters]{Header: header, Sources: sources, Parameters: finished.parameters})
	if err != nil {
		return nil, err
	}
	client := s.router.config.Client
	target, _ := s.router.getPeer(planned.node)
	response, err := client.CallIfHealthy(ctx, target, s.job.Procedure.GetMethod(), request)
	s.query.addStatistics(wire.Statistics{TaskCount: 1, MessageBytes: int64(len(request) + len(response))})
	if err == nil {
		err = s.receiveResponse(finished, response)
	}
	if err != nil {
		return nil, err
	}
	return []*outcome[Parameters, Result]{finished}, nil
}

// receiveResponse decodes response at once, or leaves that to collectOutcomes, which decodes one at a time. Each reply may
// be as large as a whole result. Decoding makes copies, so a query whose result does not fit now must find that out first.
func (s *scatter[Parameters, Result]) receiveResponse(finished *outcome[Parameters, Result], response []byte) error {
	size, err := wire.MeasureDecodedBytes(response)
	if err != nil {
		return err
	}
	if size > maxEagerReplyBytes && s.query.partition == nil {
		if err := s.query.ReserveWorkingMemory(max(size, int64(len(response)))); err != nil {
			return err
		}
	}
	finished.response = response
	if s.receivedBytes.Add(size) > maxEagerReplyBytes {
		return nil
	}
	return s.decodeReply(finished)
}

func (s *scatter[Parameters, Result]) decodeReply(finished *outcome[Parameters, Result]) error {
	if finished.response == nil {
		return nil
	}
	if err := wire.Decode(finished.response, &finished.reply); err != nil {
		return err
	}
	finished.response = nil
	for _, position := range finished.reply.MissingRecords {
		finished.missingIndex = finished.indexes[finished.sectionCount+position]
		finished.indexes[finished.sectionCount+position] = -1
	}
	finished.indexes = slices.DeleteFunc(finished.indexes, func(index int) bool { return index < 0 })
	return nil
}

// encodeSources also returns indexes in the order of the request: first the sections, and then the records.
func encodeSources(sources []Source, indexes []int) (encoded wire.Sources, sentIndexes []int) {
	byPartition := map[model.PartitionID][]int{}
	for _, index := range indexes {
		if record := sources[index].Record; record != nil {
			byPartition[record.Partition] = append(byPartition[record.Partition], index)
		} else {
			encoded.Sections = append(encoded.Sections, sources[index].Section)
			sentIndexes = append(sentIndexes, index)
		}
	}
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		grouped := byPartition[partition]
		var writer quorum.RecordListWriter
		for _, index := range grouped {
			writer.Add(sources[index].Record)
		}
		encoded.Records = append(encoded.Records, wire.PartitionRecords{Partition: partition, List: writer.Data})
		sentIndexes = append(sentIndexes, grouped...)
	}
	return encoded, sentIndexes
}
