package flush

import (
	"context"
	"errors"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// uploadObject stores data, which holds the records of tenants, as the level-0 object id. It returns a
// *replica.PublishedRecordsError instead if another replica has published some of the records.
//
// The process may pause for any time before its PUT applies, so only the check after the upload is conclusive. The one before it
// keeps a replica that is merely cut off from storing an object which another node could publish from its footer.
func (f *Flusher) uploadObject(ctx context.Context, partition model.PartitionID, id model.ID, tenants []TenantRecords, data []byte) error {
	store, key := f.config.Store, catalog.Level0Key(partition, id)
	if err := f.checkUnpublished(ctx, partition, tenants); err != nil {
		return err
	}
	if err := store.Bucket().Put(ctx, key, data); err != nil {
		return err
	}
	publishedErr := f.checkUnpublished(ctx, partition, tenants)
	if publishedErr == nil {
		return nil
	}
	// No notice covers the records, so the replicas still hold the unpublished ones (I7). The ledger tells a node that has
	// listed the object that it is not missing.
	err := store.MarkPublished(ctx, partition, model.NewIDSet(id))
	if err == nil {
		err = store.Bucket().Delete(ctx, key)
	}
	return errors.Join(publishedErr, err)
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
	store, results := f.config.Store, make([]model.IDSet, len(largeTenants)+1)
	_ = store.Environment().RunTasks(len(results), merge.MaxParallelReads, func(index int) (err error) {
		if index < len(largeTenants) {
			results[index], err = store.SelectCommittedRecords(ctx, largeTenants[index], partition, recordIDs)
		} else {
			results[index], err = store.SelectPublishedRecords(ctx, partition, recordIDs)
		}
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
