package publish

import (
	"context"
	"maps"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/model"
	"ringlog/internal/storage/merge"
)

// level0Section is one tenant's section of a level-0 object.
type level0Section struct {
	merge.Section
	partition model.PartitionID
	id        model.ID
	// isCached is set if Data is from the disk cache.
	isCached bool
}

// listObjects returns one object for each of sections.
func listObjects(sections []*level0Section) (objects []model.Level0Object) {
	for _, source := range sections {
		objects = append(objects, model.Level0Object{Partition: source.partition, ID: source.id, Sections: []model.Section{source.Summary}})
	}
	return objects
}

// tenantGroup holds the sections of consecutive tenants, by tenant. In each object, they are contiguous.
type tenantGroup struct {
	tenants [][]*level0Section
	size    int64
}

// dropData releases the prefetched bytes, which must not outlive their share of the budget.
func (g tenantGroup) dropData() {
	for _, source := range slices.Concat(g.tenants...) {
		source.Data = nil
	}
}

// groupTenants cuts the sections of objects into groups of at most maxBytes. A larger tenant is a group by itself.
func groupTenants(objects []model.Level0Object, maxBytes int64) []tenantGroup {
	sectionsByTenant := map[string][]*level0Section{}
	for _, object := range objects {
		key := catalog.Level0Key(object.Partition, object.ID)
		for _, section := range object.Sections {
			sectionsByTenant[section.Tenant] = append(sectionsByTenant[section.Tenant],
				&level0Section{Section: merge.Section{Key: key, Summary: section}, partition: object.Partition, id: object.ID})
		}
	}
	var groups []tenantGroup
	for _, tenant := range slices.Sorted(maps.Keys(sectionsByTenant)) {
		var size int64
		for _, source := range sectionsByTenant[tenant] {
			size += source.Summary.Length
		}
		if len(groups) == 0 || groups[len(groups)-1].size+size > maxBytes {
			groups = append(groups, tenantGroup{})
		}
		group := &groups[len(groups)-1]
		group.tenants, group.size = append(group.tenants, sectionsByTenant[tenant]), group.size+size
	}
	return groups
}

// dropCachedData makes the next merge of sections read the bucket, and reports whether any of them was from the disk
// cache.
func dropCachedData(sections []*level0Section) (wasCached bool) {
	for _, source := range sections {
		if source.isCached {
			source.Data, source.isCached, wasCached = nil, false, true
		}
	}
	return wasCached
}

// prefetchGroup loads the sections of group, with one read for each object. The replica that publishes an object has
// usually flushed it, and has it in its disk cache. prefetchGroup ignores errors: a section that is not loaded is read
// by its tenant's merge, which reports the error.
func (p *publication) prefetchGroup(ctx context.Context, group tenantGroup) {
	sectionsByObject := map[string][]*level0Section{}
	for _, sections := range group.tenants {
		for _, source := range sections {
			sectionsByObject[source.Key] = append(sectionsByObject[source.Key], source)
		}
	}
	keys := slices.Sorted(maps.Keys(sectionsByObject))
	_ = p.environment.RunTasks(len(keys), merge.MaxParallelReads, func(index int) error {
		sections := sectionsByObject[keys[index]]
		start, end := sections[0].Summary.Offset, int64(0)
		for _, source := range sections {
			start, end = min(start, source.Summary.Offset), max(end, source.Summary.Offset+source.Summary.Length)
		}
		data := make([]byte, end-start)
		isCached := p.config.ReadCached != nil &&
			p.config.ReadCached(block.Read{Object: sections[0].Key, Offset: start, Data: data})
		if isCached || p.store.Bucket().ReadRange(ctx, sections[0].Key, start, data) == nil {
			for _, source := range sections {
				source.Data, source.isCached = data[source.Summary.Offset-start:][:source.Summary.Length], isCached
			}
		}
		return nil
	})
}
