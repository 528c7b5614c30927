package catalog

import (
	"context"
	"fmt"
	"slices"

	"ringlog/internal/bucket"
)

// RecordPurge copies the PurgeDigest of objects to those of them that the manifest still lists. It returns the keys of the
// replaced pages. A digest describes immutable content, so it needs no precondition.
func (s *Store) RecordPurge(ctx context.Context, tenant string, objects []Object) (obsoleteKeys []string, err error) {
	purged := make(map[ObjectID]*Object, len(objects))
	for index := range objects {
		purged[objects[index].ID] = &objects[index]
	}
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil {
		return nil, err
	}
	_, err = manifest.update(ctx, func(current *Manifest, _ bool) (next *root, err error) {
		obsoleteKeys = nil
		// The other fields come from current, since a node of cluster version 2 may have changed them.
		listed, err := current.ListObjects(ctx, GetTimeRange(objects))
		listed = slices.DeleteFunc(listed, func(object Object) bool { return purged[object.ID] == nil })
		if err != nil || len(listed) == 0 {
			return nil, err
		}
		slices.SortFunc(listed, compareObjects)
		edited := slices.Clone(listed)
		for index := range edited {
			edited[index].PurgeDigest = purged[edited[index].ID].PurgeDigest
		}
		// applyChange would refuse the objects of closed epochs, although no collection deletes a listed one.
		next = new(current.snapshot.Value)
		editor := treeEditor{base: current}
		next.Tree, err = editor.editRoot(ctx, edited, listed)
		obsoleteKeys = editor.replacedPages
		return next, err
	})
	if err != nil {
		return nil, err
	}
	return obsoleteKeys, nil
}

// CheckNoDataObjects fails if a data object of tenant is stored, whether or not the manifest lists it.
func (s *Store) CheckNoDataObjects(ctx context.Context, tenant string) error {
	return s.listTenantObjects(ctx, tenant, func(_ ObjectID, info bucket.ObjectInfo) error {
		if IsDataKey(tenant, info.Key) {
			return fmt.Errorf("object %s is still stored", info.Key)
		}
		return nil
	})
}
