package catalog

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// maxReferencesPerPass bounds the hashes of referenced IDs in memory to 16 MiB. A larger manifest is compared with the
// bucket in several passes, each for the hashes with one remainder.
const maxReferencesPerPass = 1 << 21

// listTenantObjects calls visit for each stored data object or page of the tenant.
func (s *Store) listTenantObjects(ctx context.Context, tenant string, visit func(ObjectID, bucket.ObjectInfo) error) error {
	return s.bucket.List(ctx, formatTenantPrefix(tenant), func(info bucket.ObjectInfo) error {
		if id, isValid := parseObjectKey(tenant, info.Key); isValid {
			return visit(id, info)
		}
		return nil
	})
}

// ListUnreferenced calls visit for each stored data object or page of the tenant that m does not refer to. This
// includes the objects of transactions in progress, so the result is not safe to delete; see CollectGarbage.
//
// It compares 64-bit hashes with a new seed, so a collision can only omit an unreferenced object from one call.
func (m *Manifest) ListUnreferenced(ctx context.Context, visit func(ObjectID, bucket.ObjectInfo) error) error {
	tree, seed := &m.snapshot.Value.Tree, maphash.MakeSeed()
	objectCount := uint64(tree.summarize().ObjectCount)
	passCount := objectCount/maxReferencesPerPass + 1
	// The spare capacity is for pages, and for passes that are larger than the mean.
	referenced := make([]uint64, 0, objectCount/passCount*33/32)
	for pass := range passCount {
		referenced = referenced[:0]
		addReference := func(id ObjectID) {
			if hash := maphash.Comparable(seed, id); hash%passCount == pass {
				referenced = append(referenced, hash)
			}
		}
		_, err := m.walkPages(ctx, tree, Filter{TimeRange: model.AllTime}, func(visited *page) bool {
			for index := range visited.Objects {
				addReference(visited.Objects[index].ID)
			}
			for _, child := range visited.Children {
				addReference(child.ID)
			}
			return true
		})
		if err != nil {
			return err
		}
		slices.Sort(referenced)
		err = m.store.listTenantObjects(ctx, m.tenant, func(id ObjectID, info bucket.ObjectInfo) error {
			hash := maphash.Comparable(seed, id)
			if _, isReferenced := slices.BinarySearch(referenced, hash); isReferenced || hash%passCount != pass {
				return nil
			}
			return visit(id, info)
		})
		if err != nil {
			return err
		}
	}
	return nil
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
	previousUpload, hasPreviousUpload := s.lastUploads.LoadAndDelete(tenant)
	hasUnreferenced := false
	err = manifest.ListUnreferenced(ctx, func(id ObjectID, info bucket.ObjectInfo) error {
		hasUnreferenced = true
		if !hasPreviousUpload || mode == CollectAllEpochs {
			return errObjectFound
		}
		// A transaction that takes longer than two collections would otherwise never commit.
		if id.Epoch >= manifest.snapshot.Value.MinEpoch && info.Modified.After(previousUpload.(time.Time)) {
			minEpoch = min(minEpoch, id.Epoch)
		}
		return nil
	})
	// Most tenants have no garbage, and then need no PUT.
	if !hasUnreferenced || err != nil && !errors.Is(err, errObjectFound) {
		return err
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
