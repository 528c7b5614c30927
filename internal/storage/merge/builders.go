package merge

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/peer"
)

// A round ends with its slowest part, and the nodes that take a tenant's burst are several times slower than the others.
// The owner therefore asks the candidates how soon they would finish a part. Searches follow the parts, so they too move
// to the nodes with time to spare.

const (
	// placementDraws is the number of placement keys that a round draws for each part.
	placementDraws = 4
	// speedHalfLife is the time after which a node without parts reports twice its last speed, so that it is tried again.
	speedHalfLife = time.Minute
	// initialBytesPerSecond is the speed of a node that has built nothing. It is also the most that idleness restores.
	initialBytesPerSecond = 50 << 20
	// maxSpeedRatio bounds how much slower than the fastest candidate a node is assumed to be. A late reply, or a part that
	// waited for an outage to end, must not leave a backlog to a few nodes.
	maxSpeedRatio = 3
	// speedSampleBytes is the size of the recent parts from which a speed follows.
	speedSampleBytes = 64 << 20
)

// BuilderLoad says how soon a node would finish a part of a round.
type BuilderLoad struct {
	// QueuedBytes is the size of the unfinished parts, as it counts toward Budget.RoundPartBytes.
	QueuedBytes    int64 `cbor:"1,keyasint"`
	BytesPerSecond int64 `cbor:"2,keyasint"`
}

func (l BuilderLoad) estimateSeconds(partBytes int64) float64 {
	return float64(l.QueuedBytes+partBytes) / float64(max(l.BytesPerSecond, 1))
}

// loadMeter measures the BuilderLoad of this node.
type loadMeter struct {
	mutex       sync.Mutex
	queuedBytes int64
	// The node has built builtBytes in busySeconds. Both decay. changeTime is when queuedBytes last changed.
	builtBytes, busySeconds float64
	changeTime              time.Time
}

// addBytes records the start or the end of a part.
func (l *loadMeter) addBytes(queuedBytes, builtBytes int64, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes > 0 {
		l.busySeconds += now.Sub(l.changeTime).Abs().Seconds()
	}
	l.queuedBytes += queuedBytes
	l.changeTime = now
	l.builtBytes += float64(builtBytes)
	if l.builtBytes > speedSampleBytes {
		l.busySeconds *= speedSampleBytes / l.builtBytes
		l.builtBytes = speedSampleBytes
	}
}

// GetBuilderLoad returns the load of this node.
func (m *Merger) GetBuilderLoad() BuilderLoad {
	l := &m.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A small part mostly waits for the bucket, so missing samples count at the initial speed.
	speed := speedSampleBytes / (l.busySeconds + (speedSampleBytes+1-l.builtBytes)/initialBytesPerSecond)
	if l.queuedBytes == 0 && speed < initialBytesPerSecond {
		speed = min(speed*math.Exp2(m.environment.Now().Sub(l.changeTime).Abs().Seconds()/speedHalfLife.Seconds()), initialBytesPerSecond)
	}
	return BuilderLoad{QueuedBytes: l.queuedBytes, BytesPerSecond: int64(speed)}
}

// builder is a node that may build parts of a round.
type builder struct {
	node model.NodeID
	// placementKey is one for which searches go to node.
	placementKey uint64
	load         BuilderLoad
	hasFailed    bool
	partIndexes  []int
}

// builderSet assigns each part of a round to the builder that would finish it first.
type builderSet struct {
	merger   *Merger
	mutex    sync.Mutex
	builders []*builder
	// durations holds the times that the finished parts took, in the order in which they finished.
	durations []time.Duration
	partCount int
}

// newBuilderSet returns the candidates for about partCount parts, with their loads.
func (m *Merger) newBuilderSet(ctx context.Context, tenant string, partCount int) *builderSet {
	var builders []*builder
	for range (partCount + 1) * placementDraws {
		placementKey := max(m.environment.Random(), 1)
		node, isReachable := m.config.GetPlacementNode(tenant, placementKey)
		if isReachable && !slices.ContainsFunc(builders, func(other *builder) bool { return other.node == node }) {
			builders = append(builders, &builder{node: node, placementKey: placementKey, load: m.GetBuilderLoad()})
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
	return &builderSet{merger: m, builders: builders}
}

// acquireBuilder returns nil if every builder has failed, or has attempted the part already.
func (s *builderSet) acquireBuilder(partIndex int, partBytes int64) (selected *builder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.builders {
		isEligible := !candidate.hasFailed && !slices.Contains(candidate.partIndexes, partIndex)
		if isEligible && (selected == nil || candidate.load.estimateSeconds(partBytes) < selected.load.estimateSeconds(partBytes)) {
			selected = candidate
		}
	}
	if selected != nil {
		selected.load.QueuedBytes += partBytes
		selected.partIndexes = append(selected.partIndexes, partIndex)
	}
	return selected
}

// isLate reports whether a part has taken twice as long as any of the half that finished first. Under a general
// overload no part is late, so that repeating parts cannot sustain it.
func (s *builderSet) isLate(elapsed time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	median := (s.partCount - 1) / 2
	return len(s.durations) > median && elapsed > max(2*slices.Max(s.durations[:median+1]), time.Second)
}

// attemptPart runs part on the best builder.
func (s *builderSet) attemptPart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error) {
	partBytes := sumPartBytes(part.Inputs)
	selected := s.acquireBuilder(partIndex, partBytes)
	if selected == nil {
		return Output{}, peer.ErrUnreachable
	}
	start := s.merger.environment.Now()
	output, err := s.merger.runPartOnNode(ctx, selected.node, part, transaction.NewAllocator(partIndex))
	for index := range output.Objects {
		output.Objects[index].PlacementKey = selected.placementKey
	}
	duration := s.merger.environment.Now().Sub(start).Abs()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected.load.QueuedBytes -= partBytes
	if err != nil {
		selected.hasFailed = true
	} else {
		s.durations = append(s.durations, duration)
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
			Targets: []int{0, 1}, Acceptable: peer.Slow, IsLate: s.isLate, IsRetryable: func(error) bool { return true },
		}, attempt)
	}
	if err == nil || ctx.Err() != nil {
		return output, err
	}
	return s.merger.writeLocalPart(ctx, part, transaction, partIndex)
}
