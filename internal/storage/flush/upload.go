package flush

import (
	"context"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// uploadObject stores data, which holds the records of tenants, as the level-0 object id. It returns a
// *replica.PublishedRecordsError instead if a slice has committed some of the records, as after a commit whose reply was lost.
func (f *Flusher) uploadObject(ctx context.Context, partition model.PartitionID, id model.ID, tenants []TenantRecords, data []byte) error {
	if err := f.checkUnpublished(ctx, partition, tenants); err != nil {
		return err
	}
	return f.config.Store.Bucket().Put(ctx, catalog.Level0Key(partition, id), data)
}

// checkUnpublished ignores a failed read, because the durability of the records must not depend on it.
func (f *Flusher) checkUnpublished(ctx context.Context, partition model.PartitionID, tenants []TenantRecords) error {
	var recordIDs model.IDSet
	var largeTenants []string
	for _, tenant := range tenants {
		for index, record := range tenant.Records {
			recordIDs.Add(record.ID)
			if index == 0 && record.ID.IsLargeTenantObject() {
				largeTenants = append(largeTenants, tenant.Tenant)
			}
		}
	}
	store, results := f.config.Store, make([]model.IDSet, len(largeTenants))
	_ = store.Environment().RunTasks(len(results), merge.MaxParallelReads, func(index int) (err error) {
		results[index], err = store.SelectCommittedRecords(ctx, largeTenants[index], partition, recordIDs)
		return err
	})
	var published model.IDSet
	for _, ids := range results {
		published = published.Union(ids)
	}
	if len(published) > 0 {
		return &replica.PublishedRecordsError{IDs: published}
	}
	return nil
}
