package catalog

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlog/internal/model"
)

// DigestDeletions identifies what deletions select within the time range of o, in any order. It is 0 if that is nothing.
func (o *Object) DigestDeletions(deletions []model.Deletion) (digest uint64) {
	for index := range deletions {
		deletion := &deletions[index]
		overlap := deletion.TimeRange.Intersect(o.Section.TimeRange)
		if overlap.IsEmpty() {
			continue
		}
		var bounds [16]byte
		binary.LittleEndian.PutUint64(bounds[:], uint64(overlap.Min))
		binary.LittleEndian.PutUint64(bounds[8:], uint64(overlap.Max))
		hash := xxh3.HashStringSeed(deletion.Query, xxh3.Hash(bounds[:]))
		for _, selector := range deletion.ExemptSelectors {
			hash = xxh3.HashStringSeed(selector, hash)
		}
		digest += hash
	}
	return digest
}

// IsPurged reports whether deletions are known to select no entry of o. Any writer may commit a deleted entry, however late
// (T15), so the state of a request never shows that.
func (o *Object) IsPurged(deletions []model.Deletion) bool {
	digest := o.DigestDeletions(deletions)
	return digest == 0 || digest == o.PurgeDigest
}

// RecordPurge copies the PurgeDigest of objects to those of them that the manifest still lists. It returns the keys of the
// replaced pages.
func (s *Store) RecordPurge(ctx context.Context, tenant string, objects []Object) (obsoleteKeys []string, err error) {
	purged := make(map[ObjectID]*Object, len(objects))
	timeRange := model.EmptyTimeRange
	for index := range objects {
		purged[objects[index].ID] = &objects[index]
		timeRange = timeRange.Union(objects[index].Section.TimeRange)
	}
	manifest, err := s.ReadManifest(ctx, tenant)
	if err != nil {
		return nil, err
	}
	_, err = manifest.update(ctx, func(current *Manifest, _ bool) (next *root, err error) {
		obsoleteKeys = nil
		// The other fields come from current, since CommitChecks may have changed them.
		listed, err := current.ListObjects(ctx, timeRange)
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
