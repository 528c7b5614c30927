package publish

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// PackLimits selects the tenants that share packs. replica/pack.go describes the protocol.
type PackLimits struct {
	// TenantBytes is the size of lines from which a tenant is committed at once.
	TenantBytes int64
	// MinTenants is the number of smaller tenants below which those are committed too.
	MinTenants int
}

var defaultPackLimits = PackLimits{TenantBytes: merge.FinishedRunBytes, MinTenants: 256}

// maxPackBytes bounds a pack if the memory does not.
const maxPackBytes = 64 << 20

// Pack is Publish for objects of one partition and series, except that it may write the smallest tenants to packs. It then
// returns those, followed by their descriptor, even with an error about other objects.
func (p *Publisher) Pack(ctx context.Context, request replica.PackRequest) (outputs []model.Level0Object, err error) {
	pass := &publication{Publisher: p, failed: catalog.Level0Set{}}
	err = pass.runOnPending(ctx, request.Objects, func(ctx context.Context, pending []model.Level0Object) (err error) {
		request.Objects = pending
		outputs, err = pass.packObjects(ctx, request)
		return err
	})
	return outputs, err
}

func (p *publication) packObjects(ctx context.Context, request replica.PackRequest) ([]model.Level0Object, error) {
	groups := groupTenants(request.Objects, p.budget.GroupBytes)
	isPacked := map[string]bool{}
	for _, group := range groups {
		for _, sections := range group.tenants {
			if tenant := sections[0].Summary.Tenant; p.suitsPack(sections) && !request.IsLeaving[tenant] {
				isPacked[tenant] = true
			}
		}
	}
	if len(isPacked) == 0 || len(isPacked)*model.PackSeriesCount < p.config.PackLimits.MinTenants*len(request.Series) {
		return nil, p.publishObjects(ctx, request.Objects)
	}
	if err := p.publishGroups(ctx, filterGroups(groups, func(source *level0Section) bool { return !isPacked[source.Summary.Tenant] })); err != nil {
		return nil, err
	}
	groups = filterGroups(groups, func(source *level0Section) bool {
		return isPacked[source.Summary.Tenant] && !p.failed[source.partition].Contains(source.id)
	})
	if len(groups) == 0 {
		return nil, p.finishObjects(ctx, request.Objects)
	}
	outputs, err := p.writePacks(ctx, request, planPacks(groups, request.Series, min(p.budget.MergeBytes/2, maxPackBytes)))
	if errors.Is(err, block.ErrCorrupt) || errors.Is(err, bucket.ErrNotFound) {
		return nil, p.publishObjects(ctx, request.Objects) // That isolates the damaged sections.
	}
	return outputs, errors.Join(err, p.failures.Err())
}

// suitsPack reports whether a tenant's sections are small, also if their labels outweigh their lines.
func (p *publication) suitsPack(sections []*level0Section) bool {
	total := sumSections(sections)
	return total.RawBytes < p.config.PackLimits.TenantBytes && total.Length <= p.budget.GroupBytes &&
		merge.EstimateScanMemory(newInputs(sections)) <= p.budget.MergeBytes/2
}

// filterGroups returns the non-empty selections from groups. They keep their sizes, because a prefetch also reads what lies
// between the selected sections.
func filterGroups(groups []tenantGroup, isSelected func(*level0Section) bool) (filtered []tenantGroup) {
	for _, group := range groups {
		selection := tenantGroup{size: group.size}
		for _, sections := range group.tenants {
			sections = slices.DeleteFunc(slices.Clone(sections), func(source *level0Section) bool { return !isSelected(source) })
			if len(sections) > 0 {
				selection.tenants = append(selection.tenants, sections)
			}
		}
		if len(selection.tenants) > 0 {
			filtered = append(filtered, selection)
		}
	}
	return filtered
}

// packPlan is the input of one pack.
type packPlan struct {
	series model.Series
	groups []tenantGroup
	size   int64
}

// planPacks gives each series an equal number of consecutive tenants, in packs of about maxBytes at most. The active
// tenants change little between calls, so most stay in one series.
func planPacks(groups []tenantGroup, allSeries []model.Series, maxBytes int64) (plans []*packPlan) {
	var tenantCount, tenantIndex int
	for _, group := range groups {
		tenantCount += len(group.tenants)
	}
	var plan *packPlan
	for _, group := range groups {
		for indexInGroup, sections := range group.tenants {
			series := allSeries[tenantIndex*len(allSeries)/tenantCount]
			tenantIndex++
			size := sumSections(sections).Length
			if plan == nil || plan.series != series || plan.size+size > maxBytes {
				plan = &packPlan{series: series}
				plans = append(plans, plan)
			}
			if indexInGroup == 0 || plan.groups == nil {
				plan.groups = append(plan.groups, tenantGroup{size: group.size})
			}
			last := &plan.groups[len(plan.groups)-1]
			last.tenants = append(last.tenants, sections)
			plan.size += size
		}
	}
	return plans
}

// writePacks uploads the packs of plans, and then their descriptor. It returns all of them, or none.
func (p *publication) writePacks(ctx context.Context, request replica.PackRequest, plans []*packPlan) (outputs []model.Level0Object, err error) {
	partition := request.Objects[0].Partition
	descriptor := &model.PackDescriptor{}
	for _, plan := range plans {
		pack := model.Level0Object{Partition: partition, ID: request.AllocateID(plan.series)}
		if pack.Sections, err = p.writePack(ctx, catalog.Level0Key(partition, pack.ID), plan); err != nil {
			return nil, fmt.Errorf("write pack %s of partition %d: %w", pack.ID, partition, err)
		}
		outputs = append(outputs, pack)
		descriptor.Packs.Add(pack.ID)
	}
	for _, object := range request.Objects {
		if !p.failed[partition].Contains(object.ID) {
			descriptor.Replaced.Add(object.ID)
		}
		for _, section := range object.Sections {
			descriptor.MaxTimestamp = max(descriptor.MaxTimestamp, section.TimeRange.Max)
		}
	}
	last := model.Level0Object{Partition: partition, ID: request.AllocateID(model.DescriptorSeries), Descriptor: descriptor}
	if err := p.store.PutPackDescriptor(ctx, last); err != nil {
		return nil, err
	}
	return append(outputs, last), nil
}

func (p *publication) writePack(ctx context.Context, key string, plan *packPlan) ([]model.Section, error) {
	var prefetchBytes, mergeBytes int64
	for _, group := range plan.groups {
		prefetchBytes = max(prefetchBytes, group.size)
		for _, sections := range group.tenants {
			mergeBytes = max(mergeBytes, merge.EstimateScanMemory(newInputs(sections)))
		}
	}
	for _, request := range []memory.Request{{Class: memory.Prefetch, Bytes: prefetchBytes}, {Class: memory.Publish, Bytes: plan.size + mergeBytes}} {
		reservation, err := p.config.Memory.Reserve(ctx, request)
		if err != nil {
			return nil, err
		}
		defer reservation.Release()
	}
	writer := block.NewObjectWriter(make([]byte, 0, plan.size), block.FastOptions)
	for _, group := range plan.groups {
		if err := p.appendGroup(ctx, writer, group); err != nil {
			return nil, err
		}
	}
	data, sections, err := writer.Finish()
	if err == nil {
		err = p.store.Bucket().Put(ctx, key, data)
	}
	if err != nil {
		return nil, err
	}
	p.config.CacheObject(key, data)
	p.config.PackMetrics.AddObject(int64(len(data)), sections...)
	return sections, nil
}

func (p *publication) appendGroup(ctx context.Context, writer *block.ObjectWriter, group tenantGroup) error {
	p.prefetchGroup(ctx, group)
	defer group.dropData()
	for _, sections := range group.tenants {
		duplicateCount, err := p.config.Merger.AppendSection(ctx, writer, newInputs(sections))
		if err != nil {
			return err
		}
		p.config.PackMetrics.Duplicates.Add(float64(duplicateCount))
	}
	return nil
}
