package usage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

const (
	// These limits bound the search for one tenant's duplicates. The objects beyond them are undecided.
	maxDecodedBytes       = 1 << 30
	defaultMaxObjectCount = 4096
	// initialKeyBytes suffices for the stream keys of most tenants.
	initialKeyBytes = 512 << 10
	// probeBytes is the memory of a batch of entries and of one block of a checked object.
	probeBytes = 2 << 20
)

// objectGroup holds objects whose time ranges overlap. Copies have one timestamp, so no two groups share an entry.
type objectGroup struct {
	objects   []catalog.Object
	packs     []merge.Input
	timeRange model.TimeRange
}

func joinOverlappingGroups(parts []objectGroup) (groups []objectGroup) {
	slices.SortFunc(parts, func(a, b objectGroup) int { return cmp.Compare(a.timeRange.Min, b.timeRange.Min) })
	for _, part := range parts {
		if len(groups) == 0 || !groups[len(groups)-1].timeRange.Overlaps(part.timeRange) {
			groups = append(groups, objectGroup{timeRange: model.EmptyTimeRange})
		}
		group := &groups[len(groups)-1]
		group.objects, group.packs = append(group.objects, part.objects...), append(group.packs, part.packs...)
		group.timeRange = group.timeRange.Union(part.timeRange)
	}
	return groups
}

// duplicateSearch removes the duplicates of one manifest from its measurement.
type duplicateSearch struct {
	meter
	measurement  *Measurement
	decodedBytes int64
}

// subtractGroupDuplicates either compares each input of group with the others and the checked objects, or leaves it undecided.
func (s *duplicateSearch) subtractGroupDuplicates(ctx context.Context, manifest *catalog.Manifest, group objectGroup) error {
	listed, listedRange, err := manifest.ListLeadingObjects(ctx, group.timeRange, catalog.ListLimit{ObjectCount: s.maxObjectCount, IsBackward: true})
	if err != nil {
		return err
	}
	checked := merge.NewInput(slices.DeleteFunc(listed, func(object catalog.Object) bool { return !object.IsChecked }))
	inputs := append(merge.NewInputs(merge.GroupSortedRuns(group.objects)), group.packs...)
	if len(inputs)+len(checked) == 1 && listedRange == group.timeRange {
		return nil
	}
	isUnlisted := func(section merge.Section) bool { return section.Summary.TimeRange.Min < listedRange.Min }
	var compared []merge.Input
	for _, input := range inputs {
		if rawBytes := sumRawBytes(input); s.decodedBytes+rawBytes > maxDecodedBytes || slices.ContainsFunc(input, isUnlisted) {
			s.measurement.excludeUndecided(rawBytes)
		} else {
			s.decodedBytes += rawBytes
			compared = append(compared, input)
		}
	}
	if len(compared) == 0 {
		return nil
	}
	return s.subtractDuplicates(ctx, compared, checked)
}

// subtractDuplicates subtracts the entries of inputs that counted or an earlier input has. If one merge cannot take all
// inputs, each half is merged by itself, and the second is also probed against the first.
func (s *duplicateSearch) subtractDuplicates(ctx context.Context, inputs []merge.Input, counted merge.Input) error {
	counts, err := s.countDistinctEntries(ctx, inputs, counted)
	if err == nil {
		s.measurement.addEntries(inputs[0][0].Summary.TimeRange, counts.RawBytes-sumRawBytes(slices.Concat(inputs...)))
	}
	if !errors.Is(err, block.ErrMemoryLimit) || len(inputs) == 1 {
		return err
	}
	first, second := inputs[:len(inputs)/2], inputs[len(inputs)/2:]
	if err := s.subtractDuplicates(ctx, first, counted); err != nil {
		return err
	}
	return s.subtractDuplicates(ctx, second, slices.Concat(counted, slices.Concat(first...)))
}

func sumRawBytes(sections []merge.Section) (rawBytes int64) {
	for _, section := range sections {
		rawBytes += section.Summary.RawBytes
	}
	return rawBytes
}

// countDistinctEntries counts the entries of inputs that counted lacks. It returns block.ErrMemoryLimit if their merge is too
// large, as is any of a joined object with another input, since each of its blocks would be a source.
func (m meter) countDistinctEntries(ctx context.Context, inputs []merge.Input, counted []merge.Section) (merge.Counts, error) {
	maxKeyBytes := (m.Memory.GetMaxBytes(memory.Compaction) - estimateMemory(inputs, 0)) / 2
	hasJoinedInput := slices.ContainsFunc(inputs, func(input merge.Input) bool { return input[0].IsJoined })
	if len(inputs) > 1 && (maxKeyBytes < initialKeyBytes || hasJoinedInput) {
		return merge.Counts{}, block.ErrMemoryLimit
	}
	counts, err := m.countWithinLimit(ctx, inputs, counted, initialKeyBytes)
	if errors.Is(err, block.ErrMemoryLimit) && maxKeyBytes > initialKeyBytes {
		return m.countWithinLimit(ctx, inputs, counted, maxKeyBytes)
	}
	return counts, err
}

func estimateMemory(inputs []merge.Input, maxKeyBytes int64) int64 {
	size := merge.EstimateScanMemory(inputs) + 2*maxKeyBytes + probeBytes
	if first := inputs[0][0]; first.IsJoined {
		size += first.Summary.Length // A joined section is read at once.
	}
	return size
}

func (m meter) countWithinLimit(ctx context.Context, inputs []merge.Input, counted []merge.Section, maxKeyBytes int64) (merge.Counts, error) {
	request := memory.Request{Class: m.memoryClass, Tenant: m.tenant, Bytes: estimateMemory(inputs, maxKeyBytes)}
	reservation, err := m.Memory.Reserve(ctx, request)
	if err != nil {
		return merge.Counts{}, err
	}
	defer reservation.Release()
	slot, err := m.Scheduler.Acquire(ctx, sched.Request{Class: m.slotClass, Tenant: m.tenant})
	if err != nil {
		return merge.Counts{}, err
	}
	defer slot.Release()
	return merge.CountEntriesInSlot(ctx, slot, m.Store, inputs, maxKeyBytes, counted)
}
