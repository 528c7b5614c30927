package verify

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// tenantSnapshot is where a tenant's entries were stored at one moment.
type tenantSnapshot struct {
	objectsByDay map[int64][]catalog.Object
	// level0Inputs holds the level-0 sections that the manifest does not cover.
	level0Inputs []merge.Input
	// incompleteness is not nil if the manifest may lack deferred sections.
	incompleteness error
	// unremovedRange holds the timestamps after all entries that have left the manifest.
	unremovedRange model.TimeRange
}

// maxRangeAttempts bounds how often a time range is decoded because its objects were replaced.
const maxRangeAttempts = 3

func (s *tenantSnapshot) listKeys() map[string]bool {
	keys := map[string]bool{}
	for _, objects := range s.objectsByDay {
		for index := range objects {
			keys[objects[index].Key()] = true
		}
	}
	for _, input := range s.level0Inputs {
		keys[input[0].Key] = true
	}
	return keys
}

// verifyLevel0 reads the footers of the unpublished level-0 objects. Their entries are verified with their tenants.
func (v *verifier) verifyLevel0(ctx context.Context, expected map[model.PartitionID]model.IDSet) error {
	var stored []catalog.Level0Info
	err := v.store.VisitLevel0(ctx, func(published, unpublished []catalog.Level0Info) error {
		for _, info := range published {
			v.report.addUnreferenced(info.ObjectInfo)
		}
		stored = append(stored, unpublished...)
		return nil
	})
	v.verifyConcurrently(len(stored), func(item *verifier, index int) {
		if item.indexObject(ctx, stored[index]) {
			item.report.addReport(Report{Level0ObjectCount: 1, ObjectCount: 1, StoredBytes: stored[index].Size})
		}
	})
	if err != nil {
		return err
	}
	for _, partition := range slices.Sorted(maps.Keys(expected)) {
		for id := range v.level0.selectUnknown(partition, expected[partition]).All() {
			v.level0.addObject(partition, id, nil)
			v.reportUnlessPublished(ctx, partition, id, fmt.Errorf("object %s: %w", catalog.Level0Key(partition, id), bucket.ErrNotFound))
		}
	}
	required, err := v.store.ListRequiredPacks(ctx)
	for _, source := range required.ListSources() {
		err = errors.Join(err, v.indexNewPacks(ctx, source.Partition, source.IDs))
	}
	return err
}

func (v *verifier) reportUnlessPublished(ctx context.Context, partition model.PartitionID, id model.ID, problem error) {
	if isPublished, err := v.store.IsPublished(ctx, partition, id); !isPublished {
		v.report.addProblem(errors.Join(problem, err))
	}
}

// readSnapshot reads the ledgers before the manifest, which therefore covers every object that they list.
func (v *verifier) readSnapshot(ctx context.Context, tenant string) (snapshot tenantSnapshot, err error) {
	ledgers := catalog.Level0Set{}
	for _, stored := range v.level0.getSections(tenant) {
		if err := ledgers.LoadLedger(ctx, v.store, stored.partition); err != nil {
			return snapshot, err
		}
	}
	for _, ledger := range ledgers.ListSources() {
		if err := v.indexNewPacks(ctx, ledger.Partition, model.ListRequiredPacks(ledger.IDs)); err != nil {
			return snapshot, err
		}
	}
	err = catalog.RetryConflicts(func() error {
		manifest, err := v.store.ReadManifest(ctx, tenant)
		if err != nil {
			return err
		}
		// An estimate for all times reads no page, so it cannot fail.
		if objectCount, _ := manifest.EstimateObjectCount(ctx, model.AllTime, 0); objectCount > maxSmallTenantObjects {
			v.acquireLargeSlot()
		}
		snapshot = tenantSnapshot{incompleteness: manifest.CheckCompleteness(), objectsByDay: map[int64][]catalog.Object{}}
		record := manifest.GetRemovalRecord()
		snapshot.unremovedRange = model.TimeRange{Min: min(record.PurgedRange.Union(record.Deletions.GetTimeRange()).Max, math.MaxInt64-1) + 1, Max: math.MaxInt64}
		for _, stored := range v.level0.getSections(tenant) {
			if !ledgers[stored.partition].Contains(stored.id) && !manifest.GetSourceIDs(stored.partition).Contains(stored.id) {
				snapshot.level0Inputs = append(snapshot.level0Inputs, merge.Input{stored.Section})
			}
		}
		for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
			if err != nil {
				return err
			}
			day := merge.GetDay(object.Section.TimeRange.Max)
			snapshot.objectsByDay[day] = append(snapshot.objectsByDay[day], object)
		}
		return nil
	})
	return snapshot, err
}

// getNextRange returns the range from start to the end of the first day that has objects, and those objects.
func (s *tenantSnapshot) getNextRange(start int64) (model.TimeRange, []catalog.Object) {
	for _, day := range slices.Sorted(maps.Keys(s.objectsByDay)) {
		if end := merge.GetDayRange(day).Max; end >= start {
			return model.TimeRange{Min: start, Max: end}, s.objectsByDay[day]
		}
	}
	return model.TimeRange{Min: start, Max: math.MaxInt64}, nil
}

// verifyTenant merges each day by itself, since the copies of an entry lie in one day. The level-0 sections take part
// in all days, and in the gaps between them.
func (v *verifier) verifyTenant(ctx context.Context, tenant string) error {
	snapshot, err := v.readSnapshot(ctx, tenant)
	if err != nil {
		return err
	}
	if snapshot.incompleteness != nil {
		v.report.addProblem(snapshot.incompleteness)
		if err := v.reportMissingSections(ctx, tenant); err != nil {
			return err
		}
	}
	// A read may be corrupted in transit, so only first attempts use prefetched data.
	firstContext := ctx
	if ranges, isSmall := snapshot.listRanges(); isSmall {
		firstContext = prefetchRanges(ctx, v.store.Bucket(), ranges)
	} else {
		v.acquireLargeSlot()
	}
	for _, stored := range v.level0.getSections(tenant) {
		if v.verifyIndex(firstContext, stored.Section) == nil {
			continue
		}
		if err := v.verifyIndex(bucket.WithRepeatedReads(ctx), stored.Section); err != nil && v.hasReadableEntries(ctx, stored.Section) {
			v.reportUnlessPublished(ctx, stored.partition, stored.id, err)
		}
	}
	for start, attempt := int64(math.MinInt64), 1; ; {
		timeRange, objects := snapshot.getNextRange(start)
		result := v.verifyRange(firstContext, timeRange, objects, &snapshot)
		if errors.Is(errors.Join(result.problems...), block.ErrCorrupt) {
			result = v.verifyRange(bucket.WithRepeatedReads(ctx), timeRange, objects, &snapshot)
		}
		if result.hasMissingObject() {
			previousKeys := snapshot.listKeys()
			if snapshot, err = v.readSnapshot(ctx, tenant); err != nil {
				return err
			}
			currentKeys := snapshot.listKeys()
			maps.DeleteFunc(previousKeys, func(key string, _ bool) bool { return currentKeys[key] })
			// A repetition makes the counts complete, but a day may be compacted faster than it is decoded.
			if result.removeMissingObjects(previousKeys) && attempt < maxRangeAttempts {
				attempt++
				continue
			}
		}
		v.report.addRange(result)
		v.reportBytes(result.storedBytes)
		if timeRange.Max == math.MaxInt64 {
			return nil
		}
		start, attempt = timeRange.Max+1, 1
	}
}

// hasReadableEntries reports whether verifyRange finds no damage in section.
func (v *verifier) hasReadableEntries(ctx context.Context, section merge.Section) bool {
	_, err := v.countEntries(ctx, []merge.Input{{section}}, merge.CountOptions{TimeRange: model.AllTime})
	return err == nil
}

func (v *verifier) reportMissingSections(ctx context.Context, tenant string) error {
	missing, err := v.store.ListMissingSections(ctx, tenant)
	for _, source := range missing.ListSources() {
		for id := range source.IDs.All() {
			v.report.addProblem(fmt.Errorf("object %s: %w", catalog.DeferredKey(tenant, source.Partition, id), bucket.ErrNotFound))
		}
	}
	return err
}

// verifyDeferred decodes the stored deferred sections. One that is missing may have been published since the listing.
func (v *verifier) verifyDeferred(ctx context.Context) error {
	ctx = bucket.WithRepeatedReads(ctx)
	tenants, err := v.store.ListDeferredTenants(ctx)
	for _, tenant := range tenants {
		stored, err := v.store.ListDeferred(ctx, tenant)
		if err != nil {
			return err
		}
		for _, info := range stored {
			sections, err := merge.ReadFooter(ctx, v.store.Bucket(), info.Key, info.Size)
			for _, section := range sections {
				err = errors.Join(err, v.verifySection(ctx, merge.Section{Key: info.Key, Summary: section}))
			}
			if err != nil && !errors.Is(err, bucket.ErrNotFound) {
				v.report.addProblem(err)
			}
		}
	}
	return err
}

func (v *verifier) listUnreferenced(ctx context.Context, tenant string) error {
	previous := v.report
	return catalog.RetryConflicts(func() error {
		v.report = previous
		manifest, err := v.store.ReadManifest(ctx, tenant)
		if err != nil {
			return err
		}
		return manifest.ListUnreferenced(ctx, func(_ catalog.ObjectID, info bucket.ObjectInfo) error {
			v.report.addUnreferenced(info)
			return nil
		})
	})
}
