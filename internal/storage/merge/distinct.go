package merge

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
)

const (
	// initialKeyBytes suffices for the stream keys of most tenants.
	initialKeyBytes = 512 << 10
	// distinctProbeBytes is the memory of a batch of entries and of one block of a counted section.
	distinctProbeBytes = 2 << 20
	// maxFilterTime bounds the compute time of one commit's scans with exclusions, since a tenant's filters can take any time.
	maxFilterTime = 10 * time.Second
	// maxFilterStepTime bounds the charge between two checkpoints, so that a pause of the process does not exhaust maxFilterTime.
	maxFilterStepTime = 250 * time.Millisecond
)

var errSlowFilters = errors.New("the filters of the tenant's deletions exceed their compute time of " + maxFilterTime.String())

// DistinctCounter measures the distinct entries of one tenant. Scheduler and Memory may be nil.
type DistinctCounter struct {
	Store       *catalog.Store
	Scheduler   *sched.Scheduler
	Memory      *memory.Manager
	MemoryClass memory.Class
	SlotClass   sched.Class

	// exclusions selects entries that do not count.
	exclusions block.Exclusions
	// filterTime is the compute time that the scans with exclusions have used, in nanoseconds.
	filterTime *atomic.Int64
}

// newFilterCheckpoint returns the block.ScanOptions.Checkpoint of a scan in slot. It fails once c.filterTime exceeds maxFilterTime.
func (c DistinctCounter) newFilterCheckpoint(ctx context.Context, slot *sched.Slot) func() error {
	var chargedTime time.Duration
	return func() error {
		stepTime := slot.GetComputeTime() - chargedTime
		chargedTime += stepTime
		if c.filterTime.Add(int64(min(stepTime, maxFilterStepTime))) > int64(maxFilterTime) {
			return errSlowFilters
		}
		return slot.Checkpoint(ctx)
	}
}

// CountBytes returns the size of the distinct entries of inputs that counted lacks. counted may have level-0 sections. If one merge
// cannot take all inputs, each half is merged by itself, and the second is also probed against the first.
func (c DistinctCounter) CountBytes(ctx context.Context, inputs []Input, counted Input) (rawBytes int64, _ error) {
	counts, err := c.countInOneMerge(ctx, inputs, counted)
	if !errors.Is(err, block.ErrMemoryLimit) || len(inputs) == 1 {
		return counts.RawBytes, err
	}
	first, second := inputs[:len(inputs)/2], inputs[len(inputs)/2:]
	firstBytes, err := c.CountBytes(ctx, first, counted)
	if err != nil {
		return 0, err
	}
	secondBytes, err := c.CountBytes(ctx, second, slices.Concat(counted, slices.Concat(first...)))
	return firstBytes + secondBytes, err
}

// countInOneMerge returns block.ErrMemoryLimit if the merge of inputs is too large, as is any of a joined object with another input,
// since each of its blocks would be a source.
func (c DistinctCounter) countInOneMerge(ctx context.Context, inputs []Input, counted Input) (Counts, error) {
	maxKeyBytes := (c.Memory.GetMaxBytes(c.MemoryClass) - estimateCountMemory(inputs, 0)) / 2
	hasJoinedInput := slices.ContainsFunc(inputs, func(input Input) bool { return input[0].IsJoined })
	if len(inputs) > 1 && (maxKeyBytes < initialKeyBytes || hasJoinedInput) {
		return Counts{}, block.ErrMemoryLimit
	}
	counts, err := c.countWithinLimit(ctx, inputs, counted, initialKeyBytes)
	if errors.Is(err, block.ErrMemoryLimit) && maxKeyBytes > initialKeyBytes {
		return c.countWithinLimit(ctx, inputs, counted, maxKeyBytes)
	}
	return counts, err
}

func estimateCountMemory(inputs []Input, maxKeyBytes int64) int64 {
	size := EstimateScanMemory(inputs) + 2*maxKeyBytes + distinctProbeBytes
	if first := inputs[0][0]; first.IsJoined {
		size += first.Summary.Length // A joined section is read at once.
	}
	return size
}

func (c DistinctCounter) countWithinLimit(ctx context.Context, inputs []Input, counted Input, maxKeyBytes int64) (Counts, error) {
	tenant := inputs[0][0].Summary.Tenant
	reservation, err := c.Memory.Reserve(ctx, memory.Request{Class: c.MemoryClass, Tenant: tenant, Bytes: estimateCountMemory(inputs, maxKeyBytes)})
	if err != nil {
		return Counts{}, err
	}
	defer reservation.Release()
	slot, err := c.Scheduler.Acquire(ctx, sched.Request{Class: c.SlotClass, Tenant: tenant})
	if err != nil {
		return Counts{}, err
	}
	defer slot.Release()
	options := block.ScanOptions{TimeRange: model.AllTime, MaxKeyBytes: maxKeyBytes, Exclusions: c.exclusions}
	if len(c.exclusions) > 0 {
		options.Checkpoint = c.newFilterCheckpoint(ctx, slot)
	}
	return countEntries(ctx, slot, c.Store, inputs, options, counted, nil)
}
