package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// verifyRange decodes and counts the entries in timeRange, and finds each damaged section.
//
// A day may have thousands of checked runs, which no merge could hold. Each of their objects is therefore decoded by
// itself, and compared with those before it. That also verifies I13. A spare object is compared with all others (I14).
func (v *verifier) verifyRange(ctx context.Context, timeRange model.TimeRange, objects []catalog.Object, snapshot *tenantSnapshot) *rangeResult {
	result := &rangeResult{}
	slices.SortFunc(objects, func(a, b catalog.Object) int { return cmp.Compare(a.Section.TimeRange.Min, b.Section.TimeRange.Min) })
	var unchecked, counted, spare []catalog.Object
	// overlapping holds indexes of objects.
	var overlapping []int
	identities := v.newIdentityIndex(objects)
	defer identities.releaseMemory()
	for index, object := range objects {
		result.objectCount++
		result.storedBytes += object.Size
		footer, err := merge.ReadTenantFooter(ctx, v.dataStore.Bucket(), object.Key(), object.Size)
		if err = cmp.Or(err, compareWithManifest(object, object.Size, footer)); err == nil {
			err = v.verifyIndex(ctx, merge.Section{Key: object.Key(), Summary: object.Section})
		}
		if err != nil {
			result.problems = append(result.problems, err)
			continue
		}
		if object.IsSpare {
			spare = append(spare, object)
			continue
		}
		if !object.IsChecked && !object.IsJoined {
			unchecked = append(unchecked, object)
			continue
		}
		overlapping = slices.DeleteFunc(overlapping, func(other int) bool {
			hasEnded := !objects[other].Section.TimeRange.Overlaps(object.Section.TimeRange)
			if hasEnded {
				identities.removeObject(other)
			}
			return hasEnded
		})
		counts, err := v.countObjectEntries(ctx, identities, index, overlapping, timeRange)
		if err != nil {
			identities.removeObject(index)
			result.problems = append(result.problems, err)
			continue
		}
		result.counts.Add(counts)
		counted = append(counted, object)
		overlapping = append(overlapping, index)
		copyCount := counts.StoredEntries - counts.DistinctEntries
		if copyCount > 0 && catalog.AreChecked(selectObjects(objects, overlapping, func(int) bool { return true })) {
			result.problems = append(result.problems, fmt.Errorf("object %s shares %d entries with other checked objects; run 'ringlog admin rebuild %s'",
				object.Key(), copyCount, catalog.ManifestKey(object.Section.Tenant)))
		}
	}
	v.verifyUnchecked(ctx, result, append(merge.NewInputs(merge.GroupSortedRuns(unchecked)), snapshot.level0Inputs...), timeRange, counted)
	// The probe of a damaged holder would report it a second time.
	holders, checksHolders := slices.Concat(counted, unchecked), len(result.problems) == 0
	for _, object := range spare {
		inputs := []merge.Input{merge.NewInput([]catalog.Object{object})}
		counts, err := v.countEntries(ctx, inputs, merge.CountOptions{TimeRange: timeRange})
		result.counts.StoredEntries += counts.StoredEntries
		if err == nil && checksHolders {
			counts, err = v.countEntries(ctx, inputs, merge.CountOptions{
				TimeRange: timeRange.Intersect(snapshot.unremovedRange), Counted: selectOverlapping(holders, &object),
			})
		}
		if err != nil {
			result.problems = append(result.problems, err)
		} else if checksHolders && counts.DistinctEntries > 0 {
			result.problems = append(result.problems, fmt.Errorf("spare object %s has %d entries that counts omit; run 'ringlog admin rebuild %s'",
				object.Key(), counts.DistinctEntries, catalog.ManifestKey(object.Section.Tenant)))
		}
	}
	return result
}

// selectOverlapping keeps the probe of one spare object from preparing a search of each slice of its day.
func selectOverlapping(objects []catalog.Object, other *catalog.Object) (selected []catalog.Object) {
	for index := range objects {
		if objects[index].Overlaps(other) {
			selected = append(selected, objects[index])
		}
	}
	return selected
}

func selectObjects(objects []catalog.Object, indexes []int, isSelected func(index int) bool) (selected []catalog.Object) {
	for _, index := range indexes {
		if isSelected(index) {
			selected = append(selected, objects[index])
		}
	}
	return selected
}

// countObjectEntries counts the entries of one object of identities. Those that an object in overlapping has are not distinct. It
// probes an indexed object only after a hash has matched, in a second pass.
func (v *verifier) countObjectEntries(ctx context.Context, identities *identityIndex, object int, overlapping []int, timeRange model.TimeRange,
) (merge.Counts, error) {
	inputs, sharing := []merge.Input{merge.NewInput(identities.objects[object : object+1])}, map[int]bool{}
	selectProbed := func() []catalog.Object {
		return selectObjects(identities.objects, overlapping, func(other int) bool { return !identities.indexed[other] || sharing[other] })
	}
	visitRun := identities.startObject(object, sharing)
	counts, err := v.countEntries(ctx, inputs, merge.CountOptions{TimeRange: timeRange, Counted: selectProbed(), VisitRun: visitRun})
	if err != nil || len(sharing) == 0 {
		return counts, err
	}
	return v.countEntries(ctx, inputs, merge.CountOptions{TimeRange: timeRange, Counted: selectProbed()})
}

// verifyUnchecked adds the entries of inputs to result. If their merge fails, it finds each damaged section.
func (v *verifier) verifyUnchecked(ctx context.Context, result *rangeResult, inputs []merge.Input, timeRange model.TimeRange, counted []catalog.Object) {
	counts, mergeError := v.countEntries(ctx, inputs, merge.CountOptions{TimeRange: timeRange, Counted: counted})
	result.counts.Add(counts)
	if mergeError == nil {
		return
	}
	previousCount := len(result.problems)
	for _, stored := range slices.Concat(inputs...) {
		if _, err := v.countEntries(ctx, []merge.Input{{stored}}, merge.CountOptions{TimeRange: timeRange}); err != nil {
			result.problems = append(result.problems, err)
		}
	}
	if len(result.problems) == previousCount {
		result.problems = append(result.problems, mergeError)
	}
}

// countEntries repeats a merge whose labels exceed its reservation with the largest one, and then as two merges, whose
// common entries count as distinct.
func (v *verifier) countEntries(ctx context.Context, inputs []merge.Input, options merge.CountOptions) (merge.Counts, error) {
	counts, err := v.countWithMemory(ctx, inputs, options, merge.EstimateScanMemory(inputs))
	if errors.Is(err, block.ErrMemoryLimit) {
		counts, err = v.countWithMemory(ctx, inputs, options, math.MaxInt64)
	}
	if !errors.Is(err, block.ErrMemoryLimit) || len(inputs) <= block.MinMergeSources {
		return counts, err
	}
	counts = merge.Counts{}
	for half := range slices.Chunk(inputs, (len(inputs)+1)/2) {
		halfCounts, err := v.countEntries(ctx, half, options)
		if counts.Add(halfCounts); err != nil {
			return counts, err
		}
	}
	return counts, nil
}

// countWithMemory reserves up to memoryBytes, and lets the stream keys take half of that.
func (v *verifier) countWithMemory(ctx context.Context, inputs []merge.Input, options merge.CountOptions, memoryBytes int64) (merge.Counts, error) {
	reservation, err := v.memory.Reserve(ctx, memory.Request{Class: memory.Compaction, Bytes: memoryBytes})
	if err != nil {
		return merge.Counts{}, err
	}
	defer reservation.Release()
	options.MaxKeyBytes = reservation.GetBytes() / 2
	return merge.CountEntriesWithin(ctx, v.dataStore, inputs, options)
}

// verifyIndex decodes the terms and postings of a section, which only queries read.
func (v *verifier) verifyIndex(ctx context.Context, section merge.Section) error {
	reservation, err := v.memory.Reserve(ctx, memory.Request{Class: memory.Compaction, Bytes: merge.EstimateScanMemory([]merge.Input{{section}})})
	if err != nil {
		return err
	}
	defer reservation.Release()
	if _, err := block.ReadIndex(section.Summary, merge.NewBucketReader(ctx, v.dataStore.Bucket(), section.Key)); err != nil {
		return fmt.Errorf("object %s: %w", section.Key, err)
	}
	return nil
}

// verifySection decodes the entries and the index of a section.
func (v *verifier) verifySection(ctx context.Context, section merge.Section) error {
	if _, err := v.countEntries(ctx, []merge.Input{{section}}, merge.CountOptions{TimeRange: model.AllTime}); err != nil {
		return err
	}
	return v.verifyIndex(ctx, section)
}

// CheckSection decodes the entries and the index of a section, within the limits of manager.
func CheckSection(ctx context.Context, store *catalog.Store, manager *memory.Manager, section merge.Section) error {
	return (&verifier{dataStore: store, memory: manager}).verifySection(ctx, section)
}

// compareWithManifest returns an error unless a stored object has the size and the one section of listed.
func compareWithManifest(listed catalog.Object, size int64, footer merge.Footer) error {
	if size != listed.Size || footer.IsJoined != listed.IsJoined || !slices.Equal(footer.Sections, []model.Section{listed.Section}) {
		return fmt.Errorf("object %s: %w: it differs from its entry in the manifest", listed.Key(), block.ErrCorrupt)
	}
	return nil
}
