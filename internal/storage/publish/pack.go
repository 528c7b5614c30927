package publish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/memory"
	"ringlog/internal/model"
	"ringlog/internal/replica"
	"ringlog/internal/storage/merge"
)

// This file does the bucket's part of a packing. replica/pack.go describes the protocol.

var errPublishedDuringPacking = errors.New("another node has published an input of the packing")

// Pack commits the larger tenants of the objects of request, and uploads the others as packs. It releases nothing. After an error
// the caller uses Publish, which isolates damaged sections.
func (p *Publisher) Pack(ctx context.Context, request replica.PackRequest) ([]model.Level0Object, error) {
	pass := publication{Publisher: p, failed: catalog.Level0Set{}}
	objects, _, err := pass.divideByLedgers(ctx, replica.ListNoticeObjects(request.Notices))
	if err != nil || len(objects) == 0 {
		return nil, err
	}
	committed, packed, err := pass.divideGroups(ctx, groupTenants(objects, p.budget.GroupBytes), request.IsLeaving)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(pass.publishGroups(ctx, committed), pass.failures.Err()); err != nil {
		return nil, err
	}
	plans := planPacks(packed, p.budget.PackBytes)
	if len(plans) == 0 {
		return nil, nil
	}
	if len(plans) >= model.PackBlockSize {
		return nil, fmt.Errorf("a packing needs %d packs, and the limit is %d", len(plans), model.PackBlockSize-1)
	}
	packs := make([]model.Level0Object, len(plans))
	for index, groups := range plans {
		pack := &packs[index]
		pack.Partition, pack.ID = objects[0].Partition, model.ID{Writer: request.IDs.Writer, Sequence: request.IDs.From + uint64(index)}
		if pack.Sections, err = pass.uploadPack(ctx, catalog.Level0Key(pack.Partition, pack.ID), groups); err != nil {
			return nil, errors.Join(err, p.discardPacks(ctx, packs[:index+1]))
		}
	}
	// After a pause, the packs may have entries that were published, and have since expired or been erased.
	_, published, err := pass.divideByLedgers(ctx, objects)
	if err != nil || len(published) > 0 {
		return nil, errors.Join(cmp.Or(err, errPublishedDuringPacking), p.discardPacks(ctx, packs))
	}
	p.store.AnnouncePacks(ctx, objects, packs)
	return packs, nil
}

// discardPacks deletes packs that replace nothing. The ledger lists them, so an upload that applies later is deleted too.
func (p *Publisher) discardPacks(ctx context.Context, packs []model.Level0Object) error {
	return p.releaseObjects(ctx, packs, nil, 0)
}

// CommitSections commits the sections that objects list. It changes no ledger.
func (p *Publisher) CommitSections(ctx context.Context, objects []model.Level0Object) error {
	pass := publication{Publisher: p, failed: catalog.Level0Set{}}
	objects, _, err := pass.divideByLedgers(ctx, objects)
	if err != nil {
		return err
	}
	return cmp.Or(pass.publishGroups(ctx, groupTenants(objects, p.budget.GroupBytes)), pass.failures.Err())
}

// ReleasePacked records the objects of request as published. Every replica must have the notices of the packCount results of Pack.
func (p *Publisher) ReleasePacked(ctx context.Context, request replica.PackRequest, packCount int) error {
	unusedIDs := request.IDs
	unusedIDs.From += uint64(packCount)
	return p.releaseObjects(ctx, replica.ListNoticeObjects(request.Notices), model.IDSet{unusedIDs}, p.config.DeletionDelay)
}

// releaseObjects adds objects, which have one partition, and ledgerIDs to the ledger, and deletes objects after deletionDelay.
func (p *Publisher) releaseObjects(ctx context.Context, objects []model.Level0Object, ledgerIDs model.IDSet, deletionDelay time.Duration) error {
	var keys []string
	for _, object := range objects {
		ledgerIDs.Add(object.ID)
		keys = append(keys, catalog.Level0Key(object.Partition, object.ID))
	}
	if err := p.store.MarkPublished(ctx, objects[0].Partition, ledgerIDs); err != nil {
		return err
	}
	return p.config.Collector.DeleteAfter(ctx, keys, deletionDelay)
}

func newInputs(sections []*level0Section) (inputs []merge.Input) {
	for _, source := range sections {
		inputs = append(inputs, merge.Input{source.Section})
	}
	return inputs
}

// divideGroups keeps the size of each group in both of its parts, because a prefetch also reads what lies between its sections.
// It creates the manifests of all new tenants with one set of listings. Searches of a packed one would otherwise need
// their own.
func (p *publication) divideGroups(ctx context.Context, groups []tenantGroup, isLeaving map[string]bool,
) (committed, packed []tenantGroup, _ error) {
	var newTenants []string
	for _, group := range groups {
		isPacked, isNew := make([]bool, len(group.tenants)), make([]bool, len(group.tenants))
		if err := p.environment.RunUntilError(ctx, len(isPacked), maxParallelTenants, func(ctx context.Context, index int) error {
			sections := group.tenants[index]
			tenant, partition := sections[0].Summary.Tenant, sections[0].partition
			mayPack := !isLeaving[tenant] && group.size <= p.budget.GroupBytes && p.budget.FitsInPack(newInputs(sections)) &&
				!p.mayExpireInPack(sections)
			if !mayPack && p.store.HasSeenManifest(tenant) {
				return nil
			}
			// A failed publication may have committed some sections, and only a commit skips those.
			manifest, err := p.store.PeekManifest(ctx, tenant)
			isPacked[index] = mayPack && err == nil &&
				len(manifest.GetSourceIDs(partition).Intersect(collectSources(sections)[partition])) == 0
			isNew[index] = err == nil && manifest.Version() == 0
			return ctx.Err()
		}); err != nil {
			return nil, nil, err
		}
		parts := map[bool][][]*level0Section{}
		for index, sections := range group.tenants {
			parts[isPacked[index]] = append(parts[isPacked[index]], sections)
			if isNew[index] {
				newTenants = append(newTenants, sections[0].Summary.Tenant)
			}
		}
		if len(parts[false]) > 0 {
			committed = append(committed, tenantGroup{parts[false], group.size})
		}
		if len(parts[true]) > 0 {
			packed = append(packed, tenantGroup{parts[true], group.size})
		}
	}
	return committed, packed, p.store.CreateManifests(ctx, newTenants)
}

// mayExpireInPack takes the sections of one tenant.
func (p *Publisher) mayExpireInPack(sections []*level0Section) bool {
	if p.config.GetShortestRetention == nil {
		return false
	}
	cutoff := p.environment.Now().UnixNano() + int64(p.config.PackInterval-p.config.GetShortestRetention(sections[0].Summary.Tenant))
	return slices.ContainsFunc(sections, func(source *level0Section) bool { return source.Summary.TimeRange.Min < cutoff })
}

func sumSectionBytes(groups ...tenantGroup) (size int64) {
	for _, group := range groups {
		for _, source := range slices.Concat(group.tenants...) {
			size += source.Summary.Length
		}
	}
	return size
}

// planPacks returns the consecutive groups of each pack. Only a single group exceeds maxBytes.
func planPacks(groups []tenantGroup, maxBytes int64) (plans [][]tenantGroup) {
	var packBytes int64
	for _, group := range groups {
		size := sumSectionBytes(group)
		if packBytes += size; len(plans) == 0 || packBytes > maxBytes {
			plans, packBytes = append(plans, nil), size
		}
		plans[len(plans)-1] = append(plans[len(plans)-1], group)
	}
	return plans
}

func (p *publication) uploadPack(ctx context.Context, key string, groups []tenantGroup) ([]model.Section, error) {
	prefetchBytes := slices.MaxFunc(groups, func(a, b tenantGroup) int { return cmp.Compare(a.size, b.size) }).size
	reservation, err := p.config.Memory.Reserve(ctx, memory.Request{Class: memory.Prefetch, Bytes: prefetchBytes})
	if err != nil {
		return nil, err
	}
	defer reservation.Release()
	sections, err := p.config.Merger.UploadPack(ctx, key, sumSectionBytes(groups...), func(appendTenant func([]merge.Input) error) error {
		for _, group := range groups {
			p.prefetchGroup(ctx, group)
			for _, sections := range group.tenants {
				if err := appendTenant(newInputs(sections)); err != nil {
					return err
				}
			}
			group.dropData()
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("write pack %s: %w", key, err)
	}
	return sections, nil
}
