package merge

import (
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/sched"
	"ringlog/internal/storage/probe"
)

// MayShareEntries reports whether an entry of object has the fingerprint of one in others. It reads no line.
// The caller may hold memory of class Prefetch.
func (m *Merger) MayShareEntries(ctx context.Context, object catalog.Object, others []catalog.Object) (mayShare bool, err error) {
	section := &object.Section
	reservation, err := m.config.Memory.Reserve(ctx, memory.Request{
		Class: memory.Round, Tenant: section.Tenant, Bytes: section.EntryCount * decodedEntryBytes,
	})
	if err != nil {
		return false, err
	}
	defer reservation.Release()
	slot, err := m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Round, Tenant: section.Tenant})
	if err != nil {
		return false, err
	}
	defer slot.Release()
	fetch := m.newFetchFunc(ctx, slot, false)
	reader := probe.NewObjectReader(fetch)
	otherBlocks, err := reader.ListBlocks(others)
	if err != nil {
		return false, err
	}
	blocks, err := reader.ListBlocks([]catalog.Object{object})
	for probed := range slices.Chunk(blocks, probe.MaxProbedBlocks) {
		if pairs, err := probe.FindCandidatePairs(slices.Concat(probed, otherBlocks), len(probed), fetch); len(pairs) > 0 || err != nil {
			return true, err
		}
	}
	return false, err
}
