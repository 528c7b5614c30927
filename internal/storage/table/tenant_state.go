package table

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"ringlog/internal/catalog"
	"ringlog/internal/model"
)

// maxNamedRoots is the number of a tenant's latest roots that a caller need not list again.
const maxNamedRoots = 8

// tenantState is what a node keeps as a caller of one tenant's tables. Service.mutex guards it.
type tenantState struct {
	lastUse time.Time

	// namedRoots is oldest first. lastListing has all objects of the last one, and is the base of the next.
	namedRoots  []*namedRoot
	lastListing *rootDelta

	// layout is the latest known one. The owner counts the successive preloads of its next nodes, the last of which sent preloadedListing.
	layout           layout
	preloadCounts    map[placedTable]int
	preloadedListing *rootDelta

	// openSlices holds the slices of this node, and reservations those that it knows as their owner, by their IDs.
	openSlices   map[uint64]*openSlice
	reservations map[uint64]*reservation
	// partitionReservations has the same reservations by partition.
	partitionReservations map[model.PartitionID][]*reservation
	// transaction allocates the object IDs of this node's slices. It is never committed, and was begun at beginTime.
	transaction *catalog.Transaction
	beginTime   time.Time

	// queue holds the slices that wait for this node as their owner, in the order of their arrival.
	queue          []*queuedSlice
	isCommitting   bool
	nextCommitTime time.Time
}

// updateTenant calls update with Service.mutex held.
func (s *Service) updateTenant(tenant string, update func(*tenantState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := s.tenants[tenant]
	if state == nil {
		state = &tenantState{
			openSlices: map[uint64]*openSlice{}, reservations: map[uint64]*reservation{},
			partitionReservations: map[model.PartitionID][]*reservation{},
		}
		s.tenants[tenant] = state
	}
	state.lastUse = s.environment.MonotonicNow()
	update(state)
}

// selectTenants returns the sorted tenants whose state isSelected accepts.
func (s *Service) selectTenants(isSelected func(*tenantState) bool) (tenants []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for tenant, state := range s.tenants {
		if isSelected(state) {
			tenants = append(tenants, tenant)
		}
	}
	slices.Sort(tenants)
	return tenants
}

// namedRoot is a manifest as a caller sends it to the tables.
type namedRoot struct {
	manifest *catalog.Manifest
	delta    *rootDelta
	// listing is nil, or is delta without a base. It takes megabytes, so only the latest root keeps it.
	listing atomic.Pointer[rootDelta]
}

// listAllObjects returns the root for a table that lacks the base of its delta.
func (r *namedRoot) listAllObjects(ctx context.Context) (*rootDelta, error) {
	if listing := r.listing.Load(); listing != nil {
		return listing, nil
	}
	return listRootSince(ctx, r.manifest, r.delta.Name)
}

// nameRoot returns manifest as a delta from the root that this node has named last, which the tables probably know.
func (s *Service) nameRoot(ctx context.Context, tenant string, manifest *catalog.Manifest) (named *namedRoot, _ error) {
	findRoot := func(state *tenantState) {
		if index := slices.IndexFunc(state.namedRoots, func(known *namedRoot) bool { return known.manifest.HasSameRoot(manifest) }); index >= 0 {
			named = state.namedRoots[index]
		}
	}
	var base *rootDelta
	var baseManifest *catalog.Manifest
	s.updateTenant(tenant, func(state *tenantState) {
		findRoot(state)
		if base = state.lastListing; base != nil {
			baseManifest = state.namedRoots[len(state.namedRoots)-1].manifest
		}
	})
	if named != nil {
		return named, nil
	}
	listing, err := s.listChangedRoot(ctx, manifest, base, baseManifest)
	if err != nil {
		return nil, err
	}
	// The first root of a node names itself as its base. That saves the list if another node has sent the same root.
	created := &namedRoot{manifest: manifest, delta: &rootDelta{Name: listing.Name, Base: new(listing.Name)}}
	if created.listing.Store(listing); base != nil {
		created.delta = listing.subtractBase(base)
	}
	s.updateTenant(tenant, func(state *tenantState) {
		if findRoot(state); named != nil {
			return
		}
		for _, earlier := range state.namedRoots {
			earlier.listing.Store(nil)
		}
		named, state.lastListing = created, listing
		state.namedRoots = append(slices.Delete(state.namedRoots, 0, max(len(state.namedRoots)+1-maxNamedRoots, 0)), created)
	})
	return named, nil
}

// listChangedRoot is listRoot with the help of base, which is nil or the listing of baseManifest.
func (s *Service) listChangedRoot(ctx context.Context, manifest *catalog.Manifest, base *rootDelta, baseManifest *catalog.Manifest,
) (*rootDelta, error) {
	bounds := getRootBounds(manifest, s.environment.Now(), s.config.Horizon)
	if base != nil && bounds.MinSecond >= base.Name.MinSecond {
		// The pages of the base may have been deleted.
		if changes, err := manifest.ListChanges(ctx, baseManifest); err == nil {
			return base.applyChanges(bounds, changes), nil
		}
	}
	return listRootSince(ctx, manifest, bounds)
}
