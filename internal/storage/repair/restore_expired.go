package repair

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// A restore adds the entries of obsolete objects to the manifests again, since those may be outdated. This file first removes the
// entries that a manifest shows to have expired. It changes no object that the copy records as unpublished.

// rewriteMemoryFactor covers an object, the rewritten sections, and the object that holds those.
const rewriteMemoryFactor = 3

// tenantExpiries holds the expiries of each tenant whose manifest is intact and has any.
type tenantExpiries map[string]catalog.Expiries

// removeExpiredEntries rewrites the published level-0 objects and deferred sections, and returns the expiries.
func (r *Repairer) removeExpiredEntries(ctx context.Context) (tenantExpiries, error) {
	tenants, err := r.store.ListTenants(ctx)
	if err != nil {
		return nil, err
	}
	manifests := make([]*catalog.Manifest, len(tenants))
	err = r.environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) (err error) {
		if manifests[index], err = r.store.ReadManifest(ctx, tenants[index]); catalog.IsDamage(err) {
			return nil
		}
		return err
	})
	expiries, isComplete := tenantExpiries{}, map[string]bool{}
	for index, manifest := range manifests {
		if manifest != nil && len(manifest.GetExpiries()) > 0 {
			expiries[tenants[index]], isComplete[tenants[index]] = manifest.GetExpiries(), manifest.CheckCompleteness() == nil
		}
	}
	if err != nil || len(expiries) == 0 {
		return nil, err
	}
	published, err := r.listPublishedObjects(ctx, isComplete)
	if err != nil {
		return nil, err
	}
	return expiries, r.environment.RunUntilError(ctx, len(published), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		return r.rewriteLevel0Object(ctx, published[index], expiries)
	})
}

// listPublishedObjects returns the stored level-0 objects that a ledger lists, and the deferred sections of the tenants in isComplete.
func (r *Repairer) listPublishedObjects(ctx context.Context, isComplete map[string]bool) (published []catalog.Level0Info, _ error) {
	tenants, err := r.store.ListDeferredTenants(ctx)
	if err != nil {
		return nil, err
	}
	for _, tenant := range slices.DeleteFunc(tenants, func(tenant string) bool { return !isComplete[tenant] }) {
		stored, err := r.store.ListDeferred(ctx, tenant)
		if err != nil {
			return nil, err
		}
		published = append(published, stored...)
	}
	err = r.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		partition := stored[0].Partition
		ledger, err := r.store.ReadLedger(ctx, partition)
		if catalog.IsDamage(err) {
			if err = r.store.RebuildLedger(ctx, partition); err == nil {
				ledger, err = r.store.ReadLedger(ctx, partition)
			}
		}
		published = append(published, slices.DeleteFunc(stored, func(info catalog.Level0Info) bool { return !ledger.Contains(info.ID) })...)
		return err
	})
	return published, err
}

// rewriteLevel0Object replaces an object by one without expired entries, or deletes it if it has no others. It keeps what is corrupt.
func (r *Repairer) rewriteLevel0Object(ctx context.Context, info catalog.Level0Info, expiries tenantExpiries) error {
	sections, err := merge.ReadFooter(ctx, r.store.Bucket(), info.Key, info.Size)
	if errors.Is(err, block.ErrCorrupt) {
		return nil
	}
	if err != nil || !slices.ContainsFunc(sections, func(summary model.Section) bool { return expiries[summary.Tenant].MayCover(summary.TimeRange) }) {
		return err
	}
	data, reservation, err := r.readWholeObject(ctx, info.Key, info.Size, rewriteMemoryFactor)
	if err != nil {
		return err
	}
	defer reservation.Release()
	var rewritten []byte
	var keptSections []model.Section
	hasExpired := false
	for _, summary := range sections {
		stored := merge.Section{Key: info.Key, Summary: summary, Data: data[summary.Offset:][:summary.Length]}
		kept, err := merge.RemoveExpired(ctx, r.store, stored, expiries[summary.Tenant])
		if err != nil {
			return err
		}
		hasExpired = hasExpired || kept.Summary != summary
		if len(kept.Data) > 0 {
			rewritten, keptSections = append(rewritten, kept.Data...), append(keptSections, kept.Summary)
		}
	}
	switch {
	case !hasExpired:
		return nil
	case len(keptSections) == 0:
		return r.store.Bucket().Delete(ctx, info.Key)
	}
	return r.store.Bucket().Put(ctx, info.Key, block.AppendSectionFooter(rewritten, keptSections...))
}

// copyUnexpiredEntries copies an object that describeObject has described to targetKey. If all entries have expired, it uploads
// nothing, and leaves object with an empty section.
func (r *Repairer) copyUnexpiredEntries(ctx context.Context, object *catalog.Object, targetKey string, expiries catalog.Expiries) error {
	memoryFactor := int64(1)
	if expiries.MayCover(object.Section.TimeRange) {
		memoryFactor = rewriteMemoryFactor
	}
	data, reservation, err := r.readWholeObject(ctx, object.Key(), object.Size, memoryFactor)
	if err != nil {
		return err
	}
	defer reservation.Release()
	stored := merge.NewInput([]catalog.Object{*object})[0]
	stored.Data = data[stored.Summary.Offset:][:stored.Summary.Length]
	kept, err := merge.RemoveExpired(ctx, r.store, stored, expiries)
	if err != nil {
		return err
	}
	if kept.Summary != stored.Summary {
		// The key bounds stay valid for a subset of the entries.
		data = block.AppendSectionFooter(kept.Data, kept.Summary)
		object.Section, object.Size, object.IsDense, object.IsJoined = kept.Summary, int64(len(data)), false, false
	}
	if len(kept.Data) == 0 {
		return nil
	}
	return r.store.Bucket().Put(ctx, targetKey, data)
}

// readWholeObject reserves memoryFactor times size, and reads the object. After a nil error, the caller releases the reservation.
func (r *Repairer) readWholeObject(ctx context.Context, key string, size, memoryFactor int64) ([]byte, *memory.Reservation, error) {
	reservation, err := r.config.Memory.Reserve(ctx, memory.Request{Class: memory.Compaction, Bytes: memoryFactor * size})
	if err != nil {
		return nil, nil, err
	}
	data := make([]byte, size)
	if err := r.store.Bucket().ReadRange(ctx, key, 0, data); err != nil {
		reservation.Release()
		return nil, nil, err
	}
	return data, reservation, nil
}
