package snapshot

import (
	"context"

	"ringlog/internal/block"
	"ringlog/internal/catalog"
	"ringlog/internal/status"
)

// ObjectBudget accounts for the memory of a list of objects.
type ObjectBudget struct {
	// Reserve is called before a listing of over UnaccountedCount objects, with an upper bound of their number. Its error is that
	// of the snapshot.
	Reserve          func(ctx context.Context, count int64) error
	UnaccountedCount int64
	// An estimate above MaxEstimatedCount is replaced by the number of selected objects, unless that exceeds MaxCount. For a
	// request with bounded Keys or Resolve, which the estimate ignores, so is one above UnaccountedCount.
	MaxEstimatedCount, MaxCount int64
}

func (r *Request) selectsObject(object *catalog.Object) bool {
	// Empty keys are unknown bounds.
	return (len(object.MaxKey) == 0 || r.Keys.Overlaps(object.MinKey, object.MaxKey)) && (r.IsNeeded == nil || r.IsNeeded(object))
}

func (r *Request) newManifestError(cause error) error {
	return status.Errorf(status.Unavailable, "reading the manifest of tenant %s: %w", r.Tenant, cause)
}

// listManifest adds the objects of manifest that r selects to sources. Its error wraps bucket.ErrNotFound if a page is deleted.
func (r *Request) listManifest(ctx context.Context, manifest *catalog.Manifest, sources *Snapshot) (err error) {
	isListed := false
	if r.ListObjects != nil {
		isListed, err = r.ListObjects(ctx, manifest, r.newObjectAdder(sources))
	}
	if err == nil && !isListed && r.Budget != nil {
		var count int64
		if count, err = r.countObjects(ctx, manifest); err == nil && count > r.Budget.UnaccountedCount {
			if err := r.Budget.Reserve(ctx, count); err != nil {
				return err
			}
		}
	}
	if err == nil && !isListed {
		err = r.addObjects(ctx, manifest, sources)
	}
	if err != nil {
		return r.newManifestError(err)
	}
	return nil
}

// countObjects returns an upper bound of the number of objects that r selects. It requires r.Budget.
func (r *Request) countObjects(ctx context.Context, manifest *catalog.Manifest) (int64, error) {
	estimate, err := manifest.EstimateObjectCount(ctx, r.TimeRange, r.Budget.UnaccountedCount)
	isSelective := len(r.Keys.From) > 0 || len(r.Keys.To) > 0 || r.Resolve != nil
	if err != nil || estimate <= r.Budget.UnaccountedCount || estimate <= r.Budget.MaxEstimatedCount && !isSelective {
		return estimate, err
	}
	var count int64
	err = manifest.VisitUnresolvedObjects(ctx, r.TimeRange, r.Resolve, func(object *catalog.Object) bool {
		if r.selectsObject(object) {
			count++
		}
		return count <= r.Budget.MaxCount
	})
	if count > r.Budget.MaxCount {
		return estimate, err
	}
	return count, err
}

// newObjectAdder returns a visitor that adds the objects that r selects to sources.
func (r *Request) newObjectAdder(sources *Snapshot) func(*catalog.Object) bool {
	return func(listed *catalog.Object) bool {
		if r.selectsObject(listed) {
			object := new(*listed)
			object.Rollup, object.RollupDetails = nil, nil
			key := object.Key()
			sketchOffset, sketchLength := object.LocateIDSketch()
			sources.Sections[key] = &Section{
				Key: key, Summary: object.Section, FirstKey: object.MinKey, LastKey: object.MaxKey, SortedRun: object.SortedRun, Object: object,
				IsJoined: object.IsJoined, IDSketch: block.Extent{Offset: sketchOffset, Length: sketchLength},
			}
		}
		return true
	}
}

// addObjects adds the objects that r selects to sources, and shortens its time range to the part that they cover.
func (r *Request) addObjects(ctx context.Context, manifest *catalog.Manifest, sources *Snapshot) error {
	addObject := r.newObjectAdder(sources)
	if r.Limit.ObjectCount == 0 {
		return manifest.VisitUnresolvedObjects(ctx, r.TimeRange, r.Resolve, addObject)
	}
	objects, listedRange, err := manifest.ListLeadingObjects(ctx, r.TimeRange, r.Limit)
	for index := range objects {
		addObject(&objects[index])
	}
	sources.TimeRange = listedRange
	return err
}
