package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"ringlog/internal/bucket"
	"ringlog/internal/bucket/document"
	"ringlog/internal/model"
	"ringlog/internal/status"
)

// ObjectCopier sets Section, IsDense, IsJoined and the key bounds of object, which has its key and size, from the stored
// object, and copies that to targetKey. For AdoptUnlistedObjects it may instead skip the object, and then leaves Section empty.
type ObjectCopier func(ctx context.Context, object *Object, targetKey string) error

// manifestRebuild is one attempt to rebuild a manifest.
type manifestRebuild struct {
	store  *Store
	tenant string
	// epoch is that of the copies and of the new root. It exceeds the epoch of every stored object.
	epoch uint64
	// pages holds the pages that were read, and nil for those of the first manifest that are missing or corrupt.
	pages map[ObjectID]*page
}

// RebuildManifest replaces a tenant's manifest by one that has the entries of every stored data object, each object as an
// unchecked sorted run of its own. The new epoch refuses every transaction in progress. An interrupted call changes no query.
//
// An object that no readable part of the manifest lists may be in a deletion queue, so the result lists a copy of it under
// a new key. If it is deleted before it is copied, the objects that replaced it have its entries. If the root is intact,
// writers may commit meanwhile, and their changes are applied to the result.
//
// It returns status.NotFound if the bucket has nothing of tenant.
func (s *Store) RebuildManifest(ctx context.Context, tenant string, copyObject ObjectCopier) error {
	ctx = bucket.WithRepeatedReads(ctx)
	rootDocument := s.getRootDocument(tenant)
	state, err := rootDocument.ReadStoredState(ctx)
	if err != nil {
		return err
	}
	epoch := max(rootDocument.GetReplacementVersion(state, s.environment.Now()), state.Document.Value.Epoch+maxEpochLead+1)
	r := manifestRebuild{store: s, tenant: tenant, epoch: epoch, pages: map[ObjectID]*page{}}
	var live map[ObjectID]Object
	base, err := s.ReadManifest(ctx, tenant)
	if err == nil {
		live, err = r.listReadableObjects(ctx, base, true)
	}
	if err != nil && !IsDamage(err) {
		return err
	}
	stored, err := r.listDataObjects(ctx)
	if err != nil {
		return err
	}
	deferred, err := s.ListDeferred(ctx, tenant)
	if err != nil {
		return err
	}
	if !state.Document.Exists() && !state.Marker.Exists() && len(stored)+len(deferred) == 0 && base != nil {
		return status.Errorf(status.NotFound,
			"the bucket has no manifest and no object of tenant %q; if a node reports the manifest as missing, use that node's --url", tenant)
	}
	objects, err := r.collectObjects(ctx, stored, live, copyObject)
	if err != nil {
		return err
	}
	rebuilt := root{Epoch: r.epoch, MinEpoch: r.epoch, Ingestion: IngestionCounter{ResetVersion: r.epoch}}
	if rebuilt.Tree, err = r.editTree(ctx, rebuilt, objects, nil); err != nil {
		return err
	}
	// The marker may have been lost with its deferrals, and a corrupt one records none.
	hasDeferral := len(deferred) > 0 || state.IsMarkerCorrupt
	if base == nil {
		rebuilt.Expiries = []model.Expiry{model.NewUnknownExpiry(getUnknownEnd(s.environment.Now()))}
		rebuilt.Removals = s.editRemovalRecord(&rebuilt, func(*RemovalRecord) {})
		err = r.replaceRoot(ctx, state, r.epoch, rebuilt, hasDeferral)
	} else {
		err = r.commitWithRetry(ctx, rebuilt, objects, live, hasDeferral)
	}
	if err != nil {
		return err
	}
	return s.InvalidateOnAllNodes(ctx, tenant)
}

type rootState = document.StoredState[root, markerPayload]

// replaceRoot is ReplaceValue for the root. With hasDeferral, the same write of the marker records a deferral.
func (r *manifestRebuild) replaceRoot(ctx context.Context, state rootState, version uint64, rebuilt root, hasDeferral bool) error {
	rootDocument := r.store.getRootDocument(r.tenant)
	if hasDeferral {
		rootDocument.UpdatePayload = func(previous versionMarker, marked root) markerPayload {
			previous.Payload.DeferralCount++
			return updateRootPayload(previous, marked)
		}
	}
	return rootDocument.ReplaceValue(ctx, state, version, rebuilt)
}

// listReadableObjects returns the objects of manifest, except those below a missing or corrupt page. Such a page is an
// error unless isFirst, or the first call has found it.
func (r *manifestRebuild) listReadableObjects(ctx context.Context, manifest *Manifest, isFirst bool) (map[ObjectID]Object, error) {
	objects := map[ObjectID]Object{}
	for pending := []*page{&manifest.snapshot.Value.Tree}; len(pending) > 0; pending = pending[1:] {
		for _, object := range pending[0].Objects {
			objects[object.ID] = object
		}
		for _, reference := range pending[0].Children {
			child, isKnown := r.pages[reference.ID]
			if !isKnown {
				var err error
				if child, err = r.store.readPage(ctx, reference.ID.formatKey(r.tenant, pageSuffix)); err != nil && (!isFirst || !IsDamage(err)) {
					return nil, err
				}
				r.pages[reference.ID] = child
			}
			if child != nil {
				pending = append(pending, child)
			}
		}
	}
	return objects, nil
}

// listDataObjects returns the stored data objects with their IDs and sizes, and raises r.epoch above every stored one.
func (r *manifestRebuild) listDataObjects(ctx context.Context) (objects []Object, err error) {
	err = r.store.listTenantObjects(ctx, r.tenant, func(id ObjectID, info bucket.ObjectInfo) error {
		r.epoch = max(r.epoch, id.Epoch+1)
		if strings.HasSuffix(info.Key, dataSuffix) {
			objects = append(objects, Object{ID: id, Section: model.Section{Tenant: r.tenant}, Size: info.Size})
		}
		return nil
	})
	return objects, err
}

// collectObjects returns the elements of live that are stored, and copies of the other stored objects.
func (r *manifestRebuild) collectObjects(ctx context.Context, stored []Object, live map[ObjectID]Object, copyObject ObjectCopier) ([]Object, error) {
	// A copy keeps the writer and the sequence of its source, so earlier rebuilds do not multiply the work.
	var objects []Object
	sourcesByTarget := map[ObjectID][]Object{}
	isListed := map[ObjectID]bool{}
	for _, object := range stored {
		target := ObjectID{Epoch: r.epoch, Writer: object.ID.Writer, Sequence: object.ID.Sequence}
		if listed, isLive := live[object.ID]; isLive {
			objects = append(objects, r.store.resetObject(listed))
			isListed[target] = true
		} else {
			sourcesByTarget[target] = append(sourcesByTarget[target], object)
		}
	}
	targets := slices.DeleteFunc(slices.SortedFunc(maps.Keys(sourcesByTarget), CompareObjectIDs), func(id ObjectID) bool { return isListed[id] })
	copies := make([][]Object, len(targets))
	err := r.store.environment.RunUntilError(ctx, len(targets), maxParallelPageReads, func(ctx context.Context, index int) error {
		for _, object := range sourcesByTarget[targets[index]] {
			if err := copyObject(ctx, &object, targets[index].formatKey(r.tenant, dataSuffix)); !errors.Is(err, bucket.ErrNotFound) {
				object.ID = targets[index]
				copies[index] = []Object{object}
				return err
			}
		}
		return nil
	})
	for _, object := range slices.Concat(copies...) {
		objects = append(objects, r.store.resetObject(object))
	}
	return objects, err
}

// resetObject returns object as an unchecked sorted run of its own.
func (s *Store) resetObject(object Object) Object {
	environment := s.environment
	return Object{
		ID: object.ID, Section: object.Section, Size: object.Size, MinKey: object.MinKey, MaxKey: object.MaxKey, IsDense: object.IsDense,
		IsJoined: object.IsJoined, SortedRun: max(environment.Random(), 1), CreatedAt: environment.Now().Unix(),
	}
}

// editTree returns the tree of base with added and without removed, and sorts both.
func (r *manifestRebuild) editTree(ctx context.Context, base root, added, removed []Object) (page, error) {
	slices.SortFunc(added, compareObjects)
	slices.SortFunc(removed, compareObjects)
	editor := treeEditor{base: r.store.newManifest(r.tenant, rootSnapshot{Value: base})}
	return editor.editRoot(ctx, added, removed)
}

// commitWithRetry replaces the root by rebuilt, which lists objects, with the changes of the commits since the
// manifest that listed live. Only those changes cost requests, so an attempt is about as short as a commit.
func (r *manifestRebuild) commitWithRetry(ctx context.Context, rebuilt root, objects []Object, live map[ObjectID]Object, hasDeferral bool) error {
	const maxCommitAttempts = 40
	isStored := map[ObjectID]bool{}
	for index := range objects {
		isStored[objects[index].ID] = true
	}
	for attempt := 1; ; attempt++ {
		manifest, err := r.store.ReadManifest(ctx, r.tenant)
		if IsDamage(err) {
			return errors.Join(ErrSuperseded, err)
		}
		if err != nil {
			return err
		}
		if manifest.snapshot.Value.Epoch >= r.epoch {
			return fmt.Errorf("%w: the manifest has reached epoch %d", ErrSuperseded, r.epoch)
		}
		current, err := r.listReadableObjects(ctx, manifest, false)
		if err != nil {
			return err
		}
		var added, removed, missing []Object
		for _, id := range slices.SortedFunc(maps.Keys(current), CompareObjectIDs) {
			if _, wasLive := live[id]; !wasLive {
				added = append(added, r.store.resetObject(current[id]))
			} else if !isStored[id] {
				missing = append(missing, current[id])
			}
		}
		for _, object := range objects {
			if _, isLive := current[object.ID]; !isLive && object.ID.Epoch < r.epoch {
				removed = append(removed, object)
			}
		}
		next := rebuilt
		replaced := &manifest.snapshot.Value
		next.Expiries = replaced.Expiries
		next.Removals = r.store.editRemovalRecord(replaced, func(record *RemovalRecord) { record.addLostObjects(missing) })
		if next.Tree, err = r.editTree(ctx, rebuilt, added, removed); err != nil {
			return err
		}
		// The replaced root may be the only record of a deferral.
		hasDeferral = hasDeferral || manifest.deferralCount > 0
		err = r.replaceRoot(ctx, rootState{Document: manifest.snapshot}, max(r.epoch, manifest.Version()+1), next, hasDeferral)
		if !errors.Is(err, ErrSuperseded) || attempt == maxCommitAttempts {
			return err
		}
	}
}
