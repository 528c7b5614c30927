package merge

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// placementDraws is the number of placement keys that a round draws for each of its parts. They are enough to find
	// a node of its own for nearly every part.
	placementDraws = 4
	// partsPerBuilder lets a node compute one part while another one waits for the bucket.
	partsPerBuilder = 2
)

// writeRound runs job as parts of about Budget.RoundPartBytes, each on the node that will scan its objects.
func (m *Merger) writeRound(ctx context.Context, job Job) (Output, error) {
	sections := slices.Concat(job.Inputs...)
	var rawBytes int64
	for _, stored := range sections {
		rawBytes += estimatePartBytes(stored.Summary.RawBytes, stored.Summary.EntryCount)
	}
	cells := newCells(nil)
	if partCount := min((rawBytes+m.budget.RoundPartBytes*2/3)/m.budget.RoundPartBytes, maxParts); partCount > 1 {
		// Each part needs a few blocks of every section, so this node reads the indexes for all of them.
		err := m.environment.RunUntilError(ctx, len(sections), MaxParallelReads, func(ctx context.Context, index int) (err error) {
			sections[index].Blocks, err = m.readBlockList(ctx, sections[index])
			return err
		})
		if err != nil {
			return Output{}, err
		}
		cells = newCells(findRoundCuts(sections, rawBytes/partCount))
		job.Inputs = slices.Clone(job.Inputs)
		for index, input := range job.Inputs {
			job.Inputs[index] = sections[:len(input)]
			sections = sections[len(input):]
		}
	}
	builders := m.newBuilderSet(job.Inputs[0][0].Summary.Tenant, len(cells))
	return m.runParts(ctx, job.Transaction, newParts(job, cells), max(len(builders.builders), 1)*max(partsPerBuilder, m.budget.SlotCount), builders.writePart)
}

// estimatePartBytes returns what entries count toward Budget.RoundPartBytes. Even an empty line takes time to merge.
func estimatePartBytes(rawBytes, entryCount int64) int64 {
	const entryBytes = 32
	return rawBytes + entryBytes*entryCount
}

// findRoundCuts returns sorted positions that divide the blocks of sections into parts of about partBytes. A cut moves
// back to the start of its service if that is near, so that a search of a small service reads one part of the round.
func findRoundCuts(sections []Section, partBytes int64) (cuts []mergePosition) {
	type blockStart struct {
		mergePosition
		size int64
	}
	var starts []blockStart
	var totalBytes int64
	for _, stored := range sections {
		for _, info := range stored.Blocks {
			size := estimatePartBytes(info.RawBytes, info.EntryCount)
			starts = append(starts, blockStart{mergePosition{info.FirstKey, info.TimeRange.Min}, size})
			totalBytes += size
		}
	}
	slices.SortFunc(starts, func(a, b blockStart) int { return comparePositions(a.mergePosition, b.mergePosition) })
	var service model.StreamKey
	var offset, serviceOffset, cutOffset int64
	for _, start := range starts {
		if prefix := GetServicePrefix(start.key); !bytes.Equal(prefix, service) {
			service = prefix
			serviceOffset = offset
		}
		switch {
		case offset-cutOffset < partBytes || totalBytes-offset < partBytes/3:
		case offset-serviceOffset < partBytes/3:
			cuts = append(cuts, mergePosition{service, math.MinInt64})
			cutOffset = serviceOffset
		default:
			cuts = append(cuts, start.mergePosition)
			cutOffset = offset
		}
		offset += start.size
	}
	return cuts
}

// GetServicePrefix returns the least key of the service of key, which may be shortened.
func GetServicePrefix(key []byte) []byte {
	service, _, _ := bytes.Cut(key, []byte{model.KeySeparator})
	return key[:min(len(service)+1, len(key))]
}

// builder is a node that builds parts of a round.
type builder struct {
	node model.NodeID
	// placementKey is one for which searches go to node.
	placementKey uint64
	runningCount int
	hasFailed    bool
}

// builderSet assigns each part of a round to the builder that runs the fewest.
type builderSet struct {
	merger   *Merger
	mutex    sync.Mutex
	builders []*builder
}

func (m *Merger) newBuilderSet(tenant string, partCount int) *builderSet {
	set := &builderSet{merger: m}
	for range (partCount + 1) * placementDraws {
		placementKey := max(m.environment.Random(), 1)
		node, isReachable := m.config.GetPlacementNode(tenant, placementKey)
		if isReachable && !slices.ContainsFunc(set.builders, func(other *builder) bool { return other.node == node }) {
			set.builders = append(set.builders, &builder{node: node, placementKey: placementKey})
		}
	}
	return set
}

// acquireBuilder returns nil if every builder has failed.
func (s *builderSet) acquireBuilder() (selected *builder) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, candidate := range s.builders {
		if !candidate.hasFailed && (selected == nil || candidate.runningCount < selected.runningCount) {
			selected = candidate
		}
	}
	if selected != nil {
		selected.runningCount++
	}
	return selected
}

func (s *builderSet) releaseBuilder(released *builder, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released.runningCount--
	released.hasFailed = released.hasFailed || err != nil
}

// writePart is a partWriter. It returns only errors of this node, since an RPC loses the type of an error.
func (s *builderSet) writePart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error) {
	m := s.merger
	for range maxPeerAttempts {
		selected := s.acquireBuilder()
		if selected == nil {
			break
		}
		output, err := m.runPartOnNode(ctx, selected.node, part, transaction.NewAllocator(partIndex))
		s.releaseBuilder(selected, err)
		for index := range output.Objects {
			output.Objects[index].PlacementKey = selected.placementKey
		}
		if err == nil || ctx.Err() != nil || selected.node == m.config.NodeID {
			return output, err
		}
	}
	return m.writeLocalPart(ctx, part, transaction, partIndex)
}
