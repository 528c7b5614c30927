package compactor

import (
	"context"
	"fmt"
	"math"
	"time"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/sched/cpuload"
)

// TenantRecords is the input of a flush for one tenant.
type TenantRecords struct {
	Tenant string
	// SizeHint is the approximate total length of the records, or 0.
	SizeHint int
	// Read returns the tenant's records. Flush calls it once, and stops using the result before it calls the next
	// tenant's Read, so the caller may reuse one buffer.
	Read func() ([][]byte, error)
}

const (
	// Flushing is behind if a flush starts within flushBacklogGap of the end of the previous one.
	flushBacklogGap = 300 * time.Millisecond
	// flushShareDivisor then leaves it a third of a node that pushes saturate, so that an overload slows the bursting
	// tenants instead of filling the WAL that all tenants need (I9).
	flushShareDivisor = 2
)

// storedBlockBytes approximates the size of a full block in a record.
const storedBlockBytes = block.DefaultBlockBytes / 3

// Flush merges records into one level-0 object and uploads it. tenants must be sorted and unique. The caller never
// passes an id twice, not even after an error, since the first upload may still apply.
//
// Its memory is the records of one tenant, the object, which is about as large as all records, and at most a third
// of Config.MemoryBytes for decoded records.
func (c *Compactor) Flush(ctx context.Context, partition model.PartitionID, id model.ID, tenants []TenantRecords,
) (model.Level0Object, error) {
	c.isFlushBehind.Store(time.Since(time.Unix(0, c.lastFlushEnd.Load())) < flushBacklogGap)
	defer func() { c.lastFlushEnd.Store(time.Now().UnixNano()) }()
	key := catalog.Level0Key(partition, id)
	sizeHint := 0
	for _, tenant := range tenants {
		sizeHint += tenant.SizeHint
	}
	writer := block.NewObjectWriter(c.flushBuffers.Get(sizeHint+sizeHint/8), fastOptions)
	var duplicateCount int64
	for _, tenant := range tenants {
		count, err := c.flushTenant(ctx, writer, tenant)
		if err != nil {
			return model.Level0Object{}, fmt.Errorf("flush records of tenant %q to %s: %w", tenant.Tenant, key, err)
		}
		duplicateCount += count
	}
	data, sections, err := writer.Finish()
	if err != nil {
		return model.Level0Object{}, fmt.Errorf("flush %s: %w", key, err)
	}
	defer c.flushBuffers.Put(data)
	if err := c.bucket.Put(ctx, key, data); err != nil {
		return model.Level0Object{}, err
	}
	var entryCount int64
	for _, section := range sections {
		entryCount += section.EntryCount
	}
	c.metrics.level0.addObject(entryCount, int64(len(data)))
	c.metrics.duplicates.Add(float64(duplicateCount))
	return model.Level0Object{Partition: partition, ID: id, Sections: sections}, nil
}

// flushTenant writes the tenant's section, and returns the number of duplicates that it dropped.
//
// A merge decodes a block of every source at once. Records beyond the budget are therefore merged in batches to
// temporary sections, of which the final merge decodes only one block each.
func (c *Compactor) flushTenant(ctx context.Context, writer *block.ObjectWriter, tenant TenantRecords) (int64, error) {
	records, err := tenant.Read()
	if err != nil {
		return 0, err
	}
	var sources, batch []block.Source
	var batchBytes, duplicateCount int64
	for _, record := range records {
		if batchBytes >= c.budget.flushBatchBytes {
			source, count, err := c.mergeToMemory(ctx, tenant.Tenant, batch, batchBytes)
			if err != nil {
				return 0, err
			}
			sources, duplicateCount = append(sources, source), duplicateCount+count
			batch, batchBytes = nil, 0
		}
		batch = append(batch, block.NewRecordSource(record))
		batchBytes += min(int64(len(record)), storedBlockBytes) + inputOverheadBytes/4
	}
	_, count, err := c.writeSection(ctx, writer, tenant.Tenant, append(sources, batch...))
	return duplicateCount + count, err
}

// mergeToMemory merges sources to a temporary section of about sizeHint bytes, and returns a source that reads it.
func (c *Compactor) mergeToMemory(ctx context.Context, tenant string, sources []block.Source, sizeHint int64,
) (source block.Source, duplicateCount int64, err error) {
	writer := block.NewObjectWriter(make([]byte, 0, sizeHint), fastOptions)
	section, duplicateCount, err := c.writeSection(ctx, writer, tenant, sources)
	if err != nil {
		return nil, 0, err
	}
	data, _, err := writer.Finish()
	if err != nil || section.EntryCount == 0 {
		return block.NewSectionSource(nil, nil, 0), 0, err
	}
	read := block.NewBytesReader(data, 0)
	blocks, err := block.ReadBlockList(section, read)
	if err != nil {
		return nil, 0, err
	}
	return block.NewSectionSource(blocks, read, 0), duplicateCount, nil
}

// writeSection merges sources into one section of writer.
func (c *Compactor) writeSection(ctx context.Context, writer *block.ObjectWriter, tenant string, sources []block.Source,
) (section model.Section, duplicateCount int64, err error) {
	entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	computingSince := time.Now()
	_, err = writeEntries(writer, entries, math.MaxInt64, func() error {
		c.flushShare.Charge(time.Since(computingSince))
		if c.isFlushBehind.Load() {
			c.flushShare.YieldIfDue(1)
		} else {
			cpuload.Yield(1)
		}
		computingSince = time.Now()
		return ctx.Err()
	})
	if err != nil {
		return model.Section{}, 0, err
	}
	info, err := writer.EndSection(tenant)
	return info.Section, entries.Stats().Duplicates, err
}
