package merge

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/sched"
)

// packMemoryDivisor divides Budget.MergeBytes into equal shares for the inputs of one tenant, their stream keys, the index of
// its section, and the pack.
const packMemoryDivisor = 4

// FitsInPack reports whether the level-0 sections of one tenant are small enough to share a pack with others.
func (b *Budget) FitsInPack(inputs []Input) bool {
	var rawBytes int64
	for _, input := range inputs {
		rawBytes += input[0].Summary.RawBytes
	}
	return rawBytes < b.PackedTenantBytes && sumInputMemory(inputs, minReadAheadBytes) <= b.MergeBytes/packMemoryDivisor
}

// UploadPack stores a level-0 object of about sizeHint bytes, with a section for each call of appendTenant. visitTenants makes those
// calls in the order of the tenants.
func (m *Merger) UploadPack(ctx context.Context, key string, sizeHint int64, visitTenants func(appendTenant func([]Input) error) error,
) (_ []model.Section, err error) {
	defer recovery.RecoverTo(&err)
	reservation, err := m.config.Memory.Reserve(ctx, memory.Request{
		Class: memory.Publish, Bytes: min(m.budget.MergeBytes, m.config.Memory.GetMaxBytes(memory.Publish)),
	})
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	options := m.budget.GetWriterOptions(false)
	options.HasFooterCopy = true
	writer := block.NewObjectWriter(make([]byte, 0, sizeHint), options)
	if err := visitTenants(func(inputs []Input) error { return m.appendSection(ctx, writer, inputs) }); err != nil {
		return nil, err
	}
	data, sections, err := writer.Finish()
	if err != nil {
		return nil, err
	}
	if err = m.store.Bucket().Put(ctx, key, data); err == nil && m.store.HasRecentSection(sections) {
		m.config.CacheObject(key, data, block.SearchPrefix{})
	}
	return sections, err
}

func (m *Merger) appendSection(ctx context.Context, writer *block.ObjectWriter, inputs []Input) error {
	tenant := inputs[0][0].Summary.Tenant
	slot, err := m.config.Scheduler.Acquire(ctx, sched.Request{Class: sched.Publish, Tenant: tenant})
	if err != nil {
		return err
	}
	defer slot.Release()
	reader := sectionReader{
		store: m.store, readAheadBytes: minReadAheadBytes, maxKeyBytes: m.budget.MergeBytes / packMemoryDivisor,
		runRead: func(read func() error) error { return slot.RunBlocking(ctx, read) },
	}
	var sources []block.Source
	if err := reader.runRead(func() (err error) {
		sources, err = reader.openInputs(ctx, inputs, model.AllTime)
		return err
	}); err != nil {
		return err
	}
	entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime, MaxKeyBytes: reader.maxKeyBytes})
	defer entries.Close()
	if _, err := WriteEntries(writer, entries, 0, func() error { return slot.Checkpoint(ctx) }); err != nil {
		return err
	}
	_, err = writer.EndSection(tenant)
	return err
}
