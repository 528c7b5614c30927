// Package flush merges the records of a partition into a level-0 object.
package flush

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory/bufferpool"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
	"ringlog/internal/sched"
	"ringlog/internal/storage/merge"
)

// TenantRecords is the input of a flush for one tenant.
type TenantRecords struct {
	Tenant string
	// SizeHint is the approximate total length of the records, or 0.
	SizeHint int
	// Records describes the results of Read, in the same order.
	Records []*replica.Record
	// Read returns the payloads of the tenant's records. Flush stops using the result before it calls any Read
	// again, so the caller may reuse one buffer.
	Read func() ([][]byte, error)
}

// Config configures a Flusher.
type Config struct {
	Store  *catalog.Store
	Budget *merge.Budget
	// Scheduler may be nil.
	Scheduler *sched.Scheduler
	Logger    *slog.Logger
	Metrics   merge.StageMetrics
	// CacheObject is called with each uploaded object of large tenants or with recent entries. It must not retain data.
	CacheObject func(key string, data []byte, prefix block.SearchPrefix)
	// QuarantineCounter counts the records that were uploaded without being decoded.
	QuarantineCounter prometheus.Counter
}

// Flusher uploads level-0 objects. It is safe for concurrent use.
type Flusher struct {
	config Config
	// openRecord is block.NewRecordSource, except in tests.
	openRecord func(payload []byte) block.Source
}

// New returns a Flusher.
func New(config Config) *Flusher {
	return &Flusher{config: config, openRecord: block.NewRecordSource}
}

// EstimateMemory returns the reservation for a flush of records. Their decoded blocks do not raise it above guaranteedBytes,
// so that a flush does not wait for the memory that queries hold.
func EstimateMemory(records []*replica.Record, guaranteedBytes int64) int64 {
	var storedBytes, decodedBytes int64
	for _, record := range records {
		// A flush holds the records of its largest tenant, and an object of about the size of all records.
		storedBytes += 2 * int64(record.Size)
		decodedBytes += record.EstimateDecodedBytes()
	}
	return max(storedBytes, min(storedBytes+decodedBytes, guaranteedBytes))
}

// Flush merges records into one level-0 object and uploads it. tenants must be sorted and unique. The caller never
// passes an id twice, not even after an error, since the first upload may still apply. If only some of the records
// can be decoded, it uploads nothing and returns a *replica.UndecodableRecordsError.
//
// Its memory is the records of one tenant, the object, which is about as large as all records, one decoded block
// of each record, and the index of one section. If the stream keys of those blocks exceed Budget.KeyBytes, it returns
// replica.ErrBatchTooLarge.
func (f *Flusher) Flush(ctx context.Context, partition model.PartitionID, id model.ID, tenants []TenantRecords,
) (model.Level0Object, error) {
	// The durability of the records must not depend on the marker. The next flush repeats it.
	if err := f.config.Store.MarkPartition(ctx, partition); err != nil && ctx.Err() == nil {
		f.config.Logger.Warn("cannot store the marker of a partition", "partition", partition, "error", err)
	}
	key := catalog.Level0Key(partition, id)
	sizeHint := 0
	for _, tenant := range tenants {
		sizeHint += tenant.SizeHint
	}
	options := f.config.Budget.GetWriterOptions(false)
	options.HasFooterCopy = true
	writer := block.NewObjectWriter(bufferpool.Get(sizeHint+sizeHint/8), options)
	var duplicateCount int64
	for _, tenant := range tenants {
		count, err := f.flushTenant(ctx, writer, tenant)
		if errors.Is(err, block.ErrMemoryLimit) {
			return model.Level0Object{}, fmt.Errorf("%w: tenant %q: %w", replica.ErrBatchTooLarge, tenant.Tenant, err)
		}
		if err != nil {
			cause := fmt.Errorf("flush records of tenant %q to %s: %w", tenant.Tenant, key, err)
			return f.quarantineRecords(ctx, partition, id, tenants, cause)
		}
		duplicateCount += count
	}
	data, sections, err := writer.Finish()
	if err != nil {
		return model.Level0Object{}, fmt.Errorf("flush %s: %w", key, err)
	}
	defer bufferpool.Put(data)
	if err := f.uploadObject(ctx, partition, id, tenants, data); err != nil {
		return model.Level0Object{}, err
	}
	if id.IsLargeTenantObject() || f.config.Store.HasRecentSection(sections) {
		f.config.CacheObject(key, data, block.SearchPrefix{})
	}
	var entryCount int64
	for _, section := range sections {
		entryCount += section.EntryCount
	}
	f.config.Metrics.AddObject(entryCount, int64(len(data)))
	f.config.Metrics.Duplicates.Add(float64(duplicateCount))
	return model.Level0Object{Partition: partition, ID: id, Sections: sections}, nil
}

// flushTenant writes the tenant's section, and returns the number of duplicates that it dropped.
//
// A merge decodes a block of every source at once. The size of a flush allows for the entries of those blocks, but not
// for their overhead. Very many small records are therefore merged in batches to
// temporary sections, of which the final merge decodes only one block each.
func (f *Flusher) flushTenant(ctx context.Context, writer *block.ObjectWriter, tenant TenantRecords) (_ int64, err error) {
	defer recovery.RecoverTo(&err) // The records are in the WAL of every replica, so a panic would end each in turn.
	records, err := tenant.Read()
	if err != nil {
		return 0, err
	}
	var sources, batch []block.Source
	var batchBytes, duplicateCount int64
	for _, record := range records {
		if len(batch) == f.config.Budget.FlushBatchRecords {
			source, count, err := f.mergeToMemory(ctx, tenant.Tenant, batch, batchBytes)
			if err != nil {
				return 0, err
			}
			sources, duplicateCount = append(sources, source), duplicateCount+count
			batch, batchBytes = nil, 0
		}
		batch = append(batch, f.openRecord(record))
		batchBytes += int64(len(record))
	}
	_, count, err := f.writeSection(ctx, writer, tenant.Tenant, append(sources, batch...))
	return duplicateCount + count, err
}

// mergeToMemory merges sources to a temporary section of about sizeHint bytes, and returns a source that reads it.
func (f *Flusher) mergeToMemory(ctx context.Context, tenant string, sources []block.Source, sizeHint int64,
) (source block.Source, duplicateCount int64, err error) {
	writer := block.NewObjectWriter(make([]byte, 0, sizeHint), f.config.Budget.GetWriterOptions(false))
	section, duplicateCount, err := f.writeSection(ctx, writer, tenant, sources)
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
func (f *Flusher) writeSection(ctx context.Context, writer *block.ObjectWriter, tenant string, sources []block.Source,
) (section model.Section, duplicateCount int64, err error) {
	entries := block.Merge(sources, block.ScanOptions{TimeRange: model.AllTime, MaxKeyBytes: f.config.Budget.KeyBytes})
	defer entries.Close()
	var info block.SectionInfo
	err = f.config.Scheduler.Run(ctx, sched.Request{Class: sched.Flush, Tenant: tenant}, func(checkpoint func() error) (err error) {
		if _, err = merge.WriteEntries(writer, entries, 0, checkpoint); err == nil {
			info, err = writer.EndSection(tenant)
		}
		return err
	})
	return info.Section, entries.Stats().Duplicates, err
}
