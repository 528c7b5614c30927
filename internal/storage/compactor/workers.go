package compactor

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

const (
	// partsPerSlot lets a fast node take more parts than a slow one.
	partsPerSlot = 4
	// maxParts bounds the parts of one merge, and the slots of a workerPool.
	maxParts = 512
	// maxPeerAttempts is how often a part may fail on peers before this node runs it.
	maxPeerAttempts = 2
)

// MergePart is a request to merge the entries of one key range and time range, and to upload them without a commit.
type MergePart struct {
	// Inputs holds, for each input, sections that together are sorted.
	Inputs           [][]PartSection
	KeyRange         block.KeyRange
	TimeRange        model.TimeRange
	IsDense, IsPaced bool
	Allocator        catalog.Allocator
}

// PartSection is a section of the object Key.
type PartSection struct {
	Key     string
	Section model.Section
	IsDense bool
}

func newMergePart(job mergeJob, cell mergeCell) MergePart {
	part := MergePart{KeyRange: cell.keyRange, TimeRange: cell.timeRange.Intersect(job.timeRange), IsDense: job.isDense, IsPaced: job.isPaced}
	for _, input := range selectInputs(job.inputs, part.KeyRange, part.TimeRange) {
		sections := make([]PartSection, len(input))
		for index, stored := range input {
			sections[index] = PartSection{Key: stored.key, Section: stored.section, IsDense: stored.isDense}
		}
		part.Inputs = append(part.Inputs, sections)
	}
	return part
}

// RunMergePart runs part on this node. Once it has returned an output, it never deletes those objects: the caller
// commits or deletes them, and garbage collection finds them if the reply is lost.
func (c *Compactor) RunMergePart(ctx context.Context, part MergePart) (MergeOutput, error) {
	job := mergeJob{
		inputs: make([]mergeInput, len(part.Inputs)), keyRange: part.KeyRange, timeRange: part.TimeRange, isDense: part.IsDense,
		memory: c.compactionMemory, concurrency: c.slotCount, isPaced: part.IsPaced,
	}
	for index, sections := range part.Inputs {
		for _, stored := range sections {
			job.inputs[index] = append(job.inputs[index], storedSection{key: stored.Key, section: stored.Section, isDense: stored.IsDense})
		}
	}
	if maxFanIn := c.budget.getMaxFanIn(job.inputs); len(job.inputs) > maxFanIn {
		return MergeOutput{}, fmt.Errorf("the memory limit allows a merge of %d inputs, but the part has %d", maxFanIn, len(job.inputs))
	}
	if !part.IsPaced {
		c.forcedPassCount.Add(1)
		defer c.forcedPassCount.Add(-1)
	}
	output, err := c.writeMerge(ctx, job, part.Allocator.NewObject)
	if err == nil {
		c.metrics.mergeParts.Inc()
	}
	return output, err
}

// workerPool runs the merges of one tenant as parts, on this node and on its peers. Only its creator commits, so a
// worker that crashes, pauses or loses its reply leaves nothing but unreferenced objects.
type workerPool struct {
	compactor *Compactor
	// slots holds a node's ID once for each further part that the node may run. A peer's slot is dropped when a part
	// fails in it. Those of this node never are, so a receive always succeeds eventually.
	slots     chan model.NodeID
	partBytes int64
}

// newWorkerPool returns a pool for merges with totalBytes of input, or nil if one merge at a time on this node suffices.
func (c *Compactor) newWorkerPool(tenant string, totalBytes int64, isPaced bool) *workerPool {
	minPartBytes := c.budget.forcedPartBytes
	if isPaced {
		minPartBytes = c.budget.pacedPartBytes
	}
	slotCount := int(min(totalBytes/minPartBytes, maxParts))
	if slotCount < 2 {
		return nil
	}
	nodes := c.listReachableOwners(formatTenantJob(tenant), slotCount)
	nodes = slices.Insert(slices.DeleteFunc(nodes, func(node model.NodeID) bool { return node == c.config.NodeID }), 0, c.config.NodeID)
	if slotCount = min(slotCount, len(nodes)*c.slotCount); slotCount < 2 {
		return nil
	}
	slots := make(chan model.NodeID, slotCount)
	for index := range slotCount {
		slots <- nodes[index%len(nodes)]
	}
	return &workerPool{compactor: c, slots: slots, partBytes: max(minPartBytes, totalBytes/int64(slotCount*partsPerSlot))}
}

// countSlots returns how many merges keep the pool busy. p may be nil.
func (p *workerPool) countSlots() int {
	if p == nil {
		return 1
	}
	return cap(p.slots)
}

// countParts returns 1 for a job that is small compared with the pool's other merges.
func (p *workerPool) countParts(job mergeJob) int {
	partBytes := max(p.partBytes, int64(len(job.inputs))*p.compactor.budget.partBytesPerInput)
	count := int(min(sumInputBytes(job.inputs)/partBytes, maxParts))
	if count > p.countSlots() {
		// A remainder would run while most slots are idle.
		count -= count % p.countSlots()
	}
	return max(count, 1)
}

// writeParts is Compactor.writeMerge on the pool.
func (p *workerPool) writeParts(ctx context.Context, job mergeJob) (MergeOutput, error) {
	cells, err := p.compactor.divideMerge(ctx, job.inputs, p.countParts(job))
	if err != nil {
		return MergeOutput{}, err
	}
	outputs := make([]MergeOutput, len(cells))
	parts, partContext := errgroup.WithContext(ctx)
	parts.SetLimit(p.countSlots())
	for index, cell := range cells {
		parts.Go(func() (err error) {
			if part := newMergePart(job, cell); len(part.Inputs) > 0 {
				outputs[index], err = p.writePart(partContext, part, job.transaction, index)
			}
			return err
		})
	}
	err = parts.Wait()
	var total MergeOutput
	for _, output := range outputs {
		total.Objects, total.DuplicateCount = append(total.Objects, output.Objects...), total.DuplicateCount+output.DuplicateCount
	}
	if err != nil {
		p.compactor.discardObjects(ctx, total.Objects)
		return MergeOutput{}, err
	}
	return total, nil
}

// writePart runs part in a free slot. It returns only errors of this node, since an RPC loses the type of an error.
func (p *workerPool) writePart(ctx context.Context, part MergePart, transaction *catalog.Transaction, partIndex int,
) (MergeOutput, error) {
	c := p.compactor
	for attempt := 0; attempt < maxPeerAttempts; attempt++ {
		var node model.NodeID
		select {
		case node = <-p.slots:
		case <-ctx.Done():
			return MergeOutput{}, ctx.Err()
		}
		if node == c.config.NodeID {
			defer func() { p.slots <- node }()
			break
		}
		part.Allocator = transaction.NewAllocator(partIndex)
		output, err := c.config.Cluster.RunMergePart(ctx, node, part)
		if err == nil || ctx.Err() != nil {
			p.slots <- node
			return output, err
		}
		c.metrics.repeatedMergeParts.Inc()
		c.config.Logger.Warn("a part of a merge failed on a peer and will be repeated", "peer", node, "tenant", part.Allocator.Tenant, "error", err)
	}
	part.Allocator = transaction.NewAllocator(partIndex)
	return c.RunMergePart(ctx, part)
}
