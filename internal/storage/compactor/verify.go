package compactor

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
)

const verifyReadAheadBytes = 512 << 10

type verifier struct {
	store  *catalog.Store
	reader sectionReader
	report Report
	// level0Sections holds, by tenant, the sections of the objects that were unpublished when the verification began.
	level0Sections map[string][]level0Section
}

func newVerifier(store *catalog.Store) *verifier {
	return &verifier{
		store:          store,
		reader:         sectionReader{bucket: store.Bucket(), readAheadBytes: verifyReadAheadBytes, runRead: runDirectly},
		level0Sections: map[string][]level0Section{},
	}
}

// tenantSnapshot is where a tenant's entries were stored at one moment.
type tenantSnapshot struct {
	manifestVersion uint64
	objectsByDay    map[int64][]catalog.Object
	// level0Inputs holds the level-0 sections that the manifest does not cover.
	level0Inputs []mergeInput
}

// Verify reads and decodes every live object of the bucket, and changes nothing. It reports damage in
// Report.Problems, and returns an error only if it cannot list the tenants. expectedLevel0, which may be nil, holds
// the level-0 objects for which replicas had notices before the call: the bucket alone does not show their absence.
//
// The cluster may be running. An object that is replaced and deleted meanwhile is not a problem: its day is verified
// again from the new manifest.
func Verify(ctx context.Context, store *catalog.Store, expectedLevel0 map[model.PartitionID]model.IDSet) (Report, error) {
	v := newVerifier(store)
	if err := v.verifyLevel0(ctx, expectedLevel0); err != nil {
		v.report.addProblem(err)
	}
	tenants, err := store.ListTenants(ctx)
	if err != nil {
		return Report{}, err
	}
	// A tenant whose data is all unpublished has no manifest yet.
	tenants = slices.AppendSeq(tenants, maps.Keys(v.level0Sections))
	slices.Sort(tenants)
	for _, tenant := range slices.Compact(tenants) {
		v.report.TenantCount++
		if err := errors.Join(v.verifyTenant(ctx, tenant), v.listUnreferenced(ctx, tenant)); err != nil {
			v.report.addProblem(fmt.Errorf("tenant %q: %w", tenant, err))
		}
		if err := ctx.Err(); err != nil {
			return Report{}, err
		}
	}
	return v.report, nil
}

// verifyLevel0 reads the footers of the unpublished level-0 objects. Their entries are verified with their tenants.
func (v *verifier) verifyLevel0(ctx context.Context, expected map[model.PartitionID]model.IDSet) error {
	found := idsByPartition{}
	if err := visitLevel0(ctx, v.store, func(published, unpublished []catalog.Level0Info) error {
		for _, info := range published {
			v.report.addUnreferenced(info.ObjectInfo)
		}
		for _, info := range unpublished {
			found.addID(info.Partition, info.ID)
			sections, err := readFooter(ctx, v.store.Bucket(), info.Key, info.Size)
			if err != nil {
				v.reportUnlessPublished(ctx, info.Partition, info.ID, err)
				continue
			}
			v.report.Level0ObjectCount++
			v.report.ObjectCount++
			v.report.StoredBytes += info.Size
			for _, section := range sections {
				v.level0Sections[section.Tenant] = append(v.level0Sections[section.Tenant],
					level0Section{storedSection{key: info.Key, section: section}, info.Partition, info.ID})
			}
		}
		return nil
	}); err != nil {
		return err
	}
	for partition, ids := range expected {
		for id := range ids.Subtract(found[partition]).All() {
			v.reportUnlessPublished(ctx, partition, id, fmt.Errorf("object %s: %w", catalog.Level0Key(partition, id), bucket.ErrNotFound))
		}
	}
	return nil
}

func (v *verifier) reportUnlessPublished(ctx context.Context, partition model.PartitionID, id model.ID, problem error) {
	if isPublished, err := v.store.IsPublished(ctx, partition, id); !isPublished {
		v.report.addProblem(errors.Join(problem, err))
	}
}

// readSnapshot reads the ledgers before the manifest, which therefore covers every object that they list.
func (v *verifier) readSnapshot(ctx context.Context, tenant string) (snapshot tenantSnapshot, err error) {
	ledgers := idsByPartition{}
	for _, stored := range v.level0Sections[tenant] {
		if err := ledgers.loadLedger(ctx, v.store, stored.partition); err != nil {
			return snapshot, err
		}
	}
	err = retryConflicts(func() error {
		manifest, err := v.store.ReadManifest(ctx, tenant)
		if err != nil {
			return err
		}
		snapshot = tenantSnapshot{manifestVersion: manifest.Version(), objectsByDay: map[int64][]catalog.Object{}}
		for _, stored := range v.level0Sections[tenant] {
			if !ledgers[stored.partition].Contains(stored.id) && !manifest.GetSourceIDs(stored.partition).Contains(stored.id) {
				snapshot.level0Inputs = append(snapshot.level0Inputs, mergeInput{stored.storedSection})
			}
		}
		for object, err := range manifest.ScanObjects(ctx, catalog.Filter{TimeRange: model.AllTime}) {
			if err != nil {
				return err
			}
			day := getDay(object.Section.TimeRange.Max)
			snapshot.objectsByDay[day] = append(snapshot.objectsByDay[day], object)
		}
		return nil
	})
	return snapshot, err
}

// getNextRange returns the range from start to the end of the first day that has objects, and those objects.
func (s *tenantSnapshot) getNextRange(start int64) (model.TimeRange, []catalog.Object) {
	for _, day := range slices.Sorted(maps.Keys(s.objectsByDay)) {
		if end := getDayRange(day).Max; end >= start {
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
	for start, attempt := int64(math.MinInt64), 1; ; {
		timeRange, objects := snapshot.getNextRange(start)
		result := v.verifyRange(ctx, timeRange, objects, snapshot.level0Inputs)
		if result.hasMissingObject() && attempt < maxAttempts {
			previous := snapshot
			if snapshot, err = v.readSnapshot(ctx, tenant); err != nil {
				return err
			}
			if snapshot.manifestVersion != previous.manifestVersion || len(snapshot.level0Inputs) != len(previous.level0Inputs) {
				attempt++
				continue
			}
		}
		v.report.addRange(result)
		if timeRange.Max == math.MaxInt64 {
			return nil
		}
		start, attempt = timeRange.Max+1, 1
	}
}

// verifyRange decodes and counts the entries in timeRange. If that fails, it finds each damaged section.
func (v *verifier) verifyRange(ctx context.Context, timeRange model.TimeRange, objects []catalog.Object, level0Inputs []mergeInput) *rangeResult {
	result := &rangeResult{}
	var intact []catalog.Object
	for _, object := range objects {
		result.objectCount++
		result.storedBytes += object.Size
		sections, err := readFooter(ctx, v.store.Bucket(), object.Key(), object.Size)
		if err == nil {
			err = compareWithManifest(object, object.Size, sections)
		}
		if err != nil {
			result.problems = append(result.problems, err)
		} else {
			intact = append(intact, object)
		}
	}
	inputs := append(newMergeInputs(groupSortedRuns(intact)), level0Inputs...)
	mergeError := v.countEntries(ctx, inputs, timeRange, result)
	if mergeError == nil {
		return result
	}
	previousCount := len(result.problems)
	for _, stored := range slices.Concat(inputs...) {
		if err := v.countEntries(ctx, []mergeInput{{stored}}, timeRange, &rangeResult{}); err != nil {
			result.problems = append(result.problems, err)
		}
	}
	if len(result.problems) == previousCount {
		result.problems = append(result.problems, mergeError)
	}
	return result
}

// compareWithManifest returns an error unless a stored object has the size and the one section of listed.
func compareWithManifest(listed catalog.Object, size int64, sections []model.Section) error {
	if size != listed.Size || !slices.Equal(sections, []model.Section{listed.Section}) {
		return fmt.Errorf("object %s: %w: it differs from its entry in the manifest", listed.Key(), block.ErrCorrupt)
	}
	return nil
}

func (v *verifier) countEntries(ctx context.Context, inputs []mergeInput, timeRange model.TimeRange, result *rangeResult) error {
	sources, err := v.reader.openInputs(ctx, inputs, timeRange)
	if err != nil {
		return err
	}
	entries := block.Merge(sources, block.ScanOptions{TimeRange: timeRange})
	defer entries.Close()
	for entries.Next() {
		result.distinctEntries += int64(len(entries.Run().Entries))
		for _, entry := range entries.Run().Entries {
			result.rawBytes += int64(len(entry.Line) + len(entry.Metadata))
		}
	}
	result.storedEntries += entries.Stats().LinesProcessed
	return entries.Err()
}

func (v *verifier) listUnreferenced(ctx context.Context, tenant string) error {
	previous := v.report
	return retryConflicts(func() error {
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
