package repair

import (
	"context"
	"errors"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
	"ringlog/internal/storage/verify"
)

// CopyReport is the result of CompleteCopy.
type CopyReport struct {
	// RebuiltTenants had no manifest, or one that was older than its marker.
	RebuiltTenants []string
	// Damage holds the tenants whose queries fail until a rebuild of their manifests.
	Damage []TenantDamage
	// MissingKeys names the data objects that a manifest lists, and that the copy lacks.
	MissingKeys []string
	// CorruptKeys names the corrupt level-0 objects, and the corrupt data objects that no manifest lists.
	CorruptKeys []string
	// UnresolvedKeys names those of CorruptKeys whose lines queries may need, although no tenant's queries can be made to fail
	// for them: the data objects, and the level-0 objects without any intact footer. No node may use the bucket while it has one.
	UnresolvedKeys []string
}

// TenantDamage is the error that has prevented the adoption of the unlisted objects of Tenant.
type TenantDamage struct {
	Tenant string
	Err    error
}

// CompleteCopy makes the catalog in a copy without an inventory consistent, before any node uses it. If the data was
// copied after the manifests and their markers, the copy lacks the manifest of a tenant that was first published in
// between, and the markers may lack deferrals. A manifest may also be outdated together with its marker.
func (r *Repairer) CompleteCopy(ctx context.Context) (report CopyReport, err error) {
	ctx = bucket.WithRepeatedReads(ctx)
	tenants, partitions, err := r.store.ListDocuments(ctx)
	if err != nil {
		return report, err
	}
	if report, err = r.completeManifests(ctx, tenants); err != nil {
		return report, err
	}
	// resetLedger reaches only the partitions with stored objects.
	for _, partition := range partitions {
		if _, err := r.store.RepairLedger(ctx, partition, func(string) bool { return true }); err != nil {
			return report, err
		}
	}
	report.UnresolvedKeys = slices.Clone(report.CorruptKeys)
	err = r.store.VisitStoredLevel0(ctx, func(stored []catalog.Level0Info) error {
		corrupt, err := r.resetLedger(ctx, stored)
		for _, object := range corrupt {
			key := catalog.Level0Key(object.Partition, object.ID)
			report.CorruptKeys = append(report.CorruptKeys, key)
			if len(object.Sections) == 0 {
				report.UnresolvedKeys = append(report.UnresolvedKeys, key)
			}
		}
		return err
	})
	if err != nil {
		return report, err
	}
	if tenants, err = r.store.ListDeferredTenants(ctx); err != nil {
		return report, err
	}
	return report, r.environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) error {
		// A tenant with a damaged root and marker must not fail the restore. Its sections stay stored for its rebuild.
		if err := r.store.RecordDeferral(ctx, tenants[index]); !catalog.IsDamage(err) {
			return err
		}
		return nil
	})
}

// completeManifests calls completeManifest for each of tenants.
func (r *Repairer) completeManifests(ctx context.Context, tenants []string) (total CopyReport, _ error) {
	withoutDocuments, err := r.store.ListTenantsWithoutDocuments(ctx)
	if err != nil {
		return total, err
	}
	slices.Sort(withoutDocuments)
	reports := make([]CopyReport, len(tenants))
	err = r.environment.RunUntilError(ctx, len(tenants), maxParallelTenants, func(ctx context.Context, index int) error {
		_, lacksDocuments := slices.BinarySearch(withoutDocuments, tenants[index])
		err := r.completeManifest(ctx, tenants[index], lacksDocuments, &reports[index])
		if catalog.IsDamage(err) || errors.Is(err, block.ErrCorrupt) {
			// The manifest may lack newer objects, and a repair of the damage alone would not adopt them.
			reports[index] = CopyReport{Damage: []TenantDamage{{tenants[index], err}}}
			return r.store.RequireRebuild(ctx, tenants[index])
		}
		return err
	})
	for _, report := range reports {
		total.RebuiltTenants = append(total.RebuiltTenants, report.RebuiltTenants...)
		total.MissingKeys = append(total.MissingKeys, report.MissingKeys...)
		total.CorruptKeys = append(total.CorruptKeys, report.CorruptKeys...)
		total.Damage = append(total.Damage, report.Damage...)
	}
	return total, err
}

// completeManifest accepts the root of tenant if it was copied before its objects or its marker, and adopts the unlisted
// objects. It never rebuilds a manifest, since that would hide the loss of the objects that only the manifest shows.
func (r *Repairer) completeManifest(ctx context.Context, tenant string, lacksDocuments bool, report *CopyReport) error {
	isAccepted, err := r.store.AcceptOutdatedRoot(ctx, tenant, lacksDocuments)
	if err != nil {
		return err
	}
	if isAccepted {
		report.RebuiltTenants = []string{tenant}
	}
	return catalog.RetryConflicts(func() (err error) {
		report.MissingKeys, report.CorruptKeys, err = r.adoptTenantObjects(ctx, tenant)
		return err
	})
}

// adoptTenantObjects adopts the intact objects that a later manifest may have listed. If a repeated copy has ended early, the manifest
// is newer than the data instead, so it also adopts the objects that a missing one may have replaced. That stays listed, and fails its
// queries, because nothing shows that they have all of its entries.
func (r *Repairer) adoptTenantObjects(ctx context.Context, tenant string) (missingKeys, corruptKeys []string, _ error) {
	manifest, err := r.store.ReadManifest(ctx, tenant)
	if err != nil {
		return nil, nil, err
	}
	missing, err := manifest.ListMissingObjects(ctx)
	if len(missing) > 0 {
		// A source that the root names may be the only stored object with its entries.
		manifest, err = manifest.ClearSources(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	for _, object := range missing {
		missingKeys = append(missingKeys, object.Key())
	}
	measureCredit := r.config.Merger.NewPublicationCredit()
	corruptKeys, err = manifest.AdoptUnlistedObjects(ctx, len(missing) > 0, measureCredit, func(ctx context.Context, object *catalog.Object, targetKey string) error {
		if err := r.describeObject(ctx, object); err != nil {
			return err
		}
		overlapsObject := func(other catalog.Object) bool { return other.Section.TimeRange.Overlaps(object.Section.TimeRange) }
		if manifest.IsEpochClosed(object.ID) && !slices.ContainsFunc(missing, overlapsObject) {
			object.Section = model.Section{}
			return nil
		}
		if err := verify.CheckSection(ctx, r.store, r.config.Memory, merge.NewInput([]catalog.Object{*object})[0]); err != nil {
			return err
		}
		return r.copyObject(ctx, object, targetKey)
	})
	return missingKeys, corruptKeys, err
}

// resetLedger removes the intact ones of a partition's stored level-0 objects from its ledger, and returns the
// others. Nothing shows whether the ledger was copied before the manifests, so it does not prove that they cover an object.
// A second publication only adds copies, which compaction removes.
//
// No tenant of a restored cluster is served until the ledgers list every object. A corrupt one therefore has its sections
// deferred, unless both copies of its footer are corrupt, which hides the affected tenants.
func (r *Repairer) resetLedger(ctx context.Context, stored []catalog.Level0Info) ([]model.Level0Object, error) {
	corrupt, err := r.findCorruptObjects(ctx, stored)
	if err != nil {
		return nil, err
	}
	var storedIDs, corruptIDs model.IDSet
	for _, info := range stored {
		storedIDs.Add(info.ID)
	}
	for _, object := range corrupt {
		corruptIDs.Add(object.ID)
	}
	err = catalog.RetryConflicts(func() error { return r.store.UnmarkPublished(ctx, stored[0].Partition, storedIDs.Subtract(corruptIDs)) })
	if err != nil {
		return nil, err
	}
	return corrupt, r.deferObjects(ctx, corrupt)
}

// findCorruptObjects returns the corrupt ones of stored. One without an intact copy of its footer has no sections.
func (r *Repairer) findCorruptObjects(ctx context.Context, stored []catalog.Level0Info) ([]model.Level0Object, error) {
	corrupt := make([][]model.Level0Object, len(stored))
	err := r.environment.RunUntilError(ctx, len(stored), merge.MaxParallelReads, func(ctx context.Context, index int) error {
		info := stored[index]
		sections, err := r.verifyLevel0Object(ctx, info)
		if !errors.Is(err, block.ErrCorrupt) {
			return err
		}
		corrupt[index] = []model.Level0Object{{Partition: info.Partition, ID: info.ID, Sections: sections}}
		return nil
	})
	return slices.Concat(corrupt...), err
}

// deferObjects calls DeferObject for those of objects that have sections.
func (r *Repairer) deferObjects(ctx context.Context, objects []model.Level0Object) error {
	for _, object := range objects {
		if len(object.Sections) == 0 {
			continue
		}
		if err := r.config.Publisher.DeferObject(ctx, object); err != nil {
			return err
		}
	}
	return nil
}

// verifyLevel0Object decodes every entry of the object. It returns the sections of an intact footer, also with an error.
func (r *Repairer) verifyLevel0Object(ctx context.Context, info catalog.Level0Info) ([]model.Section, error) {
	ctx = bucket.WithRepeatedReads(ctx)
	sections, err := merge.RecoverFooter(ctx, r.store.Bucket(), info.Key, info.Size)
	if err != nil {
		return sections, err
	}
	// One request serves all sections, of which an object may have thousands.
	data, reservation, err := r.readWholeObject(ctx, info.Key, info.Size)
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	for _, summary := range sections {
		section := merge.Section{Key: info.Key, Summary: summary, Data: data[summary.Offset:][:summary.Length]}
		if _, err := merge.CountEntries(ctx, r.store, []merge.Input{{section}}, model.AllTime); err != nil {
			return sections, err
		}
	}
	return sections, nil
}
