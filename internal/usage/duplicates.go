package usage

import (
	"cmp"
	"context"
	"slices"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

const (
	// These limits bound the search for one tenant's duplicates. The objects beyond them are undecided.
	maxDecodedBytes       = 1 << 30
	defaultMaxObjectCount = 4096
)

// objectGroup holds objects whose time ranges overlap. Copies have one timestamp, so no two groups share an entry.
type objectGroup struct {
	objects   []catalog.Object
	packs     []merge.Input
	timeRange model.TimeRange
}

func joinOverlappingGroups(parts []objectGroup) (groups []objectGroup) {
	slices.SortFunc(parts, func(a, b objectGroup) int { return cmp.Compare(a.timeRange.Min, b.timeRange.Min) })
	for _, part := range parts {
		if len(groups) == 0 || !groups[len(groups)-1].timeRange.Overlaps(part.timeRange) {
			groups = append(groups, objectGroup{timeRange: model.EmptyTimeRange})
		}
		group := &groups[len(groups)-1]
		group.objects, group.packs = append(group.objects, part.objects...), append(group.packs, part.packs...)
		group.timeRange = group.timeRange.Union(part.timeRange)
	}
	return groups
}

// duplicateSearch removes the duplicates of one manifest from its measurement.
type duplicateSearch struct {
	meter
	measurement  *Measurement
	decodedBytes int64
}

// subtractGroupDuplicates either compares each input of group with the others and the checked objects, or leaves it undecided.
func (s *duplicateSearch) subtractGroupDuplicates(ctx context.Context, manifest *catalog.Manifest, group objectGroup) error {
	listed, listedRange, err := manifest.ListLeadingObjects(ctx, group.timeRange, catalog.ListLimit{ObjectCount: s.maxObjectCount, IsBackward: true})
	if err != nil {
		return err
	}
	checked := merge.NewInput(slices.DeleteFunc(listed, func(object catalog.Object) bool { return !object.IsChecked }))
	inputs := append(merge.NewInputs(merge.GroupSortedRuns(group.objects)), group.packs...)
	if len(inputs)+len(checked) == 1 && listedRange == group.timeRange {
		return nil
	}
	isUnlisted := func(section merge.Section) bool { return section.Summary.TimeRange.Min < listedRange.Min }
	var compared []merge.Input
	for _, input := range inputs {
		if rawBytes := sumRawBytes(input); s.decodedBytes+rawBytes > maxDecodedBytes || slices.ContainsFunc(input, isUnlisted) {
			s.measurement.excludeUndecided(rawBytes)
		} else {
			s.decodedBytes += rawBytes
			compared = append(compared, input)
		}
	}
	if len(compared) == 0 {
		return nil
	}
	counter := merge.DistinctCounter{Store: s.Store, Scheduler: s.Scheduler, Memory: s.Memory, MemoryClass: s.memoryClass, SlotClass: s.slotClass}
	distinctBytes, err := counter.CountBytes(ctx, compared, checked)
	s.measurement.addEntries(compared[0][0].Summary.TimeRange, distinctBytes-sumRawBytes(slices.Concat(compared...)))
	return err
}

func sumRawBytes(sections []merge.Section) (rawBytes int64) {
	for _, section := range sections {
		rawBytes += section.Summary.RawBytes
	}
	return rawBytes
}
