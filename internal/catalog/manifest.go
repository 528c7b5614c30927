package catalog

import (
	"context"
	"errors"
	"iter"
	"slices"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
)

// root is the part of a manifest that changes by conditional PUT.
type root struct {
	_ struct{} `cbor:",toarray"`
	// Epoch is the epoch of newly allocated object IDs.
	Epoch uint64
	// MinEpoch is the oldest epoch whose objects may still be added. Invariant: MinEpoch <= Epoch; neither decreases.
	MinEpoch uint64
	Tree     page
	// Sources lists recently committed level-0 objects, least recent partition first. It only prevents redundant
	// copies, so it may omit any of them.
	Sources []Source
	// RemovalCount counts the commits that have removed an object.
	RemovalCount uint64
	// SourceCount counts the IDs that commits have added to Sources.
	SourceCount uint64
	// DeferralVersion is the latest version that recorded a deferral because the version marker was corrupt. A marker
	// counts that deferral when it reaches this version.
	DeferralVersion uint64
	Ingestion       IngestionCounter
	// Expiries is least recent first.
	Expiries []model.Expiry
	// Removals is immutable. Only formats 5 and 6 have it.
	Removals *RemovalRecord `cbor:"-"`
}

// emptyRootVersion is the version that Begin creates. Its content is always the same, so it needs no mark.
const emptyRootVersion = 1

type rootSnapshot = document.Snapshot[root]

// Source names level-0 objects of one partition.
type Source struct {
	_         struct{} `cbor:",toarray"`
	Partition model.PartitionID
	IDs       model.IDSet
}

func (r *root) estimateMemory() int {
	const idRangeBytes = 32
	const expiryBytes = 128
	size := r.Tree.estimateMemory() + len(r.Expiries)*expiryBytes
	if r.Removals != nil {
		size += (1 + len(r.Removals.Deletions)) * expiryBytes
	}
	for _, source := range r.Sources {
		size += (1 + len(source.IDs)) * idRangeBytes
	}
	return size
}

func (r *root) getSourceIDs(partition model.PartitionID) model.IDSet {
	for _, source := range r.Sources {
		if source.Partition == partition {
			return source.IDs
		}
	}
	return nil
}

// maxSources bounds root.Sources. It covers the largest shard.
const maxSources = 1024

// addSources replaces r.Sources, which it does not modify, and reports whether any of the added IDs is new.
func (r *root) addSources(added []Source, published map[model.PartitionID]model.IDSet) (hasNewID bool) {
	for _, source := range added {
		known := r.getSourceIDs(source.Partition)
		newCount := source.IDs.Subtract(known).Len()
		r.SourceCount += uint64(newCount)
		hasNewID = hasNewID || newCount > 0
		source.IDs = source.IDs.Union(known.Subtract(published[source.Partition]))
		r.Sources = append(slices.DeleteFunc(slices.Clone(r.Sources), func(other Source) bool {
			return other.Partition == source.Partition
		}), source)
	}
	r.Sources = r.Sources[max(0, len(r.Sources)-maxSources):]
	return hasNewID
}

// Manifest is an immutable snapshot of a tenant's set of data objects.
//
// Its objects and pages are deleted once they have been replaced for the deletion delay. A reader that gets
// bucket.ErrNotFound for one of them calls Invalidate and gets the manifest again.
type Manifest struct {
	store    *Store
	tenant   string
	snapshot rootSnapshot
	// deferralCount is that of the version marker if the manifest may lack deferred sections, and otherwise 0.
	deferralCount uint64
	// deferred is the Deferred of the version marker.
	deferred []Source
	// usesPageCopies makes listings read pages from Peers before they try the bucket.
	usesPageCopies bool
}

func (s *Store) newManifest(tenant string, snapshot rootSnapshot) *Manifest {
	return &Manifest{store: s, tenant: tenant, snapshot: snapshot}
}

// ReadManifest reads a tenant's current manifest from the bucket. A tenant that never had one has an empty manifest. A
// root that is missing or older than it has been is document.ErrDamaged (I10).
func (s *Store) ReadManifest(ctx context.Context, tenant string) (*Manifest, error) {
	return s.readManifest(ctx, tenant, rootSnapshot{})
}

// ReadUnverifiedManifest is ReadManifest with one request. It may return a damaged manifest, so it serves only to
// decide whether a transaction is needed.
func (s *Store) ReadUnverifiedManifest(ctx context.Context, tenant string) (*Manifest, error) {
	current, err := s.getRootDocument(tenant).Read(ctx, rootSnapshot{})
	return s.newManifest(tenant, current), err
}

func (s *Store) readManifest(ctx context.Context, tenant string, previous rootSnapshot) (*Manifest, error) {
	if err := model.ValidateTenantID(tenant); err != nil {
		return nil, err
	}
	rootDocument := s.getRootDocument(tenant)
	// The listings of the marker and of the objects confirm that a tenant is new. Any other missing root needs its own.
	current, marker, err := rootDocument.ReadVerified(bucket.WithUnverifiedAbsence(ctx, rootDocument.Key), previous)
	if errors.Is(err, document.ErrDamaged) && !current.Exists() {
		current, marker, err = rootDocument.ReadVerified(ctx, previous)
	}
	if err == nil && !current.Exists() {
		// Begin creates the root before the first upload, so any object proves that the root has existed.
		err = s.listTenantObjects(ctx, tenant, func(ObjectID, bucket.ObjectInfo) error { return errObjectFound })
		if errors.Is(err, errObjectFound) {
			current, marker, err = rootDocument.ReadVerified(ctx, rootSnapshot{Version: emptyRootVersion})
		}
	}
	if err != nil {
		return nil, err
	}
	manifest := s.newManifest(tenant, current)
	manifest.deferred = marker.Value.Payload.Deferred
	if count := current.Value.countDeferrals(marker.Value); count > marker.Value.Payload.CoveredDeferralCount {
		manifest.deferralCount = count
	}
	return manifest, nil
}

// Version increases with each change of the manifest. It is 0 for a tenant without a stored manifest.
func (m *Manifest) Version() uint64 { return m.snapshot.Version }

// ListSources returns the level-0 objects of each partition's latest publications. Unless isComplete, it may omit whole
// partitions. The caller must not modify the result.
func (m *Manifest) ListSources() (sources []Source, isComplete bool) {
	return m.snapshot.Value.Sources, len(m.snapshot.Value.Sources) < maxSources
}

// ListSourcesSince returns level-0 objects that were committed after previous. If isComplete, every entry of m is in
// previous or in one of them.
func (m *Manifest) ListSourcesSince(previous *Manifest) (added []Source, isComplete bool) {
	current, earlier := &m.snapshot.Value, &previous.snapshot.Value
	expectedCount := earlier.SourceCount
	for _, source := range current.Sources {
		if source.IDs = source.IDs.Subtract(earlier.getSourceIDs(source.Partition)); len(source.IDs) > 0 {
			added = append(added, source)
			expectedCount += uint64(source.IDs.Len())
		}
	}
	// A rebuild restarts the count, and changes the epoch.
	return added, current.SourceCount == expectedCount && current.Epoch == earlier.Epoch
}

// GetSourceIDs returns level-0 objects of the partition whose entries the manifest is known to cover.
func (m *Manifest) GetSourceIDs(partition model.PartitionID) model.IDSet {
	return m.snapshot.Value.getSourceIDs(partition)
}

// ListObjects returns the objects whose time range overlaps timeRange. It reads each level of pages in parallel.
func (m *Manifest) ListObjects(ctx context.Context, timeRange model.TimeRange) ([]Object, error) {
	objects, _, err := m.ListLeadingObjects(ctx, timeRange, ListLimit{})
	return objects, err
}

// Filter selects objects of a manifest.
type Filter struct {
	// TimeRange selects the objects that overlap it or, with IsContained, those that lie entirely within it.
	TimeRange   model.TimeRange
	IsContained bool
	SkipSealed  bool
}

func (f Filter) selectsObject(object *Object) bool {
	timeRange := object.Section.TimeRange
	return timeRange.Overlaps(f.TimeRange) && (!f.IsContained || f.TimeRange.ContainsRange(timeRange)) &&
		(!f.SkipSealed || !object.IsSealed)
}

// maySelectFrom reports whether f may select an object below reference.
func (f Filter) maySelectFrom(reference *pageReference) bool {
	return reference.TimeRange.Overlaps(f.TimeRange) && (!f.IsContained || reference.First.MaxTime <= f.TimeRange.Max) &&
		(!f.SkipSealed || reference.UnsealedCount > 0)
}

// ScanObjects yields the objects that filter selects, or one error. Unlike ListObjects, it holds one page per level
// in memory and bypasses the cache, which suits background work on large manifests.
func (m *Manifest) ScanObjects(ctx context.Context, filter Filter) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		_, err := m.walkPages(ctx, &m.snapshot.Value.Tree, filter, func(visited *page) bool {
			for _, object := range visited.Objects {
				if filter.selectsObject(&object) && !yield(object, nil) {
					return false
				}
			}
			return true
		})
		if err != nil {
			yield(Object{}, err)
		}
	}
}

// walkPages calls visit for each page below parent that filter may select objects from, then for parent. It stops,
// and returns false, when visit returns false or a read fails.
func (m *Manifest) walkPages(ctx context.Context, parent *page, filter Filter, visit func(*page) bool) (bool, error) {
	for _, reference := range parent.Children {
		if !filter.maySelectFrom(&reference) {
			continue
		}
		child, err := m.store.readPage(ctx, reference.ID.formatKey(m.tenant, pageSuffix))
		if err != nil {
			return false, err
		}
		if isComplete, err := m.walkPages(ctx, child, filter, visit); !isComplete {
			return false, err
		}
	}
	return visit(parent), nil
}

// containsObject reports whether the subtree of parent lists the object with key.
func (m *Manifest) containsObject(ctx context.Context, parent *page, key sortKey) (bool, error) {
	_, isFound := slices.BinarySearchFunc(parent.Objects, key, compareObjectToKey)
	if isFound || len(parent.Children) == 0 {
		return isFound, nil
	}
	index, isFirst := slices.BinarySearchFunc(parent.Children, key, func(child pageReference, key sortKey) int {
		return compareSortKeys(child.First, key)
	})
	if isFirst || index == 0 {
		return isFirst, nil
	}
	child, err := m.store.getPage(ctx, m.tenant, parent.Children[index-1].ID)
	if err != nil {
		return false, err
	}
	return m.containsObject(ctx, child, key)
}
