package merge

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// A round ends with its slowest part, and the nodes that take a tenant's burst are several times slower than the others.
// The owner therefore asks the candidates how soon they would finish a part. Searches follow the parts, so they too move
// to the nodes with time to spare.

const (
	// placementDraws is the number of placement keys that a round draws for each part.
	placementDraws = 4
	// speedHalfLife is the time after which a node without parts reports twice its last speed, so that it is tried again.
	speedHalfLife = 2 * time.Minute
	// initialBytesPerSecond is the speed of a node that has built nothing. It is also the most that idleness restores.
	initialBytesPerSecond = 50 << 20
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

// addQueuedBytes records the start of a part, or its end if size is negative.
func (l *loadMeter) addQueuedBytes(size int64, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queuedBytes > 0 {
		l.busySeconds += now.Sub(l.changeTime).Abs().Seconds()
	}
	l.queuedBytes += size
	l.changeTime = now
	l.builtBytes += float64(max(-size, 0))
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
	err          error
}

// builderSet assigns each part of a round to the builder that would finish it first.
type builderSet struct {
	merger   *Merger
	mutex    sync.Mutex
	builders []*builder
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
			// A late reply may be this node's fault. The zero load makes the candidate a last choice.
			candidate.load, _ = m.config.ReadBuilderLoad(ctx, candidate.node)
		}
		return nil
	})
	return &builderSet{merger: m, builders: builders}
}

// acquireBuilder returns nil if every builder has failed.
func (s *builderSet) acquireBuilder(partBytes int64) (selected *builder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.builders {
		if candidate.err == nil && (selected == nil || candidate.load.estimateSeconds(partBytes) < selected.load.estimateSeconds(partBytes)) {
			selected = candidate
		}
	}
	if selected != nil {
		selected.load.QueuedBytes += partBytes
	}
	return selected
}

func (s *builderSet) releaseBuilder(released *builder, partBytes int64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released.load.QueuedBytes -= partBytes
	if err != nil {
		released.err = err
	}
}

// writePart is a partWriter. It returns only errors of this node, since an RPC loses the type of an error.
func (s *builderSet) writePart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error) {
	m := s.merger
	partBytes := sumPartBytes(part.Inputs)
	for range maxPeerAttempts {
		selected := s.acquireBuilder(partBytes)
		if selected == nil {
			break
		}
		output, err := m.runPartOnNode(ctx, selected.node, part, transaction.NewAllocator(partIndex))
		s.releaseBuilder(selected, partBytes, err)
		for index := range output.Objects {
			output.Objects[index].PlacementKey = selected.placementKey
		}
		if err == nil || ctx.Err() != nil || selected.node == m.config.NodeID {
			return output, err
		}
	}
	return m.writeLocalPart(ctx, part, transaction, partIndex)
}
