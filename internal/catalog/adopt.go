package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/block"
	"ringlog/internal/bucket"
	"ringlog/internal/model"
)

// ListMissingObjects returns the objects of m that are not stored.
func (m *Manifest) ListMissingObjects(ctx context.Context) (missing []Object, _ error) {
	isStored := map[ObjectID]bool{}
	err := m.store.listTenantObjects(ctx, m.tenant, func(id ObjectID, _ bucket.ObjectInfo) error {
		isStored[id] = true
		return nil
	})
	if err != nil {
		return nil, err
	}
	for object, err := range m.ScanObjects(ctx, Filter{TimeRange: model.AllTime}) {
		if err != nil {
			return nil, err
		}
		if !isStored[object.ID] {
			missing = append(missing, object)
		}
	}
	return missing, nil
}

// ClearSources returns a successor of m that names no level-0 object, so that no publication skips one.
func (m *Manifest) ClearSources(ctx context.Context) (*Manifest, error) {
	return m.update(ctx, func(current *Manifest, _ bool) (*root, error) {
		next := current.snapshot.Value
		if len(next.Sources) == 0 {
			return nil, nil
		}
		next.Sources = nil
		return &next, nil
	})
}

// IsEpochClosed reports whether no successor of m can add the object id.
func (m *Manifest) IsEpochClosed(id ObjectID) bool { return id.Epoch < m.snapshot.Value.MinEpoch }

// AdoptUnlistedObjects adds to m a copy of each stored data object that a later version may have listed: those that it does not
// list, and whose epoch it has not closed, or with includesClosed all of them. Replaced and uncommitted objects are among them,
// and only add duplicates. It then closes their epochs, so that a second call without includesClosed copies nothing.
//
// It skips corrupt objects, and returns their keys. It then closes no epoch, so that a call after their repair adopts them.
// measureCredit is the Change.MeasureCredit of the copies, which may have entries that m has removed.
func (m *Manifest) AdoptUnlistedObjects(ctx context.Context, includesClosed bool, measureCredit CreditFunc, copyObject ObjectCopier,
) (corruptKeys []string, err error) {
	// A copy keeps the writer and the sequence of its source, so the copies of a failed call do not multiply the work.
	unlisted := map[ObjectID][]Object{}
	nextEpoch := m.snapshot.Value.Epoch + 1
	err = m.ListUnreferenced(ctx, func(id ObjectID, info bucket.ObjectInfo) error {
		if (includesClosed || !m.IsEpochClosed(id)) && strings.HasSuffix(info.Key, dataSuffix) {
			origin := ObjectID{Writer: id.Writer, Sequence: id.Sequence}
			unlisted[origin] = append(unlisted[origin], Object{ID: id, Section: model.Section{Tenant: m.tenant}, Size: info.Size})
			nextEpoch = max(nextEpoch, id.Epoch+1)
		}
		return nil
	})
	if err != nil || len(unlisted) == 0 {
		return nil, err
	}
	// The copies get an epoch of their own, which stays open.
	manifest, err := m.raiseEpochs(ctx, nextEpoch, 0)
	if err != nil {
		return nil, err
	}
	transaction := &Transaction{Manifest: manifest}
	origins := slices.SortedFunc(maps.Keys(unlisted), CompareObjectIDs)
	copies, corrupt := make([][]Object, len(origins)), make([][]string, len(origins))
	err = m.store.environment.RunUntilError(ctx, len(origins), maxParallelPageReads, func(ctx context.Context, index int) error {
		target := origins[index]
		target.Epoch = nextEpoch
		for _, object := range unlisted[origins[index]] {
			switch err := copyObject(ctx, &object, target.formatKey(m.tenant, dataSuffix)); {
			case err == nil && object.Section.EntryCount == 0:
				continue
			case err == nil:
				object.ID = target
				copies[index], corrupt[index] = []Object{m.store.resetObject(object)}, nil
				return nil
			case errors.Is(err, block.ErrCorrupt):
				corrupt[index] = append(corrupt[index], object.Key())
			case !errors.Is(err, bucket.ErrNotFound):
				return err
			}
		}
		return nil
	})
	if added := slices.Concat(copies...); err == nil && len(added) > 0 {
		// Garbage collection deletes the replaced pages.
		_, err = transaction.Commit(ctx, Change{Add: added, MeasureCredit: measureCredit})
	}
	corruptKeys = slices.Concat(corrupt...)
	if err == nil && len(corruptKeys) == 0 {
		_, err = manifest.raiseEpochs(ctx, nextEpoch, nextEpoch)
	}
	return corruptKeys, err
}
