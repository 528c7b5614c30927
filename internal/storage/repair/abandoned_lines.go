package repair

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// maxNamedTenants bounds the length of DamagedObject.Content.
const maxNamedTenants = 50

// describeLevel0Lines returns the Content of a level-0 object or a deferred section. tenants describes its possible tenants,
// in case no footer is readable.
func (o *DamagedObject) describeLevel0Lines(ctx context.Context, partition model.PartitionID, id model.ID, tenants string) string {
	var sections []model.Section
	stored, err := findStoredObject(ctx, o.store, o.key)
	if err == nil {
		sections, err = merge.RecoverFooter(bucket.WithRepeatedReads(ctx), o.store.Bucket(), o.key, stored.Size)
	}
	if err != nil {
		origin := "one flush"
		if id.IsPack() {
			origin = "a pack, which may hold hours of flushes,"
		}
		return fmt.Sprintf("an unknown number of unpublished lines of %s in %s of partition %d", tenants, origin, partition)
	}
	if sections = selectUnpublishedSections(ctx, o.store, sections, partition, id); len(sections) == 0 {
		return "no line, since the manifests have all of its sections"
	}
	var entryCount int64
	var counts []string
	timeRange := model.EmptyTimeRange
	for _, section := range sections {
		entryCount, timeRange = entryCount+section.EntryCount, timeRange.Union(section.TimeRange)
		counts = append(counts, fmt.Sprintf("%d of tenant %q", section.EntryCount, section.Tenant))
	}
	if len(counts) > maxNamedTenants {
		counts = append(counts[:maxNamedTenants], fmt.Sprintf("the rest of %d further tenants", len(sections)-maxNamedTenants))
	}
	return fmt.Sprintf("%d lines from %s to %s: %s", entryCount, formatTimestamp(timeRange.Min), formatTimestamp(timeRange.Max),
		strings.Join(counts, ", "))
}

// selectUnpublishedSections returns the sections of the object id that no readable manifest names as a source.
func selectUnpublishedSections(ctx context.Context, store *catalog.Store, sections []model.Section, partition model.PartitionID, id model.ID,
) []model.Section {
	unpublished := make([][]model.Section, len(sections))
	_ = store.Environment().RunTasks(len(sections), maxParallelTenants, func(index int) error {
		if manifest, err := store.ReadManifest(ctx, sections[index].Tenant); err != nil || !manifest.GetSourceIDs(partition).Contains(id) {
			unpublished[index] = sections[index : index+1]
		}
		return nil
	})
	return slices.Concat(unpublished...)
}
