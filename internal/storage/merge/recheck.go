package merge

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
	"ringlog/internal/storage/probe"
)

// MayShareEntries reports whether an entry of object has the stream and the fingerprint of one in others. It reads no
// line of object.
func (m *Merger) MayShareEntries(ctx context.Context, object catalog.Object, others []catalog.Object) (mayShare bool, err error) {
	defer recovery.RecoverTo(&err)
	section := &object.Section
	reservation, err := m.config.Memory.Reserve(ctx, memory.Request{
		Class: memory.Prefetch, Tenant: section.Tenant, Bytes: section.EntryCount * decodedEntryBytes,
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
	read := func(offset int64, dst []byte) error {
		return fetch([]block.Read{{Object: object.Key(), Offset: offset, Data: dst}})
	}
	blocks, err := block.ReadBlockList(*section, read)
	if err != nil {
		return false, err
	}
	err = visitRunBatches(block.NewSectionSource(blocks, read, maxReadAheadBytes), m.budget.IndexBytes, func(runs []model.Run) error {
		if mayShare {
			return nil
		}
		keys, err := probe.ListCandidateObjects(fetch, others, runs)
		mayShare = len(keys) > 0
		return err
	})
	return mayShare, err
}
