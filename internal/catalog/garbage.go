package catalog

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"strconv"
	"time"

	"ringlog/internal/bucket"
)

const (
	// maxParallelTreeReads bounds the pages that a collection holds at once.
	maxParallelTreeReads = 16
	// maxSeparateEpochs is the number of open epochs up to which each gets a listing of its own.
	maxSeparateEpochs = 8
)

// objectVisitor receives the objects of a listing.
type objectVisitor = func(ObjectID, bucket.ObjectInfo) error

// listTenantObjects calls visit for each stored data object or page of the tenant.
func (s *Store) listTenantObjects(ctx context.Context, tenant string, visit func(ObjectID, bucket.ObjectInfo) error) error {
	return s.listObjectsByPrefix(ctx, tenant, "", visit)
}

// listObjectsByPrefix is listTenantObjects for the keys whose last component starts with prefix.
func (s *Store) listObjectsByPrefix(ctx context.Context, tenant, prefix string, visit objectVisitor) error {
	return s.bucket.List(ctx, formatTenantPrefix(tenant)+prefix, func(info bucket.ObjectInfo) error {
		if id, isValid := parseObjectKey(tenant, info.Key); isValid {
			return visit(id, info)
		}
		return nil
	})
}

// referenceSet holds the IDs to which a manifest refers, in 8 bytes each. Those are hashes with a new seed, so a
// collision can only hide an unreferenced object from one set.
type referenceSet struct {
	seed   maphash.Seed
	hashes []uint64
}

// readReferences reads all pages of m, the newest first, since those are the first to be replaced and deleted.
func (m *Manifest) readReferences(ctx context.Context) (referenceSet, error) {
	tree := &m.snapshot.Value.Tree
	// The spare capacity is for pages.
	set := referenceSet{maphash.MakeSeed(), make([]uint64, 0, tree.summarize().ObjectCount*33/32)}
	var unread []pageReference
	for pages := []*page{tree}; len(pages) > 0; {
		for _, content := range pages {
			for index := range content.Objects {
				set.hashes = append(set.hashes, maphash.Comparable(set.seed, content.Objects[index].ID))
			}
			for _, child := range content.Children {
				set.hashes, unread = append(set.hashes, maphash.Comparable(set.seed, child.ID)), append(unread, child)
			}
		}
		pages = make([]*page, min(len(unread), maxParallelTreeReads))
		batch := unread[len(unread)-len(pages):]
		readPage := func(ctx context.Context, index int) (err error) {
			pages[index], err = m.store.readPage(ctx, batch[index].ID.formatKey(m.tenant, pageSuffix))
			return err
		}
		if err := m.store.environment.RunUntilError(ctx, len(batch), maxParallelTreeReads, readPage); err != nil {
			return set, err
		}
		unread = unread[:len(unread)-len(batch)]
	}
	slices.Sort(set.hashes)
	return set, nil
}

// selectUnreferenced returns a visitor of a listing that passes the objects outside s to visit.
func (s referenceSet) selectUnreferenced(visit objectVisitor) objectVisitor {
	return func(id ObjectID, info bucket.ObjectInfo) error {
		if _, isReferenced := slices.BinarySearch(s.hashes, maphash.Comparable(s.seed, id)); isReferenced {
			return nil
		}
		return visit(id, info)
	}
}

// ListUnreferenced calls visit for each stored data object or page of the tenant that m does not refer to. This
// includes the objects of transactions in progress, so the result is not safe to delete; see CollectGarbage.
func (m *Manifest) ListUnreferenced(ctx context.Context, visit func(ObjectID, bucket.ObjectInfo) error) error {
	references, err := m.readReferences(ctx)
	if err != nil {
		return err
	}
	return m.store.listTenantObjects(ctx, m.tenant, references.selectUnreferenced(visit))
}

// findBusyEpoch returns the oldest open epoch of m with an unreferenced object that is newer than previousUpload, or
// else the current one. It lists only those epochs, which have a small part of a large tenant's objects.
func (m *Manifest) findBusyEpoch(ctx context.Context, previousUpload time.Time) (busyEpoch uint64, _ error) {
	minEpoch, busyEpoch := m.snapshot.Value.MinEpoch, m.snapshot.Value.Epoch
	prefixes := []string{""}
	if busyEpoch-minEpoch <= maxSeparateEpochs {
		prefixes = nil
		for epoch := minEpoch; epoch < busyEpoch; epoch++ {
			prefixes = append(prefixes, strconv.FormatUint(epoch, 10)+"-")
		}
	}
	references, err := m.readReferences(ctx)
	visit := references.selectUnreferenced(func(id ObjectID, info bucket.ObjectInfo) error {
		if id.Epoch >= minEpoch && info.Modified.After(previousUpload) {
			busyEpoch = min(busyEpoch, id.Epoch)
		}
		return nil
	})
	for index := 0; index < len(prefixes) && err == nil; index++ {
		err = m.store.listObjectsByPrefix(ctx, m.tenant, prefixes[index], visit)
	}
	return busyEpoch, err
}

// CollectionMode selects which epochs CollectGarbage closes.
type CollectionMode int

const (
	// CollectPreviousEpochs spares transactions that began since the previous collection, or that have uploaded an object
	// since the Store's previous one. Garbage is therefore reported by the second collection after its epoch's last upload.
	CollectPreviousEpochs CollectionMode = iota
	// CollectAllEpochs reports all garbage, and makes every transaction in progress fail with ErrUploadAgain.
	CollectAllEpochs
)

// errObjectFound ends a listing at its first result.
var errObjectFound = errors.New("object found")

// CollectGarbage calls visit with keys of the tenant that no present or future manifest refers to. The caller may
// delete them at any later time, and waits for the deletion delay only for the sake of running queries and backups.
//
// It first closes epochs by conditional PUT, and then reports the objects of closed epochs that the resulting
// manifest does not refer to. A commit before that PUT is in that manifest, and a commit after it is refused (I7).
func (s *Store) CollectGarbage(ctx context.Context, tenant string, mode CollectionMode, visit func(key string) error,
) error {
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil || manifest.Version() == 0 {
		return err
	}
	minEpoch := manifest.snapshot.Value.Epoch
	nextEpoch := minEpoch + 1
	stopListing := func(ObjectID, bucket.ObjectInfo) error { return errObjectFound }
	previousUpload, hasPreviousUpload := s.lastUploads.LoadAndDelete(tenant)
	if hasPreviousUpload && mode == CollectPreviousEpochs {
		// A transaction that takes longer than two collections would otherwise never commit.
		if minEpoch, err = manifest.findBusyEpoch(ctx, previousUpload.(time.Time)); err != nil {
			return err
		}
	} else if err = manifest.ListUnreferenced(ctx, stopListing); !errors.Is(err, errObjectFound) {
		return err // Most tenants have no garbage, and then need no PUT.
	}
	if mode == CollectAllEpochs {
		nextEpoch += maxEpochLead
		minEpoch = nextEpoch
	}
	if manifest, err = manifest.raiseEpochs(ctx, nextEpoch, minEpoch); err != nil {
		return err
	}
	var abandonedEpoch uint64
	var lastUpload time.Time
	err = manifest.ListUnreferenced(ctx, func(id ObjectID, info bucket.ObjectInfo) error {
		if id.Epoch < manifest.snapshot.Value.MinEpoch {
			return visit(info.Key)
		}
		if info.Modified.After(lastUpload) {
			lastUpload = info.Modified
		}
		if s.environment.Now().Sub(info.Modified) > abandonedRebuildAge {
			abandonedEpoch = max(abandonedEpoch, id.Epoch)
		}
		return nil
	})
	if err == nil && !lastUpload.IsZero() {
		s.lastUploads.Store(tenant, lastUpload)
	}
	if err == nil && abandonedEpoch > manifest.snapshot.Value.Epoch {
		_, err = manifest.raiseEpochs(ctx, abandonedEpoch+1, 0)
	}
	return err
}

// abandonedRebuildAge is the age from which the copies of a rebuild, whose epoch is far above the manifest's, are assumed
// to be abandoned. The next collection then closes their epoch. A rebuild that is still running starts again.
const abandonedRebuildAge = 24 * time.Hour

// raiseEpochs returns a successor of m whose root has at least the given Epoch and MinEpoch.
func (m *Manifest) raiseEpochs(ctx context.Context, epoch, minEpoch uint64) (*Manifest, error) {
	return m.update(ctx, func(current *Manifest, _ bool) (*root, error) {
		next := current.snapshot.Value
		if next.Epoch >= epoch && next.MinEpoch >= minEpoch {
			return nil, nil
		}
		next.Epoch, next.MinEpoch = max(next.Epoch, epoch), max(next.MinEpoch, minEpoch)
		return &next, nil
	})
}
