package merge

import (
	"context"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
	"ringlog/internal/query/placement"
)

// A round ends with its slowest part, and the nodes that take a tenant's burst are several times slower than the others.
// The owner therefore asks the candidates how soon they would finish a part. Searches follow the parts, so they too move
// to the nodes with time to spare.

const (
	// placementDraws is the number of workers that a round draws for each part.
	placementDraws = 4
	// maxSpeedRatio bounds how much slower than the fastest candidate a node is assumed to be. A late reply, or a part that
	// waited for an outage to end, must not leave a backlog to a few nodes.
	maxSpeedRatio = 3
	// balancedDuration is the range of a usual search.
	balancedDuration = 15 * time.Minute
)

// builder is a node that may build parts of a round.
type builder struct {
	node        model.NodeID
	load        BuilderLoad
	hasFailed   bool
	partIndexes []int
	// serviceBytes holds the raw size of the recent objects that searches scan on node, by GetServicePrefix of their first keys.
	serviceBytes map[string]int64
}

// estimateCost is least for the builder that should run part. A merge goes to the one that would finish it first. Copying is
// quick anywhere, so a part of a hot service goes to the one that would first finish a search of that service.
func (b *builder) estimateCost(part *Part, rawBytes int64) float64 {
	load := b.load
	if part.Operation == OperationJoin {
		load.QueuedBytes = b.serviceBytes[string(GetServicePrefix(part.KeyRange.From))]
	}
	return load.estimateSeconds(rawBytes)
}

// builderSet assigns the parts of a round to builders.
type builderSet struct {
	merger   *Merger
	mutex    sync.Mutex
	builders []*builder
	// durations holds the times that the finished parts of each operation took, in the order in which they finished.
	durations  map[Operation][]time.Duration
	partCounts map[Operation]int
}

// newBuilderSet returns the candidates for about partCount parts, with their loads.
func (m *Merger) newBuilderSet(ctx context.Context, tenant string, partCount int) *builderSet {
	var builders []*builder
	for range (partCount + 1) * placementDraws {
		node, isReachable := m.config.GetPlacementNode(tenant, m.environment.Random())
		if isReachable && !slices.ContainsFunc(builders, func(other *builder) bool { return other.node == node }) {
			builders = append(builders, &builder{node: node, load: m.GetBuilderLoad(), serviceBytes: map[string]int64{}})
		}
	}
	_ = m.environment.RunTasks(len(builders), maxParts, func(index int) error {
		if candidate := builders[index]; candidate.node != m.config.NodeID {
			// A late reply may be this node's fault, so the candidate only counts as slow.
			candidate.load, _ = m.config.ReadBuilderLoad(ctx, candidate.node)
		}
		return nil
	})
	var bestSpeed int64
	for _, candidate := range builders {
		bestSpeed = max(bestSpeed, candidate.load.BytesPerSecond)
	}
	for _, candidate := range builders {
		candidate.load.BytesPerSecond = max(candidate.load.BytesPerSecond, bestSpeed/maxSpeedRatio)
	}
	return &builderSet{merger: m, builders: builders, durations: map[Operation][]time.Duration{}}
}

// loadServiceBytes sets the serviceBytes of the builders from the objects of manifest that precede timestamp.
func (s *builderSet) loadServiceBytes(ctx context.Context, manifest *catalog.Manifest, timestamp int64) {
	buildersByKey := map[uint64]*builder{}
	for _, candidate := range s.builders {
		buildersByKey[placement.GetNodeKey(candidate.node)] = candidate
	}
	// A damaged page must not stop a round that needs it only for the balance.
	objects, _ := manifest.ListObjects(ctx, model.TimeRange{Min: timestamp - int64(balancedDuration), Max: timestamp})
	for index := range objects {
		if candidate := buildersByKey[objects[index].PlacementKey]; candidate != nil {
			candidate.serviceBytes[string(GetServicePrefix(objects[index].MinKey))] += objects[index].Section.RawBytes
		}
	}
}

// acquireBuilder returns nil if every builder has failed, or has attempted the part already.
func (s *builderSet) acquireBuilder(part *Part, partIndex int) (selected *builder) {
	rawBytes := sumPartBytes(part.Inputs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.builders {
		isEligible := !candidate.hasFailed && !slices.Contains(candidate.partIndexes, partIndex)
		if isEligible && (selected == nil || candidate.estimateCost(part, rawBytes) < selected.estimateCost(part, rawBytes)) {
			selected = candidate
		}
	}
	if selected != nil {
		selected.load.QueuedBytes += part.estimateEncodedBytes()
		selected.serviceBytes[string(GetServicePrefix(part.KeyRange.From))] += rawBytes
		selected.partIndexes = append(selected.partIndexes, partIndex)
	}
	return selected
}

// isLate reports whether a part has taken twice as long as any of the half that finished first. Under a general
// overload no part is late, so that repeating parts cannot sustain it.
func (s *builderSet) isLate(operation Operation, elapsed time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	median := (s.partCounts[operation] - 1) / 2
	durations := s.durations[operation]
	return len(durations) > median && elapsed > max(2*slices.Max(durations[:median+1]), time.Second)
}

// attemptPart runs part on the best builder.
func (s *builderSet) attemptPart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error) {
	selected := s.acquireBuilder(&part, partIndex)
	if selected == nil {
		return Output{}, peer.ErrUnreachable
	}
	start := s.merger.environment.Now()
	output, err := s.merger.runPartOnNode(ctx, selected.node, part, transaction.NewAllocator(partIndex))
	for index := range output.Objects {
		output.Objects[index].PlacementKey = placement.GetNodeKey(selected.node)
	}
	duration := s.merger.environment.Now().Sub(start).Abs()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected.load.QueuedBytes -= part.estimateEncodedBytes()
	if err != nil {
		selected.hasFailed = true
	} else {
		s.durations[part.Operation] = append(s.durations[part.Operation], duration)
	}
	return output, err
}

// writePart is a partWriter. It returns only errors of this node, since an RPC loses the type of an error.
func (s *builderSet) writePart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (output Output, err error) {
	attempt := func(ctx context.Context, _ int) (Output, error) {
		return s.attemptPart(ctx, part, transaction, partIndex)
	}
	if s.merger.environment.IsSequential {
		output, err = attempt(ctx, 0)
	} else {
		// The targets only number the attempts, because the best builder changes during a round.
		output, err = peer.Call(ctx, s.merger.attempts, peer.Request[int]{
			Targets: []int{0, 1}, Acceptable: peer.Slow, IsRetryable: func(error) bool { return true },
			IsLate: func(elapsed time.Duration) bool { return s.isLate(part.Operation, elapsed) },
		}, attempt)
	}
	if err == nil || ctx.Err() != nil {
		return output, err
	}
	return s.merger.writeLocalPart(ctx, part, transaction, partIndex)
}
