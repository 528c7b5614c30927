package merge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched"
)

const (
	// partsPerSlot lets a fast node take more parts than a slow one.
	partsPerSlot = 4
	// maxParts bounds the parts of one merge, and the slots of a WorkerPool.
	maxParts = 512
	// maxPeerAttempts is how often a part may fail on peers before this node runs it.
	maxPeerAttempts = 2
	// probedBytesPerPartByte enlarges the parts of a merge that probes much, since each reads heads of most probed slices.
	probedBytesPerPartByte = 32
)

// Part is a request to merge the entries of one key range and time range, and to upload them without a commit.
type Part struct {
	Inputs    []Input           `cbor:"1,keyasint"`
	KeyRange  block.KeyRange    `cbor:"2,keyasint"`
	TimeRange model.TimeRange   `cbor:"3,keyasint"`
	IsDense   bool              `cbor:"4,keyasint"`
	Class     sched.Class       `cbor:"5,keyasint"`
	Allocator catalog.Allocator `cbor:"6,keyasint"`
	// Probed holds the checked objects whose entries a dense output must omit.
	Probed    []catalog.Object `cbor:"7,keyasint,omitempty"`
	Operation Operation        `cbor:"9,keyasint,omitempty"`
	// IsSpare is Job.IsSpare. AllowsSpare lets a part write the copies that it finds to spare objects.
	IsSpare     bool `cbor:"22,keyasint,omitempty" since:"3"`
	AllowsSpare bool `cbor:"23,keyasint,omitempty" since:"3"`
}

// newParts returns a part of job for each cell.
func newParts(job Job, cells []mergeCell) (parts []Part) {
	for _, cell := range cells {
		timeRange := cell.timeRange.Intersect(job.TimeRange)
		parts = append(parts, Part{
			Inputs: selectInputs(job.Inputs, cell.keyRange, timeRange), Probed: selectObjects(job.probed, cell.keyRange, timeRange),
			KeyRange: cell.keyRange, TimeRange: timeRange, IsDense: job.IsDense, Class: job.Class,
			IsSpare: job.IsSpare, AllowsSpare: job.allowsSpare,
		})
	}
	return parts
}

// RunPart runs part on this node. Once it has returned an output, it never deletes those objects: the caller
// commits or deletes them, and garbage collection finds them if the reply is lost.
func (m *Merger) RunPart(ctx context.Context, part Part) (Output, error) {
	// An owner of cluster version 2 then runs the part of its round, or its verification, by itself.
	if part.Class == sched.Round || len(part.Inputs) == 0 {
		return Output{}, errors.New("the part belongs to a round, and this release has none")
	}
	job := Job{
		Inputs: part.Inputs, TimeRange: part.TimeRange, IsDense: part.IsDense, Class: part.Class, Operation: part.Operation,
		keyRange: part.KeyRange, concurrency: m.budget.SlotCount, probed: part.Probed,
		IsSpare: part.IsSpare, allowsSpare: part.AllowsSpare,
	}
	if maxFanIn := m.budget.GetMaxFanIn(job.Inputs); len(job.Inputs) > maxFanIn {
		return Output{}, fmt.Errorf("the memory limit allows a merge of %d inputs, but the part has %d", maxFanIn, len(job.Inputs))
	}
	output, err := m.writeMerge(ctx, job, part.Allocator.NewObject)
	if err == nil {
		m.config.PartCounter.Inc()
	}
	return output, err
}

// WorkerPool runs the merges of one tenant as parts, on this node and on its peers. Only its creator commits, so a
// worker that crashes, pauses or loses its reply leaves nothing but unreferenced objects.
type WorkerPool struct {
	merger *Merger
	// slots holds a node's ID once for each further part that the node may run. A peer's slot is dropped when a part
	// fails in it. Those of this node never are, so a receive always succeeds eventually.
	slots     chan model.NodeID
	partBytes int64
}

// NewWorkerPool returns a pool for merges with totalBytes of input, or nil if one merge at a time on this node suffices.
func (m *Merger) NewWorkerPool(tenant string, totalBytes int64, isBackground bool) *WorkerPool {
	minPartBytes := m.budget.ForcedPartBytes
	if isBackground {
		minPartBytes = m.budget.BackgroundPartBytes
	}
	slotCount := int(min(totalBytes/minPartBytes, maxParts))
	if slotCount < 2 || m.environment.IsSequential {
		return nil
	}
	nodes := m.config.ListWorkers(tenant, slotCount)
	nodes = slices.Insert(slices.DeleteFunc(nodes, func(node model.NodeID) bool { return node == m.config.NodeID }), 0, m.config.NodeID)
	slotCount = min(slotCount, len(nodes)*m.budget.SlotCount)
	if slotCount < 2 {
		return nil
	}
	slots := make(chan model.NodeID, slotCount)
	for index := range slotCount {
		slots <- nodes[index%len(nodes)]
	}
	return &WorkerPool{merger: m, slots: slots, partBytes: max(minPartBytes, totalBytes/int64(slotCount*partsPerSlot))}
}

// CountSlots returns how many merges keep the pool busy. p may be nil.
func (p *WorkerPool) CountSlots() int {
	if p == nil {
		return 1
	}
	return cap(p.slots)
}

// countParts returns 1 for a job that is small compared with the pool's other merges.
func (p *WorkerPool) countParts(job Job) int {
	partBytes := max(p.partBytes, int64(len(job.Inputs))*p.merger.budget.PartBytesPerInput)
	for index := range job.probed {
		partBytes += job.probed[index].Size / probedBytesPerPartByte
	}
	count := int(min(SumInputBytes(job.Inputs)/partBytes, maxParts))
	if count > p.CountSlots() {
		// A remainder would run while most slots are idle.
		count -= count % p.CountSlots()
	}
	return max(count, 1)
}

// writeParts is Merger.writeMerge on the pool.
func (p *WorkerPool) writeParts(ctx context.Context, job Job) (Output, error) {
	cells, err := p.merger.divideMerge(ctx, job.Inputs, p.countParts(job))
	if err != nil {
		return Output{}, err
	}
	return p.merger.runParts(ctx, job.Transaction, newParts(job, cells), p.CountSlots(), p.writePart)
}

// partWriter runs the part of a transaction's merge with the given index, on any node.
type partWriter func(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error)

// runParts runs the parts that have an input, at most maxParallel at once, and concatenates their outputs.
func (m *Merger) runParts(ctx context.Context, transaction *catalog.Transaction, parts []Part, maxParallel int, writePart partWriter,
) (Output, error) {
	outputs := make([]Output, len(parts))
	err := m.environment.RunUntilError(ctx, len(parts), maxParallel, func(ctx context.Context, index int) (err error) {
		if len(parts[index].Inputs) > 0 {
			outputs[index], err = writePart(ctx, parts[index], transaction, index)
		}
		return err
	})
	var total Output
	for _, output := range outputs {
		total.Objects = append(total.Objects, output.Objects...)
		total.DuplicateCount += output.DuplicateCount
	}
	if err != nil {
		m.discardObjects(ctx, total.Objects)
		return Output{}, err
	}
	return total, nil
}

// writePart runs part in a free slot. It returns only errors of this node, since an RPC loses the type of an error.
func (p *WorkerPool) writePart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int,
) (Output, error) {
	m := p.merger
	for attempt := 0; attempt < maxPeerAttempts; attempt++ {
		var node model.NodeID
		select {
		case node = <-p.slots:
		case <-ctx.Done():
			return Output{}, ctx.Err()
		}
		if node == m.config.NodeID {
			defer func() { p.slots <- node }()
			break
		}
		output, err := m.runPartOnNode(ctx, node, part, transaction.NewAllocator(partIndex))
		if err == nil || ctx.Err() != nil {
			p.slots <- node
			return output, err
		}
	}
	return m.writeLocalPart(ctx, part, transaction, partIndex)
}

func (m *Merger) writeLocalPart(ctx context.Context, part Part, transaction *catalog.Transaction, partIndex int) (Output, error) {
	return m.runPartOnNode(ctx, m.config.NodeID, part, transaction.NewAllocator(partIndex))
}

// runPartOnNode makes one attempt at part. The caller repeats a part that fails on a peer.
func (m *Merger) runPartOnNode(ctx context.Context, node model.NodeID, part Part, allocator catalog.Allocator) (Output, error) {
	part.Allocator = allocator
	if node == m.config.NodeID {
		return m.RunPart(ctx, part)
	}
	output, err := m.config.RunRemotePart(ctx, node, part)
	if err != nil && ctx.Err() == nil {
		m.config.RepeatedPartCounter.Inc()
		m.config.Logger.Warn("a part of a merge failed on a peer and will be repeated", "peer", node, "tenant", allocator.Tenant, "error", err)
	}
	return output, err
}
