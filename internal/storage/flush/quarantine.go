package flush

import (
	"context"
	"errors"
	"fmt"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/envelope"
	"ringlog/internal/model"
	"ringlog/internal/recovery"
	"ringlog/internal/replica"
)

// CheckRecord verifies the checksums of a record, so that a replica does not acknowledge one that was damaged in transit.
func (*Flusher) CheckRecord(payload []byte) error { return block.VerifyRecord(payload) }

// quarantineRecords handles a flush that failed with cause, which it returns if every record can be decoded.
//
// An undecodable record was acknowledged, so it must neither be dropped nor stay in the WAL forever. It gets a level-0
// object that holds no intact record, and whose sections no reader accepts. From then on it is like any damaged object:
// queries of its tenant and time range fail and name it, verification reports it, and only an operator can abandon it.
//
// A record of a newer release is not damaged. It stays in the WAL until a peer or this node runs a release that can flush it.
func (f *Flusher) quarantineRecords(ctx context.Context, partition model.PartitionID, id model.ID, tenants []TenantRecords,
	cause error,
) (model.Level0Object, error) {
	var undecodableIDs, unsupportedIDs model.IDSet
	var writer block.QuarantineWriter
	hasIntactRecord := false
	for _, tenant := range tenants {
		payloads, err := tenant.Read()
		if err != nil {
			return model.Level0Object{}, cause
		}
		for index, payload := range payloads {
			err := f.decodeRecord(ctx, tenant.Tenant, payload)
			if ctx.Err() != nil {
				return model.Level0Object{}, cause
			}
			if err == nil {
				hasIntactRecord = true
				continue
			}
			record := tenant.Records[index]
			if errors.Is(err, envelope.ErrUnsupportedVersion) {
				unsupportedIDs.Add(record.ID)
				cause = fmt.Errorf("flush record %s of tenant %q: %w", record.ID, tenant.Tenant, err)
				continue
			}
			undecodableIDs.Add(record.ID)
			writer.AddRecord(tenant.Tenant, record.TimeRange, int64(record.EntryCount), payload)
		}
	}
	if len(unsupportedIDs) > 0 && (hasIntactRecord || len(undecodableIDs) > 0) {
		return model.Level0Object{}, &replica.UndecodableRecordsError{IDs: unsupportedIDs, Cause: cause}
	}
	if len(undecodableIDs) == 0 {
		return model.Level0Object{}, cause
	}
	if hasIntactRecord {
		return model.Level0Object{}, &replica.UndecodableRecordsError{IDs: undecodableIDs, Cause: cause}
	}
	key := catalog.Level0Key(partition, id)
	data, sections := writer.Finish()
	if err := f.config.Store.Bucket().Put(ctx, key, data); err != nil {
		return model.Level0Object{}, err
	}
	f.config.QuarantineCounter.Add(float64(undecodableIDs.Len()))
	f.config.Logger.Error("quarantined undecodable records; queries that need them fail until the object is abandoned",
		"key", key, "record_count", undecodableIDs.Len(), "error", cause)
	return model.Level0Object{Partition: partition, ID: id, Sections: sections}, nil
}

// decodeRecord returns an error if a flush could fail or panic on payload. A scan decodes every block, which a writer may skip,
// and a writer checks the order of the entries.
func (f *Flusher) decodeRecord(ctx context.Context, tenant string, payload []byte) (err error) {
	defer recovery.RecoverTo(&err)
	entries := block.Merge([]block.Source{f.openRecord(payload)}, block.ScanOptions{TimeRange: model.AllTime})
	defer entries.Close()
	for entries.Next() {
		entries.Run()
	}
	if err := entries.Err(); err != nil {
		return err
	}
	_, _, err = f.mergeToMemory(ctx, tenant, []block.Source{f.openRecord(payload)}, int64(len(payload)))
	return err
}
